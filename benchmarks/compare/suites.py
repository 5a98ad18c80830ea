"""The workloads. A suite measures each subject once and yields (case, subject, figures)."""

import math
import os
import statistics
import subprocess
import time
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event
from typing import Any

from processes import (
    CPUS,
    GENERATOR_CPUS,
    SERVER_CPUS,
    WITNESS_CPUS,
    Build,
    Deployment,
    Json,
    Settings,
    format_flags,
    pin_command,
    run_json_command,
    wait_until,
)

Figures = dict[str, float]
Results = Generator[tuple[str, str, Figures], None, None]
Suite = Callable[[Settings, Sequence[Build], bool], Results]

VALUE_SIZE = 256
# The key and the value, which is what amplification is relative to.
ROW_SIZE = 16 + VALUE_SIZE
FIO_FLAGS = """--rw=randread --bs=4096 --direct=1 --ioengine=io_uring --iodepth=128 --time_based
    --iodepth_batch_submit=16 --iodepth_batch_complete_max=128 --output-format=json"""


def scale_seconds(settings: Settings, seconds: int) -> int:
    return max(1, round(seconds * settings.time_scale))


def scale_count(settings: Settings, count: int) -> int:
    return round(count * settings.size_scale)


def run_embedded_peer(
    settings: Settings, workload: str, cpus: Sequence[int], *flags: str, **options: object
) -> Json:
    binary = settings.tools_directory / "embedded/release/embedded-peers"
    return run_json_command([binary, workload, *flags, *format_flags(**options)], cpus)


def describe_rows(settings: Settings, row_type: str, key_count: int = 500_000) -> Json:
    keys = scale_count(settings, key_count)
    return {"row_type": row_type, "key_prefix": f"{row_type}:", "keys": keys}


def load_rows(deployment: Deployment, rows: Json, phases: str = "load,warm") -> None:
    limits = {"sweep_concurrency": 65_536, "load_concurrency": 65_536, "timeout": "60s"}
    deployment.run_generator(phases, threads=8, **limits, **rows)


def wait_until_idle(deployment: Deployment) -> None:
    """Waits for compaction to end, so that a read measurement does not pay for it."""

    def is_idle() -> bool:
        start_cpu_seconds = deployment.read_cpu_seconds()
        time.sleep(0.3)
        return deployment.read_cpu_seconds() - start_cpu_seconds < 0.03

    wait_until("the end of background work", is_idle)


def measure_peak_reads(deployment: Deployment, seconds: int, **options: object) -> Figures:
    defaults = {"threads": 3, "read_concurrency": 64, "write_rate": 0, "absent_share": 0}
    run = deployment.measure_run(scale_seconds(deployment.settings, seconds), **defaults | options)
    if run["read_errors"]:
        raise RuntimeError(f"reads failed: {run['read_errors']}")
    return {
        "k_per_s": run["reads_per_s"] / 1e3,
        "k_per_cpu_s": run["reads"] / run["cpu_seconds"] / 1e3,
    }


def measure_ram(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """Cached reads on one core. `+3w` adds three witnesses, whose CPU time counts."""
    with ExitStack() as stack:
        subjects: dict[str, Deployment] = {}
        for name in ("valkey", "kvrocks") if has_peers else ():
            subjects[name] = stack.enter_context(Deployment(settings))
            subjects[name].start_peer(name, SERVER_CPUS[:1])
        for build in builds:
            for suffix, witness_count in (("", 0), ("+3w", 3)):
                deployment = stack.enter_context(Deployment(settings))
                node_cpus = [SERVER_CPUS[:1]] + [WITNESS_CPUS] * witness_count
                deployment.start_cluster(build, node_cpus, 1, "none", threads=1)
                subjects[build.label + suffix] = deployment
        row_sets = {
            "get": describe_rows(settings, "string", 200_000),
            "hmget": describe_rows(settings, "hash", 200_000),
        }
        for deployment in subjects.values():
            for rows in row_sets.values():
                load_rows(deployment, rows)
            wait_until_idle(deployment)
        for depth in (16, 1):
            for command, rows in row_sets.items():
                for label, deployment in subjects.items():
                    figures = measure_peak_reads(deployment, 2, pipeline=depth, **rows)
                    yield f"{command}{depth}", label, figures


def measure_scaling(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """GET at pipeline 16 on 1 and 8 cores, without and with one key that takes 10% of reads."""
    rows = describe_rows(settings, "string", 200_000)
    for build in builds:
        rates: dict[str, Figures] = {"zipf": {}, "hot": {}}
        for core_count in (1, 8):
            with Deployment(settings) as deployment:
                cpus = SERVER_CPUS[:core_count]
                deployment.start_cluster(build, [cpus], 3, "none", threads=core_count)
                load_rows(deployment, rows)
                wait_until_idle(deployment)
                for case, hot_key_share in (("zipf", 0), ("hot", 0.1)):
                    figures = measure_peak_reads(
                        deployment,
                        2,
                        pipeline=16,
                        # More threads are idle more often, and the server pays to wake them.
                        threads=min(3 * core_count, 8),
                        read_concurrency=64 * core_count,
                        hot_key_share=hot_key_share,
                        **rows,
                    )
                    rates[case] |= {f"{name}_{core_count}": figures[name] for name in figures}
        for case, figures in rates.items():
            speedup = figures["k_per_s_8"] / figures["k_per_s_1"]
            yield f"scale-{case}", build.label, figures | {"speedup": speedup}


def measure_fio(settings: Settings, file_size: int, seconds: int) -> Figures:
    with Deployment(settings) as deployment:
        flags = format_flags(directory=deployment.directory, size=file_size, runtime=seconds)
        flags = ["--name=reads", *flags, *FIO_FLAGS.split()]
        command = [settings.tools_directory / "storage/bin/fio", *flags]
        job = run_json_command(command, SERVER_CPUS[:1])["jobs"][0]
    rate = job["read"]["iops"] / 1e3
    return {"k_per_s": rate, "k_per_cpu_s": rate * 100 / (job["usr_cpu"] + job["sys_cpu"])}


def measure_ssd(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """Uniform O_DIRECT reads on one core, with a RAM cache of 8 MiB."""
    rows = describe_rows(settings, "string", 2_000_000)
    seconds = scale_seconds(settings, 3)
    for build in builds:
        with Deployment(settings) as deployment:
            sizes = {"memory_cache": "8MiB", "memtable_size": "16MiB"}
            deployment.start_cluster(build, [SERVER_CPUS], 1, "none", threads=1, **sizes)
            load_rows(deployment, rows, "load")
            wait_until_idle(deployment)
            os.sync()
            deployment.pin_servers(SERVER_CPUS[:1])
            traffic = rows | {"pipeline": 16, "skew": 0, "read_concurrency": 16}
            measure_peak_reads(deployment, 1, **traffic)
            before = deployment.read_counters()
            figures = measure_peak_reads(deployment, 3, **traffic)
            change = deployment.read_counters() - before
            read_count = figures["k_per_s"] * 1e3 * seconds
            figures["ssd_share"] = change["disk_cache.hits_total"] / read_count
            figures["disk_reads"] = (
                change["disk_cache.reads_total"] / change["disk_cache.hits_total"]
            )
            before = deployment.read_counters()
            rate = measure_peak_reads(deployment, 1, **traffic | {"absent_share": 1})["k_per_s"]
            change = deployment.read_counters() - before
            request_count = change["disk_cache.reads_total"] + change["tree.block_fetches_total"]
            figures["absent_io_pct"] = request_count / (rate * 10 * scale_seconds(settings, 1))
            yield "ssd", build.label, figures
    if has_peers:
        yield "ssd", "fio", measure_fio(settings, rows["keys"] * ROW_SIZE, seconds)
        for peer in ("rocksdb", "slatedb"):
            with Deployment(settings) as deployment:
                options = {"keys": rows["keys"], "directory": deployment.directory}
                yield (
                    "ssd",
                    peer,
                    run_embedded_peer(settings, f"{peer}-reads", CPUS, seconds=seconds, **options),
                )


def measure_latency(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """1,500 durable writes/s to one namespace. The subjects mostly wait, so they run together."""
    seconds = scale_seconds(settings, 60)

    def measure_subject(deployment: Deployment, slatedb_flags: list[str]) -> Figures:
        start_put_count = deployment.read_store_statistics()["requests"]["PUT"]
        figures: Figures
        if deployment.servers:
            rows = {"row_type": "string", "keys": 1_000_000, "skew": 0, "write_mix": "updates=1"}
            traffic = {"read_rate": 0, "write_rate": 1500, "duration": f"{seconds}s", "threads": 1}
            run = deployment.run_generator("run,verify", **traffic, **rows)["run"]
            if run["write_errors"]:
                raise RuntimeError(f"writes failed: {run['write_errors']}")
            figures = {name: run["write_latency"][name] for name in ("p50_ms", "p99_ms")}
        else:
            options = {"seconds": seconds, "endpoint": deployment.endpoint}
            figures = run_embedded_peer(
                settings, "slatedb-latency", SERVER_CPUS, *slatedb_flags, **options
            )
        put_count = deployment.read_store_statistics()["requests"]["PUT"] - start_put_count
        return figures | {"puts_per_s": put_count / seconds}

    with ExitStack() as stack:
        subjects: list[tuple[str, Deployment, list[str]]] = []
        for build in builds:
            for copy_count in range(5):
                tuning = {"commit_interval": "0ms", "commit_copies": copy_count}
                deployment = stack.enter_context(Deployment(settings))
                options = tuning if copy_count else {}
                deployment.start_cluster(build, [SERVER_CPUS], 1, "s3", threads=1, **options)
                label = f"{build.label}-x{copy_count}" if copy_count else build.label
                subjects.append((label, deployment, []))
        for label, flags in (("slatedb", []), ("slatedb-tuned", ["--tuned"])) if has_peers else ():
            deployment = stack.enter_context(Deployment(settings))
            deployment.start_store("s3")
            subjects.append((label, deployment, flags))
        with ThreadPoolExecutor(len(subjects)) as executor:
            futures = [executor.submit(measure_subject, *subject[1:]) for subject in subjects]
        for subject, future in zip(subjects, futures, strict=True):
            yield "latency", subject[0], future.result()


def summarize_writes(deployment: Deployment, run: Json, key_count: int, seconds: int) -> Figures:
    write_count = run["write_count"]
    # The expected number of distinct keys among uniform draws.
    live_count = key_count * -math.expm1(-write_count / key_count)
    return {
        "k_per_s": write_count / seconds / 1e3,
        "cores": run["cpu_seconds"] / seconds,
        "max_ms": run["slowest_write_ms"],
        "write_amp": deployment.read_store_statistics()["bytes_written"] / (write_count * ROW_SIZE),
        "space_amp": run["table_bytes"] / (live_count * ROW_SIZE),
    }


def measure_throughput(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """Durable writes of uniformly drawn keys on 4 cores, with compaction."""
    seconds = scale_seconds(settings, 30)
    key_count, concurrency, cpus = scale_count(settings, 10_000_000), 131_072, SERVER_CPUS[:4]
    for build in builds:
        with Deployment(settings) as deployment:
            deployment.start_cluster(build, [cpus], 3, "s3", threads=4)
            traffic = {"row_type": "string", "skew": 0, "write_mix": "updates=1", "read_rate": 0}
            # Reading back every row takes longer than the run, so a small job checks a sample.
            sample = {"keys": 2000, "key_prefix": "sample:", "read_rate": 400, "write_rate": 100}
            with ThreadPoolExecutor() as executor:
                check = executor.submit(
                    deployment.run_generator, "load,run,verify", duration=f"{seconds}s", **sample
                )
                run = deployment.measure_run(
                    seconds, keys=key_count, write_concurrency=concurrency, threads=8, **traffic
                )
            check.result()
            error_count = sum(run["write_errors"].values())
            run["write_count"] = run["writes"] - error_count
            run["table_bytes"] = deployment.read_counters()["namespace.table_bytes"]
            figures = summarize_writes(deployment, run, key_count, seconds)
            yield "writes", build.label, figures | {"errors": error_count}
    if has_peers:
        with Deployment(settings) as deployment:
            deployment.start_store("s3")
            options = {"keys": key_count, "seconds": seconds, "endpoint": deployment.endpoint}
            run = run_embedded_peer(
                settings, "slatedb-throughput", cpus, "--tuned", concurrency=concurrency, **options
            )
            yield "writes", "slatedb-tuned", summarize_writes(deployment, run, key_count, seconds)


def scan_until(settings: Settings, port: int, is_finished: Event) -> int:
    """Repeats a full SCAN of one node, and returns the number of keys that it listed."""
    client = settings.tools_directory / "servers/bin/valkey-cli"
    command = pin_command([client, "-p", port, "--scan", "--count", 1000], GENERATOR_CPUS)
    key_count = 0
    while not is_finished.is_set():
        with subprocess.Popen(command, stdout=subprocess.PIPE) as scanner:
            assert scanner.stdout
            while not is_finished.is_set() and (chunk := scanner.stdout.read(1 << 14)):
                key_count += chunk.count(b"\n")
            if is_finished.is_set():
                scanner.kill()
            elif scanner.wait():
                raise RuntimeError(f"SCAN on port {port} exited with status {scanner.returncode}")
    return key_count


def measure_job(deployment: Deployment, seconds: int, **options: object) -> Figures:
    before = deployment.read_counters()
    run = deployment.measure_run(seconds, threads=4, write_batch_interval="5ms", **options)
    change = deployment.read_counters() - before
    return {
        "p50_ms": run["fetch_latency"]["p50_ms"],
        "p99_ms": run["fetch_latency"]["p99_ms"],
        "median_second_p99_ms": statistics.median(
            interval["fetch_latency"]["p99_ms"] for interval in run["intervals"][:seconds]
        ),
        "send_p99_ms": run["send_delay"]["p99_ms"],
        "write_p99_ms": run["write_latency"]["p99_ms"],
        "cores": run["cpu_seconds"] / seconds,
        "ssd_pct": 100 * change["disk_cache.hits_total"] / max(1, run["reads"]),
        "k_iops": change["disk_cache.reads_total"] / seconds / 1e3,
        "cold_gets": change["tree.block_fetches_total"],
        "read_errors": sum(run["read_errors"].values()),
        "write_errors": sum(run["write_errors"].values()),
    }


def measure_job_with_scan(deployment: Deployment, seconds: int, **options: object) -> Figures:
    is_finished, settings = Event(), deployment.settings
    with ThreadPoolExecutor(len(deployment.servers)) as executor:
        ports = deployment.servers
        scans = [executor.submit(scan_until, settings, port, is_finished) for port in ports]
        try:
            figures = measure_job(deployment, seconds, **options)
        finally:
            is_finished.set()
    return figures | {"scan_k_per_s": sum(scan.result() for scan in scans) / seconds / 1e3}


def measure_job_with_backfill(deployment: Deployment, seconds: int, **options: Any) -> Figures:
    """A second generator offers new rows at five times the job's write rate."""
    write_rate = 5 * options["write_rate"]
    backfill = {
        "key_prefix": f"backfill{write_rate}:",
        "keys": 1,
        "backfill_keys": 2 * write_rate * seconds,
        "value_size": options["value_size"],
        "write_mix": "backfill=1",
        "read_rate": 0,
        "write_rate": write_rate,
        "write_batch_interval": "5ms",
        "connections": 4,
        "threads": 4,
        "timeout": "60s",
        "duration": f"{seconds}s",
    }
    with ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        report = executor.submit(deployment.run_generator, "run", **backfill)
        figures = measure_job(deployment, seconds, **options)
    run, elapsed_s = report.result()["run"], time.monotonic() - start_time
    error_count = sum(run["write_errors"].values())
    rate = (run["writes"] - error_count) / elapsed_s
    return figures | {"backfill_k_per_s": rate / 1e3, "backfill_errors": error_count}


def measure_reference(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """The reference load, and half of it, on three nodes that share 8 cores.

    The data is ten times the RAM cache. The backfill adds new rows at five times the write rate.
    """
    rows: Json = {"keys": scale_count(settings, 2_000_000), "value_size": settings.job_row_size}
    cache_size = rows["keys"] * rows["value_size"] // 10 // 3
    seconds = scale_seconds(settings, 20)
    full = rows | {"read_rate": 400_000, "write_rate": 60_000}
    half = rows | {"read_rate": 200_000, "write_rate": 30_000}

    cases = [
        ("full", measure_job, full),
        ("half", measure_job, half),
        ("full-200", measure_job, full | {"fetch_width": 200}),
        ("half+scan", measure_job_with_scan, half),
        ("full+scan", measure_job_with_scan, full),
        ("half+backfill", measure_job_with_backfill, half),
        ("full+backfill", measure_job_with_backfill, full),
    ]
    for build in builds:
        with Deployment(settings) as deployment:
            deployment.start_cluster(build, [CPUS] * 3, 9, "s3", threads=3, memory_cache=cache_size)
            load_rows(deployment, rows, "load")
            wait_until_idle(deployment)
            deployment.pin_servers(SERVER_CPUS)
            # Fills the RAM cache.
            measure_job(deployment, scale_seconds(settings, 6), **half)
            for case, measure_case, job in cases:
                if not settings.case_names or case in settings.case_names:
                    yield case, build.label, measure_case(deployment, seconds, **job)


SUITES: dict[str, Suite] = {
    "ram": measure_ram,
    "scaling": measure_scaling,
    "ssd": measure_ssd,
    "latency": measure_latency,
    "throughput": measure_throughput,
    "reference": measure_reference,
}

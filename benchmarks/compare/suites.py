"""The workloads. A suite measures each subject once and yields (case, subject, figures)."""

import math
import os
import time
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from benchmarks.compare.processes import (
    CPUS,
    SERVER_CPUS,
    Build,
    Deployment,
    Settings,
    run_json_command,
)
from tools.launcher import Json, format_flags, wait_until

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


def describe_rows(settings: Settings, row_type: str, key_count: int) -> Json:
    keys = scale_count(settings, key_count)
    return {"row_type": row_type, "key_prefix": f"{row_type}:", "keys": keys}


def load_rows(deployment: Deployment, rows: Json) -> None:
    limits = {"sweep_concurrency": 65_536, "load_concurrency": 65_536, "timeout": "60s"}
    deployment.run_generator("load", threads=8, **limits, **rows)


def wait_until_idle(deployment: Deployment) -> None:
    """Waits for compaction to end, so that a read measurement does not pay for it."""

    def is_idle() -> bool:
        start_cpu_seconds = deployment.read_cpu_seconds()
        time.sleep(0.3)
        return deployment.read_cpu_seconds() - start_cpu_seconds < 0.03

    wait_until(is_idle, "the end of background work", timeout=120)


def measure_peak_reads(deployment: Deployment, seconds: int, **options: object) -> Figures:
    defaults = {"threads": 3, "read_concurrency": 64, "write_rate": 0, "absent_share": 0}
    run = deployment.measure_run(scale_seconds(deployment.settings, seconds), **defaults | options)
    if run["read_errors"]:
        raise RuntimeError(f"reads failed: {run['read_errors']}")
    return {
        "k_per_s": run["reads_per_s"] / 1e3,
        "k_per_cpu_s": run["reads"] / run["cpu_seconds"] / 1e3,
    }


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
            deployment.start_cluster(build, SERVER_CPUS, 1, "none", threads=1, **sizes)
            load_rows(deployment, rows)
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
        start_put_count = deployment.fetch_store_statistics()["requests"]["PUT"]
        figures: Figures
        if deployment.nodes:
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
        put_count = deployment.fetch_store_statistics()["requests"]["PUT"] - start_put_count
        return figures | {"puts_per_s": put_count / seconds}

    with ExitStack() as stack:
        subjects: list[tuple[str, Deployment, list[str]]] = []
        for build in builds:
            for copy_count in range(5):
                tuning = {"commit_interval": "0ms", "commit_copies": copy_count}
                deployment = stack.enter_context(Deployment(settings))
                options = tuning if copy_count else {}
                deployment.start_cluster(build, SERVER_CPUS, 1, "s3", threads=1, **options)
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
        "write_amp": deployment.fetch_store_statistics()["bytes_written"]
        / (write_count * ROW_SIZE),
        "space_amp": run["table_bytes"] / (live_count * ROW_SIZE),
    }


def measure_throughput(settings: Settings, builds: Sequence[Build], has_peers: bool) -> Results:
    """Durable writes of uniformly drawn keys on 4 cores, with compaction."""
    seconds = scale_seconds(settings, 30)
    key_count, concurrency, cpus = scale_count(settings, 10_000_000), 131_072, SERVER_CPUS[:4]
    for build in builds:
        with Deployment(settings) as deployment:
            deployment.start_cluster(build, cpus, 3, "s3", threads=4)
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


SUITES: dict[str, Suite] = {
    "ssd": measure_ssd,
    "latency": measure_latency,
    "throughput": measure_throughput,
}

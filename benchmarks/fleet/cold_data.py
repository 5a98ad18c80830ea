#!/usr/bin/env python3
"""Measures one node on loopback whose SSD cache holds 27% of its data.

`recovery` writes a time series for each restart and for a rewrite of all data.
`cold-reads` prints the share of fetches within 50 ms for each share of cold rows.
`hit-ratio` prints the miss ratio beside an ideal cache's, and the bytes written to the SSD.
"""

import argparse
import json
import math
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

from reports import Json, merge_reports

HOST_SCRIPT = Path(__file__).with_name("host.sh")
STORE = "s3://benchmark/cold-data"
SSD_SHARE = 0.27
VALUE_BYTES = 1000
# With the key and field names, approximately. The SSD holds rows uncompressed, unlike the tables.
HASH_BYTES = 1130
STRING_BYTES = 1030
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Deployment:
    """The stand-in, one node with three namespaces, and a generator."""

    def __init__(self, options: argparse.Namespace, directory: Path, data_options: list[str]):
        self.options = options
        self.directory = directory
        self.data_options = [*data_options, f"--value-size={VALUE_BYTES}"]
        self.endpoint = f"http://127.0.0.1:{options.port}"
        self.address = f"127.0.0.1:{options.port + 1}"
        self.disk_cache_bytes = 0
        self.run_id = 0

    def build_command(self, *arguments: object) -> list[str]:
        prefix = (HOST_SCRIPT, self.options.binary, self.options.output_directory)
        return [str(argument) for argument in (*prefix, *arguments)]

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.build_command(*arguments), check=True, stdout=subprocess.DEVNULL)

    def get_metrics(self) -> Counter[str]:
        """Returns the node's metrics, each summed over its labels."""
        metrics: Counter[str] = Counter()
        with HTTP.open(f"http://127.0.0.1:{self.options.port + 2001}/metrics", timeout=10) as reply:
            for line in reply.read().decode().splitlines():
                if line.startswith("tierkv_"):
                    name, value = line.removeprefix("tierkv_").rsplit(" ", 1)
                    metrics[name.partition("{")[0]] += round(float(value))
        return metrics

    def start_node(self, *arguments: str) -> None:
        self.run_command(
            *("start-node", self.endpoint, STORE, self.address, "a", self.directory / "cache"),
            *("--threads=2", "--memory-limit=8GiB", "--gc-grace=5s", "--scrub-rate=0"),
            f"--memory-cache={self.options.memory_cache}",
            f"--memtable-size={self.options.segment_size}",
            f"--segment-size={self.options.segment_size}",
            f"--disk-cache={self.disk_cache_bytes}",
            *arguments,
        )
        start = time.monotonic()
        while time.monotonic() - start < 60:
            time.sleep(0.02)
            try:
                if self.get_metrics()["cluster_owned_namespaces"] == 3:
                    print(f"the node serves after {time.monotonic() - start:.2f} s", flush=True)
                    return
            except OSError:
                continue
        raise TimeoutError("the node did not own its namespaces within 60 s")

    def kill_process(self, name: str) -> None:
        pid_file = self.options.output_directory / f"{name}.pid"
        if pid_file.exists():
            os.kill(int(pid_file.read_text()), signal.SIGKILL)
            pid_file.unlink()
            time.sleep(1)

    def restart_node(self, *arguments: str, is_disk_kept: bool) -> None:
        self.kill_process("node")
        if not is_disk_kept:
            shutil.rmtree(self.directory / "cache", ignore_errors=True)
        self.start_node(*arguments)

    def load_data(self) -> None:
        """Loads the rows, and restarts the node with an empty SSD cache of `SSD_SHARE`."""
        address = f"127.0.0.1:{self.options.port}"
        self.run_command("start-store", address, self.directory / "store", self.options.latency)
        time.sleep(1)
        self.run_command("init", self.endpoint, STORE, 3)
        self.start_node()
        self.run_generator("load", "--phases=load")
        time.sleep(10)
        table_bytes = self.get_metrics()["namespace_table_bytes"]
        row_bytes = STRING_BYTES if "--row-type=string" in self.data_options else HASH_BYTES
        self.disk_cache_bytes = int(self.options.rows * row_bytes * SSD_SHARE)
        print(f"{table_bytes} bytes of tables, {self.disk_cache_bytes} of SSD cache", flush=True)
        self.restart_node(is_disk_kept=False)

    def set_faults(self, rules: list[Json]) -> None:
        url, body = f"{self.endpoint}/_sim/faults", json.dumps(rules).encode()
        HTTP.open(urllib.request.Request(url, body, method="PUT"), timeout=10).close()

    def run_generator(self, name: str, *arguments: str) -> tuple[Json, list[Counter[str]]]:
        """Returns the report, and the node's metrics at the start and after each second."""
        self.run_id += 1
        command = self.build_command(
            *("generate", name, self.run_id, 0, 1, f"--address={self.address}"),
            *("--connections=256", *self.data_options, *arguments),
        )
        samples, start = [self.get_metrics()], time.monotonic()
        with subprocess.Popen(command) as generator:
            while generator.poll() is None:
                time.sleep(max(0, start + len(samples) - time.monotonic()))
                samples.append(self.get_metrics())
        if generator.returncode:
            raise RuntimeError(f"the generator failed; see {name}.0.log")
        return json.loads((self.options.output_directory / f"{name}.0.json").read_text()), samples

    def record_series(
        self, name: str, duration_s: int, read_rate: int = 10_000, write_rate: int = 1500
    ) -> None:
        """Runs the job, and writes its time series with the hit ratio to `name`.series.json."""
        report, samples = self.run_generator(
            name,
            *("--phases=run", "--absent-share=0", f"--duration={duration_s}s"),
            *(f"--read-rate={read_rate}", f"--write-rate={write_rate}"),
        )
        series = merge_reports([report], "run")
        for interval, before, after in zip(series["intervals"], samples, samples[1:], strict=False):
            increase = after - before
            # Writes look up their rows too. An error is a miss, also if no block was requested.
            miss_count = increase["tree_block_fetches_total"] + increase["server_errors_total"]
            interval["hit_ratio"] = max(0, 1 - miss_count / (read_rate + write_rate))
            interval["compaction_bytes"] = increase["tree_compaction_written_bytes_total"]
            interval["warm_up_bytes"] = increase["tree_warm_up_fetched_bytes_total"]
        (self.options.output_directory / f"{name}.series.json").write_text(json.dumps(series))
        hit_ratio = statistics.mean(interval["hit_ratio"] for interval in series["intervals"])
        print(f"{name}: mean hit ratio {hit_ratio:.3f}", flush=True)


def measure_recovery(deployment: Deployment) -> None:
    cap = {"fault": "throttle", "methods": ["GET"], "requests_per_second": 3500, "prefix_depth": 0}
    deployment.set_faults([cap])
    # No row has been read yet, so no heat summary guides this start.
    deployment.record_series("no-heat-summary", 150)
    deployment.set_faults([])
    deployment.record_series("convergence", 90, read_rate=25_000)
    deployment.record_series("steady", 30)
    deployment.set_faults([cap])
    deployment.restart_node(is_disk_kept=True)
    deployment.record_series("disk-intact", 30)
    deployment.restart_node(is_disk_kept=False)
    deployment.record_series("disk-empty", 40)
    deployment.set_faults([])
    # Erasure merges all runs: at this start, because it is overdue, and then about once a minute.
    deployment.restart_node("--erasure-deadline=160s", is_disk_kept=True)
    deployment.record_series("rewrite", 120)
    deployment.restart_node(is_disk_kept=True)
    deployment.record_series("without-writes", 120, read_rate=25_000, write_rate=0)


def measure_cold_reads(deployment: Deployment) -> None:
    deployment.run_generator("warm", "--phases=warm")
    cold_offset = 0
    for repetition in range(3):
        for cold_share in (0.001, 0.01, 0.05):
            report, samples = deployment.run_generator(
                f"cold-{cold_share}-{repetition}",
                *("--phases=run", "--duration=20s", "--read-rate=10000", "--write-rate=0"),
                *(f"--cold-share={cold_share}", f"--cold-offset={cold_offset}"),
            )
            run, increase = report["run"], samples[-1] - samples[0]
            cold_offset += run["cold_reads"]
            print(
                f"cold share {cold_share:.1%}, "
                f"measured {increase['tree_block_fetches_total'] / run['reads']:.2%}: "
                f"{run['fetches_within_50ms'] / run['fetches']:.2%} of {run['fetches']} fetches "
                f"within 50 ms, p99 {run['fetch_latency']['p99_ms']:.1f} ms, "
                f"{increase['store_read_hedges_total']} hedges for "
                f"{increase['tree_block_fetches_total']} blocks",
                flush=True,
            )


def compute_ideal_miss_ratio(row_count: int, skew: float, turnover_reads: int) -> float:
    """Returns the miss ratio of a cache without overhead that is told each row's popularity.

    It keeps the most popular rows. A rank that moves to another row misses once, if it is read.
    """
    weights = [rank**-skew for rank in range(1, row_count + 1)]
    total_weight, cached_count = sum(weights), int(row_count * SSD_SHARE)
    miss_ratio = sum(weights[cached_count:]) / total_weight
    if turnover_reads:
        read_counts = (weight / total_weight * turnover_reads for weight in weights[:cached_count])
        miss_ratio += sum(-math.expm1(-count) for count in read_counts) / turnover_reads
    return miss_ratio


def measure_hit_ratio(deployment: Deployment) -> None:
    """Prints each sixth of one run. SET reads nothing, so every block fetch is a read's miss."""
    options = deployment.options
    duration_s = options.reads // options.read_rate
    turnover_reads = options.reads // options.turnovers if options.turnovers else 0
    ideal_ratio = compute_ideal_miss_ratio(options.rows, options.skew, turnover_reads)
    report, samples = deployment.run_generator(
        "hit-ratio",
        *("--phases=run", "--absent-share=0", f"--duration={duration_s}s", "--fetch-width=200"),
        *(f"--read-rate={options.read_rate}", f"--skew={options.skew}"),
        f"--write-rate={round(options.read_rate * options.write_share)}",
        "--write-mix=updates=1,counters=0,deletes=0,backfill=0",
        *([f"--turnover-period={duration_s // options.turnovers}s"] if turnover_reads else []),
    )
    print(f"ideal miss ratio {ideal_ratio:.2%}, read errors {report['run']['read_errors']}")
    for index in range(6):
        start, end = duration_s * index // 6, duration_s * (index + 1) // 6
        increase, read_count = samples[end] - samples[start], (end - start) * options.read_rate
        miss_ratio = increase["tree_block_fetches_total"] / read_count
        print(
            f"{end * options.read_rate / options.rows:.0f} reads per row: "
            f"miss ratio {miss_ratio:.2%} ({miss_ratio / ideal_ratio:.2f}x), SSD "
            f"{samples[end]['disk_cache_used_bytes'] / deployment.disk_cache_bytes:.0%} full, "
            f"{increase['disk_cache_written_bytes_total'] / read_count:.0f} bytes written per read",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=("recovery", "cold-reads", "hit-ratio"))
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", default="target/release/tierkv")
    parser.add_argument("--rows", type=int, default=500_000)
    parser.add_argument(
        "--port", type=int, default=13000, help="the stand-in's; the node's is next"
    )
    parser.add_argument("--latency", default="s3", help="the stand-in's latency profile")
    parser.add_argument("--memory-cache", default="16MiB")
    parser.add_argument("--segment-size", default="4MiB", help="also the memtables' size")
    hit_ratio_options = parser.add_argument_group("hit-ratio")
    hit_ratio_options.add_argument("--reads", type=int, default=10_000_000)
    hit_ratio_options.add_argument("--read-rate", type=int, default=50_000)
    hit_ratio_options.add_argument("--write-share", type=float, default=0, help="writes per read")
    hit_ratio_options.add_argument("--skew", type=float, default=0.99)
    hit_ratio_options.add_argument(
        "--turnovers", type=int, default=0, help="how often each rank moves to another row"
    )
    options = parser.parse_args()
    if options.experiment == "recovery":
        measure, data_options = measure_recovery, [f"--keys={options.rows}"]
    elif options.experiment == "hit-ratio":
        measure, data_options = measure_hit_ratio, [f"--keys={options.rows}", "--row-type=string"]
    else:
        measure, data_options = measure_cold_reads, ["--keys=10000", f"--cold-keys={options.rows}"]
    with tempfile.TemporaryDirectory(prefix="tierkv-cold-data-") as directory:
        deployment = Deployment(options, Path(directory), data_options)
        try:
            deployment.load_data()
            measure(deployment)
        finally:
            deployment.kill_process("node")
            deployment.kill_process("store")


if __name__ == "__main__":
    main()

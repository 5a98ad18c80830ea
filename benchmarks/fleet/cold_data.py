#!/usr/bin/env python3
"""Measures nodes on loopback whose SSD caches are smaller than their data.

`recovery` writes a time series for each restart and for a rewrite of all data.
`restart` does so for the two restarts only, with a cache that the load has filled.
`failover` does so for the loss of one of --nodes, with and without standby caches.
`cold-reads` prints the share of fetches within 50 ms for each share of cold rows.
`hit-ratio` prints the miss ratio beside an ideal cache's, and the bytes written to the SSD.
"""

import argparse
import math
import tempfile
from pathlib import Path

from deployment import Deployment


def measure_recovery(deployment: Deployment) -> None:
    cap = {"fault": "throttle", "methods": ["GET"], "requests_per_second": 3500, "prefix_depth": 0}
    deployment.restart_nodes(is_disk_kept=False)
    deployment.set_faults([cap])
    # No row has been read yet, so no heat summary guides this start.
    deployment.record_series("no-heat-summary", 150)
    deployment.set_faults([])
    deployment.record_series("convergence", 90, read_rate=25_000)
    deployment.record_series("steady", 30)
    deployment.set_faults([cap])
    deployment.restart_nodes(is_disk_kept=True)
    deployment.record_series("disk-intact", 30)
    deployment.restart_nodes(is_disk_kept=False)
    deployment.record_series("disk-empty", 40)
    deployment.set_faults([])
    # Erasure merges all runs: at this start, because it is overdue, and then about once a minute.
    deployment.restart_nodes("--erasure-deadline=160s", is_disk_kept=True)
    deployment.record_series("rewrite", 120)
    deployment.restart_nodes(is_disk_kept=True)
    deployment.record_series("without-writes", 120, read_rate=25_000, write_rate=0)


def measure_cold_reads(deployment: Deployment) -> None:
    deployment.restart_nodes(is_disk_kept=False)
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


def compute_ideal_miss_ratio(
    row_count: int, skew: float, turnover_reads: int, ssd_share: float
) -> float:
    """Returns the miss ratio of a cache without overhead that is told each row's popularity.

    It keeps the most popular rows. A rank that moves to another row misses once, if it is read.
    """
    weights = [rank**-skew for rank in range(1, row_count + 1)]
    total_weight, cached_count = sum(weights), int(row_count * ssd_share)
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
    ideal_ratio = compute_ideal_miss_ratio(
        options.rows, options.skew, turnover_reads, options.ssd_share
    )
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


def measure_restart(deployment: Deployment) -> None:
    deployment.record_series("convergence", 90, read_rate=20_000)
    deployment.record_series("steady", 20)
    deployment.restart_nodes(is_disk_kept=True)
    deployment.record_series("disk-intact", 20)
    deployment.restart_nodes(is_disk_kept=False)
    deployment.record_series("disk-empty", 90)


def measure_failover(deployment: Deployment) -> None:
    def kill_node(second: int) -> None:
        if second == 70:
            deployment.kill_process(deployment.get_pid_file(deployment.node_ports[-1]))

    deployment.record_series("convergence", 90, read_rate=20_000)
    deployment.record_series("with-standbys", 100, on_second=kill_node)
    deployment.restart_nodes("--standby-interval=0s", is_disk_kept=False)
    deployment.record_series("without-standbys", 100, on_second=kill_node)


EXPERIMENTS = {
    "recovery": measure_recovery,
    "restart": measure_restart,
    "failover": measure_failover,
    "cold-reads": measure_cold_reads,
    "hit-ratio": measure_hit_ratio,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", default="target/release/tierkv")
    parser.add_argument("--rows", type=int, default=500_000)
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--ssd-share", type=float, default=0.27)
    parser.add_argument("--skew", type=float, default=0.99)
    parser.add_argument("--port", type=int, default=13000, help="the stand-in's; the nodes' follow")
    parser.add_argument("--latency", default="s3", help="the stand-in's latency profile")
    parser.add_argument("--memory-cache", default="16MiB")
    parser.add_argument("--segment-size", default="4MiB", help="also the memtables' size")
    hit_ratio_options = parser.add_argument_group("hit-ratio")
    hit_ratio_options.add_argument("--reads", type=int, default=10_000_000)
    hit_ratio_options.add_argument("--read-rate", type=int, default=50_000)
    hit_ratio_options.add_argument("--write-share", type=float, default=0, help="writes per read")
    hit_ratio_options.add_argument(
        "--turnovers", type=int, default=0, help="how often each rank moves to another row"
    )
    options = parser.parse_args()
    options.row_type = "string" if options.experiment == "hit-ratio" else "hash"
    data_options = [f"--keys={options.rows}"]
    if options.experiment == "cold-reads":
        data_options = ["--keys=10000", f"--cold-keys={options.rows}"]
    with tempfile.TemporaryDirectory(prefix="tierkv-cold-data-") as directory:
        deployment = Deployment(options, Path(directory), data_options)
        try:
            deployment.load_data()
            EXPERIMENTS[options.experiment](deployment)
        finally:
            deployment.stop()


if __name__ == "__main__":
    main()

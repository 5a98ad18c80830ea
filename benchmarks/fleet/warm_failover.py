#!/usr/bin/env python3
"""Measures a kill, the node's return and a cold start, on loopback, with 27% of the rows hot.

It prints one line for each second. An --ssd-share of 0.675 is 2.5 times the hot rows.
"""

import argparse
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

from deployment import Deployment

HOT_SHARE = 0.27
KILL_SECOND, RETURN_SECOND = 10, 30


def run_job(
    deployment: Deployment,
    name: str,
    duration_s: int,
    on_second: Callable[[int], None] = lambda _: None,
) -> None:
    report, samples = deployment.run_generator(
        name,
        *("--phases=run", f"--duration={duration_s}s", "--skew=0.8", "--fetch-width=40"),
        *("--read-rate=20000", "--write-rate=3000", "--assume-crash-on-close"),
        on_second=on_second,
    )
    print(f"{name}: {report['wrong_answers']} wrong answers")
    print("second fetches failed p99_ms max_ms store_reads warm_up_mb takeovers warm_standbys")
    for second, (interval, before, after) in enumerate(
        zip(report["run"]["intervals"][:-1], samples, samples[1:], strict=False)
    ):
        increase, latency = after - before, interval["fetch_latency"]
        # Release 0.1.0 does not count the loads of writes separately.
        fetch_name = "read" if "tree_read_fetches_total" in after else "block"
        print(
            *(second, interval["fetches"], interval["failed_fetches"]),
            f"{latency['p99_ms']:.1f} {latency['max_ms']:.0f}",
            increase[f"tree_{fetch_name}_fetches_total"],
            increase["tree_warm_up_fetched_bytes_total"] // 10**6,
            *(increase["cluster_takeovers_total"], after["tiers_warm_standby_namespaces"]),
            flush=True,
        )


def measure_failover(deployment: Deployment) -> None:
    def inject_fault(second: int) -> None:
        if second == KILL_SECOND:
            deployment.kill_process(deployment.get_pid_file(deployment.node_ports[-1]))
        elif second == RETURN_SECOND:
            restart.start()

    restart = threading.Thread(target=deployment.start_nodes)
    for _ in range(2):
        deployment.run_generator("warm", "--phases=warm")
    run_job(deployment, "settling", 80)
    run_job(deployment, "kill-and-return", 55, inject_fault)
    restart.join()


def measure_cold_start(deployment: Deployment) -> None:
    deployment.restart_nodes(is_disk_kept=False)
    run_job(deployment, "cold-start", 60)
    metrics = deployment.get_metrics()
    for name in ("store_requested_bytes_total", "tree_warm_up_fetched_bytes_total"):
        print(f"{name}: {metrics[name] / metrics['namespace_table_bytes']:.2f} times the tables")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", default="target/release/tierkv")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ssd-share", type=float, default=0.675)
    parser.add_argument("--port", type=int, default=13000, help="the stand-in's; the nodes' follow")
    parser.set_defaults(latency="s3", memory_cache="4MiB", segment_size="4MiB", row_type="string")
    options = parser.parse_args()
    hot_count = int(options.rows * HOT_SHARE)
    data_options = [f"--keys={hot_count}", f"--cold-keys={options.rows - hot_count}"]
    with tempfile.TemporaryDirectory(prefix="tierkv-warm-failover-") as directory:
        deployment = Deployment(options, Path(directory), data_options, namespaces_per_node=12)
        try:
            deployment.load_data()
            measure_failover(deployment)
            measure_cold_start(deployment)
        finally:
            deployment.stop()


if __name__ == "__main__":
    main()

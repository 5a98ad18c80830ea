"""Compares the settings of read confirmation, alternately, under the same open-loop load."""

import json
import subprocess
from typing import Any

from benchmarks.cluster.deployment import Deployment, create_parser, run_deployment
from tools.launcher import ENVIRONMENT

RUN_SECONDS = 4
MODES = {
    "default": [],
    "no-spacing": ["--confirmation-spacing=0s"],
    "long-spacing": ["--confirmation-spacing=1ms"],
    "two-witnesses": ["--witness-count=2"],
}


def run_bench(deployment: Deployment, *arguments: str) -> Any:
    address = f"--address=127.0.0.1:{deployment.ports[0]}"
    command = [
        deployment.options.binary,
        "bench",
        address,
        "--json",
        "--keys=20000",
        "--write-rate=0",
        *arguments,
    ]
    result = subprocess.run(
        command, env=ENVIRONMENT, check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    return json.loads(result.stdout)


def measure_load(deployment: Deployment, read_rate: int) -> str:
    statistics = deployment.sum_statistics()
    cpu_seconds, peer_cpu_seconds = (
        deployment.measure_cpu_seconds(),
        deployment.measure_cpu_seconds("tierkv-peer"),
    )
    report = run_bench(
        deployment,
        "--phases=run",
        f"--read-rate={read_rate}",
        f"--duration={RUN_SECONDS}s",
        "--threads=4",
    )
    cpu_seconds = deployment.measure_cpu_seconds() - cpu_seconds
    peer_cpu_seconds = deployment.measure_cpu_seconds("tierkv-peer") - peer_cpu_seconds
    changes = {
        name: value - statistics[name] for name, value in deployment.sum_statistics().items()
    }
    total = report["run"]
    latency, read_count = total["fetch_latency"], total["reads"]
    return (
        f"fetch p50 {latency['p50_ms']:.2f} ms, p99 {latency['p99_ms']:.2f} ms, {total['failed_fetches']} failed; "
        f"{1e6 * cpu_seconds / read_count:.1f} us CPU a read, {1e6 * peer_cpu_seconds / read_count:.1f} on witnesses; "
        f"{read_count / changes['confirmation_rounds_total']:.1f} reads a round, "
        f"{changes['confirmation_hedges_total']} hedges, {changes['store_confirmations_total']} store checks"
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[3, 40])
    parser.add_argument("--read-rates", type=int, nargs="+", default=[20_000, 400_000])
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES))
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for node_count in options.nodes:
        for mode in options.modes * options.repeats:
            with run_deployment(options, node_count, MODES[mode]) as deployment:
                deployment.start_all_nodes()
                run_bench(deployment, "--phases=load,warm")
                for read_rate in options.read_rates:
                    result = measure_load(deployment, read_rate)
                    print(f"{node_count} nodes, {read_rate} reads/s, {mode}: {result}", flush=True)


if __name__ == "__main__":
    main()

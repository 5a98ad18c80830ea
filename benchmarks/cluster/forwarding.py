"""Measures the CPU time, packets and sockets that fetches cost on each port, by cluster size.

Each node has a generator of its own. Packets are those of the whole machine, so it must be idle.
"""

import argparse
import json
import os
import resource
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from statistics import median

from benchmarks.cluster.deployment import Deployment, create_parser, run_deployment
from tools.launcher import HOST, Json, format_flags

FETCH_WIDTH = 20
WARM_UP_S = 4
FLUSH_WAIT_S = 15


def read_counters(deployment: Deployment) -> dict[str, float]:
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    protocols = {
        names[0]: dict(zip(names, values, strict=True))
        for names, values in zip(lines[::2], lines[1::2], strict=True)
    }
    return {
        "server_cpu_us": deployment.measure_cpu_seconds() * 1e6,
        "tcp_segments": int(protocols["Tcp:"]["OutSegs"]),
        "datagrams": int(protocols["Udp:"]["OutDatagrams"]),
    }


def measure_rates(deployment: Deployment, duration_s: float) -> dict[str, float]:
    earlier, start_time = read_counters(deployment), time.monotonic()
    time.sleep(duration_s)
    later, elapsed_s = read_counters(deployment), time.monotonic() - start_time
    return {name: (later[name] - earlier[name]) / elapsed_s for name in later}


def count_max_sockets(deployment: Deployment) -> int:
    counts: Counter[int] = Counter()
    for index, node in deployment.nodes.items():
        for descriptor in Path(f"/proc/{node.pid}/fd").iterdir():
            # It may have been closed since the listing.
            with suppress(FileNotFoundError):
                counts[index] += os.readlink(descriptor).startswith("socket:")
    return max(counts.values())


def create_bench_command(options: argparse.Namespace, port: int, **settings: object) -> list[str]:
    flags = format_flags(address=f"{HOST}:{port}", threads=1, keys=20000, skew=0, **settings)
    return [options.binary, "bench", "--json", "--quiet", *flags]


def measure_port(deployment: Deployment, ports: list[int], idle_rates: dict[str, float]) -> Json:
    options = deployment.options
    ports = ports[: options.entry_nodes]
    settings = {
        "phases": "run",
        "duration": f"{options.seconds + 2 * WARM_UP_S}s",
        "interval": f"{WARM_UP_S}s",
        "read_rate": options.fetch_rate * FETCH_WIDTH // len(ports),
        "write_rate": 0,
    }
    generators = [
        subprocess.Popen(create_bench_command(options, port, **settings), stdout=subprocess.PIPE)
        for port in ports
    ]
    time.sleep(WARM_UP_S)
    rates = measure_rates(deployment, options.seconds)
    socket_count = count_max_sockets(deployment)
    runs = [json.loads(generator.communicate()[0])["run"] for generator in generators]
    assert all(generator.returncode == 0 for generator in generators), "an answer was wrong"
    latencies = [interval["fetch_latency"] for run in runs for interval in run["intervals"][1:-1]]
    return {
        **{
            f"{name}_per_fetch": round((rate - idle_rates[name]) / options.fetch_rate, 1)
            for name, rate in rates.items()
        },
        **{
            name: round(median(latency[name] for latency in latencies), 2)
            for name in ("p50_ms", "p99_ms")
        },
        "max_sockets_per_node": socket_count,
        "failed_fetches": sum(run["failed_fetches"] for run in runs),
    }


def measure_cluster(options: argparse.Namespace, node_count: int) -> None:
    with run_deployment(options, node_count) as deployment:
        deployment.start_all_nodes()
        command = create_bench_command(options, deployment.ports[0], phases="load,warm")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        time.sleep(FLUSH_WAIT_S)
        idle_rates = measure_rates(deployment, WARM_UP_S)
        node_rates = {name: round(rate / node_count, 1) for name, rate in idle_rates.items()}
        print(json.dumps({"nodes": node_count, "idle_per_node_and_second": node_rates}), flush=True)
        for name in options.ports * options.repeats:
            ports = deployment.ports if name == "cluster" else deployment.proxy_ports
            result = measure_port(deployment, ports, idle_rates)
            print(json.dumps({"nodes": node_count, "port": name, **result}), flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[3, 10, 40])
    port_names = ["cluster", "endpoint"]
    parser.add_argument("--ports", nargs="+", choices=port_names, default=port_names)
    parser.add_argument("--fetch-rate", type=int, default=1000, help="of all generators together")
    parser.add_argument("--entry-nodes", type=int, help="limits the number of generators")
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    for node_count in options.nodes:
        measure_cluster(options, node_count)


if __name__ == "__main__":
    main()

"""Runs many small nodes through a start, idle time, a kill, a join and store stalls.

Datagrams are counted for the whole network namespace, so nothing else may use it.
"""

import argparse
import json
import re
import resource
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from benchmarks.cluster.deployment import Deployment, create_parser
from tools.launcher import HOST, Process, format_flags, is_listening, send_http, wait_until

# Below the ephemeral ports, which the nodes' other UDP sockets take.
FIRST_PEER_PORT = 20000
IDLE_SECONDS = 10
STALL_GROUP_COUNT = 5
LOG_PATTERNS = {
    "takeovers": rb"(?<!stopped )serving a namespace",
    "ejections": rb" state=(?:StoreUnreachable|Slow)",
    "failure_reports": rb"declared a node failed",
}


class ShardedDeployment(Deployment):
    """Nodes reach several stand-ins through several routers, so no process has all connections."""

    def __init__(self, options: argparse.Namespace, node_count: int) -> None:
        super().__init__(options, node_count, (), ())
        self.shard_ports = [self.reserve_port() for _ in range(options.shards)]
        self.router_ports = [self.store_port]
        self.router_ports += [self.reserve_port() for _ in range(options.routers - 1)]
        self.routers: list[Process] = []

    def start_store(self) -> None:
        for port in self.shard_ports:
            directory = self.directory / f"objects-{port}"
            flags = format_flags(listen=f"{HOST}:{port}", dir=directory, latency="s3")
            self.spawn("s3sim", [self.binary, "s3sim", *flags])
        shards = ",".join(f"{HOST}:{port}" for port in self.shard_ports)
        for port in self.router_ports:
            flags = format_flags(listen=f"{HOST}:{port}", shards=shards)
            self.routers.append(self.spawn("router", [self.binary, "s3sim-router", *flags]))
        ports = self.shard_ports + self.router_ports
        wait_until(lambda: all(map(is_listening, ports)), "the start of the store")

    def start_node(self, index: int) -> None:
        port = self.router_ports[index % len(self.router_ports)]
        self.store_flags[1] = f"--endpoint=http://{HOST}:{port}"
        flags = format_flags(peer_listen=f"{HOST}:{FIRST_PEER_PORT + index}", threads=1)
        self.spawn_node(
            index, flags, zone=f"zone{index % 3}", memory_limit="128MiB", disk_cache="16MiB"
        )

    def is_converged(self) -> bool:
        """Asks three nodes. Each of them checks every owner, which costs datagrams."""
        time.sleep(0.25)
        views = map(self.fetch_view, range(3))
        try:
            return all(
                view["is_converged"] and view["statistics"]["live_nodes"] == len(self.nodes)
                for view in views
            )
        except OSError:
            return False

    def add_nodes(self, indexes: range) -> None:
        for index in indexes:
            self.start_node(index)
        self.wait_until_converged()

    def kill_node(self, index: int) -> None:
        self.stop_node(index, signal.SIGKILL)
        self.wait_until_converged()

    def stall_routers(self) -> None:
        """Leaves one group of nodes at a time without the store for 1.5 s."""
        for step in range(2 * STALL_GROUP_COUNT):
            for stall_signal, duration in ((signal.SIGSTOP, 1.5), (signal.SIGCONT, 0.5)):
                for router in self.routers[step % STALL_GROUP_COUNT :: STALL_GROUP_COUNT]:
                    router.send_signal(stall_signal)
                time.sleep(duration)

    def read_costs(self) -> Counter[str]:
        exited = resource.getrusage(resource.RUSAGE_CHILDREN)
        cpu_seconds = self.measure_cpu_seconds() + exited.ru_utime + exited.ru_stime
        costs = Counter(cpu_ms=round(1000 * cpu_seconds))
        lines = Path("/proc/net/snmp").read_text().splitlines()
        names, values = (line.split() for line in lines if line.startswith("Udp:"))
        costs["datagrams"] = int(values[names.index("OutDatagrams")])
        for port in self.shard_ports:
            costs.update(json.loads(send_http(f"http://{HOST}:{port}/_sim/stats"))["requests"])
        return costs

    def count_events(self) -> Counter[str]:
        logs = b"".join(path.read_bytes() for path in self.directory.glob("node-*.log"))
        return Counter({name: len(re.findall(text, logs)) for name, text in LOG_PATTERNS.items()})

    def measure_phase(self, name: str, run_phase: Callable[[], None]) -> bool:
        """Prints costs per node and total events. Returns whether the phase finished in time."""
        events, costs, start_time = self.count_events(), self.read_costs(), time.monotonic()
        try:
            run_phase()
            is_finished = True
        except TimeoutError:
            is_finished = False
        duration = time.monotonic() - start_time
        costs = self.read_costs() - costs
        is_rate = name == "idle"
        divisor = len(self.nodes) * (time.monotonic() - start_time if is_rate else 1)
        print(
            f"{len(self.nodes)} nodes, {name}: {duration:.1f} s{'' if is_finished else ', TIMEOUT'};",
            "per node and second" if is_rate else "per node",
            *(f"{cost}={value / divisor:.1f}" for cost, value in sorted(costs.items())),
            *(f"total_{event}={count}" for event, count in (self.count_events() - events).items()),
            flush=True,
        )
        return is_finished


def measure_cluster(options: argparse.Namespace, node_count: int) -> bool:
    with ShardedDeployment(options, node_count + 1) as deployment:
        deployment.start_store()
        deployment.initialize_store(3 * node_count)
        phases: list[tuple[str, Callable[[], None]]] = [
            ("start", lambda: deployment.add_nodes(range(node_count))),
            ("idle", lambda: time.sleep(IDLE_SECONDS)),
            ("idle", lambda: time.sleep(IDLE_SECONDS)),
            ("kill", lambda: deployment.kill_node(3)),
            ("join", lambda: deployment.add_nodes(range(node_count, node_count + 1))),
            ("stalls", deployment.stall_routers),
        ]
        return all(deployment.measure_phase(*phase) for phase in phases)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[25, 100])
    parser.add_argument("--shards", type=int, default=4, help="number of stand-ins")
    parser.add_argument("--routers", type=int, default=STALL_GROUP_COUNT)
    options = parser.parse_args()
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    sys.exit(not all(measure_cluster(options, node_count) for node_count in options.nodes))


if __name__ == "__main__":
    main()

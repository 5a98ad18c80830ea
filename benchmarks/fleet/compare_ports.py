#!/usr/bin/env python3
"""Compares tierkv's two ports with a Valkey cluster on the same machines. See journal/endpoint.md.

Run each command on every machine of the zones at once, except `report`. Each such machine must also be
a generator host. It runs a generator for each of its nodes, whose entry node is on the zone's next machine.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from statistics import median
from typing import Any

from host import Host
from inventory import Inventory
from packet_sampler import sample_sent_packets

Json = dict[str, Any]
PORT_OFFSETS = {"valkey": 100, "cluster": 0, "endpoint": 3000}
VALKEY_BUS_PORT_OFFSET = 101
JOIN_TIMEOUT_S = 120
SLOT_COUNT = 16384
FETCH_WIDTH = 20
WRITES_PER_READ = 0.15
# A generator starts its traffic within this time. On the cluster port it first queries every node.
START_ALLOWANCES_S = {"valkey": 2, "cluster": 11, "endpoint": 1}
WARM_UP_S, MEASUREMENT_S, PAUSE_S, RESTART_S = 4, 8, 3, 10


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def read_cpu_seconds(pids: list[int]) -> float:
    rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(fields[11]) + int(fields[12]) for fields in rows) / os.sysconf("SC_CLK_TCK")


def count_sockets(pid: int) -> int:
    return sum(descriptor.is_socket() for descriptor in Path(f"/proc/{pid}/fd").iterdir())


class ValkeyNode:
    """A primary without replicas or persistence. Needs valkey-server and valkey-cli on PATH."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._port = host.inventory.first_port + PORT_OFFSETS["valkey"]
        self._bus_port = host.inventory.first_port + VALKEY_BUS_PORT_OFFSET
        self._pid_file = host.directory / "valkey.pid"

    def get_pid(self) -> int:
        return int(self._pid_file.read_text())

    def start_server(self) -> None:
        (self._host.directory / "nodes.conf").unlink(missing_ok=True)
        address = socket.gethostbyname(self._host.name)
        settings = {
            "bind": address,
            "cluster-announce-ip": address,
            "port": self._port,
            "cluster-enabled": "yes",
            "cluster-port": self._bus_port,
            "requirepass": os.environ["TIERKV_PASSWORD"],
            "dir": self._host.directory,
            "pidfile": self._pid_file,
            "save": "",
            "daemonize": "yes",
        }
        text = "".join(f"{name} {json.dumps(str(value))}\n" for name, value in settings.items())
        subprocess.run(["valkey-server", "-"], input=text, text=True, check=True)

    def join_cluster(self) -> None:
        hosts = self._host.inventory.generator_hosts
        index = hosts.index(self._host.name)
        first_slot, end_slot = (SLOT_COUNT * bound // len(hosts) for bound in (index, index + 1))
        self.execute_command("CLUSTER", "ADDSLOTSRANGE", first_slot, end_slot - 1)
        for address in map(socket.gethostbyname, hosts[:index]):
            self.execute_command("CLUSTER", "MEET", address, self._port, self._bus_port)
        deadline = time.monotonic() + JOIN_TIMEOUT_S
        while "cluster_state:ok" not in self.execute_command("CLUSTER", "INFO"):
            assert time.monotonic() < deadline, "the Valkey cluster did not form"
            time.sleep(1)

    def execute_command(self, *arguments: object) -> str:
        command = ["valkey-cli", "-e", "-h", self._host.name, "-p", self._port, *arguments]
        environment = {**os.environ, "REDISCLI_AUTH": os.environ["TIERKV_PASSWORD"]}
        return subprocess.check_output(list(map(str, command)), env=environment, text=True)


class Comparison:
    """One machine's part of the steps. All machines follow the same schedule on the wall clock."""

    def __init__(self, host: Host, options: argparse.Namespace) -> None:
        self._host, self._inventory, self._options = host, host.inventory, options
        zone_hosts = host.inventory.zones[host.nodes[0].zone]
        self._remote_hosts = sorted(set(host.inventory.generator_hosts) - set(zone_hosts))
        later_hosts = (zone_hosts * 2)[zone_hosts.index(host.name) + 1 :]
        self._entry_host = next(name for name in later_hosts if name != options.kill)

    def start_generators(
        self, target: str, run_id: int, *flags: str
    ) -> list[subprocess.Popen[bytes]]:
        inventory, generators = self._inventory, []
        for node in self._host.nodes:
            port = (inventory.first_port if target == "valkey" else node.port) + PORT_OFFSETS[
                target
            ]
            command = [
                *(inventory.binary, "bench", "--json", "--quiet", f"--run-id={run_id}"),
                f"--address={self._entry_host}:{port}",
                f"--generator-index={inventory.list_nodes().index(node)}",
                f"--generator-count={len(inventory.list_nodes())}",
                *inventory.bench_options,
                *flags,
            ]
            generators.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        return generators

    def load_rows(self) -> None:
        for target in self._options.targets:
            flags = ("--phases=load", "--load-concurrency=500")
            for generator in self.start_generators(target, self._options.run * 1000, *flags):
                generator.communicate()
                assert generator.returncode == 0, f"the load of {target} failed"

    def run_steps(self) -> None:
        options = self._options
        start_s = options.at
        steps = product(options.read_rates, range(options.repeats), options.targets)
        for index, (read_rate, _, target) in enumerate(steps):
            run_id = options.run * 1000 + index
            result = self.measure_step(target, read_rate, run_id, start_s)
            content = json.dumps({"step": [index, target, read_rate], **result})
            self._inventory.upload_result(f"{run_id}/ports/{self._host.name}", content.encode())
            self._host.start_nodes()
            start_s += 2 * START_ALLOWANCES_S[target] + WARM_UP_S + MEASUREMENT_S + PAUSE_S
            start_s += RESTART_S if options.kill else 0

    def measure_step(self, target: str, read_rate: int, run_id: int, start_s: float) -> Json:
        host, own_rate = self._host, read_rate // len(self._inventory.list_nodes())
        lead_s = START_ALLOWANCES_S[target] + WARM_UP_S
        if time.time() > start_s:
            print(f"run {run_id} starts late, so it may see the writes of another run", flush=True)
        sleep_until(start_s)
        generators = self.start_generators(
            target,
            run_id,
            *("--phases=run", f"--duration={lead_s + MEASUREMENT_S}s"),
            *(f"--read-rate={own_rate}", f"--write-rate={round(own_rate * WRITES_PER_READ)}"),
            f"--interval={1 if self._options.kill else WARM_UP_S}s",
        )
        sleep_until(start_s + lead_s)
        if self._options.kill == host.name:
            host.stop_nodes(signal.SIGKILL)
        server_pids = [pid for node in host.nodes if (pid := host.find_process(node.name))]
        server_pids = [ValkeyNode(host).get_pid()] if target == "valkey" else server_pids
        client_pids = [generator.pid for generator in generators]
        server_cpu_s, client_cpu_s = read_cpu_seconds(server_pids), read_cpu_seconds(client_pids)
        packet_counts, byte_counts = sample_sent_packets(
            self._options.interface, self._inventory.generator_hosts, MEASUREMENT_S
        )
        totals = {
            "server_cpu_us": (read_cpu_seconds(server_pids) - server_cpu_s) * 1e6,
            "client_cpu_us": (read_cpu_seconds(client_pids) - client_cpu_s) * 1e6,
            "packets": packet_counts.total(),
            "cross_zone_packets": sum(packet_counts[name] for name in self._remote_hosts),
            "cross_zone_bytes": sum(byte_counts[name] for name in self._remote_hosts),
        }
        fetch_count = read_rate * MEASUREMENT_S / FETCH_WIDTH
        return {
            "measurement_start_s": start_s + lead_s,
            "per_fetch": {name: total / fetch_count for name, total in totals.items()},
            "maxima": {
                "max_node_sockets": max(map(count_sockets, server_pids), default=0),
                "max_machine_packets_per_s": packet_counts.total() // MEASUREMENT_S,
            },
            "runs": [json.loads(generator.communicate()[0])["run"] for generator in generators],
        }


def summarize_step(results: list[Json], has_series: bool) -> Json:
    """Percentiles of several generators cannot be pooled, so these are the median interval's."""
    runs = [run for result in results for run in result["runs"]]
    start_s = results[0]["measurement_start_s"]
    intervals = [
        interval
        for run in runs
        for interval in run["intervals"]
        if 0
        <= run["start_unix_s"] + interval["start_s"] + interval["duration_s"] / 2 - start_s
        < MEASUREMENT_S
    ]

    def get_median_ms(selection: list[Json], kind: str, percentile: str) -> float:
        return round(float(median(interval[kind][percentile] for interval in selection)), 1)

    summary = {
        **dict(zip(("step", "target", "reads_per_s"), results[0]["step"], strict=True)),
        "generators": len(results),
        "p50_ms": get_median_ms(intervals, "fetch_latency", "p50_ms"),
        "p99_ms": get_median_ms(intervals, "fetch_latency", "p99_ms"),
        "write_p99_ms": get_median_ms(intervals, "write_latency", "p99_ms"),
        "slowest_fetch_ms": round(max(run["slowest_fetch_ms"] for run in runs)),
        "failed_fetches": sum(run["failed_fetches"] for run in runs),
        "failed_writes": sum(sum(run["write_errors"].values()) for run in runs),
        "wrong_answers": sum(run["wrong_answers"] for run in runs),
        **{
            name: round(sum(result["per_fetch"][name] for result in results))
            for name in results[0]["per_fetch"]
        },
        **{
            name: max(result["maxima"][name] for result in results) for name in results[0]["maxima"]
        },
    }
    if has_series:
        seconds = defaultdict(list)
        for run in runs:
            for interval in run["intervals"][:-1]:
                seconds[round(run["start_unix_s"] + interval["start_s"])].append(interval)
        summary["p99_ms_by_second"] = ",".join(
            str(round(get_median_ms(seconds[unix_s], "fetch_latency", "p99_ms")))
            for unix_s in sorted(seconds)
        )
    return summary


def print_report(inventory: Inventory, run: int, has_series: bool) -> None:
    """Costs are per fetch, and include the writes and the background work that accompany it."""
    prefixes = [f"{run * 1000 + index}/ports/" for index in range(100)]
    with ThreadPoolExecutor(16) as pool:
        steps = filter(None, pool.map(inventory.download_results, prefixes))
        rows = [summarize_step(results, has_series) for results in steps]
    if not rows:
        raise SystemExit(f"run {run} has no results")
    print(*rows[0])
    for row in rows:
        print(*row.values())
    if any(row["wrong_answers"] for row in rows):
        raise SystemExit("some answers were wrong")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Inventory.read_file)
    parser.add_argument("host", help="this machine's name in the inventory")
    command_names = ["start-valkey", "join-valkey", "load", "measure", "report", "stop-valkey"]
    parser.add_argument("command", choices=command_names)
    parser.add_argument("--run", type=int, default=1, help="new for each load and measurement")
    parser.add_argument("--at", type=float, default=time.time(), help="Unix time of the first step")
    parser.add_argument("--read-rates", type=int, nargs="+", default=[400_000])
    parser.add_argument("--targets", nargs="+", choices=PORT_OFFSETS, default=list(PORT_OFFSETS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--interface", default="eth0", help="carries the traffic between zones")
    parser.add_argument("--kill", metavar="HOST", help="kills this tierkv node in each step")
    options = parser.parse_args()
    host = Host(options.inventory, options.host, [])
    {
        "start-valkey": lambda: ValkeyNode(host).start_server(),
        "join-valkey": lambda: ValkeyNode(host).join_cluster(),
        "load": lambda: Comparison(host, options).load_rows(),
        "measure": lambda: Comparison(host, options).run_steps(),
        "report": lambda: print_report(options.inventory, options.run, bool(options.kill)),
        "stop-valkey": lambda: os.kill(ValkeyNode(host).get_pid(), signal.SIGTERM),
    }[options.command]()


if __name__ == "__main__":
    main()

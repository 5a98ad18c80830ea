#!/usr/bin/env python3
"""Runs one machine's load generator against tierkv and Valkey in turn. README.md has the procedure.

Run it on every machine of the zones, with the same options. Those that it does not know are passed to
`tierkv bench`. Each generator's entry node is on the next machine of its zone.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from http.client import HTTPException
from itertools import product
from pathlib import Path

from host import VALKEY_PORT_OFFSET, Host, create_environment, read_process_fields
from inventory import HTTP, HTTP_PORT_OFFSET, Inventory, Json, Node
from packet_sampler import sample_sent_packets

PORT_OFFSETS = {"valkey": VALKEY_PORT_OFFSET, "endpoint": 3000, "direct": 0}
FAULTS = {"kill": Host.kill_nodes, "freeze": Host.freeze_nodes}
WRITES_PER_READ = 0.15
STEPS_PER_RUN = 1000
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def read_cpu_seconds(pids_by_name: dict[str, list[int]]) -> dict[str, float]:
    """Returns the CPU time of each group of processes, of the whole machine, and that which was stolen."""
    machine_ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    user, nice, system, _idle, _io_wait, interrupt, soft_interrupt, steal = machine_ticks
    ticks = {"machine": user + nice + system + interrupt + soft_interrupt, "steal": steal}
    for name, pids in pids_by_name.items():
        rows = map(read_process_fields, pids)
        ticks[name] = sum(int(fields[11]) + int(fields[12]) for fields in rows)
    return {name: count / TICKS_PER_S for name, count in ticks.items()}


def fetch_metrics(nodes: list[Node]) -> dict[str, float]:
    """Returns the sum of each metric over its labels and `nodes`, or nothing if a node does not answer."""
    metrics: dict[str, float] = defaultdict(float)
    for node in nodes:
        url = f"http://{node.host}:{node.port + HTTP_PORT_OFFSET}/metrics"
        try:
            with HTTP.open(url, timeout=5) as reply:
                lines = reply.read().decode().splitlines()
        except (OSError, HTTPException) as error:
            # The other machines would wait for this one at the next barrier.
            print(f"cannot get the metrics of {node.name}: {error}", flush=True)
            return {}
        for line in lines:
            if line.startswith("tierkv_") and "_bucket{" not in line:
                name, value = line.removeprefix("tierkv_").rsplit(" ", 1)
                metrics[name.partition("{")[0]] += float(value)
    return metrics


class Measurement:
    """One machine's part of the steps. A barrier precedes each, because a generator takes a later step's writes for wrong answers."""

    def __init__(self, host: Host, options: argparse.Namespace, bench_options: list[str]) -> None:
        self._bench_options = bench_options
        self._host, self._inventory, self._options = host, host.inventory, options
        self._hosts = host.inventory.list_hosts()
        zones = host.inventory.zones
        self._failing_hosts = [
            name for group in options.failing for name in zones.get(group, [group])
        ]
        zone_hosts = zones[host.nodes[0].zone]
        self._remote_hosts = [name for name in self._hosts if name not in zone_hosts]
        index = zone_hosts.index(host.name)
        candidates = zone_hosts[index + 1 :] + zone_hosts[:index]
        # The generators of a failing zone are spread over the other zones.
        candidates += self._remote_hosts[2 * index :] + self._hosts
        self._entry_host = next(name for name in candidates if name not in self._failing_hosts)

    def create_command(self, target: str, run_id: int, *flags: str) -> list[str]:
        inventory = self._inventory
        port_count = 1 if target == "valkey" else inventory.nodes_per_host
        ports = (inventory.first_port + PORT_OFFSETS[target] + index for index in range(port_count))
        return [
            *(inventory.binary, "bench", "--json", "--quiet", f"--run-id={run_id}"),
            "--address=" + ",".join(f"{self._entry_host}:{port}" for port in ports),
            f"--generator-index={self._hosts.index(self._host.name)}",
            f"--generator-count={len(self._hosts)}",
            *inventory.bench_options,
            *self._bench_options,
            *flags,
        ]

    def load_rows(self) -> None:
        for target, phase in product(self._options.targets, ("load", "warm")):
            run_id = self._options.run * STEPS_PER_RUN
            self._inventory.wait_for_all_hosts(f"{run_id}-{target}-{phase}", self._host.name)
            command = self.create_command(target, run_id, f"--phases={phase}")
            environment = create_environment("generator")
            subprocess.run(command, stdout=subprocess.DEVNULL, env=environment, check=True)

    def run_steps(self) -> None:
        options = self._options
        steps = product(
            range(options.repeats),
            options.read_rates,
            options.fetch_widths,
            options.faults or [None],
            options.targets,
        )
        for index, (_, read_rate, fetch_width, fault, target) in enumerate(steps):
            run_id = options.run * STEPS_PER_RUN + index
            step = {"target": target, "offered": read_rate, "width": fetch_width, "fault": fault}
            result = self.measure_step(run_id, step)
            self._inventory.upload_result(f"{run_id}/{self._host.name}", {"step": step, **result})
            if fault:
                self._inventory.wait_for_all_hosts(f"{run_id}-restart", self._host.name)
                if self._host.name in self._failing_hosts:
                    self._host.kill_nodes()
                self._host.start_nodes()
                time.sleep(options.recovery_seconds)

    def measure_step(self, run_id: int, step: Json) -> Json:
        options, read_rate = self._options, step["offered"] / len(self._hosts)
        command = self.create_command(
            step["target"],
            run_id,
            *("--phases=run,verify", f"--fetch-width={step['width']}"),
            f"--duration={options.warm_up_seconds + options.seconds}s",
            f"--read-rate={round(read_rate)}",
            f"--write-rate={round(read_rate * WRITES_PER_READ)}",
        )
        start_s = self._inventory.wait_for_all_hosts(str(run_id), self._host.name)
        sleep_until(start_s)
        with tempfile.TemporaryFile() as output:
            generator = subprocess.Popen(
                command, stdout=output, env=create_environment("generator")
            )
            window_start_s = start_s + options.warm_up_seconds
            usage = self.observe_window(step, generator.pid, window_start_s)
            # A generator with wrong answers fails, and still has a report.
            generator.wait()
            output.seek(0)
            report = json.loads(output.read() or "null")
        return {"window": [window_start_s, options.seconds], "report": report, **usage}

    def observe_window(self, step: Json, generator_pid: int, start_s: float) -> Json:
        """Injects the step's fault at `start_s`, and returns the machine's resource usage from then on."""
        host, options = self._host, self._options
        is_failing = step["fault"] and host.name in self._failing_hosts
        is_valkey = step["target"] == "valkey"
        nodes = [] if is_failing or is_valkey else host.nodes
        names = ["valkey"] if is_valkey else [node.name for node in nodes]
        pids_by_name = {
            "server": [pid for name in names if (pid := host.find_process(name))],
            "generator": [generator_pid],
            "network": options.network_pids,
        }
        sleep_until(start_s)
        if is_failing:
            FAULTS[step["fault"]](host)
        earlier_metrics, earlier_cpu_s = fetch_metrics(nodes), read_cpu_seconds(pids_by_name)
        packet_counts, byte_counts = Counter[str](), Counter[str]()
        if options.interface:
            packet_counts, byte_counts = sample_sent_packets(
                options.interface, self._hosts, options.seconds
            )
        sleep_until(start_s + options.seconds)
        later_cpu_s, later_metrics = read_cpu_seconds(pids_by_name), fetch_metrics(nodes)
        totals = {
            **{f"{name}_cores": later_cpu_s[name] - earlier_cpu_s[name] for name in later_cpu_s},
            "packets": packet_counts.total(),
            "cross_zone_mb": sum(byte_counts[name] for name in self._remote_hosts) / 1e6,
        }
        return {
            "rates": {name: total / options.seconds for name, total in totals.items()},
            "metrics": {
                name: value - earlier_metrics[name] if name.endswith("_total") else value
                for name, value in later_metrics.items()
                if name in earlier_metrics
            },
        }


def main() -> None:
    commands = {"load": Measurement.load_rows, "run": Measurement.run_steps}
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("inventory", type=Inventory.read_file)
    parser.add_argument("host", help="this machine's name in the inventory")
    parser.add_argument("command", choices=commands)
    parser.add_argument("--run", type=int, required=True, help="a new positive ID for each call")
    parser.add_argument(
        "--targets", nargs="+", choices=PORT_OFFSETS, default=["valkey", "endpoint"]
    )
    parser.add_argument("--read-rates", type=int, nargs="+", default=[400_000], help="in all")
    parser.add_argument("--fetch-widths", type=int, nargs="+", default=[200, 20])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--warm-up-seconds", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=15, help="of each measurement")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, help="of tierkv, after the warm-up")
    parser.add_argument("--failing", nargs="+", default=[], help="machines or zones of --faults")
    parser.add_argument("--recovery-seconds", type=int, default=30, help="after each fault")
    parser.add_argument("--interface", help="count the packets that the machine sends on it")
    parser.add_argument(
        "--network-pids", type=int, nargs="+", default=[], help="of user-space tunnels"
    )
    options, bench_options = parser.parse_known_args()
    host = Host(options.inventory, options.host, [])
    commands[options.command](Measurement(host, options, bench_options))


if __name__ == "__main__":
    main()

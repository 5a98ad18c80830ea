#!/usr/bin/env python3
"""Runs one machine's part of a multi-machine benchmark. docs/performance/fleet.md has the procedure.

Options that a command does not know are passed to tierkv. Set TIERKV_PASSWORD on every machine.
"""

import argparse
import json
import os
import resource
import select
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from inventory import (
    HTTP,
    HTTP_PORT_OFFSET,
    ROUTER_PORT,
    STORE_PORT,
    Inventory,
    Node,
)

PAUSE_S = 0.05


class Host:
    """The processes of one machine. They outlive this script, and are identified by PID files."""

    def __init__(self, inventory: Inventory, name: str, tierkv_options: list[str]) -> None:
        self.inventory, self.name, self.tierkv_options = inventory, name, tierkv_options
        self.nodes = [node for node in inventory.list_nodes() if node.host == name]
        self.directory = Path(inventory.directory)
        self.directory.mkdir(parents=True, exist_ok=True)

    def find_process(self, name: str) -> int | None:
        with suppress(OSError):
            pid = int((self.directory / f"{name}.pid").read_text())
            if f"AWS_ACCESS_KEY_ID={name}\0" in Path(f"/proc/{pid}/environ").read_text():
                return pid
        return None

    def start_process(self, name: str, *arguments: str) -> None:
        if self.find_process(name):
            return
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [self.inventory.binary, *arguments],
                stdout=log,
                stderr=log,
                env=create_environment(name),
                start_new_session=True,
            )
        (self.directory / f"{name}.pid").write_text(str(process.pid))

    def start_store(self) -> None:
        self.start_process(
            f"store-{self.name}",
            *("s3sim", f"--listen={self.name}:{STORE_PORT}", f"--dir={self.directory}/store"),
            *("--latency=s3", "--opaque-etags"),
        )

    def connect_store(self) -> list[str]:
        """Starts a local router if the store has several machines. Returns the store's options."""
        shards = [f"{host}:{STORE_PORT}" for host in self.inventory.store_hosts]
        address = shards[0] if len(shards) == 1 else f"127.0.0.1:{ROUTER_PORT}"
        if len(shards) > 1:
            self.start_process(
                "router", "s3sim-router", f"--listen={address}", f"--shards={','.join(shards)}"
            )
        return [f"--store={self.inventory.store}", f"--endpoint=http://{address}"]

    def initialize_cluster(self) -> None:
        command = [self.inventory.binary, "init", *self.connect_store(), *self.tierkv_options]
        subprocess.run(command, env=create_environment("init"), check=True)

    def start_nodes(self) -> None:
        for node in self.nodes:
            self.start_process(
                node.name,
                *("serve", *self.connect_store(), f"--node-id={node.name}", f"--zone={node.zone}"),
                *(f"--listen={node.host}:{node.port}", f"--cache-dir={self.directory / node.name}"),
                *self.inventory.serve_options,
                *self.tierkv_options,
            )

    def signal_nodes(self, signal_number: signal.Signals) -> None:
        for node in self.nodes:
            if pid := self.find_process(node.name):
                os.kill(pid, signal_number)

    def stop_nodes(self, signal_number: signal.Signals) -> None:
        pids = [pid for node in self.nodes if (pid := self.find_process(node.name))]
        descriptors = [os.pidfd_open(pid) for pid in pids]
        self.signal_nodes(signal_number)
        for descriptor in descriptors:
            select.select([descriptor], [], [])
            os.close(descriptor)

    def restart_nodes(self) -> None:
        self.stop_nodes(signal.SIGTERM)
        self.start_nodes()

    def remove_caches(self) -> None:
        for node in self.nodes:
            shutil.rmtree(self.directory / node.name, ignore_errors=True)

    def throttle_nodes(self, duration_s: float) -> None:
        """Stops the nodes for half of the time."""
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                self.signal_nodes(signal_number)
                time.sleep(PAUSE_S)

    def run_generator(self, run_id: int) -> None:
        inventory = self.inventory
        index = inventory.generator_hosts.index(self.name)
        seeds = ",".join(f"{hosts[0]}:{inventory.first_port}" for hosts in inventory.zones.values())
        command = [
            *(inventory.binary, "bench", "--json", f"--address={seeds}", f"--run-id={run_id}"),
            *(f"--generator-index={index}", f"--generator-count={len(inventory.generator_hosts)}"),
            *inventory.bench_options,
            *self.tierkv_options,
        ]
        # A run with wrong answers fails, and still has a report.
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        if result.stdout:
            inventory.upload_result(f"{run_id}/generators/{index}", result.stdout)
        result.check_returncode()

    def record_metrics(self, run_id: int, duration_s: float) -> None:
        """Samples the first node of each machine once a second, into a local file for report.py."""
        deadline, lock = time.monotonic() + duration_s, threading.Lock()

        def sample_node(node: Node) -> None:
            while time.monotonic() < deadline:
                time.sleep(1 - time.time() % 1)
                # The node may be down, paused or restarting.
                with suppress(OSError, HTTPException):
                    sample = {"node": node.name, "unix_s": round(time.time())}
                    line = json.dumps({**sample, "metrics": fetch_metrics(node)})
                    with lock:
                        print(line, file=output, flush=True)

        nodes = self.inventory.list_nodes()[:: self.inventory.nodes_per_host]
        with (
            (self.directory / f"metrics-{run_id}.jsonl").open("w") as output,
            ThreadPoolExecutor(len(nodes)) as pool,
        ):
            list(pool.map(sample_node, nodes))


def create_environment(process_name: str) -> dict[str, str]:
    """Static credentials keep the S3 client from looking for others, and identify the process."""
    credentials = {"AWS_ACCESS_KEY_ID": process_name, "AWS_SECRET_ACCESS_KEY": "benchmark"}
    return {**os.environ, **credentials, "AWS_REGION": "us-east-1"}


def fetch_metrics(node: Node) -> dict[str, float]:
    """Returns the node's metrics, each summed over its labels."""
    metrics: dict[str, float] = defaultdict(float)
    url = f"http://{node.host}:{node.port + HTTP_PORT_OFFSET}/metrics"
    with HTTP.open(url, timeout=0.9) as reply:
        for line in reply.read().decode().splitlines():
            if line.startswith("tierkv_"):
                name, value = line.removeprefix("tierkv_").rsplit(" ", 1)
                metrics[name.partition("{")[0]] += float(value)
    return metrics


def main() -> None:
    commands: dict[str, Callable[[], None]] = {
        "start-store": lambda: host.start_store(),
        "init": lambda: host.initialize_cluster(),
        "start": lambda: host.start_nodes(),
        "kill": lambda: host.stop_nodes(signal.SIGKILL),
        "pause": lambda: host.signal_nodes(signal.SIGSTOP),
        "restart": lambda: host.restart_nodes(),
        "remove-caches": lambda: host.remove_caches(),
        "throttle": lambda: host.throttle_nodes(options.seconds),
        "generate": lambda: host.run_generator(options.run),
        "record-metrics": lambda: host.record_metrics(options.run, options.seconds),
        "none": lambda: None,
    }
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("inventory", type=Inventory.read_file)
    parser.add_argument("host", help="this machine's name in the inventory")
    parser.add_argument("commands", nargs="+", choices=commands)
    parser.add_argument("--run", type=int, default=1, help="ID of the run; new for each run")
    parser.add_argument("--at", type=float, default=0, help="Unix time at which to start")
    parser.add_argument("--seconds", type=float, default=30, help="of throttle and record-metrics")
    parser.add_argument("--event", help="starts a period with this name in the run's report")
    options, tierkv_options = parser.parse_known_args()
    host = Host(options.inventory, options.host, tierkv_options)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    time.sleep(max(0, options.at - time.time()))
    if options.event:
        event = json.dumps({"name": options.event, "unix_s": time.time()}).encode()
        key = f"{options.run}/events/{options.event}"
        threading.Thread(target=host.inventory.upload_result, args=[key, event]).start()
    for command in options.commands:
        commands[command]()


if __name__ == "__main__":
    main()

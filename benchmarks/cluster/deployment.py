"""The S3 stand-in and a cluster of real processes on loopback, for the benchmarks in this directory."""

import argparse
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

# Static credentials keep the S3 client from looking for others.
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "AWS_ACCESS_KEY_ID": "benchmark",
    "AWS_SECRET_ACCESS_KEY": "benchmark",
    "AWS_REGION": "us-east-1",
}


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", default="target/release/tierkv")
    parser.add_argument(
        "--port", type=int, default=13000, help="the stand-in's port; nodes use the following ones"
    )
    return parser


def execute_command(port: int, *arguments: str, timeout_s: float = 5) -> bytes:
    """Returns a status or bulk reply as bytes, and an error reply with its leading '-'."""
    with socket.create_connection(("127.0.0.1", port), timeout_s) as connection:
        connection.sendall(" ".join(arguments).encode() + b"\r\n")
        reader = connection.makefile("rb")
        line = reader.readline().rstrip()
        return reader.read(int(line[1:])) if line.startswith(b"$") and line != b"$-1" else line


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 120) -> None:
    """Polls `condition`, for which an OSError counts as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.02)
    raise TimeoutError(f"{description} took more than {timeout_s} s")


class Deployment:
    def __init__(
        self,
        options: argparse.Namespace,
        node_count: int,
        node_arguments: Sequence[str] = (),
        cores: str | None = None,
        namespace_count: int | None = None,
    ) -> None:
        self.options = options
        self.indexes = range(node_count)
        self.namespace_count = namespace_count or 3 * node_count
        self.memory_limit = "1GiB"
        self.node_arguments = node_arguments
        self.launcher = ["taskset", "-c", cores] if cores else []
        self.endpoint = f"http://127.0.0.1:{options.port}"
        self.store_arguments = ["--store", "s3://benchmark/cluster", "--endpoint", self.endpoint]
        self.directory = Path(tempfile.mkdtemp(prefix="tierkv-cluster-"))
        self.processes: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Deployment":
        try:
            address = f"127.0.0.1:{self.options.port}"
            arguments: list[str | Path] = [
                "s3sim",
                "--listen",
                address,
                "--dir",
                self.directory / "store",
                "--latency",
                "s3",
            ]
            self.start_process("s3sim", [self.options.binary, *arguments])
            wait_until("starting the stand-in", self.count_store_requests)
            initialize = [
                self.options.binary,
                "init",
                *self.store_arguments,
                f"--namespaces={self.namespace_count}",
            ]
            subprocess.run(initialize, env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        shutil.rmtree(self.directory)

    def start_process(self, name: str, command: Sequence[str | Path]) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes.append(
                subprocess.Popen(command, env=ENVIRONMENT, stdout=log, stderr=log)
            )
        return self.processes[-1]

    def get_port(self, index: int) -> int:
        return int(self.options.port) + 1 + index

    def start_node(self, index: int) -> None:
        settings = {
            "node-id": f"node{index}",
            "zone": f"zone{index % 3}",
            "listen": f"127.0.0.1:{self.get_port(index)}",
            "cache-dir": self.directory / f"node{index}",
            "threads": 1,
            "memory-limit": self.memory_limit,
            "disk-cache": "64MiB",
        }
        arguments = [f"--{flag}={value}" for flag, value in settings.items()]
        command = [
            self.options.binary,
            "serve",
            *self.store_arguments,
            *arguments,
            *self.node_arguments,
        ]
        self.nodes[index] = self.start_process(f"node{index}", self.launcher + command)

    def start_all_nodes(self) -> None:
        for index in self.indexes:
            self.start_node(index)
        self.wait_until_converged()

    def get_status(self, index: int) -> Any:
        return json.loads(execute_command(self.get_port(index), "TIERKV", "STATUS"))["cluster"]

    def wait_until_converged(self) -> None:
        for index in self.indexes:
            wait_until(f"the convergence of node{index}", partial(self.is_converged, index))

    def is_converged(self, index: int) -> bool:
        status = self.get_status(index)
        live_count: int = status["statistics"]["live_nodes"]
        return status["is_converged"] and live_count == len(self.indexes)

    def sum_statistics(self) -> dict[str, int]:
        statistics = [self.get_status(index)["statistics"] for index in self.indexes]
        return {name: sum(node[name] for node in statistics) for name in statistics[0]}

    def get_store_statistics(self) -> Any:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.endpoint}/_sim/stats", timeout=10) as reply:
            return json.load(reply)

    def count_store_requests(self) -> dict[str, int]:
        return dict(self.get_store_statistics()["requests"])

    def measure_cpu_seconds(self, thread_name: str = "") -> float:
        """Returns the CPU time of all nodes' threads whose names start with `thread_name`."""
        threads = [
            thread
            for node in self.nodes.values()
            for thread in Path(f"/proc/{node.pid}/task").iterdir()
        ]
        total_ns = 0
        for thread in threads:
            try:
                if (thread / "comm").read_text().startswith(thread_name):
                    total_ns += int((thread / "schedstat").read_text().split()[0])
            except FileNotFoundError:
                pass  # The thread has exited since the listing.
        return total_ns / 1e9

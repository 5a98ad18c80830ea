"""A cluster of real processes on loopback, for the client tests and the benchmarks."""

import json
import os
import random
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HOST = "127.0.0.1"
BUCKET = "tierkv"
ACCESS_KEY, SECRET_KEY = "testaccess", "testsecret"
# Static credentials keep the S3 client from looking for others.
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "AWS_ACCESS_KEY_ID": ACCESS_KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}

Json = dict[str, Any]
Process = subprocess.Popen[bytes]


def wait_until(condition: Callable[[], object], description: str, timeout: float = 90) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {description}")
        time.sleep(0.02)


def format_flags(**options: object) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def pin_command(command: Sequence[object], cpus: Sequence[int]) -> list[str]:
    """Return `command`, limited to `cpus` unless that is empty."""
    prefix = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
    return [*prefix, *map(str, command)]


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


def send_http(url: str, method: str = "GET", body: bytes | None = None) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, body, method=method), timeout=30) as response:
        return bytes(response.read())


def execute_command(port: int, *arguments: str, timeout: float = 10) -> bytes:
    """Return the content of a bulk reply, or the first line of any other with its type marker."""
    with socket.create_connection((HOST, port), timeout) as connection:
        connection.sendall(" ".join(arguments).encode() + b"\r\n")
        reader = connection.makefile("rb")
        if not (line := reader.readline().rstrip()):
            raise ConnectionResetError(f"port {port} closed the connection without a reply")
        return reader.read(int(line[1:])) if line.startswith(b"$") and line != b"$-1" else line


@dataclass(frozen=True)
class NodePorts:
    """Each field is named after the setting that takes the port."""

    listen: int
    proxy_listen: int
    http_listen: int


class LocalCluster(ExitStack):
    """Leaving the context kills every process. `directory` gets the logs and caches."""

    def __init__(self, binary: str | Path, directory: Path, node_count: int) -> None:
        super().__init__()
        self.binary = binary
        self.directory = directory
        self.nodes: dict[int, Process] = {}
        self._node_ports = [
            NodePorts(self.reserve_port(), self.reserve_port(), self.reserve_port())
            for _ in range(node_count)
        ]
        self._peer_ports: dict[int, int] = {}
        self.ports = [ports.listen for ports in self._node_ports]
        self.proxy_ports = [ports.proxy_listen for ports in self._node_ports]
        self.shard_ports = [self.reserve_port() for _ in range(node_count)]
        self.store_port = self.reserve_port()
        self.endpoint = f"http://{HOST}:{self.store_port}"
        self.store_flags = format_flags(store=f"s3://{BUCKET}/cluster", endpoint=self.endpoint)

    def reserve_port(self) -> int:
        """Return a port that the kernel gives to no other program, also while its node is down."""
        reservation = self.enter_context(socket.socket())
        reservation.bind((HOST, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(reservation.getsockname()[1])

    def spawn(
        self, name: str, command: Sequence[object], variables: Mapping[str, str] = {}
    ) -> Process:
        """Start a process that ends with the cluster, and append its output to `name`.log."""
        with (self.directory / f"{name}.log").open("ab") as log:
            environment = {**ENVIRONMENT, "HOME": str(self.directory), **variables}
            process = subprocess.Popen(
                list(map(str, command)), env=environment, stdout=log, stderr=log
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_stand_in(
        self,
        latency: str = "s3",
        directory: Path | None = None,
        cpus: Sequence[int] = (),
        binary: Path | None = None,
    ) -> None:
        flags = format_flags(
            listen=f"{HOST}:{self.store_port}",
            dir=directory or self.directory / "objects",
            latency=latency,
            seed=random.getrandbits(32),
        )
        self.spawn("s3sim", pin_command([binary or self.binary, "s3sim", *flags], cpus))
        wait_until(lambda: is_listening(self.store_port), "the start of the stand-in")

    def initialize_store(self, namespace_count: int, *flags: str) -> None:
        command = [str(self.binary), "init", *self.store_flags, f"--namespaces={namespace_count}"]
        subprocess.run([*command, *flags], env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)

    def spawn_node(
        self, index: int, flags: Sequence[str] = (), cpus: Sequence[int] = (), **settings: object
    ) -> None:
        """Start a node. `settings` are passed in the environment, so `flags` override them."""
        name = f"node-{index}"
        while index not in self._peer_ports:
            # Reserved only for TCP: peers detect a killed node by its closed UDP port.
            port = self.reserve_port()
            with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
                probe.bind((HOST, port))
                self._peer_ports[index] = port
        ports = vars(self._node_ports[index]) | {"peer_listen": self._peer_ports[index]}
        if "shard_advertise" in settings:
            ports["shard_listen"] = self.shard_ports[index]
        addresses = {setting: f"{HOST}:{port}" for setting, port in ports.items()}
        settings = {"node_id": name, "cache_dir": self.directory / name, **addresses, **settings}
        variables = {f"TIERKV_{key.upper()}": str(value) for key, value in settings.items()}
        command = pin_command([self.binary, "serve", *self.store_flags, *flags], cpus)
        self.nodes[index] = self.spawn(name, command, variables)

    def stop_node(self, index: int, stop_signal: signal.Signals, timeout: float = 60) -> None:
        node = self.nodes.pop(index)
        node.send_signal(stop_signal)
        status = node.wait(timeout=timeout)
        assert status == (0 if stop_signal == signal.SIGTERM else -stop_signal)

    def fetch_status(self, index: int) -> Json:
        return dict(json.loads(execute_command(self.ports[index], "TIERKV", "STATUS")))

    def is_converged(self) -> bool:
        for index, node in self.nodes.items():
            assert node.poll() is None, (self.directory / f"node-{index}.log").read_text()
            try:
                view = self.fetch_status(index)["cluster"]
            except OSError:
                return False
            if not view["is_converged"] or view["statistics"]["live_nodes"] != len(self.nodes):
                return False
        return True

    def wait_until_converged(self) -> None:
        wait_until(self.is_converged, f"nodes {sorted(self.nodes)} to serve all slots")

    def fetch_store_statistics(self) -> Json:
        return dict(json.loads(send_http(f"{self.endpoint}/_sim/stats")))

    def set_store_faults(self, *rules: Mapping[str, object]) -> None:
        send_http(f"{self.endpoint}/_sim/faults", "PUT", json.dumps(rules).encode())

    def read_cpu_seconds(self) -> float:
        """Return the user and system time of all nodes, with threads that have exited."""
        ticks = 0
        for node in self.nodes.values():
            fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def list_threads(self) -> list[Path]:
        directories = (Path(f"/proc/{node.pid}/task") for node in self.nodes.values())
        return [thread for directory in directories for thread in directory.iterdir()]

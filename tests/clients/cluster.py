"""A three-node cluster of real processes, on the S3 stand-in or on MinIO."""

import json
import os
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import boto3
import redis

HOST = "127.0.0.1"
TIERKV = os.environ.get("TEST_BINARY", str(Path(__file__).parents[2] / "target/debug/tierkv"))
CLUSTER_SIZE = 3
NAMESPACE_COUNT = 9
ACCESS_KEY, SECRET_KEY = "testaccess", "testsecret"
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "AWS_ACCESS_KEY_ID": ACCESS_KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
    "MINIO_ROOT_USER": ACCESS_KEY,
    "MINIO_ROOT_PASSWORD": SECRET_KEY,
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
    "MINIO_CALLHOME_ENABLE": "off",
}


def wait_until(condition: Callable[[], object], description: str, timeout: float = 90) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"waited {timeout} s for {description}"
        time.sleep(0.05)


def send_http(url: str, method: str = "GET", body: bytes | None = None) -> bool:
    """Return whether the request succeeded."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, method=method), timeout=5):
            return True
    except OSError:
        return False


class Cluster:
    def __init__(self, directory: Path, resources: ExitStack, flags: Sequence[str]) -> None:
        self.directory = directory
        self._resources = resources
        self._flags = flags
        self._nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.ports = [self.reserve_port() for _ in range(CLUSTER_SIZE)]
        self.proxy_ports = [self.reserve_port() for _ in range(CLUSTER_SIZE)]
        self._peer_ports: dict[int, int] = {}
        self._http_ports = [self.reserve_port() for _ in range(CLUSTER_SIZE)]
        self._store_address = f"{HOST}:{self.reserve_port()}"
        self.endpoint = f"http://{self._store_address}"
        self.store_flags = ["--store", "s3://tierkv/test", "--endpoint", self.endpoint]
        self.url = f"redis://{HOST}:{self.ports[0]}"

    def reserve_port(self) -> int:
        """Return a port that the kernel gives to no other program, also while its node is down."""
        reservation = self._resources.enter_context(socket.socket())
        reservation.bind((HOST, 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return int(reservation.getsockname()[1])

    def spawn(
        self, name: str, arguments: Sequence[object], variables: Mapping[str, str] = {}
    ) -> "subprocess.Popen[bytes]":
        """Start a process that ends with the cluster, and append its output to `name`.log."""
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                list(map(str, arguments)),
                env={**ENVIRONMENT, "HOME": str(self.directory), **variables},
                stdout=log,
                stderr=log,
            )
        self._resources.callback(process.wait)
        self._resources.callback(process.kill)
        return process

    def start_store(self, store: str) -> None:
        address, objects = self._store_address, self.directory / "objects"
        if store == "minio":
            self.spawn(store, ["minio", "server", "--quiet", "--address", address, objects])
            wait_until(lambda: send_http(f"{self.endpoint}/minio/health/cluster"), store)
            boto3.client(
                "s3",
                endpoint_url=self.endpoint,
                region_name="us-east-1",
                aws_access_key_id=ACCESS_KEY,
                aws_secret_access_key=SECRET_KEY,
            ).create_bucket(Bucket="tierkv")
        else:
            flags = ["--listen", address, "--dir", objects, "--latency", "s3"]
            self.spawn(store, [TIERKV, "s3sim", *flags])
            wait_until(lambda: send_http(f"{self.endpoint}/_sim/stats"), store)
        init_command = [TIERKV, "init", *self.store_flags, "--namespaces", str(NAMESPACE_COUNT)]
        subprocess.run(init_command, env=ENVIRONMENT, check=True)

    def set_store_faults(self, *rules: Mapping[str, object]) -> None:
        assert send_http(f"{self.endpoint}/_sim/faults", "PUT", json.dumps(rules).encode())

    @contextmanager
    def fail_commits_until(self, condition: Callable[[], bool]) -> Iterator[None]:
        """Make the stand-in refuse every PUT from now until `condition` holds, which it must."""

        def restore_store() -> None:
            try:
                wait_until(condition, "the condition that ends the outage", timeout=25)
            finally:
                self.set_store_faults()

        self.set_store_faults({"fault": "unavailable", "methods": ["PUT"]})
        with ThreadPoolExecutor(1) as executor:
            restoration = executor.submit(restore_store)
            yield
            restoration.result()

    def count_errors(self, code: str) -> int:
        statuses = [json.loads(self.send_command(i, "TIERKV", "STATUS")) for i in self._nodes]
        return sum(status["server"]["errors_total_by_code"][code] for status in statuses)

    def start_node(self, index: int) -> None:
        name = f"node-{index}"
        while index not in self._peer_ports:
            # Reserved only for TCP: peers detect a killed node by its closed UDP port.
            port = self.reserve_port()
            with socket.socket(type=socket.SOCK_DGRAM) as probe, suppress(OSError):
                probe.bind((HOST, port))
                self._peer_ports[index] = probe.getsockname()[1]
        flags = {
            "--node-id": name,
            "--listen": f"{HOST}:{self.ports[index]}",
            "--proxy-listen": f"{HOST}:{self.proxy_ports[index]}",
            "--peer-listen": f"{HOST}:{self._peer_ports[index]}",
            "--http-listen": f"{HOST}:{self._http_ports[index]}",
            "--cache-dir": self.directory / name,
            "--threads": 2,
            "--memory-limit": "1GiB",
            "--disk-cache": "256MiB",
        }
        arguments = [f"{flag}={value}" for flag, value in flags.items()]
        self._nodes[index] = self.spawn(
            name, [TIERKV, "serve", *self.store_flags, *arguments, *self._flags]
        )

    def stop_node(self, index: int, stop_signal: signal.Signals, timeout: float = 60) -> None:
        node = self._nodes.pop(index)
        node.send_signal(stop_signal)
        status = node.wait(timeout=timeout)
        assert status == (0 if stop_signal == signal.SIGTERM else -stop_signal)

    @contextmanager
    def pause_node(self, index: int) -> Iterator[None]:
        self._nodes[index].send_signal(signal.SIGSTOP)
        yield
        self._nodes[index].send_signal(signal.SIGCONT)

    def wait_until_converged(self) -> None:
        """Wait until every running node owns slots, and all of them report the same owners."""
        expected_ports = {self.ports[index] for index in self._nodes}

        def is_converged() -> bool:
            views = []
            for index, node in self._nodes.items():
                assert node.poll() is None, (self.directory / f"node-{index}.log").read_text()
                try:
                    status = json.loads(self.send_command(index, "TIERKV", "STATUS"))
                    views.append(self.send_command(index, "CLUSTER", "SLOTS"))
                except redis.RedisError:
                    return False
                if not status["cluster"]["is_converged"]:
                    return False
            owner_ports = {owner[1] for _, _, owner in views[0]}
            return owner_ports == expected_ports and all(view == views[0] for view in views)

        wait_until(is_converged, f"nodes {sorted(self._nodes)} to serve all slots")

    def send_command(self, index: int, *command: str) -> Any:
        connection = redis.Connection(host=HOST, port=self.ports[index], socket_timeout=10)
        try:
            connection.send_command(*command)
            return connection.read_response()
        finally:
            connection.disconnect()


@contextmanager
def run_cluster(
    directory: Path, store: str = "s3sim", flags: Sequence[str] = ()
) -> Iterator[Cluster]:
    with ExitStack() as resources:
        cluster = Cluster(directory, resources, flags)
        cluster.start_store(store)
        for index in range(CLUSTER_SIZE):
            cluster.start_node(index)
        cluster.wait_until_converged()
        yield cluster

"""The three-node cluster of the client tests, on the S3 stand-in or on MinIO.

Plain clients use the endpoint of node 0, and cluster clients the shard port, behind haproxy.
"""

import json
import os
import re
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import boto3
import redis
from redis.crc import key_slot

import tierkv
from tools.launcher import (
    ACCESS_KEY,
    BUCKET,
    HOST,
    SECRET_KEY,
    Json,
    LocalCluster,
    is_listening,
    send_http,
    wait_until,
)

TIERKV = os.environ.get("TEST_BINARY", str(Path(__file__).parents[2] / "target/debug/tierkv"))
CLUSTER_SIZE = 3
NAMESPACE_COUNT = 9
PASSWORD = "test-password"
MINIO_VARIABLES = {
    "MINIO_ROOT_USER": ACCESS_KEY,
    "MINIO_ROOT_PASSWORD": SECRET_KEY,
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
    "MINIO_CALLHOME_ENABLE": "off",
}
BALANCER_CONFIGURATION = """
global
    maxconn 1000
listen shard
    bind {address}
    timeout connect 1s
    timeout client 1h
    timeout server 1h
    option redispatch 1
    option httpchk GET /readyz
    default-server check inter 500ms
"""


class Cluster(LocalCluster):
    def __init__(
        self, directory: Path, flags: Sequence[str], node_count: int = CLUSTER_SIZE
    ) -> None:
        super().__init__(TIERKV, directory, node_count)
        self.balancer_port = self._advertised_port = self.reserve_port()
        self.node_settings: list[dict[str, Any]] = [
            {
                "threads": 2,
                "memory_limit": "1GiB",
                "disk_cache": "256MiB",
                "shard_advertise": f"{HOST}:{self.balancer_port}",
            }
            for _ in self.ports
        ]
        self._flags = flags
        self.password: str | None = None
        self.url = f"redis://{HOST}:{self.proxy_ports[0]}"
        self.shard_url = f"redis://{HOST}:{self.balancer_port}"
        self.direct_url = f"redis://{HOST}:{self.ports[0]}"

    def list_ports(self, library: str) -> list[int]:
        """Return the ports for a driver's `library`, whose suffix selects their kind."""
        if "/direct" in library:
            return self.ports
        return self.proxy_ports if "/standalone" in library else [self._advertised_port]

    def advertise_shard_port(self, port: int) -> None:
        """Make the slot map name `port` instead of the balancer, to select the entry node."""
        self._advertised_port = port
        for settings in self.node_settings:
            settings["shard_advertise"] = f"{HOST}:{port}"

    def define_user(self, name: str, setting: str) -> None:
        """Define a writer with `setting`, and `default` as an admin. Both need `PASSWORD`."""
        self.password, path = PASSWORD, self.directory / "users.toml"
        path.write_text(
            f'[users.default]\nrole = "admin"\npasswords = ["{PASSWORD}"]\n'
            f'[users.{name}]\nrole = "write"\npasswords = ["{PASSWORD}"]\n{setting} = true\n'
        )
        for settings in self.node_settings:
            settings["users_file"] = path

    def connect_client(self) -> tierkv.Client:
        """Return a client of the last running node's endpoint."""
        url = f"redis://{HOST}:{self.proxy_ports[max(self.nodes)]}"
        return tierkv.Client.from_url(url, password=self.password)

    def fetch_status(self, index: int) -> Json:
        return dict(json.loads(self.send_command(index, "TIERKV", "STATUS")))

    def find_owner_index(self, key: str) -> int:
        slot, slot_ranges = (
            key_slot(key.encode()),
            self.send_command(min(self.nodes), "CLUSTER", "SLOTS"),
        )
        [port] = (owner[1] for first, last, owner, *_ in slot_ranges if first <= slot <= last)
        return self.ports.index(port)

    def start_balancer(self) -> None:
        configuration = BALANCER_CONFIGURATION.format(address=f"{HOST}:{self.balancer_port}")
        for port, node_ports in zip(self.shard_ports, self._node_ports, strict=True):
            configuration += f"    server {port} {HOST}:{port} port {node_ports.http_listen}\n"
        path = self.directory / "shard-balancer.cfg"
        path.write_text(configuration)
        self.spawn("shard-balancer", ["haproxy", "-db", "-f", path])
        wait_until(lambda: is_listening(self.balancer_port), "the start of haproxy")

    def start_minio(self) -> None:
        def is_healthy() -> bool:
            try:
                send_http(f"{self.endpoint}/minio/health/cluster")
            except OSError:
                return False
            return True

        address, objects = f"{HOST}:{self.store_port}", self.directory / "objects"
        command = ["minio", "server", "--quiet", "--address", address, objects]
        self.spawn("minio", command, MINIO_VARIABLES)
        wait_until(is_healthy, "the start of MinIO")
        boto3.client(
            "s3",
            endpoint_url=self.endpoint,
            region_name="us-east-1",
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
        ).create_bucket(Bucket=BUCKET)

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

    def count_calls(self, command_name: str) -> int:
        """Return how often the running nodes have received the command, refusals included."""
        texts = (self.send_command(index, "INFO", "commandstats").decode() for index in self.nodes)
        return sum(map(int, re.findall(rf"cmdstat_{command_name}:calls=(\d+)", "".join(texts))))

    def count_errors(self, code: str) -> int:
        statuses = map(self.fetch_status, self.nodes)
        return sum(status["server"]["errors_total_by_code"][code] for status in statuses)

    def start_node(self, index: int) -> None:
        self.spawn_node(index, self._flags, **self.node_settings[index])

    def start_cluster(self, store: str = "s3sim") -> None:
        if store == "minio":
            self.start_minio()
        else:
            self.start_stand_in()
        self.initialize_store(NAMESPACE_COUNT, "--unstable-features")
        for index in range(CLUSTER_SIZE):
            self.start_node(index)
        self.wait_until_converged()
        self.start_balancer()

    def replace_process(self, index: int, stop_signal: signal.Signals) -> None:
        self.stop_node(index, stop_signal)
        self.start_node(index)
        self.wait_until_converged()

    @contextmanager
    def pause_node(self, index: int) -> Iterator[None]:
        self.nodes[index].send_signal(signal.SIGSTOP)
        yield
        self.nodes[index].send_signal(signal.SIGCONT)

    def is_converged(self) -> bool:
        """Also require that every running node owns slots, and that all report the same owners."""
        try:
            if not super().is_converged():
                return False
            views = [self.send_command(index, "CLUSTER", "SLOTS") for index in self.nodes]
        except redis.RedisError:
            return False
        owner_ports = {owner[1] for _, _, owner, *_ in views[0]}
        expected_ports = {self.ports[index] for index in self.nodes}
        return owner_ports == expected_ports and all(view == views[0] for view in views)

    def send_command(self, index: int, *command: str) -> Any:
        connection = redis.Connection(
            host=HOST, port=self.ports[index], password=self.password, socket_timeout=10
        )
        try:
            connection.send_command(*command)
            return connection.read_response()
        finally:
            connection.disconnect()


@contextmanager
def run_cluster(
    directory: Path, store: str = "s3sim", flags: Sequence[str] = ()
) -> Iterator[Cluster]:
    with Cluster(directory, flags) as cluster:
        cluster.start_cluster(store)
        yield cluster

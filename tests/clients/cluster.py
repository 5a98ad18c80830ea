"""The three-node cluster of the client tests, on the S3 stand-in or on MinIO."""

import os
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import boto3
import redis

from tools.launcher import ACCESS_KEY, BUCKET, HOST, SECRET_KEY, LocalCluster, send_http, wait_until

TIERKV = os.environ.get("TEST_BINARY", str(Path(__file__).parents[2] / "target/debug/tierkv"))
CLUSTER_SIZE = 3
NAMESPACE_COUNT = 9
MINIO_VARIABLES = {
    "MINIO_ROOT_USER": ACCESS_KEY,
    "MINIO_ROOT_PASSWORD": SECRET_KEY,
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
    "MINIO_CALLHOME_ENABLE": "off",
}


class Cluster(LocalCluster):
    def __init__(
        self, directory: Path, flags: Sequence[str], node_count: int = CLUSTER_SIZE
    ) -> None:
        super().__init__(TIERKV, directory, node_count)
        self.node_settings: list[dict[str, Any]] = [
            {"threads": 2, "memory_limit": "1GiB", "disk_cache": "256MiB"} for _ in self.ports
        ]
        self._flags = flags
        self.url = f"redis://{HOST}:{self.ports[0]}"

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

    def count_errors(self, code: str) -> int:
        statuses = map(self.fetch_status, self.nodes)
        return sum(status["server"]["errors_total_by_code"][code] for status in statuses)

    def start_node(self, index: int) -> None:
        self.spawn_node(index, self._flags, **self.node_settings[index])

    def enable_replica_ports(self) -> None:
        for settings in self.node_settings:
            settings["replica_listen"] = f"{HOST}:{self.reserve_port()}"

    def start_cluster(self, store: str = "s3sim") -> None:
        if store == "minio":
            self.start_minio()
        else:
            self.start_stand_in()
        self.initialize_store(NAMESPACE_COUNT)
        for index in range(CLUSTER_SIZE):
            self.start_node(index)
        self.wait_until_converged()

    @contextmanager
    def pause_node(self, index: int) -> Iterator[None]:
        self.nodes[index].send_signal(signal.SIGSTOP)
        yield
        self.nodes[index].send_signal(signal.SIGCONT)

    def is_converged(self) -> bool:
        """Also require that every running node owns slots, and that all report the same owners."""
        if not super().is_converged():
            return False
        try:
            views = [self.send_command(index, "CLUSTER", "SLOTS") for index in self.nodes]
        except redis.RedisError:
            return False
        owner_ports = {owner[1] for _, _, owner, *_ in views[0]}
        expected_ports = {self.ports[index] for index in self.nodes}
        return owner_ports == expected_ports and all(view == views[0] for view in views)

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
    with Cluster(directory, flags) as cluster:
        cluster.start_cluster(store)
        yield cluster

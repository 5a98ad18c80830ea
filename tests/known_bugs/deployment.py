"""The harness of the tests of known bugs: nodes, tools, a bucket and a firewall."""

import itertools
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

from redis.crc import key_slot

from cluster import PASSWORD, Cluster
from connection import Command, Connection, list_errors
from tools.launcher import (
    BUCKET,
    ENVIRONMENT,
    HOST,
    Json,
    LocalCluster,
    Process,
    send_http,
    wait_until,
)

MAX_NODE_COUNT = 10
MIB = 1 << 20


class BugShown(Exception):
    """The only exception that counts as an expected failure."""


def check_promise(is_kept: object, observation: str) -> None:
    """The final check of a test. Any other failure is an error of its setup."""
    if not is_kept:
        raise BugShown(observation)


def holds_within(condition: Callable[[], object], timeout: float) -> bool:
    try:
        wait_until(condition, "a condition", timeout)
    except TimeoutError:
        return False
    return True


class Deployment(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory, (), MAX_NODE_COUNT)
        self.binary = Path(self.binary).resolve()
        self.node_settings = [
            {"threads": 1, "memory_limit": "512MiB", "disk_cache": "64MiB", "shutdown_delay": "0s"}
            for _ in self.ports
        ]
        self.address_flag = f"--address={HOST}:{self.ports[0]}"
        self.bucket_directory = directory / "objects" / BUCKET / "cluster"
        self.backup_url = "s3://backup/cluster"
        self._mark_library: Path | None = None

    def configure_nodes(
        self, indexes: Iterable[int] = range(MAX_NODE_COUNT), **settings: object
    ) -> None:
        for index in indexes:
            self.node_settings[index].update(settings)

    def write_users(self, settings: str) -> None:
        """Define the writer `job` with these TOML `settings`, and `default` as an admin."""
        self.password, path = PASSWORD, self.directory / "users.toml"
        path.write_text(
            f'[users.default]\nrole = "admin"\npasswords = ["{PASSWORD}"]\n'
            f'[users.job]\nrole = "write"\npasswords = ["{PASSWORD}"]\n{settings}\n'
        )
        self.configure_nodes(users_file=path)

    def create_cluster(
        self,
        node_count: int = 1,
        namespace_count: int = 3,
        latency: str = "none",
        **settings: object,
    ) -> Connection:
        """Start the stand-in and the nodes, and return a connection to the endpoint of node 0."""
        self.configure_nodes(range(MAX_NODE_COUNT), **settings)
        self.start_stand_in(latency)
        self.initialize_store(namespace_count)
        return self.start_nodes(range(node_count))

    def start_nodes(self, indexes: Sequence[int] = (0,)) -> Connection:
        for index in indexes:
            self.start_node(index)
        self.wait_until_converged()
        return self.connect(indexes[0])

    def stop_nodes(self, stop_signal: signal.Signals = signal.SIGTERM) -> None:
        for node in self.nodes.values():
            node.send_signal(stop_signal)
        while self.nodes:
            self.nodes.popitem()[1].wait(90)

    def is_converged(self) -> bool:
        """Require readiness instead of slots, which an entry-only node never has."""
        try:
            for index in self.nodes:
                assert self.nodes[index].poll() is None, self.read_log(f"node-{index}")
                self.fetch_http(index, "/readyz")
        except OSError:
            return False
        return LocalCluster.is_converged(self)

    def fetch_http(self, index: int, path: str) -> str:
        return send_http(f"http://{HOST}:{self._node_ports[index].http_listen}{path}").decode()

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def read_peak_mib(self, index: int = 0) -> int:
        status = Path(f"/proc/{self.nodes[index].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) >> 10

    def read_cpu_seconds(self, index: int = 0) -> float:
        fields = Path(f"/proc/{self.nodes[index].pid}/stat").read_text().rpartition(")")[2].split()
        user_ticks, system_ticks = map(int, fields[11:13])
        return (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK")

    def connect(self, index: int = 0, user: str = "default", port: int | None = None) -> Connection:
        """Connect to `port`, by default to the endpoint of node `index`."""
        connection = self.enter_context(closing(Connection(port or self.proxy_ports[index])))
        if self.password:
            connection.run_checked(("AUTH", user, self.password))
        return connection

    def try_commands(self, commands: Sequence[Command], index: int = 0) -> list[Any] | None:
        """Return the replies on a new connection, or None after any error."""
        try:
            with closing(self.connect(index)) as connection:
                replies = connection.run_pipeline(commands)
        except OSError:
            return None
        return None if list_errors(replies) else replies

    def retry_commands(self, commands: Sequence[Command], index: int = 0) -> list[Any]:
        """Repeat idempotent `commands` until all succeed, so that a slow machine fails no setup."""
        replies: list[Any] = []

        def try_once() -> bool:
            replies[:] = self.try_commands(commands, index) or []
            return bool(replies)

        wait_until(try_once, f"the success of {len(commands)} commands through node {index}")
        return replies

    def list_namespaces(self, index: int) -> list[Json]:
        namespaces = self.fetch_status(index)["cluster"]["namespaces"]
        return [each for each in namespaces if each["state"] == "serving"]

    def list_tags(self, owner_indexes: Iterable[int]) -> list[str]:
        """Return one hash tag for each namespace that these nodes serve."""
        return [
            next(
                tag
                for tag in (f"{{{number}}}" for number in itertools.count())
                if each["slots"]["start"] <= key_slot(tag.encode()) <= each["slots"]["end"]
            )
            for index in owner_indexes
            for each in self.list_namespaces(index)
        ]

    def wait_for_replicas(self) -> None:
        def has_replicas() -> bool:
            namespaces = [each for index in self.nodes for each in self.list_namespaces(index)]
            reasons = [each["unprotected_reason"] for each in namespaces]
            return all(not reason or "would stop writes" in reason for reason in reasons)

        wait_until(lambda: self.is_converged() and has_replicas(), "a replica of each namespace")

    def run_tool(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Run `tierkv`. The result's `stdout` includes the standard error."""
        result = subprocess.run(
            list(map(str, [self.binary, *arguments])),
            env=ENVIRONMENT | ({"TIERKV_PASSWORD": self.password} if self.password else {}),
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=180,
        )
        print(f"tierkv {arguments} exited with {result.returncode}: {result.stdout[-1500:]}")
        return result

    def run_store_tool(self, *arguments: object) -> str:
        """Run a tool on the bucket, require its success, and return its output."""
        result = self.run_tool(*arguments, *self.store_flags)
        assert result.returncode == 0, result.stdout
        return result.stdout

    def run_backup_pass(self) -> None:
        self.run_store_tool("backup", "--to", self.backup_url, "--to-endpoint", self.endpoint)

    def promote_backup(self) -> None:
        """Kill the nodes, and make the backup the bucket of all later nodes and tools."""
        self.stop_nodes(signal.SIGKILL)
        self.store_flags = [f"--store={self.backup_url}", f"--endpoint={self.endpoint}"]
        for index, settings in enumerate(self.node_settings):
            settings["cache_dir"] = self.directory / f"promoted-{index}"
        self.run_store_tool("promote", "--accept-lost-writes")

    def list_objects(self, substring: str = "") -> list[str]:
        paths = self.bucket_directory.rglob("*.object")
        keys = (str(path.relative_to(self.bucket_directory).with_suffix("")) for path in paths)
        return sorted(key for key in keys if substring in key)

    def send_object_request(self, method: str, key: str, body: bytes | None = None) -> bytes:
        return send_http(f"{self.endpoint}/{BUCKET}/cluster/{key}", method, body)

    def read_data_objects(self) -> dict[str, bytes]:
        """Copy the bucket of an idle cluster, without the registrations."""
        keys = (key for key in self.list_objects() if not key.startswith("nodes/"))
        return {key: self.send_object_request("GET", key) for key in keys}

    def restore_data_objects(self, objects: Mapping[str, bytes]) -> None:
        for key in self.read_data_objects():
            self.send_object_request("DELETE", key)
        for key, content in objects.items():
            self.send_object_request("PUT", key, content)

    def delete_cache(self, index: int) -> None:
        shutil.rmtree(self.directory / f"node-{index}")

    def enable_firewall(self) -> None:
        """Make the nodes that start from now on mark their sockets, for `drop_packets`."""
        self._mark_library = self.directory / "socket_mark.so"
        source = Path(__file__).with_name("socket_mark.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self._mark_library, source], check=True)

    def spawn(
        self, name: str, command: Sequence[object], variables: Mapping[str, str] = {}
    ) -> Process:
        if self._mark_library and name.startswith("node-"):
            mark = int(name.removeprefix("node-")) + 1
            variables = {
                **variables,
                "LD_PRELOAD": str(self._mark_library),
                "SOCKET_MARK": str(mark),
            }
        return super().spawn(name, command, variables)

    def drop_packets(
        self, sender_indexes: Iterable[int], ports: Iterable[int], protocols: str = "tcp, udp"
    ) -> None:
        """Drop what these nodes send to `ports`, until the end of the test."""
        assert self._mark_library, "enable_firewall must precede the start of the nodes"
        marks = ", ".join(str(index + 1) for index in sender_indexes)
        rules = f"""
            add table ip faults
            add chain ip faults input {{ type filter hook input priority 0; }}
            add rule ip faults input meta mark {{ {marks} }} meta l4proto {{ {protocols} }} \
                th dport {{ {", ".join(map(str, ports))} }} drop
        """
        subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)

    def get_peer_port(self, index: int) -> int:
        return self._peer_ports[index]

    def isolate_node(self, index: int, protocols: str = "tcp, udp") -> None:
        """Drop the node's traffic with its peers. It still reaches the clients and the store."""
        others = [other for other in self._peer_ports if other != index]
        self.drop_packets([index], [self._peer_ports[other] for other in others], protocols)
        self.drop_packets(others, [self._peer_ports[index]], protocols)

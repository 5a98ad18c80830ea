"""The machines and settings of a multi-machine benchmark, and the bucket that collects its results."""

import gzip
import json
import re
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomllib

Json = dict[str, Any]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
HTTP_PORT_OFFSET = 2000
STORE_PORT, ROUTER_PORT = 9900, 9901
BARRIER_TIMEOUT_S, BARRIER_POLL_INTERVAL_S = 300, 0.5


@dataclass(frozen=True)
class Node:
    host: str
    port: int
    zone: str

    @property
    def name(self) -> str:
        return f"{self.host}-{self.port}"


@dataclass(frozen=True)
class Inventory:
    """The keys of the TOML file; `example.toml` describes them."""

    binary: str
    directory: str
    store: str
    store_hosts: list[str]
    zones: dict[str, list[str]]
    serve_options: list[str]
    bench_options: list[str]
    nodes_per_host: int = 1
    first_port: int = 7000

    @staticmethod
    def read_file(path: str) -> "Inventory":
        return Inventory(**tomllib.loads(Path(path).read_text()))

    def list_hosts(self) -> list[str]:
        return [host for hosts in self.zones.values() for host in hosts]

    def list_nodes(self) -> list[Node]:
        return [
            Node(host, self.first_port + index, zone)
            for zone, hosts in self.zones.items()
            for host in hosts
            for index in range(self.nodes_per_host)
        ]

    def request_results(self, suffix: str, content: bytes | None = None) -> bytes:
        """Sends a GET, or a PUT of `content`, to the bucket of results."""
        url = f"http://{self.store_hosts[0]}:{STORE_PORT}/results{suffix}"
        request = urllib.request.Request(url, content, method="GET" if content is None else "PUT")
        with HTTP.open(request, timeout=30) as reply:
            return bytes(reply.read())

    def list_results(self, prefix: str) -> list[str]:
        """Returns the keys that start with `prefix`; at most 1,000."""
        listing = self.request_results(f"?list-type=2&prefix={prefix}").decode()
        return re.findall("<Key>(.*?)</Key>", listing)

    def upload_result(self, key: str, result: Json) -> None:
        self.request_results(f"/{key}", gzip.compress(json.dumps(result).encode()))

    def download_results(self, prefix: str) -> list[Json]:
        contents = (self.request_results(f"/{key}") for key in self.list_results(prefix))
        return [json.loads(gzip.decompress(content)) for content in contents]

    def wait_for_all_hosts(self, barrier_name: str, host: str) -> float:
        """Returns a Unix time, the same on all machines of the zones, soon after the last one has called this."""
        prefix = f"barriers/{barrier_name}/"
        self.request_results(f"/{prefix}{host}/{time.time():.3f}", b"")
        deadline = time.monotonic() + BARRIER_TIMEOUT_S
        while len(keys := self.list_results(prefix)) < len(self.list_hosts()):
            if time.monotonic() > deadline:
                raise SystemExit(f"only {len(keys)} machines reached the barrier {barrier_name}")
            time.sleep(BARRIER_POLL_INTERVAL_S)
        if len(keys) > len(self.list_hosts()):
            raise SystemExit(f"the barrier {barrier_name} was used before; choose a new --run")
        return max(float(key.rpartition("/")[2]) for key in keys) + 2 * BARRIER_POLL_INTERVAL_S

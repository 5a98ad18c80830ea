"""The machines and settings of a multi-machine benchmark, and the bucket that collects its results."""

import json
import re
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomllib

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
HTTP_PORT_OFFSET = 2000
STORE_PORT, ROUTER_PORT = 9900, 9901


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
    generator_hosts: list[str]
    zones: dict[str, list[str]]
    serve_options: list[str]
    bench_options: list[str]
    nodes_per_host: int = 1
    first_port: int = 7000

    @staticmethod
    def read_file(path: str) -> "Inventory":
        return Inventory(**tomllib.loads(Path(path).read_text()))

    def list_nodes(self) -> list[Node]:
        return [
            Node(host, self.first_port + index, zone)
            for zone, hosts in self.zones.items()
            for host in hosts
            for index in range(self.nodes_per_host)
        ]

    def get_results_url(self) -> str:
        return f"http://{self.store_hosts[0]}:{STORE_PORT}/results"

    def upload_result(self, key: str, content: bytes) -> None:
        request = urllib.request.Request(f"{self.get_results_url()}/{key}", content, method="PUT")
        HTTP.open(request, timeout=30).close()

    def download_results(self, prefix: str) -> list[Any]:
        """Returns the JSON documents whose keys start with `prefix`; at most 1,000."""

        def download(suffix: str) -> str:
            with HTTP.open(self.get_results_url() + suffix, timeout=30) as reply:
                return str(reply.read(), "utf-8")

        keys = re.findall("<Key>(.*?)</Key>", download(f"?list-type=2&prefix={prefix}"))
        return [json.loads(download(f"/{key}")) for key in keys]

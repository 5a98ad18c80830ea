"""A cluster of one-thread nodes in three zones, for the benchmarks in this directory."""

import argparse
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from tools.launcher import Json, LocalCluster


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", default="target/release/tierkv")
    return parser


class Deployment(LocalCluster):
    def __init__(
        self,
        options: argparse.Namespace,
        node_count: int,
        flags: Sequence[str],
        cpus: Sequence[int],
    ) -> None:
        super().__init__(options.binary, Path(tempfile.mkdtemp(prefix="tierkv-")), node_count)
        self.callback(shutil.rmtree, self.directory)
        self.options = options
        self.indexes = range(node_count)
        self.memory_limit = "1GiB"
        self._flags = flags
        self._cpus = cpus

    def start_node(self, index: int) -> None:
        sizes = {"threads": 1, "memory_limit": self.memory_limit, "disk_cache": "64MiB"}
        self.spawn_node(index, self._flags, self._cpus, zone=f"zone{index % 3}", **sizes)

    def start_all_nodes(self) -> None:
        for index in self.indexes:
            self.start_node(index)
        self.wait_until_converged()

    def fetch_view(self, index: int) -> Json:
        return dict(self.fetch_status(index)["cluster"])

    def sum_statistics(self) -> dict[str, int]:
        statistics = [self.fetch_view(index)["statistics"] for index in self.indexes]
        return {name: sum(node[name] for node in statistics) for name in statistics[0]}

    def count_store_requests(self) -> dict[str, int]:
        return dict(self.fetch_store_statistics()["requests"])

    def measure_cpu_seconds(self, thread_name: str = "") -> float:
        """Returns the CPU time of all nodes' threads whose names start with `thread_name`."""
        total_ns = 0
        for thread in self.list_threads():
            # The thread may have exited since the listing.
            with suppress(FileNotFoundError):
                if (thread / "comm").read_text().startswith(thread_name):
                    total_ns += int((thread / "schedstat").read_text().split()[0])
        return total_ns / 1e9


@contextmanager
def run_deployment(
    options: argparse.Namespace,
    node_count: int,
    flags: Sequence[str] = (),
    cpus: Sequence[int] = (),
    namespace_count: int | None = None,
) -> Iterator[Deployment]:
    """Yields a deployment with an initialized store and no running node."""
    with Deployment(options, node_count, flags, cpus) as deployment:
        deployment.start_stand_in()
        deployment.initialize_store(namespace_count or 3 * node_count)
        yield deployment

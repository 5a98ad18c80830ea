"""Starts servers on loopback, runs the load generator against them, and reads their counters."""

import json
import os
import shutil
import subprocess
import tempfile
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from tools.launcher import HOST, Json, LocalCluster, format_flags, pin_command

CPUS = sorted(os.sched_getaffinity(0))
# On 32 CPUs: 8 for servers, 5 for the stand-in and 16 for the generator.
SERVER_CPUS = CPUS[:8]
STORE_CPUS = CPUS[11:16] or CPUS
GENERATOR_CPUS = CPUS[16:] or CPUS


@dataclass
class Settings:
    generator: Path
    tools_directory: Path
    disk_directory: Path
    store_directory: Path
    time_scale: float
    size_scale: float
    profile_path: Path | None


@dataclass
class Build:
    """A tierkv binary and further flags of `serve`."""

    label: str
    binary: str
    flags: list[str]


def run_json_command(command: Sequence[object], cpus: Sequence[int]) -> Json:
    result: Json = json.loads(subprocess.check_output(pin_command(command, cpus)))
    return result


class Deployment(LocalCluster):
    """One measured system, of at most one node. Leaving the context removes its directories."""

    def __init__(self, settings: Settings) -> None:
        directory = Path(tempfile.mkdtemp(prefix="compare-", dir=settings.disk_directory))
        super().__init__(settings.generator, directory, node_count=1)
        self.callback(shutil.rmtree, directory)
        self.settings = settings

    def start_store(self, latency: str) -> None:
        objects = tempfile.TemporaryDirectory(prefix="compare-", dir=self.settings.store_directory)
        directory = Path(self.enter_context(objects))
        self.start_stand_in(latency, directory, STORE_CPUS, self.settings.generator)

    def start_cluster(
        self,
        build: Build,
        cpus: Sequence[int],
        namespace_count: int,
        latency: str,
        **options: object,
    ) -> None:
        self.start_store(latency)
        self.binary = build.binary
        self.initialize_store(namespace_count)
        self.spawn_node(0, build.flags, cpus, log_level="error", **options)
        self.wait_until_converged()

    def pin_servers(self, cpus: Sequence[int]) -> None:
        for thread in self.list_threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)

    def read_counters(self) -> Counter[str]:
        """Sums the numeric fields of all nodes' status, named `section.field`."""
        counters: Counter[str] = Counter()
        for status in map(self.fetch_status, self.nodes):
            sections = [("namespace", namespace) for namespace in status["namespaces"]]
            sections += [item for item in status.items() if isinstance(item[1], dict)]
            for section, fields in sections:
                for name, value in fields.items():
                    if isinstance(value, int | float):
                        counters[f"{section}.{name}"] += value  # type: ignore[assignment]
        return counters

    def run_generator(self, phases: str, **options: object) -> Json:
        """Runs `tierkv bench`, which fails on a wrong answer, and returns its report."""
        address = f"{HOST}:{self.ports[0]}"
        flags = format_flags(address=address, phases=phases, **options)
        command = [self.settings.generator, "bench", "--json", "--quiet", *flags]
        return run_json_command(command, GENERATOR_CPUS)

    def measure_run(self, seconds: int, **options: object) -> Json:
        """Returns the report of a `run` phase, with the servers' `cpu_seconds` during it."""
        start_cpu_seconds = self.read_cpu_seconds()
        with ExitStack() as stack:
            if path := self.settings.profile_path:
                process_ids = ",".join(str(server.pid) for server in self.nodes.values())
                command = ["perf", "record", "-qg", "-F999", f"-o{path}", f"-p{process_ids}"]
                profiler = stack.enter_context(subprocess.Popen(pin_command(command, STORE_CPUS)))
                stack.callback(profiler.terminate)
            run: Json = self.run_generator("run", duration=f"{seconds}s", **options)["run"]
        return run | {"cpu_seconds": self.read_cpu_seconds() - start_cpu_seconds}

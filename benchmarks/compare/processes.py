"""Starts servers on loopback, runs the load generator against them, and reads their counters."""

import json
import os
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

START_TIMEOUT_S = 120
# Static credentials keep the S3 client from looking for others.
CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "compare",
    "AWS_SECRET_ACCESS_KEY": "compare",
    "AWS_REGION": "us-east-1",
}
CPUS = sorted(os.sched_getaffinity(0))
# On 32 CPUs: 8 for servers, 5 for the stand-in and 16 for the generator.
SERVER_CPUS = CPUS[:8]
STORE_CPUS = CPUS[11:16] or CPUS
GENERATOR_CPUS = CPUS[16:] or CPUS

Json = dict[str, Any]
Process = subprocess.Popen[bytes]


@dataclass
class Settings:
    generator: Path
    tools_directory: Path
    disk_directory: Path
    store_directory: Path
    ports: Iterator[int]
    time_scale: float
    size_scale: float
    profile_path: Path | None


@dataclass
class Build:
    """A tierkv binary and further flags of `serve`."""

    label: str
    binary: str
    flags: list[str]


def format_flags(**options: object) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


def pin_command(command: Sequence[object], cpus: Sequence[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


def run_json_command(command: Sequence[object], cpus: Sequence[int]) -> Json:
    result: Json = json.loads(subprocess.check_output(pin_command(command, cpus)))
    return result


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took more than {START_TIMEOUT_S} s")
        time.sleep(0.02)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def get_status(port: int) -> Json:
    with socket.create_connection(("127.0.0.1", port), START_TIMEOUT_S) as connection:
        connection.sendall(b"TIERKV STATUS\r\n")
        reader = connection.makefile("rb")
        status: Json = json.loads(reader.read(int(reader.readline()[1:])))
        return status


class Deployment(ExitStack):
    """The processes and directories of one measured system. Leaving the context removes them."""

    def __init__(self, settings: Settings) -> None:
        super().__init__()
        self.settings = settings
        self.directory = self.create_directory(settings.disk_directory)
        self.servers: dict[int, Process] = {}
        self.endpoint = ""

    def create_directory(self, parent: Path) -> Path:
        return Path(self.enter_context(tempfile.TemporaryDirectory(prefix="compare-", dir=parent)))

    def allocate_port(self) -> int:
        port = next(self.settings.ports)
        if is_listening(port):
            raise RuntimeError(f"port {port} is in use; choose another --port")
        return port

    def start_process(self, command: Sequence[object], cpus: Sequence[int], port: int) -> Process:
        process = subprocess.Popen(
            pin_command(command, cpus),
            stdout=subprocess.DEVNULL,
            cwd=self.directory,
            env=os.environ | CREDENTIALS,
        )
        self.callback(process.wait)
        self.callback(process.kill)
        wait_until(f"starting {command[0]}", lambda: is_listening(port) or process.poll())
        if process.returncode:
            raise RuntimeError(f"{command[0]} exited with status {process.returncode}")
        return process

    def start_store(self, latency: str) -> None:
        port = self.allocate_port()
        flags = format_flags(
            listen=f"127.0.0.1:{port}",
            dir=self.create_directory(self.settings.store_directory),
            latency=latency,
            seed=int.from_bytes(os.urandom(4), "big"),
        )
        self.start_process([self.settings.generator, "s3sim", *flags], STORE_CPUS, port)
        self.endpoint = f"http://127.0.0.1:{port}"

    def start_cluster(
        self,
        build: Build,
        node_cpus: Sequence[Sequence[int]],
        namespace_count: int,
        latency: str,
        **options: object,
    ) -> None:
        """Starts one node for each entry of `node_cpus`. The first one keeps a sole namespace."""
        self.start_store(latency)
        store = format_flags(store="s3://compare/cluster", endpoint=self.endpoint)
        subprocess.run(
            [build.binary, "init", *store, f"--namespaces={namespace_count}"],
            env=os.environ | CREDENTIALS,
            stdout=subprocess.DEVNULL,
            check=True,
        )
        overridden_flags = {flag.partition("=")[0] for flag in build.flags}
        for index, cpus in enumerate(node_cpus):
            port = self.allocate_port()
            flags = format_flags(
                node_id=f"node-{index}",
                listen=f"127.0.0.1:{port}",
                peer_listen=f"127.0.0.1:{port}",
                proxy_listen=f"127.0.0.1:{self.allocate_port()}",
                http_listen=f"127.0.0.1:{self.allocate_port()}",
                cache_dir=f"cache-{index}",
                log_level="error",
                **options,
            )
            flags = [flag for flag in flags if flag.partition("=")[0] not in overridden_flags]
            command = [build.binary, "serve", *store, *flags, *build.flags]
            self.servers[port] = self.start_process(command, cpus, port)
            wait_until(f"the convergence of {build.label}", self.is_converged)

    def is_converged(self) -> bool:
        views = (get_status(port)["cluster"] for port in self.servers)
        return all(
            view["is_converged"] and view["statistics"]["live_nodes"] == len(self.servers)
            for view in views
        )

    def list_threads(self) -> list[Path]:
        directories = (Path(f"/proc/{server.pid}/task") for server in self.servers.values())
        return [thread for directory in directories for thread in directory.iterdir()]

    def pin_servers(self, cpus: Sequence[int]) -> None:
        for thread in self.list_threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)

    def read_counters(self) -> Counter[str]:
        """Sums the numeric fields of all nodes' status, named `section.field`."""
        counters: Counter[str] = Counter()
        for status in map(get_status, self.servers):
            sections = [("namespace", namespace) for namespace in status["namespaces"]]
            sections += [item for item in status.items() if isinstance(item[1], dict)]
            for section, fields in sections:
                for name, value in fields.items():
                    if isinstance(value, int | float):
                        counters[f"{section}.{name}"] += value  # type: ignore[assignment]
        return counters

    def read_cpu_seconds(self) -> float:
        """Returns the user and system time of all servers, with threads that have exited."""
        ticks = 0
        for server in self.servers.values():
            fields = Path(f"/proc/{server.pid}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def read_store_statistics(self) -> Json:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.endpoint}/_sim/stats", timeout=START_TIMEOUT_S) as reply:
            statistics: Json = json.load(reply)
            return statistics

    def run_generator(self, phases: str, **options: object) -> Json:
        """Runs `tierkv bench`, which fails on a wrong answer, and returns its report."""
        address = f"127.0.0.1:{next(iter(self.servers))}"
        flags = format_flags(address=address, phases=phases, **options)
        command = [self.settings.generator, "bench", "--json", "--quiet", *flags]
        return run_json_command(command, GENERATOR_CPUS)

    def measure_run(self, seconds: int, **options: object) -> Json:
        """Returns the report of a `run` phase, with the servers' `cpu_seconds` during it."""
        start_cpu_seconds = self.read_cpu_seconds()
        with ExitStack() as stack:
            if path := self.settings.profile_path:
                process_ids = ",".join(str(server.pid) for server in self.servers.values())
                command = ["perf", "record", "-qg", "-F999", f"-o{path}", f"-p{process_ids}"]
                profiler = stack.enter_context(subprocess.Popen(pin_command(command, STORE_CPUS)))
                stack.callback(profiler.terminate)
            run: Json = self.run_generator("run", duration=f"{seconds}s", **options)["run"]
        return run | {"cpu_seconds": self.read_cpu_seconds() - start_cpu_seconds}

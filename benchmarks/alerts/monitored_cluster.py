"""A local cluster with a Prometheus server that evaluates the shipped alert rules."""

import json
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from tools.launcher import (
    ENVIRONMENT,
    HOST,
    LocalCluster,
    Process,
    execute_command,
    is_listening,
    send_http,
    wait_until,
)

RULES_FILE = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"
SCRAPE_INTERVAL_MS = 15_000


class MonitoredCluster(LocalCluster):
    """`speedup` divides the scrape interval and every duration in the rules."""

    def __init__(self, binary: Path, directory: Path, speedup: int) -> None:
        super().__init__(binary, directory, node_count=3)
        self.speedup = speedup
        self.prometheus_port = self.reserve_port()
        # Added to the environment of each process that starts.
        self.variables: dict[str, str] = {}

    def spawn(
        self, name: str, command: Sequence[object], variables: Mapping[str, str] = {}
    ) -> Process:
        return super().spawn(name, command, {**variables, **self.variables})

    def start_node(self, index: int, *flags: str) -> None:
        self.spawn_node(index, flags, threads=1, memory_limit="256MiB", shutdown_delay="0s")

    def start_cluster(self, node_count: int, *flags: str, namespace_count: int = 3) -> None:
        self.start_stand_in()
        self.initialize_store(namespace_count)
        for index in range(node_count):
            self.start_node(index, *flags)
        self.wait_until_converged()
        self.start_prometheus()

    def start_prometheus(self) -> None:
        rules = re.sub(
            r"\b(\d+)m\b",
            lambda match: f"{int(match[1]) * 60_000 // self.speedup}ms",
            RULES_FILE.read_text(),
        )
        (self.directory / "alerts.yml").write_text(rules)
        interval = f"{SCRAPE_INTERVAL_MS // self.speedup}ms"
        targets = [f"{HOST}:{self._node_ports[index].http_listen}" for index in self.nodes]
        config = {
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "tierkv", "static_configs": [{"targets": targets}]}],
        }
        (self.directory / "prometheus.yml").write_text(json.dumps(config))
        flags = [
            f"--config.file={self.directory}/prometheus.yml",
            f"--storage.tsdb.path={self.directory}/series",
            f"--web.listen-address={HOST}:{self.prometheus_port}",
        ]
        super().spawn("prometheus", ["prometheus", *flags])
        wait_until(lambda: is_listening(self.prometheus_port), "the start of Prometheus")

    def fetch_firing_alerts(self) -> dict[str, str] | None:
        """Return a summary for each alert name, or None if Prometheus does not answer."""
        try:
            reply = send_http(f"http://{HOST}:{self.prometheus_port}/api/v1/alerts")
        except OSError:
            return None
        return {
            alert["labels"]["alertname"].removeprefix("Tierkv"): alert["annotations"]["summary"]
            for alert in json.loads(reply)["data"]["alerts"]
            if alert["state"] == "firing"
        }

    def run_tool(self, *arguments: str) -> str:
        command = [str(self.binary), *arguments]
        result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)
        return result.stdout + result.stderr

    def change_setting(self, name: str, value: str) -> None:
        for index in self.nodes:
            reply = execute_command(self.ports[index], "CONFIG", "SET", name, value)
            assert reply == b"+OK", reply

    def run_pipeline(self, commands: Sequence[str]) -> None:
        """Send `commands` to the first node's non-cluster endpoint, and discard the replies."""
        with socket.create_connection((HOST, self.proxy_ports[0]), 30) as connection:
            connection.sendall("\r\n".join([*commands, "QUIT\r\n"]).encode())
            while connection.recv(1 << 16):
                pass

    def repeat_action(self, action: Callable[[], object], delay_seconds: float) -> threading.Event:
        """Run `action` repeatedly on a thread, until the returned event is set."""
        stop_event = threading.Event()

        def run_loop() -> None:
            while not stop_event.is_set():
                with suppress(OSError):
                    action()
                time.sleep(delay_seconds)

        threading.Thread(target=run_loop, daemon=True).start()
        self.callback(stop_event.set)
        return stop_event

    def start_load(
        self, create_commands: Callable[[], Sequence[str]], delay_seconds: float = 0.1
    ) -> threading.Event:
        return self.repeat_action(lambda: self.run_pipeline(create_commands()), delay_seconds)

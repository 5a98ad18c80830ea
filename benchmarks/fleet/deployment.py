"""The stand-in, nodes and a generator on loopback, with SSD caches that are smaller than the data."""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from urllib.request import Request

from observe import HTTP, read_metrics
from reports import Json, merge_reports

HOST_SCRIPT = Path(__file__).with_name("host.sh")
STORE = "s3://benchmark/cold-data"
VALUE_BYTES = 1000
# With the key and field names, approximately. The SSD holds rows uncompressed, unlike the tables.
ROW_BYTES = {"hash": 1130, "string": 1030}


class Deployment:
    def __init__(
        self,
        options: argparse.Namespace,
        directory: Path,
        data_options: list[str],
        namespaces_per_node: int = 3,
    ):
        self.namespaces_per_node = namespaces_per_node
        self.options = options
        self.directory = directory
        self.data_options = [
            *data_options,
            *(f"--value-size={VALUE_BYTES}", f"--row-type={options.row_type}"),
        ]
        self.endpoint = f"http://127.0.0.1:{options.port}"
        self.node_ports = [options.port + 1 + index for index in range(options.nodes)]
        data_bytes = options.rows * ROW_BYTES[options.row_type]
        self.disk_cache_bytes = int(data_bytes * options.ssd_share / options.nodes)
        # The latest metrics of each node, which remain after it is killed.
        self.node_metrics: dict[int, Counter[str]] = {}
        self.run_id = 0

    def build_command(self, *arguments: object, subdirectory: object = "") -> list[str]:
        output_directory = self.options.output_directory / str(subdirectory)
        prefix = (HOST_SCRIPT, self.options.binary, output_directory)
        return [str(argument) for argument in (*prefix, *arguments)]

    def run_command(self, *arguments: object, subdirectory: object = "") -> None:
        command = self.build_command(*arguments, subdirectory=subdirectory)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_pid_file(self, port: int) -> Path:
        return Path(self.options.output_directory, str(port), "node.pid")

    def get_metrics(self) -> Counter[str]:
        """Returns the sum of the nodes' metrics."""
        for port in self.node_ports:
            if self.get_pid_file(port).exists():
                try:
                    self.node_metrics[port] = read_metrics(port + 2000)
                except OSError:
                    # The node is still starting.
                    self.node_metrics[port] = Counter()
        return sum(self.node_metrics.values(), Counter())

    def start_nodes(self, *arguments: str) -> None:
        for port in self.node_ports:
            if self.get_pid_file(port).exists():
                continue
            self.run_command(
                *("start-node", self.endpoint, STORE, f"127.0.0.1:{port}", f"zone-{port}"),
                self.directory / "cache" / str(port),
                *("--threads=2", "--memory-limit=8GiB", "--gc-grace=5s", "--scrub-rate=0"),
                f"--memory-cache={self.options.memory_cache}",
                f"--memtable-size={self.options.segment_size}",
                f"--segment-size={self.options.segment_size}",
                f"--disk-cache={self.disk_cache_bytes}",
                *arguments,
                subdirectory=port,
            )
        start = time.monotonic()
        while time.monotonic() - start < 120:
            time.sleep(0.2)
            self.get_metrics()
            counts = {metrics["cluster_owned_namespaces"] for metrics in self.node_metrics.values()}
            if counts == {self.namespaces_per_node}:
                print(f"the nodes serve after {time.monotonic() - start:.2f} s", flush=True)
                return
        raise TimeoutError("the nodes did not own their namespaces within 120 s")

    def kill_process(self, pid_file: Path) -> None:
        if pid_file.exists():
            os.kill(int(pid_file.read_text()), signal.SIGKILL)
            pid_file.unlink()

    def kill_nodes(self) -> None:
        for port in self.node_ports:
            self.kill_process(self.get_pid_file(port))

    def stop(self) -> None:
        self.kill_nodes()
        self.kill_process(self.options.output_directory / "store.pid")
        time.sleep(1)

    def restart_nodes(self, *arguments: str, is_disk_kept: bool) -> None:
        self.kill_nodes()
        time.sleep(1)
        if not is_disk_kept:
            shutil.rmtree(self.directory / "cache", ignore_errors=True)
        self.start_nodes(*arguments)

    def load_data(self) -> None:
        address = f"127.0.0.1:{self.options.port}"
        self.run_command("start-store", address, self.directory / "store", self.options.latency)
        time.sleep(1)
        namespace_count = self.namespaces_per_node * self.options.nodes
        self.run_command("init", self.endpoint, STORE, namespace_count)
        self.start_nodes()
        self.run_generator("load", "--phases=load")
        time.sleep(10)
        table_bytes = self.get_metrics()["namespace_table_bytes"]
        print(f"{table_bytes} bytes of tables, {self.disk_cache_bytes} of SSD per node", flush=True)

    def set_faults(self, rules: list[Json]) -> None:
        url, body = f"{self.endpoint}/_sim/faults", json.dumps(rules).encode()
        HTTP.open(Request(url, body, method="PUT"), timeout=10).close()

    def run_generator(
        self, name: str, *arguments: str, on_second: Callable[[int], None] = lambda _: None
    ) -> tuple[Json, list[Counter[str]]]:
        """Returns the report, and the metrics at the start and after each second."""
        self.run_id += 1
        command = self.build_command(
            *("generate", name, self.run_id, 0, 1, f"--address=127.0.0.1:{self.node_ports[0]}"),
            *("--connections=256", *self.data_options, *arguments),
        )
        samples, start = [self.get_metrics()], time.monotonic()
        with subprocess.Popen(command) as generator:
            while generator.poll() is None:
                time.sleep(max(0, start + len(samples) - time.monotonic()))
                samples.append(self.get_metrics())
                on_second(len(samples) - 1)
        if generator.returncode:
            raise RuntimeError(f"the generator failed; see {name}.0.log")
        return json.loads((self.options.output_directory / f"{name}.0.json").read_text()), samples

    def record_series(
        self,
        name: str,
        duration_s: int,
        read_rate: int = 10_000,
        write_rate: int = 1500,
        on_second: Callable[[int], None] = lambda _: None,
    ) -> None:
        """Runs the job, and writes its time series with the hit ratio to `name`.series.json."""
        report, samples = self.run_generator(
            name,
            *("--phases=run", "--absent-share=0", f"--duration={duration_s}s"),
            *(f"--read-rate={read_rate}", f"--write-rate={write_rate}"),
            f"--skew={self.options.skew}",
            on_second=on_second,
        )
        series = merge_reports([report], "run")
        for interval, before, after in zip(series["intervals"], samples, samples[1:], strict=False):
            increase = after - before
            # Writes look up their rows too. An error is a miss, also if no block was requested.
            miss_count = increase["tree_block_fetches_total"] + increase["server_errors_total"]
            interval["hit_ratio"] = max(0, 1 - miss_count / (read_rate + write_rate))
            interval["compaction_bytes"] = increase["tree_compaction_written_bytes_total"]
            interval["warm_up_bytes"] = increase["tree_warm_up_fetched_bytes_total"]
            interval["ssd_written_bytes"] = increase["disk_cache_written_bytes_total"]
            interval["ssd_used_bytes"] = after["disk_cache_used_bytes"]
            interval["standby_bytes"] = after["disk_cache_standby_bytes"]
        (self.options.output_directory / f"{name}.series.json").write_text(json.dumps(series))
        hit_ratio, written_bytes = (
            statistics.mean(interval[field] for interval in series["intervals"])
            for field in ("hit_ratio", "ssd_written_bytes")
        )
        print(
            f"{name}: mean hit ratio {hit_ratio:.3f}, {written_bytes / 1e6:.1f} MB/s to the SSDs, "
            f"{samples[-1]['tree_warm_up_fetched_bytes_total']} bytes of warm-up since the start",
            flush=True,
        )

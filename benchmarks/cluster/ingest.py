"""Compares `import --bulk` with `import`: the nodes' CPU time for each row, and fetch p99.

Each run starts a new cluster of three nodes on cores 0 to 2, and needs eight cores.
"""

import argparse
import json
import random
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.cluster.deployment import create_parser
from tools.launcher import ENVIRONMENT, HOST, LocalCluster, execute_command, pin_command

FIELD_COUNT = 8
NODE_COUNT = 3
GENERATOR_CPUS, STORE_CPUS, IMPORTER_CPUS = [3, 4], [5], [6, 7]
DELETED_KEY_COUNT = 100_000
CHECKED_ROW_INTERVAL = 10_000


def write_rows(path: Path, row_count: int) -> None:
    with path.open("w") as file:
        print("key", *(f"feature{index}" for index in range(FIELD_COUNT)), sep=",", file=file)
        for key in range(row_count):
            file.write(f"{key},{random.randbytes(4 * FIELD_COUNT).hex(',', 4)}\n")


def fill_ledger(cluster: LocalCluster) -> None:
    """Deletes unrelated keys, so that every imported row needs a ledger lookup."""
    with socket.create_connection((HOST, cluster.proxy_ports[0])) as connection:
        replies = connection.makefile("rb")
        for start in range(0, DELETED_KEY_COUNT, 2000):
            keys = (f"old:{index}" for index in range(start, start + 2000))
            connection.sendall(f"DEL {' '.join(keys)}\r\n".encode())
            assert (reply := replies.readline()) == b":0\r\n", reply


def check_rows(cluster: LocalCluster, path: Path, prefix: str) -> None:
    with path.open() as file:
        for index, line in enumerate(file):
            if index % CHECKED_ROW_INTERVAL == 1:
                key, expected = line.split(",")[:2]
                value = execute_command(cluster.proxy_ports[0], "HGET", prefix + key, "feature0")
                assert value.decode() == expected, f"row {key} differs"


def run_bench(cluster: LocalCluster, *flags: str) -> str:
    address = f"--address={HOST}:{cluster.ports[0]}"
    command = [cluster.binary, "bench", address, "--keys=200000", "--json", "--quiet", *flags]
    return subprocess.check_output(pin_command(command, GENERATOR_CPUS), env=ENVIRONMENT, text=True)


def measure_latency(cluster: LocalCluster, seconds: float) -> str:
    rates = ["--read-rate=30000", "--write-rate=4500"]
    report = run_bench(cluster, "--phases=run", f"--duration={seconds:.0f}s", *rates)
    total = json.loads(report)["run"]
    return (
        f"fetch p99 {total['fetch_latency']['p99_ms']:.2f} ms, "
        f"write p99 {total['write_latency']['p99_ms']:.0f} ms, "
        f"{total['failed_fetches'] + sum(total['write_errors'].values())} failed"
    )


def start_import(
    cluster: LocalCluster, path: Path, prefix: str, is_bulk: bool
) -> subprocess.Popen[str]:
    """Returns once the nodes have work, which for a bulk import is after its sort."""
    command = [cluster.binary, "import", path, f"--address={HOST}:{cluster.ports[0]}", "--replace"]
    command += [f"--key-prefix={prefix}", f"--state-file={cluster.directory / 'state.json'}"]
    command += ["--bulk", "--threads=8", *cluster.store_flags] if is_bulk else []
    process = subprocess.Popen(
        pin_command(command, IMPORTER_CPUS),
        env=ENVIRONMENT,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    cluster.enter_context(process)
    cluster.callback(process.kill)
    assert process.stdout and (not is_bulk or "Sorting: 100%\n" in process.stdout)
    return process


def measure_import(
    cluster: LocalCluster, path: Path, options: argparse.Namespace, mode: str
) -> None:
    run_bench(cluster, "--phases=load,warm")
    fill_ledger(cluster)
    time.sleep(5)
    start_cpu_seconds = cluster.read_cpu_seconds()
    time.sleep(10)
    idle_cores = (cluster.read_cpu_seconds() - start_cpu_seconds) / 10

    start_time, start_cpu_seconds = time.monotonic(), cluster.read_cpu_seconds()
    process = start_import(cluster, path, "first:", mode == "bulk")
    upload_start_time = time.monotonic()
    output = process.communicate()[0]
    end_time = time.monotonic()
    assert process.returncode == 0, output
    rates = []
    for seconds in (0, options.settle_seconds):
        time.sleep(seconds)
        idle_seconds = idle_cores * (time.monotonic() - start_time)
        rates.append(options.rows / (cluster.read_cpu_seconds() - start_cpu_seconds - idle_seconds))
    check_rows(cluster, path, "first:")
    print(
        f"{mode}: {options.rows / (end_time - start_time):.0f} rows/s; {rates[0]:.0f} rows per node "
        f"CPU second, {rates[1]:.0f} with later flushes and merges; {idle_cores:.3f} idle cores"
    )

    print(f"  alone: {measure_latency(cluster, 20)}")
    start_import(cluster, path, "second:", mode == "bulk")
    seconds = min(end_time - upload_start_time, 20)
    print(f"  beside the import: {measure_latency(cluster, seconds)}", flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--namespaces", type=int, default=36)
    parser.add_argument("--settle-seconds", type=float, default=75)
    parser.add_argument(
        "--modes", nargs="+", choices=["socket", "bulk"], default=["socket", "bulk"] * 3
    )
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as input_directory:
        path = Path(input_directory) / "rows.csv"
        write_rows(path, options.rows)
        for mode in options.modes:
            with (
                tempfile.TemporaryDirectory() as directory,
                LocalCluster(options.binary, Path(directory), NODE_COUNT) as cluster,
            ):
                cluster.start_stand_in(cpus=STORE_CPUS)
                cluster.initialize_store(options.namespaces)
                for index in range(NODE_COUNT):
                    cluster.spawn_node(
                        index, cpus=[index], threads=1, memory_limit="4GiB", disk_cache="4GiB"
                    )
                cluster.wait_until_converged()
                measure_import(cluster, path, options, mode)


if __name__ == "__main__":
    main()

"""Measures how long writes stop when a node is killed under write load."""

import re
import signal
import socket
import statistics
import time
from datetime import datetime

from benchmarks.cluster.commits import measure_writes, start_writes
from benchmarks.cluster.deployment import Deployment, create_parser, run_deployment
from benchmarks.cluster.scale import find_key

FAILED_INDEX = 1
TIMEOUT_SECONDS = 30
TAKEOVER_LINE = re.compile(r"^(\S+) .*serving a namespace.*claim_ms=(\d+) total_ms=(\d+)", re.M)


def write_keys(port: int, keys: list[str]) -> list[str]:
    """Writes `keys` in one pipeline, and returns those whose write failed."""
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection:
        connection.sendall("".join(f"SET {key} value\r\n" for key in keys).encode())
        reader = connection.makefile("rb")
        return [key for key in keys if reader.readline() != b"+OK\r\n"]


def describe_takeovers(deployment: Deployment, kill_time: float) -> str:
    """Returns the median and the latest time of each step, from the nodes' logs."""
    steps = []
    for path in deployment.directory.glob("node-*.log"):
        for timestamp, claim_ms, total_ms in TAKEOVER_LINE.findall(path.read_text()):
            end = datetime.fromisoformat(timestamp).timestamp() - kill_time
            start = end - int(total_ms) / 1000
            if start > 0:
                steps.append((start, start + int(claim_ms) / 1000, end))
    names = ("claim starts", "claimed", "serving")
    return ", ".join(
        f"{name} {statistics.median(times):.2f}/{max(times):.2f}"
        for name, times in zip(names, zip(*steps, strict=True), strict=True)
    )


def measure_kill(deployment: Deployment) -> str:
    """Returns the time until each namespace of a killed node takes a write on an endpoint."""
    namespaces = deployment.fetch_view(FAILED_INDEX)["namespaces"]
    keys = [find_key(each["slots"]) for each in namespaces if each["state"] == "serving"]
    earlier_counts, kill_time = deployment.count_store_requests(), time.time()
    deployment.stop_node(FAILED_INDEX, signal.SIGKILL)
    while keys := write_keys(deployment.proxy_ports[0], keys):
        if time.time() > kill_time + TIMEOUT_SECONDS:
            raise TimeoutError(f"{len(keys)} namespaces take no write")
    seconds = time.time() - kill_time
    counts = {
        method: count - earlier_counts.get(method, 0)
        for method, count in deployment.count_store_requests().items()
    }
    time.sleep(0.5)
    return f"writes resume {seconds:.2f} s; {describe_takeovers(deployment, kill_time)}; {counts}"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--tool-binary", default="target/release/tierkv", help="the load generator")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--namespaces", type=int, default=480)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--write-rate", type=int, default=10_000)
    parser.add_argument("--value-size", type=int, default=1024)
    parser.add_argument("--seconds", type=int, default=60, help="of writes before the kill")
    options = parser.parse_args()
    flags = [f"--threads={options.threads}"]
    with run_deployment(options, options.nodes, flags, (), options.namespaces) as deployment:
        deployment.memory_limit = "4GiB"
        deployment.start_all_nodes()
        print(measure_writes(deployment, options.write_rate, options.seconds), flush=True)
        start_writes(deployment, options.write_rate, TIMEOUT_SECONDS)
        time.sleep(2)
        print(measure_kill(deployment), flush=True)


if __name__ == "__main__":
    main()

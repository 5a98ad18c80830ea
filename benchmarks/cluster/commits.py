"""Measures commit requests, write latency, idle cost, failover and restart for a namespace count."""

import json
import re
import signal
import socket
import subprocess
import time
from collections import Counter
from functools import partial
from pathlib import Path

from benchmarks.cluster.deployment import Deployment, create_parser, run_deployment
from benchmarks.cluster.scale import find_key, measure_failover, measure_idle_cost
from tools.launcher import ENVIRONMENT, is_listening, wait_until

WARM_UP_SECONDS = 5


def start_writes(deployment: Deployment, rate: int, seconds: int) -> subprocess.Popen[bytes]:
    settings = {
        "address": f"127.0.0.1:{deployment.ports[0]}",
        "phases": "run",
        "keys": 1_000_000,
        "value-size": deployment.options.value_size,
        "skew": 0,
        "read-rate": 0,
        "write-rate": rate,
        "write-batch-interval": "5ms",
        "duration": f"{seconds}s",
        "threads": 1,
    }
    flags = [f"--{name}={value}" for name, value in settings.items()]
    command = [deployment.options.tool_binary, "bench", "--json", "--quiet", *flags]
    generator = subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE)
    deployment.callback(generator.kill)
    return generator


def count_puts(deployment: Deployment) -> Counter[str]:
    """Returns the number of PUTs for each kind of object, with any status."""
    counts: Counter[str] = Counter()
    for name, count in deployment.fetch_store_statistics()["responses"].items():
        method, kind, _ = name.split()
        counts[kind] += count if method == "PUT" else 0
    return counts


def measure_writes(deployment: Deployment, rate: int, seconds: int) -> str:
    start_writes(deployment, rate, WARM_UP_SECONDS).communicate()
    generator = start_writes(deployment, rate, seconds + 1)
    time.sleep(1)
    puts, cpu_seconds = count_puts(deployment), deployment.measure_cpu_seconds()
    time.sleep(seconds)
    puts, cpu_seconds = (
        count_puts(deployment) - puts,
        deployment.measure_cpu_seconds() - cpu_seconds,
    )
    run = json.loads(generator.communicate()[0])["run"]
    figures = {name: run[name] for name in ("writes_per_s", "write_errors", "write_latency")}
    rates = ", ".join(f"{kind} {count / seconds:.1f}" for kind, count in sorted(puts.items()))
    return f"PUTs/s: {rates}; {cpu_seconds / seconds:.2f} cores; {json.dumps(figures)}"


def measure_restart(deployment: Deployment, signal_number: signal.Signals) -> str:
    """Restarts the only node, and returns the time until every namespace has taken a write."""
    keys = [find_key(namespace["slots"]) for namespace in deployment.fetch_view(0)["namespaces"]]
    stop_time = time.monotonic()
    deployment.nodes[0].send_signal(signal_number)
    deployment.nodes[0].wait()
    start_time = time.monotonic()
    deployment.start_node(0)
    port = deployment.proxy_ports[0]

    def write_all_keys() -> bool:
        time.sleep(0.1)
        with socket.create_connection(("127.0.0.1", port), 10) as connection:
            connection.sendall("".join(f"SET {key} value\r\n" for key in keys).encode())
            reader = connection.makefile("rb")
            return all(reader.readline() == b"+OK\r\n" for _ in keys)

    wait_until(lambda: is_listening(port) and write_all_keys(), "the first writes")
    return f"stop {start_time - stop_time:.2f} s, start {time.monotonic() - start_time:.2f} s"


def get_resident_mib(deployment: Deployment) -> int:
    status = Path(f"/proc/{deployment.nodes[0].pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) // 1024


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--tool-binary", default="target/release/tierkv", help="the load generator")
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--namespaces", type=int, default=480)
    parser.add_argument("--write-rate", type=int, default=60_000)
    parser.add_argument("--value-size", type=int, default=1024)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--memory-limit", default="4GiB", help="less memory means more flushes")
    parser.add_argument("--idle", action="store_true", help="also measure the idle cost")
    options = parser.parse_args()
    report = partial(print, flush=True)
    with run_deployment(options, options.nodes, namespace_count=options.namespaces) as deployment:
        deployment.memory_limit = options.memory_limit
        start_time = time.monotonic()
        deployment.start_all_nodes()
        report(f"start: {time.monotonic() - start_time:.1f} s")
        if options.idle:
            time.sleep(3)
            report(
                f"idle, a node: {measure_idle_cost(deployment)}, {get_resident_mib(deployment)} MiB"
            )
        report(f"writes: {measure_writes(deployment, options.write_rate, options.seconds)}")
        if options.nodes > 1:
            report(f"failover: {measure_failover(deployment, 1, signal.SIGKILL)} s")
            return
        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            report(
                f"restart after {signal_number.name}: {measure_restart(deployment, signal_number)}"
            )
            start_writes(deployment, options.write_rate, 3).communicate()


if __name__ == "__main__":
    main()

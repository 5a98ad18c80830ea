#!/usr/bin/env python3
"""Separates a node's costs from those of its machine and network.

`node` prints a JSON line each second with the counters of the node and its machine, and echoes UDP
datagrams. `probe` prints one each second with the times until 16 random hosts had all echoed.
`summarize` combines those lines for the period of one run.
"""

import argparse
import json
import os
import random
import socket
import statistics
import threading
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
ECHO_PORT = 7500
# The number of owners that a fetch of 20 rows reaches among 40 nodes.
PROBE_WIDTH = 16
PROBE_INTERVAL_S = 0.05
PROBE_TIMEOUT_S = 1.0


def read_metrics(http_port: int, host: str = "127.0.0.1") -> Counter[str]:
    """Returns a node's metrics, each summed over its labels."""
    metrics: Counter[str] = Counter()
    with HTTP.open(f"http://{host}:{http_port}/metrics", timeout=10) as reply:
        for line in reply.read().decode().splitlines():
            if line.startswith("tierkv_"):
                name, value = line.removeprefix("tierkv_").rsplit(" ", 1)
                metrics[name.partition("{")[0]] += round(float(value))
    return metrics


def run_echo_server(host: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((host, ECHO_PORT))
        while True:
            server.sendto(*server.recvfrom(64))


def read_counters(options: argparse.Namespace) -> dict[str, float]:
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    process = Path(f"/proc/{int(options.pid_file.read_text())}/stat").read_text().split()
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    metrics = read_metrics(options.http_port, options.host)
    return {
        "user_cpu_s": int(process[13]) / ticks_per_s,
        "system_cpu_s": int(process[14]) / ticks_per_s,
        "machine_cpu_s": (user + nice + system + irq + softirq) / ticks_per_s,
        **{name: value for name, value in metrics.items() if name.endswith("_total") and value},
    }


def observe_node(options: argparse.Namespace) -> None:
    threading.Thread(target=run_echo_server, args=[options.host], daemon=True).start()
    previous: Counter[str] = Counter()
    previous_time = 0.0
    while True:
        time.sleep(1 - time.time() % 1)
        # The node may be down, paused or restarting.
        with suppress(OSError):
            counters, now = Counter(read_counters(options)), time.time()
            if previous:
                rates = {
                    name: round(increase / (now - previous_time), 3)
                    for name, increase in (counters - previous).items()
                }
                print(json.dumps({"unix_s": now, "rates": rates}), flush=True)
            previous, previous_time = counters, now


def measure_round_trip_ms(addresses: list[str]) -> float:
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(PROBE_TIMEOUT_S)
        start = time.monotonic()
        for address in addresses:
            client.sendto(b"probe", (address, ECHO_PORT))
        with suppress(TimeoutError):
            for _ in addresses:
                client.recv(64)
        return round(1000 * (time.monotonic() - start), 2)


def probe_network(options: argparse.Namespace) -> None:
    addresses = [socket.gethostbyname(host) for host in options.hosts]
    while True:
        start, round_trips_ms = time.time(), []
        while time.time() < start + 1:
            targets = random.sample(addresses, min(PROBE_WIDTH, len(addresses)))
            round_trips_ms.append(measure_round_trip_ms(targets))
            time.sleep(PROBE_INTERVAL_S)
        print(json.dumps({"unix_s": time.time(), "round_trips_ms": round_trips_ms}), flush=True)


def summarize_run(options: argparse.Namespace) -> None:
    """Prints the sum of the nodes' mean rates, and the percentiles of the round trips."""
    series = json.loads(options.series.read_text())
    start_unix_s = series["start_unix_s"]
    end_unix_s = start_unix_s + len(series["intervals"])
    summary: Counter[str] = Counter()
    round_trips_ms = []
    for path in options.logs:
        lines = [json.loads(line) for line in path.read_text().splitlines()]
        lines = [line for line in lines if start_unix_s + 2 < line["unix_s"] < end_unix_s]
        for line in lines:
            round_trips_ms.extend(line.get("round_trips_ms", []))
            summary.update(
                {name: rate / len(lines) for name, rate in line.get("rates", {}).items()}
            )
    if round_trips_ms:
        percentiles = statistics.quantiles(round_trips_ms, n=100)
        summary.update({"network_p50_ms": percentiles[49], "network_p99_ms": percentiles[98]})
    print(json.dumps({name: round(value, 2) for name, value in summary.items()}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    node = commands.add_parser("node")
    node.add_argument("pid_file", type=Path)
    node.add_argument("host")
    node.add_argument("http_port", type=int)
    node.set_defaults(run=observe_node)
    probe = commands.add_parser("probe")
    probe.add_argument("hosts", nargs="+")
    probe.set_defaults(run=probe_network)
    summarize = commands.add_parser("summarize")
    summarize.add_argument("series", type=Path, help="from reports.py")
    summarize.add_argument("logs", nargs="+", type=Path)
    summarize.set_defaults(run=summarize_run)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()

"""Print the cost of small changes to large values, and their effect on unrelated reads and writes.

Each run starts a new node on one CPU. One connection sends the changes at a fixed rate, to random
keys. A reply that is neither the expected one nor a refusal ends the run.
"""

import argparse
import math
import os
import random
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.commands.families import read_cpu_seconds
from benchmarks.commands.windows import BYTE_COUNTERS, TICK_S, Step, encode_steps, run_steps
from tools.launcher import HOST, LocalCluster

LOAD_COUNT = 500
REFUSALS = (b"-UNAVAILABLE", b"-INDETERMINATE", b"-TRYAGAIN", b"-OOM")


def get_member(event: int) -> str:
    return f"{event * 0x9E3779B97F4A7C15 % 2**64:016x}"


def add_members(key: str, events: range) -> Step:
    pairs = " ".join(f"{event} {get_member(event)}" for event in events)
    return f"ZADD {key} {pairs}", f":{len(events)}"


def add_fields(key: str, events: range) -> Step:
    pairs = " ".join(f"{get_member(event)} {event}" for event in events)
    return f"HSET {key} {pairs}", f":{len(events)}"


def add_expiring_field(key: str, events: range) -> Step:
    return f"HSETEX {key} EX 2 FIELDS 1 {get_member(events[0])} 1", ":1"


def extend_string(key: str, events: range) -> Step:
    return f"SETRANGE {key} {events.stop * 10 - 1} x", f":{events.stop * 10}"


def set_bit(key: str, events: range) -> Step:
    return f"SETBIT {key} {events[0]} 1", ":0"


Generator = Callable[[str, range], Step]
# The command of the load, and the one that is measured.
WORKLOADS: dict[str, tuple[Generator, Generator]] = {
    "zadd": (add_members, add_members),
    "hset": (add_fields, add_fields),
    "hsetex": (add_fields, add_expiring_field),
    "setbit": (extend_string, set_bit),
}


def send_changes(port: int, steps: list[Step], rate: int) -> int:
    """Return the number of changes that succeeded."""
    count = max(1, int(rate * TICK_S))
    chunks = [encode_steps(steps[start : start + count]) for start in range(0, len(steps), count)]

    def send_chunks() -> None:
        start = time.monotonic()
        for index, (requests, _) in enumerate(chunks):
            time.sleep(max(0, start + index * TICK_S - time.monotonic()))
            connection.sendall(requests)

    with socket.create_connection((HOST, port), 120) as connection:
        reader, success_count = connection.makefile("rb"), 0
        connection.sendall(b"CLIENT ROUTING DIRECT\r\n")
        reader.readline()
        threading.Thread(target=send_chunks, daemon=True).start()
        for _, expected in steps:
            reply = reader.readline()
            if reply == f"{expected}\r\n".encode():
                success_count += 1
            elif reply and not reply.startswith(REFUSALS):
                sys.exit(f"unexpected reply {reply!r}")
        return success_count


def measure_requests(
    port: int, request: bytes, interval_s: float, end: threading.Event
) -> list[float]:
    """Return the sorted latencies in ms from the intended send times. A failure's is infinite."""
    with socket.create_connection((HOST, port), 120) as connection:
        connection.sendall(b"CLIENT ROUTING DIRECT\r\n")
        connection.recv(1024)
        send_time, latencies_ms = time.monotonic(), []
        while not end.wait(send_time - time.monotonic()):
            connection.sendall(request)
            has_failed = connection.recv(1024).startswith(b"-")
            latencies_ms.append(math.inf if has_failed else (time.monotonic() - send_time) * 1000)
            send_time += interval_s
        return sorted(latencies_ms)


def measure_node(binary: str, cpu: int, options: argparse.Namespace) -> list[float]:
    load, change = WORKLOADS[options.workload]
    size, keys = options.members, [f"w:{index}" for index in range(options.keys)]
    load_count = size if load is extend_string else LOAD_COUNT
    ranges = [range(start, min(size, start + load_count)) for start in range(0, size, load_count)]
    load_steps = [load("KEY", events) for events in ranges]
    events = range(size, size + options.rate * (options.warm_up_seconds + options.seconds))
    steps = [change(random.choice(keys), range(event, event + 1)) for event in events]

    def read_totals() -> list[float]:
        status = cluster.fetch_status(0)
        counters = [status[section][name] for section, name in BYTE_COUNTERS]
        return [read_cpu_seconds(str(cluster.nodes[0].pid)) * 1e6, *counters]

    with tempfile.TemporaryDirectory() as path, LocalCluster(binary, Path(path), 1) as cluster:
        cluster.start_stand_in()
        cluster.initialize_store(options.namespaces)
        cluster.spawn_node(0, cpus=[cpu], memory_limit=options.memory_limit, disk_cache="1GiB")
        cluster.wait_until_converged()
        port, end = cluster.ports[0], threading.Event()
        group_size = max(1, 200_000 // size)
        for start in range(0, len(keys), group_size):
            group = keys[start : start + group_size]
            loads = (
                (text.replace("KEY", key), reply) for key in group for text, reply in load_steps
            )
            run_steps(port, [encode_steps(loads)])
        warm_up_count = options.rate * options.warm_up_seconds
        send_changes(port, steps[:warm_up_count], options.rate)
        start_totals, steps = read_totals(), steps[warm_up_count:]
        with ThreadPoolExecutor() as executor:
            reads = executor.submit(measure_requests, port, b"GET absent\r\n", 0.002, end)
            writes = executor.submit(measure_requests, port, b"INCR small\r\n", 0.25, end)
            try:
                success_count = send_changes(port, steps, options.rate)
            finally:
                end.set()
        totals = zip(start_totals, read_totals(), strict=True)
    costs = [(after - before) / max(1, success_count) for before, after in totals]
    reads_ms, writes_ms = reads.result(), writes.result()
    tail_ms = [reads_ms[len(reads_ms) * 99 // 100], reads_ms[-1], writes_ms[-1]]
    return [100 * success_count / len(steps), *costs, *tail_ms]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--members", type=int, default=100_000, help="10 bytes each in a string")
    parser.add_argument("--keys", type=int, default=3)
    parser.add_argument("--rate", type=int, default=1000, help="changes per second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--warm-up-seconds", type=int, default=0)
    parser.add_argument("--namespaces", type=int, default=3)
    parser.add_argument("--memory-limit", default="4GiB")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    *client_cpus, server_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, client_cpus)
    print("| Server | Successful % | CPU µs | Log, flush, compaction bytes ", end="")
    print("| Other reads: p99, max ms | Other writes: max ms |")
    for binary in options.binaries * options.runs:
        figures = measure_node(binary, server_cpu, options)
        row = "| {} | {:.1f} | {:.0f} | {:.0f}, {:.0f}, {:.0f} | {:.1f}, {:.1f} | {:.0f} |"
        print(row.format(binary, *figures), flush=True)


if __name__ == "__main__":
    main()

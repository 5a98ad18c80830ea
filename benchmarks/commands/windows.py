"""Print the server CPU time and the stored bytes for each operation on sliding windows.

Each run starts a new server, on one CPU, and checks every reply. The workloads named `model-*` send
the writes that another stored layout of a sorted set would make; see journal/collections.md.
"""

import argparse
import os
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.commands.families import read_cpu_seconds
from tools.launcher import ENVIRONMENT, HOST, LocalCluster, is_listening, pin_command, wait_until

# A command and its expected reply.
Step = tuple[str, str]
# Encoded commands, and their expected replies.
Chunk = tuple[bytes, bytes]
TICK_S = 0.01
PAGE_MEMBER_COUNT = 128
BYTE_COUNTERS = [
    ("engine", "log_bytes_total"),
    ("tree", "flush_written_bytes_total"),
    ("tree", "compaction_written_bytes_total"),
]


@dataclass
class Window:
    key: str
    size: int
    multiplier: int

    def get_member(self, event: int) -> str:
        return f"{event * self.multiplier % 2**64:016x}"

    def add_event(self, event: int) -> list[Step]:
        return [(f"ZADD {self.key} {get_score(event)} {self.get_member(event)}", ":1")]

    def slide_window(self, event: int) -> list[Step]:
        trim = f"ZREMRANGEBYSCORE {self.key} -inf {get_score(event - self.size)}"
        return [*self.add_event(event), (trim, ":1")]

    def slide_in_transaction(self, event: int) -> list[Step]:
        steps = [*self.slide_window(event), (f"EXPIRE {self.key} 3600", ":1")]
        queued = [(command, "+QUEUED") for command, _ in steps]
        return [("MULTI", "+OK"), *queued, ("EXEC", "*3\r\n:1\r\n:1\r\n:1")]

    def increment_twice(self, event: int) -> list[Step]:
        return [(f"INCR {self.key}", f":{2 * event + count}") for count in (1, 2)]

    def count_events(self, _: int) -> list[Step]:
        first = random.randrange(self.size)
        return [(f"ZCOUNT {self.key} {get_score(first)} +inf", f":{self.size - first}")]

    def set_field(self, event: int) -> list[Step]:
        value = self.get_member(event)[: random.randint(8, 16)]
        command = f"HSET {self.key} {self.get_member(event % self.size)} {value}"
        return [(command, f":{int(event < self.size)}")]

    def add_fixed_field(self, event: int) -> list[Step]:
        return [(f"HSET {self.key} f{event} {self.get_member(event)}", ":1")]

    def get_fields(self, _: int) -> list[Step]:
        events = random.choices(range(self.size), k=8)
        values = "".join(f"\r\n$16\r\n{self.get_member(event)}" for event in events)
        return [(f"HMGET {self.key} {' '.join(f'f{event}' for event in events)}", f"*8{values}")]

    def write_whole_value(self, event: int) -> list[Step]:
        command = f"SETRANGE {self.key} {self.size * 40 - 16} {self.get_member(event)}"
        return [(command, f":{self.size * 40}")] if event >= self.size - 1 else []

    def write_member_records(self, event: int) -> list[Step]:
        """A member has a record by name and one by score. A short value stands for a tombstone."""
        records = [f"{{{self.key}}} {event}"]
        for changed in [event, event - self.size][: 1 + (event >= self.size)]:
            member, score = self.get_member(changed), f"{changed:08x}"
            records.append(f"{{{self.key}}}{member} {score if changed == event else 0}")
            records.append(f"{{{self.key}}}{score}{member} 0")
        return [(f"MSET {' '.join(records)}", "+OK")]

    def write_page_records(self, event: int) -> list[Step]:
        """Each page is a hash. A member changes one page by score, and one of the member index."""
        steps = []
        for changed in [event, event + PAGE_MEMBER_COUNT][: 1 + (event >= self.size)]:
            index, member = changed % self.size, self.get_member(event)
            index_page = index * self.multiplier % 2**64 % (self.size // PAGE_MEMBER_COUNT)
            pages = [(f"s{index // PAGE_MEMBER_COUNT}", member), (f"i{index_page}", member[:4])]
            for page, value in pages:
                command = f"HSET {{{self.key}}}{page} {index:x} {value}"
                steps.append((command, f":{int(event < self.size)}"))
        return steps


Generator = Callable[[Window, int], list[Step]]
# The steps of the load, and those that are measured.
WORKLOADS: dict[str, tuple[Generator, Generator]] = {
    "slide": (Window.add_event, Window.slide_window),
    "transaction": (Window.add_event, Window.slide_in_transaction),
    "incr": (Window.increment_twice, Window.increment_twice),
    "zcount": (Window.add_event, Window.count_events),
    "hset": (Window.set_field, Window.set_field),
    "hmget": (Window.add_fixed_field, Window.get_fields),
    "model-whole": (Window.write_whole_value, Window.write_whole_value),
    "model-members": (Window.write_member_records, Window.write_member_records),
    "model-pages": (Window.write_page_records, Window.write_page_records),
}


def get_score(event: int) -> int:
    return 1_800_000_000_000 + event


def encode_steps(steps: Iterable[Step]) -> Chunk:
    requests, replies = [], []
    for command, reply in steps:
        words = command.split()
        requests.append(f"*{len(words)}\r\n")
        requests.extend(f"${len(word)}\r\n{word}\r\n" for word in words)
        replies.append(f"{reply}\r\n")
    return "".join(requests).encode(), "".join(replies).encode()


def run_steps(port: int, chunks: list[Chunk]) -> None:
    """Send the requests of one chunk every `TICK_S`, without waiting for replies."""

    def send_chunks() -> None:
        start = time.monotonic()
        for index, (requests, _) in enumerate(chunks):
            time.sleep(max(0, start + index * TICK_S - time.monotonic()))
            connection.sendall(requests)

    with socket.create_connection((HOST, port), 120) as connection:
        reader = connection.makefile("rb")
        # A server that lacks this command needs none to accept writes.
        connection.sendall(b"CLIENT ROUTING DIRECT\r\n")
        reader.readline()
        threading.Thread(target=send_chunks, daemon=True).start()
        for _, expected in chunks:
            if (actual := reader.read(len(expected))) != expected:
                offset = len(os.path.commonprefix([actual, expected]))
                sys.exit(f"unexpected reply {actual[offset : offset + 100]!r}")


def start_server(cluster: LocalCluster, is_valkey: bool, port: int, cpu: int) -> int:
    """Return the process ID."""
    if is_valkey:
        command = [cluster.binary, "--port", port, "--bind", HOST, "--save", ""]
        process = cluster.spawn("valkey", pin_command(command, [cpu]))
        wait_until(lambda: is_listening(port), "the start of Valkey")
        return process.pid
    cluster.start_stand_in()
    cluster.initialize_store(3)
    # Release 0.2.0 refuses the flag, and runs only the workloads without sorted sets.
    upgrade = [str(cluster.binary), "upgrade", *cluster.store_flags, "--unstable-features"]
    subprocess.run(upgrade, env=ENVIRONMENT, check=False, capture_output=True)
    cluster.spawn_node(0, cpus=[cpu], memory_limit="4GiB", disk_cache="1GiB")
    cluster.wait_until_converged()
    return cluster.nodes[0].pid


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("binaries", nargs="+", help="tierkv binaries, or valkey-server")
    parser.add_argument("--members", type=int, default=100_000)
    parser.add_argument("--keys", type=int, default=3)
    parser.add_argument("--operations", type=int, default=300_000)
    parser.add_argument("--rate", type=int, help="operations per second [default: one pipeline]")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--direct", action="store_true", help="use the direct port of tierkv")
    options = parser.parse_args()
    *client_cpus, server_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, client_cpus)
    size, (load, operate) = options.members, WORKLOADS[options.workload]
    windows = [Window(f"w:{key}", size, random.getrandbits(64) | 1) for key in range(options.keys)]

    def encode_operations(generate: Generator, indexes: range) -> Chunk:
        events = (divmod(index, len(windows)) for index in indexes)
        return encode_steps(step for event, key in events for step in generate(windows[key], event))

    load_count, count = size * len(windows), options.operations
    chunk_count = max(1, int(options.rate * TICK_S)) if options.rate else count
    load_chunk = encode_operations(load, range(load_count))
    chunks = [
        encode_operations(operate, range(start, start + chunk_count))
        for start in range(load_count, load_count + count, chunk_count)
    ]
    print("| Server | Seconds | CPU µs | Log bytes | Flush bytes | Compaction bytes |")
    for binary in options.binaries * options.runs:
        totals = measure_server(binary, options.direct, server_cpu, load_chunk, chunks)
        cells = [f"{totals[0]:.1f}", *(f"{total / count:.2f}" for total in totals[1:])]
        print(f"| {binary} | {' | '.join(cells)} |", flush=True)


def measure_server(
    binary: str, is_direct: bool, cpu: int, load_chunk: Chunk, chunks: list[Chunk]
) -> list[float]:
    """Return the elapsed seconds, the CPU microseconds and the growth of `BYTE_COUNTERS`."""

    def read_totals() -> list[float]:
        status = {} if is_valkey else cluster.fetch_status(0)
        counters = [status[section][name] for section, name in BYTE_COUNTERS if status]
        return [time.monotonic(), read_cpu_seconds(str(pid)) * 1e6, *counters]

    is_valkey = Path(binary).name == "valkey-server"
    with tempfile.TemporaryDirectory() as path, LocalCluster(binary, Path(path), 1) as cluster:
        port = (cluster.ports if is_direct else cluster.proxy_ports)[0]
        pid = start_server(cluster, is_valkey, port, cpu)
        run_steps(port, [load_chunk])
        start_totals = read_totals()
        run_steps(port, chunks)
        return [end - start for start, end in zip(start_totals, read_totals(), strict=True)]


if __name__ == "__main__":
    main()

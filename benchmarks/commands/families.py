"""Prints the server CPU time per command of each command family, for tierkv and Valkey.

Usage: families.py TIERKV_PORT TIERKV_PID VALKEY_PORT VALKEY_PID
Both servers run on loopback and start empty. tierkv has one node, with --direct-writes.
"""

import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from redis import Redis

Command = tuple[str | bytes | int, ...]
PIPELINE_LENGTH = 5000
MIB = 1 << 20
IDLE_INTERVAL_S = 0.3
IDLE_TIMEOUT_S = 60
MAX_IDLE_CORES = 0.02


@dataclass
class Family:
    name: str
    create_commands: Callable[[int], list[Command]]
    is_expected: Callable[[Any], bool]
    # Divides the number of commands, for those that are large.
    divisor: int = 1


def list_families(scale: int) -> Iterator[Family]:
    """Later families read what earlier ones wrote."""
    value, large_value, wide_count = os.urandom(256), os.urandom(scale * MIB // 10), scale * 1000
    fields = [part for index in range(16) for part in (f"f{index}", value[:16])]
    wide_fields = [part for index in range(wide_count) for part in (f"f{index}", "value")]
    prefix = f"{random.getrandbits(32):x}"

    def create(
        name: str, *arguments: str | bytes | int, key: str
    ) -> Callable[[int], list[Command]]:
        return lambda index: [(name, f"{prefix}{key}{index}", *arguments)]

    def create_transaction(index: int) -> list[Command]:
        key = f"{prefix}t{index}"
        return [("MULTI",), ("INCR", key), ("EXPIRE", key, 900), ("EXEC",)]

    def create_once(index: int) -> list[Command]:
        return [("ONCE", f"{prefix}o{index}", f"id{index}", "INCR", f"{prefix}o{index}")]

    def create_mget(index: int) -> list[Command]:
        return [("MGET", *[f"{prefix}s{index}"] * 10)]

    def create_wide_update(index: int) -> list[Command]:
        return [("HSET", f"{prefix}w0", f"f{index % wide_count}", index)]

    def is_ok(reply: Any) -> bool:
        return bool(reply == b"OK")

    def equals(expected: Any) -> Callable[[Any], bool]:
        return lambda reply: bool(reply == expected)

    yield Family("SET", create("SET", value, key="s"), is_ok)
    yield Family("GET", create("GET", key="s"), equals(value))
    yield Family("GET, absent", create("GET", key="x"), equals(None))
    yield Family("MGET of 10", create_mget, equals([value] * 10))
    yield Family("EXPIRE", create("EXPIRE", 900, key="s"), equals(1))
    yield Family("APPEND", create("APPEND", "a", key="s"), equals(257))
    yield Family("DEL", create("DEL", key="s"), equals(1))
    yield Family("INCR", create("INCR", key="c"), equals(1))
    yield Family("HSET of 16", create("HSET", *fields, key="h"), equals(16))
    yield Family("HGETALL", create("HGETALL", key="h"), lambda reply: len(reply) == 32)
    yield Family("HINCRBY", create("HINCRBY", "n", 1, key="h"), equals(1))
    yield Family("HEXPIRE", create("HEXPIRE", 900, "FIELDS", 1, "n", key="h"), equals([1]))
    yield Family("MULTI of 2", create_transaction, equals([1, 1]))
    yield Family("ONCE INCR", create_once, equals(1))
    yield Family("SET, large", create("SET", large_value, key="l"), is_ok, 100 * scale)
    yield Family("GET, large", create("GET", key="l"), equals(large_value), 100 * scale)
    yield Family(
        "HSET, wide", create("HSET", *wide_fields, key="w"), equals(wide_count), 200 * scale
    )
    yield Family("HSET of 1, wide", create("HSET", "f1", "new", key="w"), equals(0), 200 * scale)
    yield Family("HSET of 1, one wide hash", create_wide_update, equals(0), scale)


def read_cpu_seconds(pid: str) -> float:
    return (
        sum(
            int(path.read_text().split()[0])
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat")
        )
        / 1e9
    )


def wait_until_idle(pid: str) -> float:
    """Waits for the flush and compaction that a family caused, and returns the CPU time by then."""
    deadline, seconds = time.monotonic() + IDLE_TIMEOUT_S, read_cpu_seconds(pid)
    while time.monotonic() < deadline:
        time.sleep(IDLE_INTERVAL_S)
        former_seconds, seconds = seconds, read_cpu_seconds(pid)
        if seconds - former_seconds < IDLE_INTERVAL_S * MAX_IDLE_CORES:
            return former_seconds
    sys.exit(f"process {pid} is still busy after {IDLE_TIMEOUT_S} s")


def run_family(client: Redis, family: Family, count: int) -> None:
    length = max(1, PIPELINE_LENGTH // family.divisor)
    for start in range(0, count, length):
        pipeline = client.pipeline(transaction=False)
        groups = [
            family.create_commands(index) for index in range(start, min(count, start + length))
        ]
        for group in groups:
            for command in group:
                pipeline.execute_command(*command)
        last_replies = pipeline.execute()[len(groups[0]) - 1 :: len(groups[0])]
        if not all(map(family.is_expected, last_replies)):
            sys.exit(f"{family.name} returned an unexpected reply")


def scan_keys(client: Redis) -> int:
    cursor, key_count = b"0", 0
    while True:
        cursor, keys = client.execute_command("SCAN", cursor, "COUNT", 1000)
        key_count += len(keys)
        if cursor == b"0":
            return key_count


def main() -> None:
    servers = [
        (Redis(port=int(port), protocol=2), pid) for port, pid in (sys.argv[1:3], sys.argv[3:5])
    ]
    for client, _ in servers:
        client.response_callbacks.clear()
    print("| Scale | Family | tierkv µs | Valkey µs |\n|---|---|---|---|")
    for scale in (1, 10):
        for family in list_families(scale):
            count, cells = 10_000 * scale // family.divisor, []
            for client, pid in servers[: 1 if family.name.startswith("ONCE") else 2]:
                start = read_cpu_seconds(pid)
                run_family(client, family, count)
                cells.append(f"{(wait_until_idle(pid) - start) / count * 1e6:.1f}")
            print(f"| {scale} | {family.name} | {' | '.join(cells)} |", flush=True)
        cells = []
        for client, pid in servers:
            start, key_count = read_cpu_seconds(pid), scan_keys(client)
            cells.append(f"{(read_cpu_seconds(pid) - start) / key_count * 1e6:.1f}")
        print(f"| {scale} | SCAN, per key | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()

"""Measure the CPU time that the access checks add to a fetch of 100 rows from RAM.

Each node has one thread on the same core. The cases alternate in short rounds, and the result is the
median ratio within a round. A fetch is cheapest on one node, so the checks have their largest share.
"""

import argparse
import random
import socket
import statistics
import tempfile
from contextlib import ExitStack
from pathlib import Path

from tools.launcher import HOST, LocalCluster, is_listening, wait_until

ROW_COUNT = 20_000
ROWS_PER_FETCH = 100
FETCHES_PER_ROUND = 200
FIELD_COUNT = 10
VALUE = "0.123456"
ROW_REPLY_BYTES = len(f"*{FIELD_COUNT}\r\n") + FIELD_COUNT * len(f"$8\r\n{VALUE}\r\n")
OTHER_PREFIXES = [f"table{index}:" for index in range(63)]
USER_SETTINGS = {
    "unrestricted": "",
    "3 prefixes": "read_prefixes = ['shared:', 'user:', 'fraud:card:']",
    "3 prefixes, rate": "read_prefixes = ['shared:', 'user:', 'fraud:card:']\n"
    "max_commands_per_second = 100000000",
    "64 prefixes": f"read_prefixes = {[*OTHER_PREFIXES, 'fraud:card:']}",
}


def encode_command(*arguments: str) -> bytes:
    elements = "".join(f"${len(argument)}\r\n{argument}\r\n" for argument in arguments)
    return f"*{len(arguments)}\r\n{elements}".encode()


def exchange_bytes(connection: socket.socket, request: bytes, reply_bytes: int) -> None:
    connection.sendall(request)
    reply = b""
    while len(reply) < reply_bytes:
        reply += connection.recv(1 << 16)
        assert reply and b"-" not in reply, reply[-200:]
    assert len(reply) == reply_bytes


def connect_user(port: int, index: int) -> socket.socket:
    connection = socket.create_connection((HOST, port), timeout=30)
    exchange_bytes(connection, encode_command("AUTH", f"user{index}", "p"), len("+OK\r\n"))
    return connection


def start_node(stack: ExitStack, binary: Path, cpu: int, is_baseline: bool) -> LocalCluster:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    cluster = stack.enter_context(LocalCluster(binary, directory, 1))
    definitions = [""] if is_baseline else USER_SETTINGS.values()
    (users_file := directory / "users.toml").write_text(
        "".join(
            f"[users.user{index}]\nrole = 'write'\npasswords = ['p']\n{text}\n"
            for index, text in enumerate(definitions)
        )
    )
    cluster.start_stand_in()
    cluster.initialize_store(8)
    flags = [] if is_baseline else [f"--audit-log={directory / 'audit.jsonl'}"]
    cluster.spawn_node(0, flags, [cpu], threads=1, memory_limit="2GiB", users_file=users_file)
    wait_until(lambda: is_listening(cluster.proxy_ports[0]), "the start of the node")
    fields = [text for index in range(FIELD_COUNT) for text in (f"f{index}", VALUE)]
    with connect_user(cluster.proxy_ports[0], 0) as connection:
        for start in range(0, ROW_COUNT, 1000):
            keys = (f"fraud:card:{index}" for index in range(start, start + 1000))
            request = b"".join(encode_command("HSET", key, *fields) for key in keys)
            exchange_bytes(connection, request, 1000 * len(f":{FIELD_COUNT}\r\n"))
    return cluster


def read_cpu_ns(cluster: LocalCluster) -> int:
    return sum(int((path / "schedstat").read_text().split()[0]) for path in cluster.list_threads())


def measure_port(cases: dict[str, tuple[LocalCluster, socket.socket]], round_count: int) -> None:
    fields = [f"f{index}" for index in range(FIELD_COUNT)]
    reads = [encode_command("HMGET", f"fraud:card:{index}", *fields) for index in range(ROW_COUNT)]
    times_us: dict[str, list[float]] = {name: [] for name in cases}
    for _ in range(round_count):
        for name, (cluster, connection) in random.sample(list(cases.items()), len(cases)):
            samples = (random.sample(reads, ROWS_PER_FETCH) for _ in range(2 * FETCHES_PER_ROUND))
            # The first half refills the CPU caches, which the other node may have used.
            for index, request in enumerate(list(map(b"".join, samples))):
                if index == FETCHES_PER_ROUND:
                    start_ns = read_cpu_ns(cluster)
                exchange_bytes(connection, request, ROWS_PER_FETCH * ROW_REPLY_BYTES)
            times_us[name].append((read_cpu_ns(cluster) - start_ns) / 1000 / FETCHES_PER_ROUND)
    for name, values in times_us.items():
        pairs = zip(values, times_us["unrestricted"], strict=True)
        low, median, high = statistics.quantiles([value / base - 1 for value, base in pairs], n=4)
        time_us = statistics.median(values)
        print(f"  {name:17} {time_us:6.1f} us {median:+.1%} (quartiles {low:+.1%} {high:+.1%})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/tierkv"))
    parser.add_argument("--baseline", type=Path, help="a build without the checks")
    parser.add_argument("--cpu", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=100)
    options = parser.parse_args()
    with ExitStack() as stack:
        cluster = start_node(stack, options.binary, options.cpu, is_baseline=False)
        users = {name: (cluster, index) for index, name in enumerate(USER_SETTINGS)}
        if options.baseline:
            users["baseline"] = (start_node(stack, options.baseline, options.cpu, True), 0)
        for port_name in ("proxy_ports", "ports"):
            print("endpoint" if port_name == "proxy_ports" else "direct port")
            cases = {
                name: (node, stack.enter_context(connect_user(getattr(node, port_name)[0], index)))
                for name, (node, index) in users.items()
            }
            measure_port(cases, options.rounds)


if __name__ == "__main__":
    main()

"""The CPU time of blind SETs of new keys on one node, while other keys are blocked after ERASE."""

import argparse
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.launcher import HOST, LocalCluster

CONNECTION_COUNT = 32


def encode_commands(arguments: list[bytes], indexes: range) -> bytes:
    """Return one command for each index, which replaces the `%012d` in `arguments`."""
    lengths = [len(argument.replace(b"%012d", bytes(12))) for argument in arguments]
    parts = [b"$%d\r\n%s\r\n" % part for part in zip(lengths, arguments, strict=True)]
    template = b"*%d\r\n" % len(arguments) + b"".join(parts)
    return b"".join(template % index for index in indexes)


def run_commands(port: int, arguments: list[bytes], command_count: int, marker: bytes) -> None:
    """Run pipelines on all connections. Each successful reply contains `marker` once."""

    def run_pipeline(first_index: int) -> None:
        indexes = range(first_index, command_count, CONNECTION_COUNT)
        with socket.create_connection((HOST, port), 120) as connection:
            pool.submit(connection.sendall, pipelines[first_index])
            reply_count = 0
            while reply_count < len(indexes):
                replies = connection.recv(1 << 20)
                assert replies and b"\n-" not in replies, replies[-200:]
                reply_count += replies.count(marker)

    pipelines = [
        encode_commands(arguments, range(index, command_count, CONNECTION_COUNT))
        for index in range(CONNECTION_COUNT)
    ]
    with ThreadPoolExecutor(2 * CONNECTION_COUNT) as pool:
        list(pool.map(run_pipeline, range(CONNECTION_COUNT)))


def measure_write_us(binary: Path, port_name: str, erased_count: int, write_count: int) -> float:
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(binary, Path(directory), 1) as cluster,
    ):
        cluster.start_stand_in()
        cluster.initialize_store(12)
        cluster.spawn_node(
            0, threads=2, memory_limit="8GB", write_timeout="60s", direct_writes="true"
        )
        cluster.wait_until_converged()
        port = (cluster.ports if port_name == "direct" else cluster.proxy_ports)[0]
        run_commands(cluster.ports[0], [b"ERASE", b"old:%012d"], erased_count, b"$")
        time.sleep(2)
        start_seconds = cluster.read_cpu_seconds()
        run_commands(port, [b"SET", b"new:%012d", b"v" * 100], write_count, b"+")
        return (cluster.read_cpu_seconds() - start_seconds) / write_count * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/tierkv"))
    parser.add_argument("--erased-count", type=int, default=1_000_000)
    parser.add_argument("--write-count", type=int, default=6_000_000)
    options = parser.parse_args()
    cases = [("direct", 0), ("endpoint", options.erased_count), ("direct", options.erased_count)]
    for port_name, erased_count in cases:
        write_us = measure_write_us(options.binary, port_name, erased_count, options.write_count)
        print(f"{port_name}, {erased_count} erased keys: {write_us:.3f} us per write", flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times a takeover and the start of a killed three-node cluster, by data size and log backlog.

Usage: takeover.py BINARY [FIRST_PORT]
"""

import itertools
import socket
import sys
import tempfile
import time
from pathlib import Path

from processes import CPUS, Build, Deployment, Settings, get_status, wait_until

NAMESPACE_COUNT = 9
REPEAT_COUNT = 3
# The rows of 1 KiB in tables and in log segments. The larger backlog almost fills each memtable.
CASES = [(200_000, 40_000), (2_000_000, 40_000), (2_000_000, 400_000)]
# Enough to reach every namespace.
PROBE_KEYS = [f"probe:{index}" for index in range(64)]


def send_command(port: int, command: str) -> bytes:
    """Follows one redirect, and returns the reply's last line, or nothing after a socket error."""
    reply = b""
    try:
        for _ in range(2):
            with socket.create_connection(("127.0.0.1", port), 5) as connection:
                connection.sendall(f"{command}\r\n".encode())
                reader = connection.makefile("rb")
                reply = reader.readline().strip()
                if not reply.startswith(b"-MOVED"):
                    return reader.readline().strip() if reply.startswith(b"$") else reply
            port = int(reply.rpartition(b":")[2])
    except OSError:
        return b""
    return reply


def time_reads(port: int, start_time: float) -> float:
    """Returns the seconds from `start_time` until every probe key has returned its value."""
    for key in PROBE_KEYS:
        wait_until(key, lambda key=key: send_command(port, f"GET {key}") == key.encode())  # type: ignore[misc]
    return time.monotonic() - start_time


def restart_nodes(deployment: Deployment, commands: dict[int, list[str]], *flags: str) -> float:
    """Kills all nodes, starts them with their SSD caches, and returns the time of that start."""
    for server in deployment.servers.values():
        server.kill()
        server.wait()
    start_time = time.monotonic()
    for port, command in commands.items():
        deployment.servers[port] = deployment.start_process([*command, *flags], CPUS, port)
    return start_time


def write_rows(deployment: Deployment, prefix: str, row_count: int) -> None:
    rows = {"keys": row_count, "key_prefix": prefix, "value_size": 1024}
    deployment.run_generator("load", threads=4, load_concurrency=65_536, timeout="60s", **rows)


def count_logs(deployment: Deployment) -> int:
    return deployment.read_counters()["namespace.log_segment_count"]


def is_balanced(deployment: Deployment) -> bool:
    counts = [len(get_status(port)["namespaces"]) for port in deployment.servers]
    return deployment.is_converged() and sum(counts) == NAMESPACE_COUNT and min(counts) > 0


def measure_case(deployment: Deployment, commands: dict[int, list[str]], row_count: int) -> str:
    first_port, *_, last_port = commands
    # A tiny memtable flushes the former backlog.
    restart_nodes(deployment, commands, "--memtable-size=4KiB")
    wait_until("the flush", lambda: is_balanced(deployment) and count_logs(deployment) == 0)
    restart_nodes(deployment, commands)
    wait_until("the restart", lambda: is_balanced(deployment))
    write_rows(deployment, f"backlog{time.monotonic_ns()}:", row_count)
    backlog_mb = deployment.read_counters()["engine.log_bytes_total"] / 1e6
    log_count = count_logs(deployment)

    start_seconds = time_reads(first_port, restart_nodes(deployment, commands))
    wait_until("the restart", lambda: is_balanced(deployment))
    deployment.servers[last_port].kill()
    takeover_seconds = time_reads(first_port, time.monotonic())
    return f"{backlog_mb:.0f} | {log_count} | {start_seconds:.2f} | {takeover_seconds:.2f}"


def main() -> None:
    binary, first_port = Path(sys.argv[1]).resolve(), int(sys.argv[2]) if sys.argv[2:] else 11000
    temporary = Path(tempfile.gettempdir())
    ports = itertools.count(first_port)
    settings = Settings(
        generator=binary,
        tools_directory=temporary,
        disk_directory=temporary,
        store_directory=Path("/dev/shm"),
        ports=ports,
        time_scale=1,
        size_scale=1,
        profile_path=None,
    )
    print("| Rows | Backlog, MB | Log segments | Start, s | Takeover, s |\n" + "|---" * 5 + "|")
    for row_count, cases in itertools.groupby(CASES, lambda case: case[0]):
        with Deployment(settings) as deployment:
            build = Build("tierkv", str(binary), [])
            deployment.start_cluster(
                build, [CPUS] * 3, NAMESPACE_COUNT, "s3", threads=2, gc_grace="2s"
            )
            commands = {
                port: Path(f"/proc/{server.pid}/cmdline").read_text().split("\0")[:-1]
                for port, server in deployment.servers.items()
            }
            for key in PROBE_KEYS:
                if send_command(next(iter(commands)), f"SET {key} {key}") != b"+OK":
                    sys.exit(f"cannot write {key}")
            write_rows(deployment, "row:", row_count)
            for _, backlog_count in list(cases) * REPEAT_COUNT:
                figures = measure_case(deployment, commands, backlog_count)
                print(f"| {row_count} | {figures} |", flush=True)


if __name__ == "__main__":
    main()

"""A replica must stay within `memory_limit` plus 20% while it answers hedged reads."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from connection import Command, Connection
from deployment import MIB, Deployment, check_promise
from tools.launcher import wait_until

CLIENT_COUNT = 64


def read_replies(connection: Connection, reply_count: int) -> None:
    with closing(connection), suppress(OSError):
        for _ in range(reply_count):
            connection.read_reply()


def test_hedges_behind_a_cold_read_hold_no_rendered_replies(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(3, 6, "s3", disk_cache="1GiB")
    tag = deployment.list_tags([0])[0]
    deployment.retry_commands([("SET", f"{tag}small", "value")])
    # A drop flushes, and evicts the flushed rows from the RAM of the replicas.
    deployment.run_store_tool("drop", "--prefix", "unused:", "--apply")
    for index in range(8):
        deployment.retry_commands([("SET", f"{tag}{index}", b"x" * MIB)])
    time.sleep(3)
    wait_until(
        lambda: all(each["unprotected_reason"] is None for each in deployment.list_namespaces(0)),
        "a replica for each namespace",
    )
    commands: list[Command] = [("GET", f"{tag}small")]
    commands += [("GET", f"{tag}{index % 8}") for index in range(63)]
    for _ in range(3):
        connections = [deployment.connect(1 + index % 2) for index in range(CLIENT_COUNT)]
        deployment.nodes[0].send_signal(signal.SIGSTOP if has_trigger else signal.SIGCONT)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for connection in connections:
                connection.send_commands(commands)
                executor.submit(read_replies, connection, len(commands))
            time.sleep(0.2)
            deployment.nodes[0].send_signal(signal.SIGCONT)
        peak_mib = max(map(deployment.read_peak_mib, range(3)))
        check_promise(peak_mib <= 512 * 1.2, f"a node of 512 MiB reached {peak_mib} MiB")
        time.sleep(1)

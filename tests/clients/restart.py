"""Stock clients, with no request IDs and no retries of ours, while each node gets SIGTERM."""

import signal
from collections.abc import Mapping
from pathlib import Path

from cluster import CLUSTER_SIZE, run_cluster
from driver import Driver
from load import HASH_TAGS, Load, Step, run_load, select_key

KEY_COUNT = 4


def check_order(driver: Driver, mode: str, prefixes: list[str], count: int) -> None:
    """Check that no increment is lost or repeated, and that no SET overtakes its DEL."""
    commands, expected = [], []
    for key in (f"{prefix}{index}" for prefix in prefixes for index in range(KEY_COUNT)):
        commands += [["GET", key], ["HINCRBY", f"{key}:counter", "count", "1"]]
        commands += [["SET", key, "secret"], ["DEL", key]]
        expected += [None, count, "OK", 1]
    assert driver.send(mode, *commands) == expected


def send_single_commands(driver: Driver, prefix: str, round_number: int) -> None:
    key, count = select_key(prefix, round_number)
    assert driver.send("command", ["HINCRBY", key, "count", "1"]) == count


def send_one_slot_pipeline(driver: Driver, prefix: str, round_number: int) -> None:
    key, count = select_key(prefix, round_number)
    check_order(driver, "pipeline", [key], count)


def send_new_slot_pipeline(driver: Driver, prefix: str, round_number: int) -> None:
    """Use a slot for which no earlier MOVED has corrected the client's map."""
    check_order(driver, "pipeline", [f"{prefix}{{{round_number}}}"], 1)


def send_cluster_wide_pipeline(driver: Driver, prefix: str, round_number: int) -> None:
    check_order(driver, "pipeline", [prefix + tag for tag in HASH_TAGS], round_number)


def send_transaction(driver: Driver, prefix: str, round_number: int) -> None:
    key, count = select_key(prefix, round_number)
    check_order(driver, "multi", [key], count)


def restart_under_load(directory: Path, steps: Mapping[tuple[str, str], Step]) -> Load:
    # A node waits up to 100 s for GLIDE to reload the topology, and for no other library.
    stop_timeout = 160 if any(library == "glide" for library, _ in steps) else 60
    with run_cluster(directory) as cluster, run_load(cluster.ports, steps) as load:
        load.wait_for_rounds(len(HASH_TAGS))
        for index in range(CLUSTER_SIZE):
            cluster.stop_node(index, signal.SIGTERM, stop_timeout)
            load.wait_for_rounds(2 * len(HASH_TAGS))
            cluster.start_node(index)
            cluster.wait_until_converged()
        load.wait_for_rounds(len(HASH_TAGS) + 1)
    return load

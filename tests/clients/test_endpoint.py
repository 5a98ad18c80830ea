"""Plain, non-cluster clients on one node's endpoint, while nodes are killed, paused and stopped.

The simulation checks that reads get no error. Here a busy machine can stretch a failover beyond
the 2 s for which a command is held.
"""

import signal
from collections import defaultdict
from typing import Any

import pytest
import redis

from cluster import Cluster, run_cluster
from driver import STANDALONE_LIBRARIES, ClientError, Driver
from load import HASH_TAGS, Load, Step, run_load, select_key
from test_failover import write_and_read
from tools.launcher import HOST, wait_until

FIXED_KEYS = sorted(f"fixed{tag}{index}" for tag in HASH_TAGS for index in range(3))
COUNTER_BOUNDS: dict[str, tuple[int, int]] = defaultdict(lambda: (0, 0))


def try_send(driver: Driver, mode: str, *commands: list[str]) -> Any:
    """Return the reply, or the code of an error that a failover may cause. Raise any other."""
    try:
        return driver.send(mode, *commands)
    except ClientError as error:
        print(f"{mode} {commands[0][0]}: {error}")
        for code in ("INDETERMINATE", "UNAVAILABLE"):
            if code in str(error):
                return code
        raise


def fetch_rows(driver: Driver, _prefix: str, _round_number: int) -> None:
    replies = try_send(driver, "pipeline", *(["GET", key] for key in FIXED_KEYS))
    assert replies in (FIXED_KEYS, "UNAVAILABLE")


def increment_counter(driver: Driver, prefix: str, round_number: int) -> None:
    key, _ = select_key(prefix, round_number)
    minimum, maximum = COUNTER_BOUNDS[key]
    reply = try_send(driver, "command", ["INCR", key])
    if reply == "INDETERMINATE":
        COUNTER_BOUNDS[key] = (minimum, maximum + 1)
    elif reply != "UNAVAILABLE":
        assert minimum <= reply - 1 <= maximum
        COUNTER_BOUNDS[key] = (reply, reply)


def set_and_delete(driver: Driver, prefix: str, _round_number: int) -> None:
    keys = [prefix + tag for tag in HASH_TAGS]
    assert try_send(driver, "command", ["EXISTS", *keys]) in (0, "UNAVAILABLE")
    commands = [command for key in keys for command in (["SET", key, "secret"], ["DEL", key])]
    replies = try_send(driver, "pipeline", *commands)
    if isinstance(replies, list):
        assert replies == ["OK", 1] * len(keys)
    else:
        wait_until(lambda: isinstance(try_send(driver, "command", ["DEL", *keys]), int), "DEL")


def scan_keys(driver: Driver, _prefix: str, _round_number: int) -> None:
    cursor, keys = "0", []
    while True:
        page = try_send(driver, "command", ["SCAN", cursor, "MATCH", "fixed*"])
        if page != "UNAVAILABLE":
            cursor = str(page[0])
            keys += page[1]
            if cursor == "0":
                break
    assert sorted(keys) == FIXED_KEYS


def read_and_increment(driver: Driver, prefix: str, round_number: int) -> None:
    """The commit of the increment paces the reads."""
    for step in (fetch_rows, scan_keys, increment_counter):
        step(driver, prefix, round_number)


STEPS: dict[tuple[str, str], Step] = {
    (library, step.__name__): step
    for library in STANDALONE_LIBRARIES
    for step in (read_and_increment, set_and_delete)
}


def restart_node(cluster: Cluster, load: Load, index: int) -> None:
    cluster.start_node(index)
    cluster.wait_until_converged()
    load.wait_for_rounds(len(HASH_TAGS) + 1)


@pytest.fixture(scope="module")
def load(tmp_path_factory: pytest.TempPathFactory) -> Load:
    with run_cluster(tmp_path_factory.mktemp("endpoint")) as cluster:
        with redis.Redis(HOST, cluster.proxy_ports[0]).pipeline(transaction=False) as pipeline:
            for key in FIXED_KEYS:
                pipeline.set(key, key)
            pipeline.execute()
        with run_load(cluster.proxy_ports, STEPS) as load:
            load.wait_for_rounds(len(HASH_TAGS))
            for index, stop_signal in ((1, signal.SIGKILL), (2, signal.SIGTERM)):
                cluster.stop_node(index, stop_signal)
                load.wait_for_rounds(len(HASH_TAGS) + 1)
                restart_node(cluster, load, index)
            with cluster.pause_node(1):
                load.wait_for_rounds(len(HASH_TAGS) + 1)
            cluster.wait_until_converged()
            load.wait_for_rounds(len(HASH_TAGS) + 1)
    return load


@pytest.mark.parametrize(("library", "workload"), STEPS)
def test_replies_are_exact_while_other_nodes_fail(load: Load, library: str, workload: str) -> None:
    load.check_workload(library, workload)


def test_clients_recover_when_the_entry_node_returns(cluster: Cluster) -> None:
    steps = {(library, "entry"): write_and_read for library in STANDALONE_LIBRARIES}
    with run_load(cluster.proxy_ports, steps) as load:
        load.wait_for_rounds(len(HASH_TAGS))
        cluster.stop_node(0, signal.SIGKILL)
        restart_node(cluster, load, 0)
    for library, workload in steps:
        load.check_workload(library, workload)

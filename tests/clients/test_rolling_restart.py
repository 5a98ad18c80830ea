"""Stock cluster clients, with no request IDs, while nodes get SIGTERM."""

import re
import signal
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from cluster import CLUSTER_SIZE, Cluster, run_cluster
from driver import LIBRARIES, ClientError, Driver, start_driver
from load import HASH_TAGS, Step, run_load, select_key
from tools.launcher import wait_until

KEY_COUNT = 4
SERVER_ERROR = re.compile("MOVED|TRYAGAIN|UNAVAILABLE|INDETERMINATE|NOWATCH", re.IGNORECASE)

Steps = dict[tuple[str, str], Step]


class LostConnectionError(Exception):
    """A library has failed a call, because the node had closed its idle connection."""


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


def repeat_after_lost_connection(step: Step) -> Step:
    """The repeat expects the same replies, so a call that lost its connection must not have run."""

    def try_step(driver: Driver, prefix: str, round_number: int) -> bool:
        try:
            step(driver, prefix, round_number)
        except ClientError as error:
            if prefix.startswith("redis-py") or SERVER_ERROR.search(str(error)):
                raise
            return False
        return True

    return lambda *arguments: wait_until(lambda: try_step(*arguments), "a reconnect", timeout=10)


def list_steps(workloads: Mapping[Step, Iterable[str]], suffix: str = "") -> Steps:
    return {
        (library + suffix, step.__name__): step
        for step, libraries in workloads.items()
        for library in libraries
    }


TRANSACTION_LIBRARIES = ["ioredis", "node-redis", "glide"]
SHARD_STEPS = list_steps(
    {
        send_single_commands: LIBRARIES,
        send_one_slot_pipeline: LIBRARIES,
        send_new_slot_pipeline: LIBRARIES,
        # The other libraries limit a pipeline to one slot.
        send_cluster_wide_pipeline: ["redis-py-7", "redis-py-8", "glide"],
        send_transaction: TRANSACTION_LIBRARIES,
    }
)
# node-redis and the synchronous crate return MOVED from a pipeline, and GLIDE can reorder it.
DIRECT_PIPELINE_LIBRARIES = ["redis-py-7", "redis-py-8", "ioredis", "redis-crate-async"]
DIRECT_STEPS = list_steps(
    {
        send_single_commands: LIBRARIES,
        send_one_slot_pipeline: DIRECT_PIPELINE_LIBRARIES,
        send_new_slot_pipeline: DIRECT_PIPELINE_LIBRARIES,
        send_cluster_wide_pipeline: ["redis-py-7", "redis-py-8"],
        send_transaction: TRANSACTION_LIBRARIES,
    },
    "/direct",
)


def check_restarts(cluster: Cluster, node_indexes: Iterable[int], steps: Steps) -> None:
    with run_load(cluster, steps) as load:
        load.wait_for_rounds(len(HASH_TAGS))
        for index in node_indexes:
            cluster.stop_node(index, signal.SIGTERM)
            load.wait_for_rounds(2 * len(HASH_TAGS))
            cluster.start_node(index)
            cluster.wait_until_converged()
        load.wait_for_rounds(len(HASH_TAGS) + 1)
    for library, workload in steps:
        load.check_workload(library, workload)


def test_restarts_of_other_nodes_are_invisible_on_the_shard_port(tmp_path: Path) -> None:
    with Cluster(tmp_path, ()) as cluster:
        cluster.advertise_shard_port(cluster.shard_ports[0])
        cluster.start_cluster()
        check_restarts(cluster, range(1, CLUSTER_SIZE), SHARD_STEPS)


def test_a_restart_of_the_entry_node_fails_only_calls_that_did_not_run(tmp_path: Path) -> None:
    steps = {key: repeat_after_lost_connection(step) for key, step in SHARD_STEPS.items()}
    with run_cluster(tmp_path) as cluster:
        check_restarts(cluster, range(CLUSTER_SIZE), steps)


@pytest.mark.xfail(
    reason="journal/bugs/entry-restart-fails-calls.md", raises=LostConnectionError, strict=True
)
def test_a_rolling_restart_is_invisible_on_the_shard_port(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        try:
            check_restarts(cluster, range(CLUSTER_SIZE), SHARD_STEPS)
        except AssertionError as error:
            cause = error.__cause__
            if isinstance(cause, ClientError) and not SERVER_ERROR.search(str(cause)):
                raise LostConnectionError from cause
            raise


def test_a_rolling_restart_is_invisible_on_the_direct_port(tmp_path: Path) -> None:
    with run_cluster(tmp_path, flags=["--direct-writes"]) as cluster:
        check_restarts(cluster, range(CLUSTER_SIZE), DIRECT_STEPS)


def test_idle_clients_continue_after_a_stop(tmp_path: Path) -> None:
    """These clients send nothing while the node stops, and then reconnect through the balancer."""
    steps = {key: step for key, step in SHARD_STEPS.items() if key[0] != "redis-crate-sync"}
    with run_cluster(tmp_path) as cluster, ExitStack() as resources:
        drivers = {
            key: resources.enter_context(start_driver(key[0], cluster.list_ports(key[0])))
            for key in steps
        }

        def use_every_namespace(first_round: int) -> None:
            def run_steps(key: tuple[str, str]) -> None:
                for round_number in range(first_round, first_round + len(HASH_TAGS)):
                    steps[key](drivers[key], ":".join(key), round_number)

            with ThreadPoolExecutor(len(steps)) as executor:
                list(executor.map(run_steps, steps))

        use_every_namespace(1)
        cluster.stop_node(0, signal.SIGTERM)
        use_every_namespace(1 + len(HASH_TAGS))

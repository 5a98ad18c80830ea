"""Each client library while nodes are killed with SIGKILL."""

import signal

import pytest

from cluster import CLUSTER_SIZE, run_cluster
from driver import LIBRARIES, ClientError, Driver
from load import HASH_TAGS, Load, Step, run_load, select_key
from tools.launcher import wait_until

TAG_COUNT = len(HASH_TAGS)


def send_until_acknowledged(driver: Driver, command: list[str]) -> object:
    replies, errors = [], []

    def try_send() -> bool:
        try:
            replies.append(driver.send("command", command))
        except ClientError as error:
            errors.append(error)
        return bool(replies)

    try:
        wait_until(try_send, "the client to recover", timeout=60)
    except TimeoutError as error:
        raise error from errors[-1]
    return replies[0]


def write_and_read(driver: Driver, prefix: str, round_number: int) -> None:
    """A stock client may return errors, but it recovers and never reads a stale value."""
    key, count = select_key(prefix, round_number)
    expected = str(count - 1) if count > 1 else None
    assert send_until_acknowledged(driver, ["GET", key]) == expected
    assert send_until_acknowledged(driver, ["SET", key, str(count)]) == "OK"


def increment_once(driver: Driver, prefix: str, round_number: int) -> None:
    key, count = select_key(prefix, round_number)
    assert driver.send("once", ["HINCRBY", key, "count", "1"]) == count


def increment_in_batch(driver: Driver, prefix: str, round_number: int) -> None:
    commands = [["INCR", f"{prefix}{tag}{index}"] for tag in HASH_TAGS for index in range(2)]
    assert driver.send("batch", *commands) == [round_number] * len(commands)


def increment_in_transaction(driver: Driver, prefix: str, round_number: int) -> None:
    key, count = select_key(prefix, round_number)
    assert driver.send("transaction", ["INCR", key], ["INCR", key]) == [2 * count - 1, 2 * count]


PACKAGE_LIBRARIES = ["redis-py-7", "redis-py-8"]
STEPS: dict[tuple[str, str], Step] = {
    **{(library, "stock"): write_and_read for library in LIBRARIES},
    **{(library, "once"): increment_once for library in LIBRARIES if library != "redis-crate-sync"},
    **{(library, "batch"): increment_in_batch for library in PACKAGE_LIBRARIES},
    **{(library, "transaction"): increment_in_transaction for library in PACKAGE_LIBRARIES},
}


@pytest.fixture(scope="module", params=["", "/direct"], ids=["shard", "direct"])
def suffix(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture(scope="module")
def load(tmp_path_factory: pytest.TempPathFactory, suffix: str) -> Load:
    steps = {(library + suffix, name): step for (library, name), step in STEPS.items()}
    # No step has two unanswered commands of one key.
    flags = ["--direct-writes"] if suffix else []
    with (
        run_cluster(tmp_path_factory.mktemp("failover"), flags=flags) as cluster,
        run_load(cluster, steps) as load,
    ):
        load.wait_for_rounds(TAG_COUNT)
        for index in range(CLUSTER_SIZE):
            cluster.stop_node(index, signal.SIGKILL)
            # Every workload uses every namespace while the node is still down.
            load.wait_for_rounds(TAG_COUNT + 1)
            cluster.start_node(index)
            cluster.wait_until_converged()
            load.wait_for_rounds(TAG_COUNT + 1)
    return load


@pytest.mark.parametrize(("library", "workload"), STEPS)
def test_replies_are_exact_through_kills(
    load: Load, suffix: str, library: str, workload: str
) -> None:
    load.check_workload(library + suffix, workload)

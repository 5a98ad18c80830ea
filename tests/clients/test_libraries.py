"""Each client library against a healthy cluster."""

from collections.abc import Iterator

import pytest

from cluster import Cluster
from driver import LIBRARIES, ClientError, Driver, start_driver
from load import HASH_TAGS


@pytest.fixture(scope="module", params=LIBRARIES)
def library(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture(scope="module")
def driver(cluster: Cluster, library: str) -> Iterator[Driver]:
    with start_driver(library, cluster.list_ports(library)) as driver:
        yield driver


def test_commands_reach_every_namespace(driver: Driver, library: str) -> None:
    for tag in HASH_TAGS:
        key = f"{library}:row:{tag}"
        assert driver.send("command", ["HSET", key, "name", "Zoë\r\n", "count", "41"]) == 2
        assert driver.send("command", ["HMGET", key, "name", "absent"]) == ["Zoë\r\n", None]
        assert driver.send("command", ["GET", f"{key}:absent"]) is None


def test_pipeline_keeps_the_order_of_one_key(driver: Driver, library: str) -> None:
    key = f"{library}:pipeline"
    commands = [["SET", key, "1"], ["INCRBY", key, "2"], ["GET", key], ["DEL", key], ["GET", key]]
    assert driver.send("pipeline", *commands * 200) == ["OK", 3, "3", 1, None] * 200


def test_command_errors_reach_the_caller(driver: Driver, library: str) -> None:
    key = f"{library}:string"
    assert driver.send("command", ["SET", key, "text"]) == "OK"
    for mode in ["command", "once"]:
        with pytest.raises(ClientError, match="WRONGTYPE"):
            driver.send(mode, ["HINCRBY", key, "count", "1"])


def test_once_repeats_an_indeterminate_write(
    cluster: Cluster, driver: Driver, library: str
) -> None:
    command = ["HINCRBY", f"{library}:slow", "count", "1"]
    assert driver.send("once", command) == 1
    error_count = cluster.count_errors("INDETERMINATE")
    with cluster.fail_commits_until(lambda: cluster.count_errors("INDETERMINATE") > error_count):
        assert driver.send("once", command) == 2
    assert driver.send("once", command) == 3

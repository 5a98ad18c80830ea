"""Transactions of each library whose connection is lost between WATCH and EXEC.

test_client_limits.py has the case that only a declaration prevents.
"""

import signal
import socket
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
import redis

import tierkv
from cluster import PASSWORD, Cluster
from driver import ClientError, start_driver
from load import create_owned_key
from test_failover import send_until_acknowledged
from tools.launcher import HOST, wait_until

HEALTH_CHECK_INTERVAL = 1
ENTRY_INDEX, OTHER_INDEX = 0, 1
STOP_SIGNALS = [None, signal.SIGTERM, signal.SIGKILL]
SUFFIXES = ["", "/standalone"]
SILENT_LIBRARIES = [name + suffix for name in ("glide", "ioredis") for suffix in SUFFIXES]
"""They drop a watch without an error."""
REDIS_PY_LIBRARIES = [f"redis-py-{version}{suffix}" for version in (7, 8) for suffix in SUFFIXES]
HEALTH_CHECK_LIBRARIES = [f"{library}/health-check" for library in REDIS_PY_LIBRARIES]
NODE_REDIS_LIBRARIES = ["node-redis", "node-redis/standalone"]


@pytest.fixture
def unstarted_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, ()) as cluster:
        cluster.advertise_shard_port(cluster.shard_ports[ENTRY_INDEX])
        yield cluster


@pytest.fixture
def new_cluster(unstarted_cluster: Cluster) -> Cluster:
    """Its nodes remember no crash and no lost watch of another test."""
    unstarted_cluster.start_cluster()
    return unstarted_cluster


def check_watched_transactions(
    cluster: Cluster, libraries: Sequence[str], owner_index: int, stop_signal: signal.Signals | None
) -> None:
    """Delete the key that each library watches, restart the entry node, and let it write the key."""
    keys = {library: create_owned_key(cluster, library, owner_index) for library in libraries}
    with cluster.connect_client() as client, ExitStack() as resources:
        drivers = {
            key: resources.enter_context(start_driver(library, cluster.list_ports(library)))
            for library, key in keys.items()
        }
        for key, driver in drivers.items():
            client.set(key, "secret")
            assert driver.send("watch", ["GET", key]) == "secret"
            assert client.delete(key)
        if stop_signal:
            cluster.replace_process(ENTRY_INDEX, stop_signal)
        time.sleep(HEALTH_CHECK_INTERVAL)
        for key, driver in drivers.items():
            # The other libraries would fail the transaction merely because they are disconnected.
            if not key.startswith("redis-py"):
                send_until_acknowledged(driver, ["GET", key])
            with suppress(ClientError):
                driver.send("multi", ["SET", key, "secret"])
        assert [key for key in drivers if client.delete(key)] == []
        for key, driver in drivers.items():
            assert driver.send("watch", ["GET", key]) is None
            assert driver.send("multi", ["SET", key, "new"]) == ["OK"], key
            if "/declared" in key:
                # The crate omits the text of an error that is the whole reply of EXEC.
                expected = "UnexpectedReturnType" if "redis-crate" in key else "NOWATCH"
                with pytest.raises(ClientError, match=expected):
                    driver.send("multi", ["SET", key, "unwatched"])
                assert client.redis.get(key) == b"new"


@pytest.mark.parametrize("stop_signal", STOP_SIGNALS)
def test_a_declared_name_keeps_a_key_deleted(
    new_cluster: Cluster, stop_signal: signal.Signals | None
) -> None:
    names = SILENT_LIBRARIES + REDIS_PY_LIBRARIES + HEALTH_CHECK_LIBRARIES + NODE_REDIS_LIBRARIES
    libraries = [f"{name}/declared" for name in names]
    check_watched_transactions(new_cluster, libraries, ENTRY_INDEX, stop_signal)


@pytest.mark.parametrize("stop_signal", STOP_SIGNALS)
def test_a_declared_user_keeps_a_key_deleted(
    unstarted_cluster: Cluster, stop_signal: signal.Signals | None
) -> None:
    unstarted_cluster.define_user("watcher", "require_watch")
    unstarted_cluster.start_cluster()
    libraries = ["redis-crate-async/declared"]
    check_watched_transactions(unstarted_cluster, libraries, ENTRY_INDEX, stop_signal)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("owner_index", [ENTRY_INDEX, OTHER_INDEX])
def test_an_undeclared_client_keeps_a_key_deleted(
    new_cluster: Cluster, owner_index: int, stop_signal: signal.Signals
) -> None:
    libraries = [*REDIS_PY_LIBRARIES, "node-redis/standalone"]
    # These need a running node that knows of the watch.
    if stop_signal == signal.SIGTERM or owner_index != ENTRY_INDEX:
        libraries += [*HEALTH_CHECK_LIBRARIES, "node-redis", "redis-crate-async"]
    check_watched_transactions(new_cluster, libraries, owner_index, stop_signal)


@pytest.mark.parametrize("library", SILENT_LIBRARIES)
def test_an_undeclared_watch_is_refused_with_its_remedy(cluster: Cluster, library: str) -> None:
    key = f"undeclared:{library}"
    with start_driver(library, cluster.list_ports(library)) as driver:
        with pytest.raises(ClientError, match="tierkv-watch.*require_watch"):
            driver.send("watch", ["GET", key])
        # A program can ignore that error.
        with pytest.raises(ClientError, match="NOWATCH"):
            driver.send("multi", ["SET", key, "secret"])
        assert driver.send("command", ["GET", key]) is None
        assert driver.send("multi", ["SET", key, "new"]) == ["OK"]


@pytest.mark.parametrize("fault", ["none", "reset", "stop after a reconnect"])
def test_a_health_check_keeps_a_key_deleted(new_cluster: Cluster, fault: str) -> None:
    port = new_cluster.proxy_ports[ENTRY_INDEX]
    with redis.Redis(HOST, port, health_check_interval=HEALTH_CHECK_INTERVAL) as client:
        client.set("key", "secret")
        if fault == "stop after a reconnect":
            client.connection_pool.disconnect()
        pipeline: Any = client.pipeline()
        pipeline.watch("key")
        assert client.delete("key") == 1
        if fault == "reset":
            pipeline.connection._sock.shutdown(socket.SHUT_RDWR)
        elif fault != "none":
            new_cluster.replace_process(ENTRY_INDEX, signal.SIGTERM)
        time.sleep(HEALTH_CHECK_INTERVAL)
        pipeline.multi()
        with suppress(redis.RedisError):
            pipeline.set("key", "secret").execute()
        assert client.exists("key") == 0
        assert client.pipeline().set("key", "new").execute() == [True]


@pytest.mark.anyio
async def test_the_package_repeats_a_transaction_after_another_client_lost_a_watch(
    cluster: Cluster,
) -> None:
    with socket.create_connection((HOST, cluster.proxy_ports[0])) as connection:
        connection.sendall(b"WATCH lost\r\n")
        assert connection.recv(100) == b"+OK\r\n"

    def is_loss_known() -> bool:
        with redis.Redis.from_url(cluster.url) as client:
            try:
                client.pipeline().delete("lost").execute()
            except redis.ResponseError as error:
                return "NOWATCH" in str(error)
        return False

    wait_until(is_loss_known, "the node to record the lost watch")
    commands = [("INCR", "lost"), ("INCR", "lost")]
    with tierkv.Client.from_url(cluster.url) as client:
        assert client.execute_transaction(commands) == [1, 2]
    async with tierkv.AsyncClient(cluster.url) as async_client:
        assert await async_client.write(*commands) == [3, 4]


def test_the_package_does_not_repeat_a_transaction_of_a_declared_user(
    unstarted_cluster: Cluster,
) -> None:
    cluster = unstarted_cluster
    cluster.define_user("watcher", "require_watch")
    cluster.start_cluster()
    with tierkv.Client.from_url(cluster.url, username="watcher", password=PASSWORD) as client:
        with pytest.raises(redis.ResponseError, match="NOWATCH"):
            client.execute_transaction([("INCR", "key"), ("INCR", "key")])
        assert client.incrby("key") == 1
    # The entry node and the owner each count the one attempt.
    assert cluster.count_calls("multi") == 2

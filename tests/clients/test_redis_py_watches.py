"""A redis-py transaction whose connection is lost between its WATCH and its EXEC."""

import signal
import socket
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
import redis

import tierkv
from cluster import Cluster, run_cluster
from test_client_limits import check_result, mark_known_issue
from tools.launcher import HOST

HEALTH_CHECK_INTERVAL = 1


def check_watched_transaction(
    cluster: Cluster, client: Any, key: str, node_index: int, stop_signal: signal.Signals
) -> None:
    """Delete `key` and restart the node while `client` watches that key."""
    with tierkv.Client.from_url(f"redis://{HOST}:{cluster.ports[0]}") as other_client:
        other_client.set(key, "secret")
        pipeline = client.pipeline(transaction=True)
        pipeline.watch(key)
        assert pipeline.get(key) == b"secret"
        assert other_client.delete(key)
        cluster.stop_node(node_index, stop_signal)
        cluster.start_node(node_index)
        cluster.wait_until_converged()
        time.sleep(HEALTH_CHECK_INTERVAL)
        pipeline.multi()
        pipeline.set(key, "secret")
        with suppress(redis.RedisError):
            pipeline.execute()
        check_result(other_client.delete(key), False)


@pytest.mark.parametrize(
    "stop_signal",
    [signal.SIGTERM, mark_known_issue("health-check-loses-watch", signal.SIGKILL, is_strict=True)],
)
def test_health_check_keeps_the_watch(tmp_path: Path, stop_signal: signal.Signals) -> None:
    with run_cluster(tmp_path) as cluster:
        port = cluster.proxy_ports[0]
        with redis.Redis(HOST, port, health_check_interval=HEALTH_CHECK_INTERVAL) as client:
            check_watched_transaction(cluster, client, "key", 0, stop_signal)
            assert client.pipeline().set("key", "new").execute() == [True]


@pytest.mark.parametrize(
    "stop_signal",
    [signal.SIGKILL, mark_known_issue("repeated-read-loses-watch", signal.SIGTERM, is_strict=True)],
)
def test_cluster_client_keeps_the_watch(tmp_path: Path, stop_signal: signal.Signals) -> None:
    with run_cluster(tmp_path) as cluster, redis.RedisCluster(HOST, cluster.ports[0]) as client:
        owner = client.get_node_from_key("key")
        assert owner
        check_watched_transaction(
            cluster, client, "key", cluster.ports.index(owner.port), stop_signal
        )


@pytest.mark.parametrize(
    "has_reset", [False, mark_known_issue("health-check-loses-watch", True, is_strict=True)]
)
def test_health_check_keeps_the_watch_through_a_reset(tmp_path: Path, has_reset: bool) -> None:
    with run_cluster(tmp_path) as cluster:
        port = cluster.proxy_ports[0]
        with redis.Redis(HOST, port, health_check_interval=HEALTH_CHECK_INTERVAL) as client:
            client.set("key", "secret")
            pipeline: Any = client.pipeline()
            pipeline.watch("key")
            assert client.delete("key") == 1
            if has_reset:
                pipeline.connection._sock.shutdown(socket.SHUT_RDWR)
            time.sleep(HEALTH_CHECK_INTERVAL)
            pipeline.multi()
            with suppress(redis.RedisError):
                pipeline.set("key", "secret").execute()
            check_result(client.exists("key"), 0)


@pytest.mark.parametrize(
    "stop_signal", [mark_known_issue("health-check-loses-watch", signal.SIGTERM)]
)
def test_health_check_keeps_the_watch_of_a_reopened_connection(
    tmp_path: Path, stop_signal: signal.Signals
) -> None:
    with run_cluster(tmp_path) as cluster:
        port = cluster.proxy_ports[0]
        with redis.Redis(HOST, port, health_check_interval=HEALTH_CHECK_INTERVAL) as client:
            client.get("key")
            client.connection_pool.disconnect()
            check_watched_transaction(cluster, client, "key", 0, stop_signal)

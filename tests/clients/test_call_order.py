"""Cluster clients keep the order of their writes while a node other than their entry node fails."""

import signal
import threading
from collections.abc import Iterator

import pytest
import redis.asyncio

from cluster import Cluster
from driver import start_driver
from load import create_owned_key
from test_failover import send_until_acknowledged
from tools.launcher import HOST

OTHER_INDEX = 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("order"), ()) as cluster:
        cluster.advertise_shard_port(cluster.shard_ports[0])
        cluster.start_cluster()
        yield cluster


@pytest.mark.parametrize("has_crash", [False, True])
def test_concurrent_ioredis_calls_keep_their_order(cluster: Cluster, has_crash: bool) -> None:
    prefix = create_owned_key(cluster, f"retried:{has_crash}", OTHER_INDEX)
    keys = [f"{prefix}{index}" for index in range(200)]
    commands = [command for key in keys for command in (["SET", key, "secret"], ["DEL", key])]
    with start_driver("ioredis", cluster.shard_ports) as driver:
        send_until_acknowledged(driver, ["DEL", keys[0]])
        crash = threading.Timer(0.1, cluster.stop_node, [OTHER_INDEX, signal.SIGKILL])
        if has_crash:
            cluster.nodes[OTHER_INDEX].send_signal(signal.SIGSTOP)
            crash.start()
        results = driver.send("settle", *commands)
        if has_crash:
            crash.join()
            cluster.start_node(OTHER_INDEX)
            cluster.wait_until_converged()
        pairs = zip(keys, results[::2], results[1::2], strict=True)
        deleted_keys = [key for key, is_set, is_deleted in pairs if is_set and is_deleted]
        assert has_crash or deleted_keys == keys
        send_until_acknowledged(driver, ["GET", keys[0]])
        assert "secret" not in driver.send("fetch", *(["GET", key] for key in deleted_keys))


@pytest.mark.anyio
@pytest.mark.parametrize("has_stop", [False, True])
async def test_asyncio_pipeline_repeats_no_answered_write(cluster: Cluster, has_stop: bool) -> None:
    key, other_key = (create_owned_key(cluster, "repeated", index) for index in (0, OTHER_INDEX))
    async with redis.asyncio.RedisCluster(HOST, cluster.shard_ports[0], socket_timeout=5) as client:
        await client.execute_command("HSET", key, "number", "old")
        if has_stop:
            cluster.stop_node(OTHER_INDEX, signal.SIGTERM)
        pipeline = client.pipeline()
        for command in [("HSET", key, "number", "new"), ("DEL", key), ("GET", other_key)]:
            pipeline.execute_command(*command)
        try:
            await pipeline.execute()
            assert await client.execute_command("EXISTS", key) == 0
        finally:
            if has_stop:
                cluster.start_node(OTHER_INDEX)
                cluster.wait_until_converged()

"""Wrong results that stock clients cause: lost watches, reordered calls and resent writes.

Each test has a control without the trigger. Only its last check may fail as expected.
"""

import signal
import threading
from contextlib import ExitStack, suppress

import pytest
import redis
import redis.asyncio

from cluster import Cluster
from driver import ClientError, start_driver
from reply_dropping_proxy import ReplyDroppingProxy
from test_failover import send_until_acknowledged
from tools.launcher import HOST


class WrongResultError(AssertionError):
    """Separates a known issue from a failure of the test's setup."""


def check_result(actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongResultError(f"got {actual!r}, expected {expected!r}")


def mark_known_issue(name: str, *values: object, is_strict: bool = False) -> object:
    reason = f"journal/bugs/{name}.md"
    mark = pytest.mark.xfail(reason=reason, raises=WrongResultError, strict=is_strict)
    return pytest.param(*values, marks=mark)


@pytest.mark.parametrize("has_crash", [False, True])
@pytest.mark.parametrize("library", ["glide", "ioredis", "glide/standalone", "ioredis/standalone"])
def test_watched_transaction_does_not_restore_a_deleted_key(
    cluster: Cluster, library: str, has_crash: bool
) -> None:
    key, is_standalone = f"watched:{library}:{has_crash}", library.endswith("/standalone")
    with start_driver(library, cluster.proxy_ports if is_standalone else cluster.ports) as driver:
        send_until_acknowledged(driver, ["SET", key, "secret"])
        assert driver.send("command", ["WATCH", key]) == "OK"
        assert driver.send("command", ["GET", key]) == "secret"
        with redis.RedisCluster(HOST, cluster.ports[0]) as client:
            assert client.delete(key) == 1
            owner = client.get_node_from_key(key)
            assert owner
        if has_crash:
            node_index = 0 if is_standalone else cluster.ports.index(owner.port)
            cluster.stop_node(node_index, signal.SIGKILL)
            cluster.start_node(node_index)
            cluster.wait_until_converged()
            send_until_acknowledged(driver, ["GET", f"{{{key}}}other"])
        with suppress(ClientError):
            driver.send("multi", ["SET", key, "secret"])
        check_result(driver.send("command", ["GET", key]), None)
        assert driver.send("multi", ["SET", key, "new"]) == ["OK"]


@pytest.mark.parametrize(
    "library",
    ["node-redis/standalone", mark_known_issue("node-redis-reorders-calls", "node-redis")],
)
def test_concurrent_calls_keep_their_order(cluster: Cluster, library: str) -> None:
    key, is_standalone = f"ordered:{library}", library.endswith("/standalone")
    with start_driver(library, cluster.proxy_ports if is_standalone else cluster.ports) as driver:
        send_until_acknowledged(driver, ["SET", key, "secret"])
        check_result(driver.send("fetch", ["DEL", key], ["GET", key]), [1, None])


@pytest.mark.parametrize("has_crash", [False, mark_known_issue("ioredis-reorders-calls", True)])
def test_concurrent_ioredis_calls_keep_their_order(cluster: Cluster, has_crash: bool) -> None:
    keys = [f"{{retried:{has_crash}}}{index}" for index in range(200)]
    commands = [command for key in keys for command in (["SET", key, "secret"], ["DEL", key])]
    with redis.RedisCluster(HOST, cluster.ports[0]) as client:
        owner = client.get_node_from_key(keys[0])
        assert owner
    owner_index = cluster.ports.index(owner.port)
    with start_driver("ioredis", cluster.ports) as driver:
        send_until_acknowledged(driver, ["DEL", keys[0]])
        crash = threading.Timer(0.1, cluster.stop_node, [owner_index, signal.SIGKILL])
        if has_crash:
            cluster.nodes[owner_index].send_signal(signal.SIGSTOP)
            crash.start()
        results = driver.send("settle", *commands)
        if has_crash:
            crash.join()
            cluster.start_node(owner_index)
            cluster.wait_until_converged()
        pairs = zip(keys, results[::2], results[1::2], strict=True)
        deleted_keys = [key for key, is_set, is_deleted in pairs if is_set and is_deleted]
        assert has_crash or deleted_keys == keys
        send_until_acknowledged(driver, ["GET", keys[0]])
        values = driver.send("fetch", *(["GET", key] for key in deleted_keys))
        check_result(values.count("secret"), 0)


@pytest.mark.parametrize("is_reply_lost", [False, mark_known_issue("clients-resend-writes", True)])
@pytest.mark.parametrize("library", ["redis-py-7", "redis-py-8", "ioredis"])
def test_increment_applies_once(cluster: Cluster, library: str, is_reply_lost: bool) -> None:
    key, is_armed = f"counter:{library}:{is_reply_lost}", threading.Event()
    with ExitStack() as resources:
        proxy = resources.enter_context(ReplyDroppingProxy(cluster.proxy_ports[0], is_armed))
        threading.Thread(target=proxy.serve_forever, args=[0.02], daemon=True).start()
        resources.callback(proxy.shutdown)
        ports = [proxy.server_address[1]]
        driver = resources.enter_context(start_driver(f"{library}/standalone", ports))
        send_until_acknowledged(driver, ["SET", key, "0"])
        if is_reply_lost:
            is_armed.set()
        check_result(driver.send("command", ["INCRBY", key, "5"]), 5)


@pytest.mark.anyio
@pytest.mark.parametrize(
    "has_stop", [False, mark_known_issue("asyncio-cluster-repeats-writes", True)]
)
async def test_asyncio_pipeline_repeats_no_answered_write(cluster: Cluster, has_stop: bool) -> None:
    async with redis.asyncio.RedisCluster(HOST, cluster.ports[0], socket_timeout=5) as client:
        keys_by_port = {}
        for key in (f"repeated:{has_stop}:{index}" for index in range(100)):
            owner = client.get_node_from_key(key)
            assert owner
            keys_by_port[owner.port] = key
        key, other_key = (keys_by_port[port] for port in cluster.ports[:2])
        await client.execute_command("HSET", key, "number", "old")
        if has_stop:
            cluster.stop_node(1, signal.SIGTERM)
        pipeline = client.pipeline()
        for command in [("HSET", key, "number", "new"), ("DEL", key), ("GET", other_key)]:
            pipeline.execute_command(*command)
        try:
            await pipeline.execute()
            key_count = await client.execute_command("EXISTS", key)
        finally:
            if has_stop:
                cluster.start_node(1)
                cluster.wait_until_converged()
        check_result(key_count, 0)

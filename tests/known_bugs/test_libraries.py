"""Client libraries that reorder or repeat commands, or lose a watch."""

import asyncio
import signal
import time
from contextlib import suppress
from typing import Any

import pytest
import redis.asyncio

from closing_proxy import ClosingProxy
from deployment import Deployment, check_promise
from driver import ClientError, start_driver
from test_transactions import check_watch_holds, create_cluster_client
from tools.launcher import HOST


def start_proxy(deployment: Deployment, is_cluster: bool) -> ClosingProxy:
    """Start a node behind a proxy of its shard port, or without `is_cluster` of its endpoint."""
    ports = deployment.shard_ports if is_cluster else deployment.proxy_ports
    proxy = deployment.enter_context(ClosingProxy(ports[0]))
    deployment.advertise_shard_port(proxy.port)
    deployment.create_cluster(write_timeout="30s")
    return proxy


@pytest.mark.known_bug("K10")
def test_known_bug_concurrent_calls_of_node_redis_keep_their_order(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = start_proxy(deployment, is_cluster=has_trigger)
    with start_driver(
        "node-redis" if has_trigger else "node-redis/standalone", [proxy.port]
    ) as driver:
        for _ in range(10):
            deployment.retry_commands([("SET", "key", "deleted")])
            _, value = driver.send("fetch", ["DEL", "key"], ["GET", "key"])
            check_promise(value is None, "the GET has overtaken the DEL")


@pytest.mark.known_bug("ioredis-order-1")
def test_known_bug_resent_call_of_ioredis_keeps_its_order(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = start_proxy(deployment, is_cluster=has_trigger)
    with start_driver("ioredis" if has_trigger else "ioredis/standalone", [proxy.port]) as driver:
        # The DEL must be called between the close of the connection and the resend of the SET.
        for index in range(100):
            key, delay = f"key:{index}", ["DELAY", str(10 * (index % 20))]
            with suppress(ClientError):
                driver.send("command", ["GET", key])
            proxy.drop_request(b"SET")
            is_deleted = driver.send("settle", ["SET", key, "deleted"], delay, ["DEL", key])[-1]
            [value] = deployment.retry_commands([("GET", key)])
            check_promise(not is_deleted or value is None, "the resent SET has followed the DEL")


@pytest.mark.known_bug("t-clients-9")
def test_known_bug_asyncio_cluster_client_repeats_no_answered_write(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = start_proxy(deployment, is_cluster=has_trigger)
    deployment.retry_commands([("HSET", "key", "field", "old")])
    client_class: Any = redis.asyncio.RedisCluster if has_trigger else redis.asyncio.Redis

    async def run_pipeline() -> None:
        async with client_class(host=HOST, port=proxy.port, socket_timeout=60) as client:
            proxy.drop_reply(b"TYPE", b"+none")
            pipeline = client.pipeline(transaction=False)
            await pipeline.hset("key", "field", "new").delete("key").type("key").execute()

    asyncio.run(run_pipeline())
    replies = deployment.retry_commands([("EXISTS", "key")])
    check_promise(replies == [0], "the repeated HSET has restored the deleted key")


@pytest.mark.known_bug("t-clients-5")
def test_known_bug_health_check_keeps_its_watch_in_a_crash_of_the_owner(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(write_timeout="30s")
    deployment.retry_commands([("SET", "key", "deleted")])
    name = None if has_trigger else "tierkv-watch"
    with redis.Redis(
        HOST,
        deployment.proxy_ports[0],
        health_check_interval=1,
        client_name=name,
        socket_timeout=60,
    ) as client:
        pipeline: Any = client.pipeline()
        pipeline.watch("key")
        deployment.retry_commands([("DEL", "key")])
        deployment.stop_nodes(signal.SIGKILL)
        deployment.start_nodes()
        deployment.retry_commands([("SET", "{key}other", 1)])
        time.sleep(1)
        pipeline.multi()
        check_watch_holds(deployment, pipeline, "key")


@pytest.mark.known_bug("test-scan-4")
def test_known_bug_repeated_read_keeps_its_watch_if_no_running_node_saw_the_loss(
    deployment: Deployment, has_trigger: bool
) -> None:
    name = None if has_trigger else "tierkv-watch"
    deployment.configure_nodes(write_timeout="10s")
    client = create_cluster_client(deployment, deployment.shard_ports[0], name)
    pipeline = client.pipeline(transaction=True)
    pipeline.watch("{a}card")
    deployment.retry_commands([("DEL", "{a}card")])
    deployment.stop_nodes()
    deployment.start_nodes()
    for _ in range(2):
        with suppress(redis.RedisError):
            pipeline.get("{a}version")
    pipeline.multi()
    check_watch_holds(deployment, pipeline)


@pytest.mark.known_bug("0.3/clients4-4")
def test_known_bug_cluster_client_repeats_a_pipeline_as_a_pipeline(
    deployment: Deployment, has_trigger: bool
) -> None:
    """Each serial write waits for an upload of 100 ms, so a slow machine cannot hide the bug."""
    write_count = 50
    proxy = start_proxy(deployment, is_cluster=has_trigger)
    client_class: Any = redis.RedisCluster if has_trigger else redis.Redis
    with client_class(host=HOST, port=proxy.port, socket_timeout=60) as client:
        client.set("{a}first", 1)
        deployment.set_store_faults({"fault": "latency", "delay_ms": 100, "methods": ["PUT"]})
        pipeline = client.pipeline(transaction=False)
        for index in range(write_count):
            pipeline.set(f"{{a}}{index}", 1)
        proxy.drop_request(b"SET")
        start_time = time.monotonic()
        assert pipeline.execute() == [True] * write_count
        seconds = time.monotonic() - start_time
    assert not proxy.has_pending_fault
    check_promise(seconds < 0.08 * write_count, f"{write_count} writes took {seconds:.1f} s")

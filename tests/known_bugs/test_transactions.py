"""Transactions and watches of stock clients."""

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
import redis

import tierkv
from closing_proxy import ClosingProxy
from deployment import Deployment, check_promise
from tools.launcher import HOST


def create_cluster_client(
    deployment: Deployment, port: int, name: str | None, node_count: int = 1
) -> redis.RedisCluster:
    """Start a cluster whose slot map names `port`, with the keys `{a}card` and `{a}version`."""
    deployment.advertise_shard_port(port)
    deployment.create_cluster(node_count)
    deployment.retry_commands([("MSET", "{a}card", "deleted", "{a}version", 1)])
    client = redis.RedisCluster(HOST, port, socket_timeout=30, client_name=name)
    return deployment.enter_context(closing(client))


def check_watch_holds(
    deployment: Deployment, pipeline: redis.cluster.ClusterPipeline, key: str = "{a}card"
) -> None:
    pipeline.set(key, "deleted")
    with suppress(redis.RedisError):
        pipeline.execute()
    [value] = deployment.retry_commands([("GET", key)])
    check_promise(value is None, "the transaction restored the deleted key")


def test_resent_transaction_does_not_commit_after_its_abort(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = deployment.enter_context(ClosingProxy(deployment.shard_ports[0]))
    pipeline = create_cluster_client(deployment, proxy.port, None).pipeline(transaction=True)
    pipeline.watch("{a}card")
    deployment.retry_commands([("DEL", "{a}card")])
    if has_trigger:
        proxy.drop_reply(b"EXEC", b"*-1")
    pipeline.multi()
    check_watch_holds(deployment, pipeline)


def test_lost_watch_refuses_a_transaction_of_other_keys(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = deployment.enter_context(ClosingProxy(deployment.shard_ports[0]))
    pipeline = create_cluster_client(deployment, proxy.port, None).pipeline(transaction=True)
    pipeline.watch("{a}version")
    deployment.retry_commands([("DEL", "{a}card", "{a}version")])
    proxy.drop_request(b"EXEC")
    pipeline.multi()
    if not has_trigger:
        pipeline.incr("{a}version")
    check_watch_holds(deployment, pipeline)


def test_second_watch_of_a_declared_client_does_not_hide_a_lost_one(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = deployment.enter_context(ClosingProxy(deployment.shard_ports[0]))
    client = create_cluster_client(deployment, proxy.port, "tierkv-watch" if has_trigger else None)
    pipeline = client.pipeline(transaction=True)
    pipeline.watch("{a}card")
    deployment.retry_commands([("DEL", "{a}card")])
    proxy.drop_request(b"WATCH")
    with suppress(redis.RedisError):
        pipeline.watch("{a}version")
        pipeline.multi()
        check_watch_holds(deployment, pipeline)


def check_pooled_watches_hold(
    deployment: Deployment, client: redis.RedisCluster, keys: list[str], stop_signal: signal.Signals
) -> None:
    """One thread watches each key, and the last node restarts.

    A thread's resend can take the pooled connection on which another thread was refused.
    """

    def commit_transaction(index: int, pipeline: redis.cluster.ClusterPipeline) -> None:
        time.sleep(0.005 * index)
        pipeline.multi()
        check_watch_holds(deployment, pipeline, keys[index])

    for _ in range(10):
        pipelines = [client.pipeline(transaction=True) for _ in keys]
        deployment.retry_commands([("SET", key, "deleted") for key in keys])
        for key, pipeline in zip(keys, pipelines, strict=True):
            pipeline.watch(key)
        deployment.retry_commands([("DEL", *keys)])
        deployment.replace_process(max(deployment.nodes), stop_signal)
        with ThreadPoolExecutor(len(keys)) as executor:
            list(executor.map(commit_transaction, itertools.count(), pipelines))


def test_each_lost_watch_of_one_key_refuses_its_transaction(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.configure_nodes([1], entry_only="true")
    name = None if has_trigger else "tierkv-watch"
    client = create_cluster_client(deployment, deployment.shard_ports[1], name, node_count=2)
    check_pooled_watches_hold(deployment, client, ["{a}card"] * 24, signal.SIGTERM)


@pytest.mark.known_bug("0.3/core-check-3")
def test_known_bug_crash_refuses_the_transaction_of_each_caller_of_a_pool(
    deployment: Deployment, has_trigger: bool
) -> None:
    name = None if has_trigger else "tierkv-watch"
    client = create_cluster_client(deployment, deployment.shard_ports[0], name)
    keys = [f"{{a}}card:{index}" for index in range(24)]
    check_pooled_watches_hold(deployment, client, keys, signal.SIGKILL)


@pytest.mark.known_bug("0.3/N3")
def test_known_bug_undeclared_watch_outlasts_a_restart_of_all_nodes(
    deployment: Deployment, has_trigger: bool
) -> None:
    name = None if has_trigger else "tierkv-watch"
    pipeline = create_cluster_client(deployment, deployment.shard_ports[0], name).pipeline(
        transaction=True
    )
    pipeline.watch("{a}card")
    deployment.retry_commands([("DEL", "{a}card")])
    deployment.stop_nodes()
    deployment.start_nodes()
    pipeline.multi()
    check_watch_holds(deployment, pipeline)


@pytest.mark.known_bug("0.3/N5")
def test_known_bug_committed_transaction_of_a_declared_client_is_not_reported_as_refused(
    deployment: Deployment, has_trigger: bool
) -> None:
    proxy = deployment.enter_context(ClosingProxy(deployment.shard_ports[0]))
    pipeline = create_cluster_client(deployment, proxy.port, "tierkv-watch").pipeline(
        transaction=True
    )
    pipeline.watch("{a}version")
    if has_trigger:
        proxy.drop_reply(b"EXEC")
    pipeline.multi()
    pipeline.incr("{a}version")
    try:
        result = str(pipeline.execute())
    except redis.RedisError as error:
        result = str(error)
    assert deployment.retry_commands([("GET", "{a}version")]) == ["2"]
    check_promise("NOWATCH" not in result, f"the committed transaction ended with: {result}")


def test_committed_transaction_is_no_lost_watch(deployment: Deployment, has_trigger: bool) -> None:
    client = create_cluster_client(deployment, deployment.shard_ports[0], None)
    job = redis.RedisCluster(HOST, deployment.shard_ports[0])
    with closing(job), job.pipeline(transaction=True) as pipeline:
        pipeline.watch("{a}job")
        pipeline.multi()
        pipeline.set("{a}job", "value_" if has_trigger else "value").get("{a}job").execute()
    job.disconnect_connection_pools()
    time.sleep(1)
    try:
        client.pipeline(transaction=True).set("{a}other", 1).execute()
    except redis.RedisError as error:
        check_promise("NOWATCH" not in str(error), "an unrelated transaction got NOWATCH")
        raise


def test_once_keeps_its_element_if_a_watched_transaction_waits(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.configure_nodes([0], direct_writes="true")
    other = deployment.create_cluster()
    with redis.Redis(HOST, deployment.ports[0]) as client, client.pipeline() as pipeline:
        pipeline.execute_command("WATCH", "{tag}balance")
        time.sleep(1)
        if has_trigger:
            # The next write of that key on an idle connection is held.
            other.run_checked(("DEL", "{tag}counter"))
        pipeline.multi()
        pipeline.execute_command("ONCE", "{tag}balance", tierkv.create_request_id())
        pipeline.incrby("{tag}balance", 5)
        pipeline.incr("{tag}counter")
        replies: object
        try:
            replies = pipeline.execute()[1:]
        except redis.ResponseError as error:
            replies = error
    check_promise(replies == [5, 1], f"the transaction returned {replies!r}")

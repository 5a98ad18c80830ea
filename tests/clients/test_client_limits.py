"""The limits of libraries in docs/guide/clients.md, and their remedies.

Each test expects the same wrong result from one Valkey and from tierkv.
"""

import asyncio
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import glide
import pytest
import redis
import redis.asyncio

from closing_proxy import ClosingProxy
from cluster import Cluster
from driver import start_driver
from load import create_owned_key
from test_failover import send_until_acknowledged
from tools.launcher import HOST, execute_command, is_listening, wait_until

# A race in a library occurs within this many trials.
MAX_TRIAL_COUNT = 2000


@dataclass
class Server:
    plain_proxy: ClosingProxy
    cluster_proxy: ClosingProxy
    client: "redis.Redis"
    crash_entry_node: Callable[[], None]
    create_entry_node_key: Callable[[str], str]

    def get_proxy(self, library: str) -> ClosingProxy:
        return self.plain_proxy if "/standalone" in library else self.cluster_proxy


def start_valkey(resources: Cluster) -> Server:
    port = resources.reserve_port()
    proxy = resources.enter_context(ClosingProxy(port))
    command = [
        *("valkey-server", "--bind", HOST, "--port", port, "--dir", resources.directory),
        *("--cluster-enabled", "yes", "--cluster-port", resources.reserve_port()),
        *("--cluster-announce-ip", HOST, "--cluster-announce-port", proxy.port),
    ]
    processes = []

    def start_process() -> None:
        processes.append(resources.spawn("valkey", command))
        wait_until(lambda: is_listening(port), "the start of Valkey")
        execute_command(port, "CLUSTER", "ADDSLOTSRANGE", "0", "16383")
        wait_until(lambda: b"state:ok" in execute_command(port, "CLUSTER", "INFO"), "its slots")

    def crash_process() -> None:
        processes[-1].kill()
        processes[-1].wait()
        start_process()

    start_process()
    return Server(proxy, proxy, redis.Redis(HOST, port), crash_process, lambda prefix: prefix)


def start_tierkv(cluster: Cluster) -> Server:
    cluster_proxy = cluster.enter_context(ClosingProxy(cluster.shard_ports[0]))
    cluster.advertise_shard_port(cluster_proxy.port)
    cluster.start_cluster()
    return Server(
        cluster.enter_context(ClosingProxy(cluster.proxy_ports[0])),
        cluster_proxy,
        redis.Redis(HOST, cluster.proxy_ports[1]),
        lambda: cluster.replace_process(0, signal.SIGKILL),
        lambda prefix: create_owned_key(cluster, prefix, 0),
    )


@pytest.fixture(scope="module", params=[start_valkey, start_tierkv], ids=["valkey", "tierkv"])
def server(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Server]:
    with Cluster(tmp_path_factory.mktemp("limits"), ()) as cluster:
        yield request.param(cluster)


@pytest.mark.parametrize("suffix", ["", "/standalone"])
@pytest.mark.parametrize("name", ["redis-py-7", "redis-py-8", "ioredis"])
def test_a_resent_increment_applies_twice(server: Server, name: str, suffix: str) -> None:
    library = name + suffix
    proxy, increment = server.get_proxy(library), ["INCRBY", f"counter:{library}", "5"]
    with start_driver(library, [proxy.port]) as driver:
        assert driver.send("command", increment) == 5
        proxy.drop_reply(b"INCRBY")
        assert driver.send("command", increment) == 15


def test_the_node_redis_cluster_client_reorders_concurrent_calls(server: Server) -> None:
    for library, mode, expected in [
        ("node-redis", "fetch", "secret"),
        ("node-redis", "multi", None),
        ("node-redis/standalone", "fetch", None),
    ]:
        with start_driver(library, [server.get_proxy(library).port]) as driver:
            driver.send("command", ["SET", "ordered", "secret"])
            assert driver.send(mode, ["DEL", "ordered"], ["GET", "ordered"]) == [1, expected]


@pytest.mark.parametrize(
    ("library", "is_reordered"),
    [("ioredis", True), ("ioredis/no-retry", False), ("ioredis/standalone", False)],
)
def test_the_ioredis_cluster_client_resends_a_call_after_a_later_one(
    server: Server, library: str, is_reordered: bool
) -> None:
    proxy = server.get_proxy(library)
    keys = [f"{{reconnect}}{library}:{index}" for index in range(20)]
    deleted_keys = []
    with start_driver(library, [proxy.port]) as driver:
        for index, key in enumerate(keys):
            send_until_acknowledged(driver, ["GET", key])
            proxy.drop_request(b"SET")
            delay = ["DELAY", str(10 * index)]
            # Without retries, a DEL that is sent before the close gets an error.
            if driver.send("settle", ["SET", key, "secret"], delay, ["DEL", key])[-1]:
                deleted_keys.append(key)
            assert not proxy.has_pending_fault
    assert bool(server.client.exists(*deleted_keys)) == is_reordered


@pytest.mark.anyio
@pytest.mark.parametrize("library", ["glide", "glide/standalone"])
async def test_the_asyncio_client_of_glide_reorders_concurrent_calls(
    server: Server, library: str
) -> None:
    class_name = "GlideClient" if "/standalone" in library else "GlideClusterClient"
    addresses = [glide.NodeAddress(HOST, server.get_proxy(library).port)]
    configuration = getattr(glide, f"{class_name}Configuration")(addresses, request_timeout=5000)
    client = await getattr(glide, class_name).create(configuration)
    keys = [f"{{concurrent}}{index}" for index in range(100)]
    commands = [command for key in keys for command in (["SET", key, "secret"], ["DEL", key])]
    for _ in range(MAX_TRIAL_COUNT):
        await asyncio.gather(*map(client.custom_command, commands))
        if server.client.exists(*keys):
            break
    assert server.client.exists(*keys)
    batch: Any = glide.Batch(False) if "/standalone" in library else glide.ClusterBatch(False)
    for command in commands:
        batch.custom_command(command)
    for _ in range(50):
        assert await client.exec(batch, raise_on_error=True) == ["OK", 1] * len(keys)
    await client.close()


@pytest.mark.anyio
@pytest.mark.parametrize("is_cluster", [True, False])
async def test_the_asyncio_cluster_client_of_redis_py_7_repeats_an_answered_write(
    server: Server, is_cluster: bool
) -> None:
    proxy = server.cluster_proxy if is_cluster else server.plain_proxy
    client_class: Any = redis.asyncio.RedisCluster if is_cluster else redis.asyncio.Redis
    async with client_class(host=HOST, port=proxy.port, socket_timeout=5) as client:
        await client.hset("repeated", "number", "old")
        proxy.drop_reply(b"TYPE", b"+none")
        pipeline = client.pipeline(transaction=False)
        await (
            pipeline.hset("repeated", "number", "new").delete("repeated").type("repeated").execute()
        )
    assert not proxy.has_pending_fault
    assert server.client.exists("repeated") == is_cluster


@pytest.mark.parametrize(
    "library",
    [
        "redis-py-7/standalone/health-check",
        "redis-py-8/standalone/health-check",
        "node-redis",
        "redis-crate-async",
    ],
)
def test_an_undeclared_watch_is_lost_with_the_only_node_that_knew_it(
    server: Server, library: str
) -> None:
    key = server.create_entry_node_key(f"watched:{library}")
    server.client.set(key, "secret")
    with start_driver(library, [server.get_proxy(library).port]) as driver:
        assert driver.send("watch", ["GET", key]) == "secret"
        assert server.client.delete(key) == 1
        server.crash_entry_node()
        time.sleep(1)
        send_until_acknowledged(driver, ["GET", key])
        assert driver.send("multi", ["SET", key, "secret"]) == ["OK"]

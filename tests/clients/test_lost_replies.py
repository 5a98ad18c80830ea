"""Writes with a request ID apply once on each port, although their reply is lost."""

from collections.abc import Callable, Iterator
from typing import Any

import pytest
import redis
from redis.client import Pipeline
from redis.exceptions import NoPermissionError

import tierkv
from closing_proxy import ClosingProxy
from cluster import Cluster
from driver import start_driver
from load import HASH_TAGS
from redis_py_watch import run_watched_transaction
from test_once_examples import ONCE_LIBRARIES
from tools.launcher import HOST


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("lost"), ()) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def proxies(cluster: Cluster) -> dict[int, ClosingProxy]:
    """Start the cluster, and return a proxy for each of its ports."""
    ports = [*cluster.ports, cluster.proxy_ports[0], cluster.shard_ports[0]]
    proxies = {port: cluster.enter_context(ClosingProxy(port)) for port in ports}
    cluster.advertise_shard_port(proxies[cluster.shard_ports[0]].port)
    cluster.start_cluster()
    return proxies


@pytest.mark.parametrize("port_attribute", ["proxy_ports", "shard_ports", "ports"])
@pytest.mark.parametrize(
    ("name", "increment"),
    [
        ("once", lambda client, key: client.incrby(key, 5)),
        ("batch", lambda client, key: client.execute_batch([("INCRBY", key, 5)])[0]),
        ("multi", lambda client, key: client.execute_transaction([("INCRBY", key, 5)])[0]),
    ],
)
def test_the_client_counts_once(
    cluster: Cluster,
    proxies: dict[int, ClosingProxy],
    port_attribute: str,
    name: str,
    increment: Callable[[tierkv.Client, str], int],
) -> None:
    key, is_direct = f"{port_attribute}:{name}", port_attribute == "ports"
    node_index = cluster.find_owner_index(key) if is_direct else 0
    proxy = proxies[getattr(cluster, port_attribute)[node_index]]
    options: dict[str, Any] = {}
    if is_direct:
        options["address_remap"] = lambda address: (HOST, proxies[address[1]].port)
    with tierkv.Client.from_url(f"redis://{HOST}:{proxy.port}", **options) as client:
        proxy.drop_reply(b"INCRBY")
        assert increment(client, key) == 5
        assert not proxy.has_pending_fault
        assert client.redis.get(key) == b"5"


@pytest.mark.anyio
async def test_a_writer_counts_once_on_the_shard_port(
    cluster: Cluster, proxies: dict[int, ClosingProxy]
) -> None:
    proxy = proxies[cluster.shard_ports[0]]
    proxy.drop_reply(b"INCRBY")
    async with tierkv.AsyncClient(f"redis://{HOST}:{proxy.port}") as client:
        async with client.create_writer() as writer:
            for key in HASH_TAGS:
                await writer.submit(("INCRBY", key, 5), request_id=tierkv.create_request_id())
        values = await client.fetch([("GET", key) for key in HASH_TAGS], timeout=30)
    assert values == [b"5"] * len(HASH_TAGS)
    assert not proxy.has_pending_fault


@pytest.mark.parametrize("library", ONCE_LIBRARIES)
def test_an_example_counts_once(
    cluster: Cluster, proxies: dict[int, ClosingProxy], library: str
) -> None:
    proxy = proxies[cluster.shard_ports[0]]
    with start_driver(library, [proxy.port]) as driver:
        proxy.drop_reply(b"INCRBY")
        assert driver.send("once", ["INCRBY", library, "5"]) == 5
        assert not proxy.has_pending_fault
        assert driver.send("command", ["GET", library]) == "5"


@pytest.mark.parametrize("fault", ["lost_reply", "lost_request", "conflict"])
def test_the_watch_example_debits_once(
    cluster: Cluster, proxies: dict[int, ClosingProxy], fault: str
) -> None:
    proxy, key = proxies[cluster.proxy_ports[0]], f"balance:{fault}"
    other_client = redis.Redis(HOST, cluster.proxy_ports[0])
    other_client.set(key, 2000 if fault == "conflict" else 1000)

    def create_debit(pipeline: Any) -> list[tierkv.Command]:
        balance = int(pipeline.get(key))
        if balance == 2000:
            other_client.set(key, 1000)
        return [("SET", key, balance - 100), ("STRLEN", key)]

    if fault == "lost_reply":
        proxy.drop_reply(b"EXEC", b"*")
    elif fault == "lost_request":
        proxy.drop_request(b"EXEC")
    with redis.Redis(HOST, proxy.port, client_name="tierkv-watch") as client:
        assert run_watched_transaction(client, key, create_debit) == [True, 3]
    assert not proxy.has_pending_fault and other_client.get(key) == b"900"


def test_the_watch_example_reports_a_refused_repeat_as_indeterminate(
    cluster: Cluster, proxies: dict[int, ClosingProxy], monkeypatch: pytest.MonkeyPatch
) -> None:
    proxy, execute = proxies[cluster.proxy_ports[0]], Pipeline.execute

    def refuse_repeat(pipeline: Pipeline) -> Any:
        if not proxy.has_pending_fault:
            raise NoPermissionError("this user may not write the key")
        return execute(pipeline)

    monkeypatch.setattr(Pipeline, "execute", refuse_repeat)
    proxy.drop_reply(b"EXEC", b"*")
    with redis.Redis(HOST, proxy.port, client_name="tierkv-watch") as client:
        for expected in (tierkv.IndeterminateError, NoPermissionError):
            with pytest.raises(expected):
                run_watched_transaction(client, "refused", lambda _: [("INCR", "refused")])
        assert client.get("refused") == b"1"

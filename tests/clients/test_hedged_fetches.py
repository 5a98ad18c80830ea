"""`tierkv.AsyncClient` sends a fetch to another entry node if its own fails or stalls."""

import asyncio
import itertools
import os
import signal
import ssl
from collections import Counter
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
import redis

import tierkv
from cluster import run_cluster
from tools.launcher import HOST

pytestmark = pytest.mark.anyio

COMMANDS = [("GET", "key")] * 3


class MockBalancer:
    """Gives each connection the next of `node_ids`. A node replies to `GET` with its ID."""

    def __init__(self, node_ids: Iterable[str], cluster_id: str) -> None:
        self.url = ""
        self.connection_count = 0
        self.fetch_counts: Counter[str] = Counter()
        # The delay before a node's second reply to a fetch, in seconds.
        self.delays: dict[str, float] = {}
        # These nodes close the connection in place of that reply.
        self.crashing_node_ids: set[str] = set()
        # These nodes answer each write with UNAVAILABLE.
        self.isolated_node_ids: set[str] = set()
        self.tasks: list[asyncio.Task[None]] = []
        self._node_ids = itertools.cycle(node_ids)
        self._cluster_id = cluster_id

    def accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.connection_count += 1
        handler = self._answer_commands(next(self._node_ids), reader, writer)
        self.tasks.append(asyncio.create_task(handler))

    async def _answer_commands(
        self, node_id: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        info = f"tierkv_cluster_id:{self._cluster_id}\r\ntierkv_node_id:{node_id}\r\n"
        read_count = 0
        with closing(writer), suppress(ConnectionError):
            while header := await reader.readline():
                lines = [(await reader.readline()).strip() for _ in range(2 * int(header[1:]))]
                read_count = read_count + 1 if lines[1] == b"GET" else 0
                self.fetch_counts[node_id] += read_count == 1
                if read_count == 2:
                    if node_id in self.crashing_node_ids:
                        return
                    await asyncio.sleep(self.delays.get(node_id, 0))
                if lines[1] == b"ONCE" and node_id in self.isolated_node_ids:
                    writer.write(b"-UNAVAILABLE this node reached no owner\r\n")
                    continue
                reply = {b"INFO": info, b"GET": node_id}.get(lines[1], "OK")
                writer.write(f"${len(reply)}\r\n{reply}\r\n".encode())


@asynccontextmanager
async def run_balancer(node_ids: str, cluster_id: str = "one") -> AsyncIterator[MockBalancer]:
    balancer = MockBalancer(node_ids, cluster_id)
    with closing(await asyncio.start_server(balancer.accept_connection, HOST)) as server:
        balancer.url = f"redis://{HOST}:{server.sockets[0].getsockname()[1]}?protocol=2"
        yield balancer
        for task in balancer.tasks:
            task.cancel()


async def test_a_hedge_skips_connections_to_the_stalled_node_and_mixes_no_replies() -> None:
    async with run_balancer("aab") as balancer:
        balancer.delays["a"] = 60
        async with tierkv.AsyncClient(balancer.url, hedge_delay=0.2) as client:
            for _ in range(5):
                assert await client.fetch(COMMANDS, timeout=5) == [b"b"] * 3
    assert balancer.fetch_counts == {"a": 1, "b": 5}


async def test_a_fetch_is_hedged_once_the_stall_of_the_other_node_has_ended() -> None:
    async with run_balancer("ab") as balancer:
        balancer.delays = {"a": 60, "b": 0.4}
        async with tierkv.AsyncClient(balancer.url, hedge_delay=0.1) as client:
            assert await fetch_with_each([client, client], timeout=5) == [[b"b"] * 3] * 2


async def test_a_fetch_is_repeated_without_a_delay_after_a_crash() -> None:
    async with run_balancer("ab") as balancer:
        balancer.crashing_node_ids.add("a")
        async with tierkv.AsyncClient(balancer.url, hedge_delay=60) as client:
            assert await client.fetch(COMMANDS, timeout=5) == [b"b"] * 3


async def test_repeats_are_bounded_and_end_with_the_error() -> None:
    async with run_balancer("ab") as balancer:
        balancer.crashing_node_ids |= {"a", "b"}
        async with tierkv.AsyncClient(balancer.url, hedge_delay=60) as client:
            replies = await client.fetch(COMMANDS, timeout=5)
    assert [type(reply) for reply in replies[1:]] == [redis.ConnectionError] * 2
    assert balancer.connection_count == 4


async def test_hedges_of_slow_fetches_stay_within_their_budget() -> None:
    async with run_balancer("ab") as balancer:
        balancer.delays = {"a": 0.006, "b": 0.006}
        async with tierkv.AsyncClient(balancer.url, hedge_delay=0.001) as client:
            for _ in range(300):
                assert await client.fetch(COMMANDS, timeout=5) in ([b"a"] * 3, [b"b"] * 3)
                await asyncio.sleep(0.006)
    assert 0 < balancer.fetch_counts.total() - 300 <= 100 + 300 / 10


async def test_a_single_node_gets_no_hedges_and_few_connections() -> None:
    async with run_balancer("a") as balancer:
        balancer.delays["a"] = 0.02
        async with tierkv.AsyncClient(balancer.url) as client:
            # A hedge can pass the first fetch's handshake, whose node is still unknown.
            await client.fetch(COMMANDS, timeout=5)
            await asyncio.sleep(0.2)
            balancer.fetch_counts.clear()
            for _ in range(30):
                assert await client.fetch(COMMANDS, timeout=5) == [b"a"] * 3
    assert balancer.fetch_counts == {"a": 30}
    assert balancer.connection_count <= 15


async def test_hedging_resumes_after_many_connections_have_reached_one_node() -> None:
    async with (
        run_balancer("a" * 12 + "b") as balancer,
        tierkv.AsyncClient(balancer.url, hedge_delay=1) as client,
    ):
        await fetch_with_each([client] * 12, timeout=5)
        assert balancer.connection_count == 12
        balancer.delays["a"] = 60
        assert await client.fetch(COMMANDS, timeout=5) == [b"b"] * 3


async def test_writes_leave_a_node_that_reaches_no_owner() -> None:
    async with run_balancer("ab") as balancer:
        balancer.isolated_node_ids.add("a")
        async with tierkv.AsyncClient(balancer.url, retry_timeout=2) as client:
            assert await client.write(("SET", "key", "value")) == b"OK"


async def test_connections_share_one_tls_context(monkeypatch: pytest.MonkeyPatch) -> None:
    create_context = Mock(wraps=ssl.create_default_context)
    monkeypatch.setattr(ssl, "create_default_context", create_context)
    async with run_balancer("a") as balancer:
        url = balancer.url.replace("redis:", "rediss:")
        async with tierkv.AsyncClient(url) as client:
            await fetch_with_each([client] * 10, timeout=1)
    assert balancer.connection_count >= 10 and create_context.call_count == 1


async def test_a_forked_process_cannot_use_inherited_connections(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async with run_balancer("a") as balancer, tierkv.AsyncClient(balancer.url) as client:
        assert await client.fetch(COMMANDS, timeout=5) == [b"a"] * 3
        with monkeypatch.context() as child:
            child.setattr(os, "getpid", lambda: 0)
            replies = await client.fetch(COMMANDS, timeout=5)
    assert list(map(type, replies)) == [RuntimeError] * 3


async def test_a_hedge_never_reads_another_cluster() -> None:
    async with run_balancer("a") as first, run_balancer("b", cluster_id="other") as second:
        async with tierkv.AsyncClient([first.url, second.url], hedge_delay=0.2) as client:
            expected = await client.fetch(COMMANDS, timeout=5)
            (first if expected[0] == b"a" else second).delays = {"a": 1, "b": 1}
            assert await client.fetch(COMMANDS, timeout=5) == expected
        assert first.connection_count > 0 and second.connection_count > 0


async def test_fetches_beyond_the_limit_are_refused() -> None:
    async with run_balancer("a") as balancer:
        balancer.delays["a"] = 0.1
        async with tierkv.AsyncClient(balancer.url, max_concurrent_fetches=1) as client:
            first, second = await fetch_with_each([client, client], timeout=5)
    assert first == [b"a"] * 3
    assert all(isinstance(reply, redis.ConnectionError) for reply in second)


async def fetch_with_each(clients: Sequence[tierkv.AsyncClient], timeout: float) -> list[Any]:
    fetches = [client.fetch(COMMANDS, timeout=timeout) for client in clients]
    return list(await asyncio.gather(*fetches))


@pytest.mark.parametrize("has_balancer", [False, True])
async def test_no_fetch_fails_when_an_entry_node_freezes_and_dies(
    tmp_path: Path, has_balancer: bool
) -> None:
    expected = [b"value"] * 3
    async with AsyncExitStack() as stack:
        cluster = stack.enter_context(run_cluster(tmp_path))
        node_urls = [f"redis://{HOST}:{port}" for port in cluster.proxy_ports]
        failing_index = (cluster.find_owner_index("key") + 1) % len(node_urls)
        url = cluster.shard_url if has_balancer else node_urls
        clients = [await stack.enter_async_context(tierkv.AsyncClient(url)) for _ in range(30)]
        control = await stack.enter_async_context(tierkv.AsyncClient(node_urls[failing_index]))
        await asyncio.gather(*(client.write(("SET", "key", "value")) for client in clients))
        assert await fetch_with_each([*clients, control], timeout=30) == [expected] * 31

        cluster.nodes[failing_index].send_signal(signal.SIGSTOP)
        assert await fetch_with_each(clients, timeout=5) == [expected] * 30
        [late_reply, *_] = await control.fetch(COMMANDS, timeout=0.1)
        assert isinstance(late_reply, tierkv.DeadlineExceededError)

        cluster.stop_node(failing_index, signal.SIGKILL)
        assert await fetch_with_each(clients, timeout=5) == [expected] * 30
        counts = await asyncio.gather(*(client.write(("INCR", "{key}n")) for client in clients))
        assert sorted(counts) == list(range(1, 31))

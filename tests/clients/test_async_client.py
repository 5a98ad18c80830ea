"""`tierkv.AsyncClient`, and the example that uses it."""

import asyncio
import json
import socket
import subprocess
import sys
import threading
from typing import Any

import pytest
import redis

import tierkv
from closing_proxy import ClosingProxy
from cluster import Cluster
from driver import REPOSITORY
from tierkv.pipeline_pool import PipelinePool
from tools.launcher import HOST

pytestmark = pytest.mark.anyio


async def test_a_batch_counts_once_after_a_lost_reply(cluster: Cluster) -> None:
    with ClosingProxy(cluster.proxy_ports[0]) as proxy:
        proxy.drop_reply(b"INCRBY")
        url = f"redis://{HOST}:{proxy.port}"
        async with tierkv.AsyncClient(url, max_pending_writes=300) as client:
            keys = [f"lost:{index}" for index in range(10)]
            for key in keys * 50:
                await client.submit(("INCRBY", key, 1))
            for key in keys * 50:
                await client.submit(("INCRBY", key, 1), ("EXPIRE", key, 600))
            await client.flush()
            assert await client.fetch([("GET", key) for key in keys], timeout=30) == [b"100"] * 10
    assert not proxy.has_pending_fault


async def test_only_commuting_writes_of_a_key_share_a_batch(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    batch_sizes: list[int] = []

    async def refuse_first_write(_: object, __: bytes, count: int, replies: list[Any]) -> None:
        replies += [1] * count
        if not batch_sizes:
            replies[0] = redis.exceptions.OutOfMemoryError()
        batch_sizes.append(count)

    monkeypatch.setattr(PipelinePool, "run_pipeline", refuse_first_write)
    async with tierkv.AsyncClient(url) as client:
        await client.submit(("SET", "{a}1", "value"))
        await client.submit(("DEL", "{a}2", b"{a}1"))
        await client.submit(("INCR", "{a}2"))
        # Fewer than the 64 writes after which submit yields, so all precede the first batch.
        for _ in range(50):
            await client.submit(("INCR", "counter"))
    assert batch_sizes == [51, 1, 1, 1]


async def test_an_outage_fails_dependent_writes_and_no_fetch(cluster: Cluster, url: str) -> None:
    async with tierkv.AsyncClient(url) as client:
        await client.write(("HSET", "profile", "country", "NZ"))
    has_failed = threading.Event()
    with cluster.fail_commits_until(has_failed.is_set):
        async with tierkv.AsyncClient(url, retry_timeout=0) as client:
            increment = await client.submit(("INCR", "outage"))
            delete = await client.submit(("DEL", "outage"))
            rows = await client.fetch([("HGETALL", "profile")], timeout=30)
            assert rows == [{b"country": b"NZ"}]
            await asyncio.wait([increment])
            with pytest.raises(tierkv.IndeterminateError):
                await client.submit(("DEL", "outage"))
            with pytest.raises(tierkv.IndeterminateError) as error:
                await client.flush()
        has_failed.set()
    assert increment.exception() is error.value.__cause__
    assert isinstance(delete.exception(), tierkv.IndeterminateError)
    async with tierkv.AsyncClient(url) as client:
        assert await client.write(("INCR", "outage"), request_id=error.value.request_id) == 1
        assert await client.write(("INCR", "outage")) == 2


async def test_a_silent_server_gives_errors_at_the_deadline() -> None:
    with socket.create_server((HOST, 0)) as server:
        async with tierkv.AsyncClient(f"redis://{HOST}:{server.getsockname()[1]}") as client:
            replies = await client.fetch([("GET", "a"), ("GET", "b")], timeout=0.05)
    assert [type(reply) for reply in replies] == [tierkv.DeadlineExceededError] * 2


async def test_late_replies_do_not_reach_the_next_fetch(url: str) -> None:
    async with tierkv.AsyncClient(url, decode_responses=True) as client:
        await asyncio.gather(*(client.write(("SET", key, key)) for key in ["late", "next"]))
        for _ in range(20):
            await client.fetch([("GET", "late")] * 200, timeout=1e-6)
            assert await client.fetch([("GET", "next"), ("GET", "no")], timeout=30) == [
                "next",
                None,
            ]


async def test_invalid_calls_are_reported(cluster: Cluster, url: str) -> None:
    async with tierkv.AsyncClient(url) as client:
        with pytest.raises(ValueError, match="must be reads"):
            await client.fetch([("INCR", "text")], timeout=1)
        with pytest.raises(ValueError, match="a name, a key"):
            await client.write("INCR", "text")
        await client.submit(("SET", "text", "text"), ("INCR", "text"))
        with pytest.raises(tierkv.WriterFailedError) as error:
            await client.flush()
        assert "not an integer" in str(error.value.__cause__)
    with pytest.raises(RuntimeError, match="closed"):
        await client.write(("DEL", "text"))
    async with tierkv.AsyncClient(cluster.direct_url) as client:
        with pytest.raises(redis.ResponseError, match="direct port"):
            await client.write(("DEL", "text"))


def test_scoring_service_counts_every_event(url: str) -> None:
    script = REPOSITORY / "examples/scoring-service/scoring_service.py"
    options = [f"--url={url}", "--seconds=2", "--payment-rate=20", "--event-rate=300"]
    report = json.loads(subprocess.check_output([sys.executable, script, *options]))
    assert report["payments"] == 40
    assert report["stored_events"] == report["events"] > 0

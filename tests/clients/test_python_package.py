"""The `tierkv` package. test_failover.py runs it through kills."""

import asyncio
import multiprocessing
import pickle
import threading
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis

import tierkv
from cluster import Cluster, run_cluster
from load import HASH_TAGS
from tools.launcher import wait_until


@pytest.fixture(scope="module", params=["url", "shard_url", "direct_url"])
def url_attribute(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, url_attribute: str) -> Iterator[Cluster]:
    """Each port gets its own cluster, because the tests use the same keys on all."""
    with run_cluster(tmp_path_factory.mktemp(url_attribute)) as cluster:
        yield cluster


@pytest.fixture
def url(cluster: Cluster, url_attribute: str) -> str:
    return str(getattr(cluster, url_attribute))


@pytest.fixture
def client(url: str) -> Iterator[tierkv.Client]:
    with tierkv.Client.from_url(url) as client:
        yield client


def test_request_ids_hold_the_current_time() -> None:
    start_ms = time.time_ns() // 1_000_000
    request_ids = [tierkv.create_request_id() for _ in range(50_000)]
    last = uuid.UUID(request_ids[-1])
    assert (last.version, str(last)) == (7, request_ids[-1])
    assert start_ms <= last.int >> 80 <= time.time_ns() // 1_000_000
    assert len(set(request_ids)) == len(request_ids)


def test_forked_processes_do_not_share_random_bits() -> None:
    tierkv.create_request_id()
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        request_ids = [pool.apply(tierkv.create_request_id) for _ in range(4)]
    assert len({request_id[-12:] for request_id in request_ids}) == 4


@pytest.mark.parametrize("protocol", [2, 3])
def test_typed_methods(url: str, protocol: int) -> None:
    key = f"typed:{protocol}"
    with tierkv.Client.from_url(url, protocol=protocol, decode_responses=True) as client:
        assert client.hset(key, {"country": "NZ", "count": 1}) == 2
        assert client.hincrby(key, "count", 2) == 3
        assert [client.delete(key), client.delete(key)] == [True, False]
        client.set(key, 7, ex=1000)
        assert client.incrby(key) == 8
        assert client.execute_transaction([("INCR", key), ("PERSIST", key)]) == [9, 1]
        receipt = client.erase(key)
        assert client.redis.get(key) is None
        assert not client.is_erased(key, receipt)
        with pytest.raises(redis.ResponseError, match="invalid receipt"):
            client.is_erased(f"{key}:other", receipt)


def test_a_repeated_set_does_not_undo_a_delete(client: tierkv.Client) -> None:
    request_id = tierkv.create_request_id()
    client.set(b"\x00binary\xff", "secret", request_id=request_id)
    assert client.delete(b"\x00binary\xff")
    client.set(b"\x00binary\xff", "secret", request_id=request_id)
    assert client.redis.get(b"\x00binary\xff") is None


def test_a_repeated_batch_returns_its_first_replies(client: tierkv.Client) -> None:
    client.set("batch:text", "text")
    commands = [("INCR", f"batch:{tag}{index}") for tag in HASH_TAGS for index in range(100)]
    request_id = tierkv.create_request_id()
    for _ in range(2):
        *replies, error = client.execute_batch(
            [*commands, ("INCR", "batch:text")], request_id=request_id
        )
        assert replies == [1] * len(commands)
        assert isinstance(error, redis.ResponseError)
    assert client.execute_batch(commands) == [2] * len(commands)
    assert client.execute_batch([]) == []


def test_a_digest_that_resembles_an_old_uuid_identifies_a_batch(client: tierkv.Client) -> None:
    digest = "00c4f09e77b276d3858e1fab92aa01f3"
    for _ in range(2):
        assert client.execute_batch([("INCR", "batch:digest")], request_id=digest) == [1]


def test_invalid_calls_fail_without_a_write(client: tierkv.Client) -> None:
    with pytest.raises(ValueError, match="repeats a key"):
        client.execute_batch([("SET", "invalid", 1), ("DEL", b"invalid")])
    with pytest.raises(ValueError, match="share a slot"):
        client.execute_transaction([("INCR", "invalid"), ("INCR", "other")])
    with pytest.raises(ValueError, match="a name, a key"):
        client.execute_transaction(["INCR", "invalid"])
    with pytest.raises(ValueError, match="request_id must be a UUID"):
        client.execute_batch([("INCR", "invalid")], request_id="payment-1")
    with pytest.raises(redis.ResponseError, match="wrong number of arguments") as error:
        client.execute_transaction([("INCR", "invalid"), ("HSET", "invalid", "secret")])
    assert "secret" not in str(error.value)
    assert client.redis.get("invalid") is None

    assert client.incrby("reused", 1, request_id="payment-2") == 1
    with pytest.raises(redis.ResponseError, match="arguments"):
        client.incrby("reused", 2, request_id="payment-2")
    assert client.redis.get("reused") == b"1"


@pytest.mark.anyio
async def test_an_expired_request_id_has_an_unknown_outcome(
    cluster: Cluster, client: tierkv.Client
) -> None:
    request_id = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"
    with pytest.raises(tierkv.ExpiredRequestIdError) as error:
        client.incrby("expired", request_id=request_id)
    assert "EXPIREDID" in str(error.value.__cause__)
    with pytest.raises(tierkv.WriterFailedError):
        async with tierkv.AsyncClient(cluster.url) as async_client:
            writer = async_client.create_writer(skip_used_ids=True)
            await writer.submit(("INCR", "expired"), request_id=request_id)
    assert client.redis.get("expired") is None


def test_a_timed_out_write_is_resolved_with_its_request_id(
    cluster: Cluster, client: tierkv.Client
) -> None:
    client.retry_timeout = 0
    has_failed = threading.Event()
    with cluster.fail_commits_until(has_failed.is_set):
        with pytest.raises(tierkv.IndeterminateError) as error:
            client.incrby("timeout")
        has_failed.set()
    # Task queues send exceptions between processes.
    request_id = pickle.loads(pickle.dumps(error.value)).request_id
    client.retry_timeout = 30
    assert client.incrby("timeout", request_id=request_id) == 1
    assert client.incrby("timeout") == 2


def test_erasure_removes_the_reply_and_keeps_the_request_id(tmp_path: Path) -> None:
    flags = ["--erasure-deadline=10s", "--gc-grace=1s"]
    with (
        run_cluster(tmp_path, flags=flags) as cluster,
        tierkv.Client.from_url(cluster.url) as client,
    ):
        assert client.incrby("card", request_id="payment-3") == 1

        def is_reply_erased() -> bool:
            try:
                assert client.incrby("card", request_id="payment-3") == 1
            except tierkv.UsedRequestIdError:
                return True
            return False

        wait_until(is_reply_erased, "the erasure of the reply")

        async def replay_payment(skip_used_ids: bool) -> None:
            async with tierkv.AsyncClient(cluster.url) as async_client:
                writer = async_client.create_writer(skip_used_ids=skip_used_ids)
                await writer.submit(("INCRBY", "card", 1), request_id="payment-3")

        with pytest.raises(tierkv.WriterFailedError) as error:
            asyncio.run(replay_payment(skip_used_ids=False))
        assert isinstance(error.value.__cause__, tierkv.UsedRequestIdError)
        asyncio.run(replay_payment(skip_used_ids=True))
        assert client.redis.get("card") == b"1"

"""What the package reports for scripts, and for a repeat whose first reply was lost."""

import asyncio
from collections.abc import Sequence
from typing import Any

import pytest
import redis
import redis.asyncio

import tierkv
from tierkv.node_pipelines import EndpointRouter, Request
from tierkv.pipeline_pool import PipelinePool

ADD_DEVICE = tierkv.Script("redis.call('INCR', KEYS[1]) return redis.call('SADD', ARGV[1], 'd')")


async def submit_write(writer: tierkv.Writer, *commands: tierkv.Command) -> "asyncio.Future[Any]":
    return await writer.submit(*commands, request_id=tierkv.create_request_id())


@pytest.mark.anyio
async def test_a_delete_follows_a_script_that_does_not_declare_its_key(url: str) -> None:
    async with tierkv.AsyncClient(url) as client:
        async with client.create_writer() as writer:
            for card in ["{order}1", "{order}2"]:
                await submit_write(writer, ADD_DEVICE.create_write(["{order}count"], card))
            await submit_write(writer, ("DEL", "{order}2"))
        reads = [("EXISTS", "{order}1"), ("EXISTS", "{order}2")]
        assert await client.fetch(reads, timeout=30) == [1, 0]


@pytest.mark.anyio
async def test_a_script_is_withheld_after_a_failed_write_of_its_slot(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail_pipeline(*_: Any) -> None:
        raise redis.TimeoutError

    monkeypatch.setattr(PipelinePool, "run_pipeline", fail_pipeline)
    async with tierkv.AsyncClient(url, retry_timeout=0) as client:
        commands = [("DEL", "{held}1"), ADD_DEVICE.create_write(["{held}count"], "{held}1")]
        errors = await asyncio.gather(*map(client.write, commands), return_exceptions=True)
    assert list(map(type, errors)) == [tierkv.IndeterminateError, tierkv.NotSentError]


@pytest.mark.anyio
async def test_a_writer_fails_if_a_script_writes_an_erased_key(url: str) -> None:
    async with tierkv.AsyncClient(url) as client:
        await client.write(("ERASE", "{erased}1"))
        with pytest.raises(tierkv.WriterFailedError) as failure:
            async with client.create_writer() as writer:
                await submit_write(writer, ADD_DEVICE.create_write(["{erased}count"], "{erased}1"))
    assert isinstance(failure.value.__cause__, tierkv.ErasedError)


@pytest.mark.anyio
async def test_the_replay_of_a_transaction_with_a_failed_script_fails_too(url: str) -> None:
    commands = [("LPOP", "{failed}list"), tierkv.Script("error('x')").create_write(["{failed}k"])]
    request_id = tierkv.create_request_id()
    async with tierkv.AsyncClient(url) as client:
        await client.write(("RPUSH", "{failed}list", "a", "b"))
        for _ in range(2):
            with pytest.raises(tierkv.WriterFailedError) as failure:
                async with client.create_writer() as writer:
                    await writer.submit(*commands, request_id=request_id)
            assert type(failure.value.__cause__) is redis.ResponseError
    with tierkv.Client.from_url(url) as sync_client:
        replies = sync_client.execute_transaction(commands, request_id=request_id)
    assert list(map(type, replies)) == [tierkv.AlreadyAppliedError, redis.ResponseError]


def test_noscript_is_final_only_for_a_first_attempt(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    errors: list[Exception] = []
    send_requests = EndpointRouter.send_requests

    def send_or_fail(router: EndpointRouter, requests: Sequence[Request]) -> list[Any]:
        return [errors.pop()] if errors else send_requests(router, requests)

    monkeypatch.setattr(EndpointRouter, "send_requests", send_or_fail)
    with tierkv.Client.from_url(url) as client:
        with pytest.raises(redis.exceptions.NoScriptError):
            client.execute_once("EVALSHA", "0" * 40, 1, "noscript")
        errors.append(redis.TimeoutError())
        with pytest.raises(tierkv.IndeterminateError):
            client.execute_once("EVALSHA", "0" * 40, 1, "noscript")
        client.set("noscript", "text")
        for command, message in [("INCR", "not an integer"), ("LPOP", "WRONGTYPE")]:
            errors.append(redis.TimeoutError())
            with pytest.raises(redis.ResponseError, match=message):
                client.execute_once(command, "noscript")


@pytest.mark.anyio
async def test_noscript_is_not_final_with_the_request_id_of_the_caller(url: str) -> None:
    command, request_id = ("EVALSHA", "0" * 40, 1, "noscript"), tierkv.create_request_id()
    with tierkv.Client.from_url(url) as client:
        with pytest.raises(tierkv.IndeterminateError):
            client.execute_once(*command, request_id=request_id)
        with pytest.raises(tierkv.IndeterminateError):
            client.execute_batch([command], request_id=request_id)
    async with tierkv.AsyncClient(url) as async_client:
        with pytest.raises(redis.exceptions.NoScriptError):
            await async_client.write(command)
        with pytest.raises(tierkv.IndeterminateError) as failure:
            await async_client.write(command, request_id=request_id)
    assert isinstance(failure.value.__cause__, redis.exceptions.NoScriptError)
    with pytest.raises(tierkv.WriterFailedError) as writer_failure:
        async with tierkv.AsyncClient(url) as async_client:
            await async_client.submit(command)
    assert type(writer_failure.value.__cause__) is redis.exceptions.NoScriptError


@pytest.mark.anyio
async def test_the_error_code_of_a_script_is_final_with_the_request_id_of_the_caller(
    url: str,
) -> None:
    command = ("EVAL", "return redis.error_reply('DECLINED no funds')", 1, "declined")
    with tierkv.Client.from_url(url) as client:
        with pytest.raises(redis.ResponseError, match="DECLINED"):
            client.execute_once(*command, request_id=tierkv.create_request_id())
        [error] = client.execute_batch([command], request_id=tierkv.create_request_id())
        assert "DECLINED" in str(error)
    async with tierkv.AsyncClient(url) as async_client:
        with pytest.raises(redis.ResponseError, match="DECLINED"):
            await async_client.write(command, request_id=tierkv.create_request_id())


@pytest.mark.parametrize(
    ("message", "expected_class"),
    [
        ("UNAVAILABLE no owner", tierkv.IndeterminateError),
        ("CORRUPT a segment", tierkv.IndeterminateError),
        ("EXPIREDID this request ID is older", tierkv.ExpiredRequestIdError),
        ("EXPIREDID a request with this ID already ran", tierkv.UsedRequestIdError),
    ],
)
def test_a_batch_has_the_outcome_of_its_least_certain_write(
    url: str, monkeypatch: pytest.MonkeyPatch, message: str, expected_class: type[Exception]
) -> None:
    messages = [message, "EXPIREDID a request with this ID already ran"]
    replies = list(map(redis.ResponseError, messages))
    # The first request records the order of the batch.
    results = iter([[0], replies])
    monkeypatch.setattr(EndpointRouter, "send_requests", lambda *_: next(results))
    with (
        tierkv.Client.from_url(url, retry_timeout=0) as client,
        pytest.raises(tierkv.IndeterminateError) as failure,
    ):
        client.execute_batch([("INCR", "first"), ("INCR", "second")])
    assert type(failure.value) is expected_class


def test_the_ids_of_a_batch_equal_those_of_release_0_3_0(url: str) -> None:
    batch_id = "00c4f09e-77b2-46d3-858e-1fab92aa01f3"
    first_id = "00c4f09e-77b2-46d3-899a-23fe148a516f"
    with tierkv.Client.from_url(url) as client:
        assert client.execute_once("INCR", "released", request_id=first_id) == 1
        assert client.execute_batch([("INCR", "released")], request_id=batch_id) == [1]
        commands = [("INCR", "released"), ("INCR", "unsent")]
        assert client.execute_batch(commands, request_id=batch_id) == [1, 1]


@pytest.mark.parametrize(
    "prefix",
    ["reordered:", "{reordered}", "{}", "{", "}", "\x00", pytest.param("k" * 65_534, id="long")],
)
def test_the_repeat_of_a_batch_in_another_order_changes_nothing(url: str, prefix: str) -> None:
    keys = [f"{prefix}{index}" for index in range(10)]
    commands: list[tierkv.Command] = [("INCR", key) for key in keys]
    request_id = tierkv.create_request_id()
    with tierkv.Client.from_url(url) as client:
        assert client.execute_batch(commands, request_id=request_id) == [1] * 10
        for reordered in [commands[::-1], [*commands[:8], commands[9], commands[8]]]:
            with pytest.raises(redis.ResponseError, match="used with other arguments"):
                client.execute_batch(reordered, request_id=request_id)
        assert client.execute_batch(commands, request_id=request_id) == [1] * 10
        assert [client.redis.get(key) for key in keys] == [b"1"] * 10


def test_a_batch_whose_order_is_erased_does_not_run(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    results = iter([[redis.ResponseError("EXPIREDID a request with this ID already ran")]])
    monkeypatch.setattr(EndpointRouter, "send_requests", lambda *_: next(results))
    with tierkv.Client.from_url(url) as client, pytest.raises(tierkv.IndeterminateError) as failure:
        client.execute_batch([("INCR", "first"), ("INCR", "second")])
    assert type(failure.value) is tierkv.ExpiredRequestIdError


def test_the_repeat_of_a_script_that_returned_an_error_fails_too(url: str) -> None:
    command = tierkv.Script("return redis.error_reply('ERR no funds')").create_write(["debit"])
    request_id = tierkv.create_request_id()
    with tierkv.Client.from_url(url) as client:
        for message in ["no funds", "returned an error"]:
            with pytest.raises(redis.ResponseError, match=message):
                client.execute_once(*command, request_id=request_id)


@pytest.mark.anyio
async def test_a_failed_disconnect_does_not_fail_a_flushed_writer(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    disconnect = redis.asyncio.Connection.disconnect

    async def disconnect_and_fail(connection: redis.asyncio.Connection) -> None:
        await disconnect(connection)
        raise redis.TimeoutError

    async with tierkv.AsyncClient(url) as client, client.create_writer() as writer:
        reply = await submit_write(writer, ("INCR", "disconnected"))
        await writer.flush()
        monkeypatch.setattr(redis.asyncio.Connection, "disconnect", disconnect_and_fail)
    assert reply.result() == 1

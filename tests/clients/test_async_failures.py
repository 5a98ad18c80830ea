"""How `tierkv.AsyncClient` and its writers report failed writes, and keep their order in a replay."""

import asyncio
import pickle
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from typing import Any

import pytest
import redis

import tierkv
from tierkv import entry_connections
from tierkv.pipeline_pool import PipelinePool

pytestmark = pytest.mark.anyio

Events = dict[str, tierkv.Command]
"""The writes of a stream, by request ID."""


@pytest.fixture
def batch_errors(monkeypatch: pytest.MonkeyPatch) -> list[Exception]:
    """Each error that a test appends fails one pipeline before it is sent."""
    errors: list[Exception] = []
    run_pipeline = PipelinePool.run_pipeline

    async def run_or_fail(pool: PipelinePool, *arguments: Any) -> None:
        if errors:
            raise errors.pop(0)
        await run_pipeline(pool, *arguments)

    monkeypatch.setattr(PipelinePool, "run_pipeline", run_or_fail)
    return errors


@pytest.fixture
def sending_allowed(monkeypatch: pytest.MonkeyPatch) -> asyncio.Event:
    """Every pipeline waits for this event."""
    event = asyncio.Event()
    run_pipeline = PipelinePool.run_pipeline

    async def wait_and_run(pool: PipelinePool, *arguments: Any) -> None:
        await event.wait()
        await run_pipeline(pool, *arguments)

    monkeypatch.setattr(PipelinePool, "run_pipeline", wait_and_run)
    return event


@pytest.fixture
async def client(url: str) -> AsyncIterator[tierkv.AsyncClient]:
    client = tierkv.AsyncClient(url, retry_timeout=0)
    yield client
    with suppress(redis.RedisError):
        await client.aclose()


def create_events(*commands: tierkv.Command) -> Events:
    return {tierkv.create_request_id(): command for command in commands}


async def consume_events(client: tierkv.AsyncClient, events: Events) -> None:
    async with client.create_writer() as writer:
        for request_id, command in events.items():
            await writer.submit(command, request_id=request_id)


async def submit_command(writer: tierkv.Writer, *commands: tierkv.Command) -> "asyncio.Future[Any]":
    return await writer.submit(*commands, request_id=tierkv.create_request_id())


async def test_a_flush_does_not_take_the_failure_of_another_consumer(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    """Each call runs in a new task, so only the writer identifies its consumer."""
    writer, other_writer = client.create_writer(), client.create_writer()
    batch_errors.append(redis.ConnectionError())
    await asyncio.wait([await asyncio.create_task(submit_command(writer, ("DEL", "shared")))])
    reply = await asyncio.create_task(submit_command(other_writer, ("INCR", "shared:other")))
    await asyncio.create_task(other_writer.flush())
    assert reply.result() == 1
    assert await client.write(("INCR", "shared:other")) == 2
    for call in (writer.flush, writer.flush, writer.aclose):
        with pytest.raises(tierkv.WriterFailedError):
            await asyncio.create_task(call())


@pytest.mark.parametrize("request_id", [None, "stored"])
async def test_a_failed_submit_of_the_client_fails_every_flush_and_write(
    client: tierkv.AsyncClient, batch_errors: list[Exception], request_id: str | None
) -> None:
    batch_errors.append(redis.ConnectionError())
    submit = client.submit(("INCR", "own"), request_id=request_id)
    await asyncio.wait([await asyncio.create_task(submit)])
    for method in (client.write, client.submit):
        with pytest.raises(tierkv.NotSentError):
            await method(("DEL", "own"))
    for _ in range(3):
        with pytest.raises(tierkv.IndeterminateError):
            await asyncio.create_task(client.flush())
    for method in (client.write, client.submit):
        with pytest.raises(RuntimeError, match="create_writer"):
            await method(("DEL", "own"))
    assert await client.fetch([("EXISTS", "own")], timeout=30) == [0]
    await client.aclose()


async def test_closing_the_client_raises_the_failure_of_an_open_writer(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    await submit_command(client.create_writer(), ("INCR", "open writer"))
    with pytest.raises(tierkv.WriterFailedError):
        await client.aclose()


@pytest.mark.parametrize(
    "error",
    [
        redis.AuthenticationError(),
        redis.ConnectionError(),
        redis.exceptions.NoPermissionError(),
        redis.exceptions.ExecAbortError(),
        redis.ResponseError("the transaction is too large; split it"),
        OSError(),
    ],
)
@pytest.mark.parametrize("delete", [("DEL",), ("EXPIRE", 0)])
async def test_a_replay_after_a_refusal_does_not_restore_a_deleted_key(
    client: tierkv.AsyncClient,
    batch_errors: list[Exception],
    error: Exception,
    delete: Sequence[Any],
) -> None:
    events = create_events(
        ("HSET", "replayed", "name", "value"), (delete[0], "replayed", *delete[1:])
    )
    batch_errors.append(error)
    with pytest.raises(tierkv.WriterFailedError):
        await consume_events(client, events)
    await consume_events(client, events)
    assert await client.fetch([("EXISTS", "replayed")], timeout=30) == [0]


async def test_an_abandoned_submit_does_not_undo_a_delete(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    writer = client.create_writer()
    await asyncio.wait([await submit_command(writer, ("HSET", "abandoned", "name", "value"))])
    await client.write(("DEL", "abandoned"))
    with pytest.raises(tierkv.WriterFailedError):
        await writer.aclose()
    await consume_events(client, create_events(("HINCRBY", "abandoned", "count", 1)))
    assert await client.fetch([("HGETALL", "abandoned")], timeout=30) == [{b"count": b"1"}]


async def test_a_replay_can_start_with_writes_that_have_run(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    applied = create_events(("DEL", "partial"), ("HSET", "partial", "count", 5))
    failed = create_events(("HINCRBY", "partial", "count", 1))
    await consume_events(client, applied)
    batch_errors.append(redis.ConnectionError())
    with pytest.raises(tierkv.WriterFailedError):
        await consume_events(client, failed)
    for _ in range(2):
        await consume_events(client, applied | failed)
        assert await client.fetch([("HGET", "partial", "count")], timeout=30) == [b"6"]


async def test_a_replay_can_start_with_a_delete_without_a_stored_id(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    delete, failed = (
        ("DEL", "unidentified"),
        create_events(("HSET", "unidentified", "name", "value")),
    )
    await consume_events(client, create_events(delete))
    batch_errors.append(redis.ConnectionError())
    with pytest.raises(tierkv.WriterFailedError):
        await consume_events(client, failed)
    await consume_events(client, create_events(delete) | failed)
    assert await client.fetch([("HGET", "unidentified", "name")], timeout=30) == [b"value"]


async def test_a_replay_can_omit_the_invalid_write_that_the_error_names(
    client: tierkv.AsyncClient,
) -> None:
    events = create_events(("INCR", "invalid"), ("HSET", "invalid"), ("INCR", "invalid"))
    with pytest.raises(tierkv.WriterFailedError) as error:
        await consume_events(client, events)
    assert "wrong number of arguments" in str(error.value.__cause__)
    assert await client.fetch([("GET", "invalid")], timeout=30) == [b"1"]
    del events[pickle.loads(pickle.dumps(error.value)).request_id]
    await consume_events(client, events)
    assert await client.fetch([("GET", "invalid")], timeout=30) == [b"2"]


async def test_a_submit_does_not_overtake_a_failed_write(
    url: str, client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    command, delete = ("HSET", "preceding", "name", "value"), ("DEL", "preceding")
    with pytest.raises(tierkv.IndeterminateError) as error:
        await asyncio.gather(client.write(command), client.submit(delete, request_id="delete"))
    async with tierkv.AsyncClient(url) as new_client:
        await new_client.write(command, request_id=error.value.request_id)
        assert await new_client.write(delete, request_id="delete") == 1


async def test_a_refused_submit_raises_its_own_request_id(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    writer = client.create_writer()
    await asyncio.wait([await submit_command(writer, ("INCR", "refused"))])
    with pytest.raises(tierkv.NotSentError) as second:
        await submit_command(writer, ("INCR", "refused"))
    with pytest.raises(tierkv.WriterFailedError) as first:
        await writer.flush()
    assert await client.write(("INCR", "refused"), request_id=first.value.request_id) == 1
    assert await client.write(("INCR", "refused"), request_id=second.value.request_id) == 2


async def test_no_delete_overtakes_a_submit_that_timed_out(
    url: str, sending_allowed: asyncio.Event
) -> None:
    events: Events = {"set": ("SET", "timed out", 1), "delete": ("DEL", "timed out")}
    async with tierkv.AsyncClient(url, max_pending_writes=1) as client:
        writer = client.create_writer()
        await submit_command(writer, ("INCR", "timed out:other"))
        cancelled, later = (
            asyncio.create_task(writer.submit(command, request_id=request_id))
            for request_id, command in events.items()
        )
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(cancelled, 0.01)
        sending_allowed.set()
        await asyncio.gather(later, return_exceptions=True)
        with pytest.raises(tierkv.WriterFailedError):
            await writer.flush()
        await consume_events(client, events)
        assert await client.fetch([("EXISTS", "timed out")], timeout=30) == [0]


async def test_a_denied_repeat_keeps_its_request_id(
    url: str, batch_errors: list[Exception]
) -> None:
    async with tierkv.AsyncClient(url) as client:
        batch_errors.append(redis.AuthenticationError("This user was changed or removed."))
        assert await client.write(("INCR", "denied")) == 1
        batch_errors += [redis.TimeoutError(), redis.AuthenticationError()]
        with pytest.raises(tierkv.IndeterminateError) as error:
            await client.write(("INCR", "denied"), request_id="personal")
    assert error.value.request_id == "personal"
    assert "personal" not in repr(error.value)


async def test_a_failure_refuses_every_submit_that_waits_for_capacity(
    url: str, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    async with tierkv.AsyncClient(url, retry_timeout=0, max_pending_writes=1) as client:
        tasks = [asyncio.create_task(client.submit(("INCR", "waiting"))) for _ in range(20)]
        await tasks[0]
        with pytest.raises(tierkv.IndeterminateError):
            await client.flush()
        results = await asyncio.gather(*tasks[1:], return_exceptions=True)
    assert all(isinstance(result, tierkv.IndeterminateError) for result in results)


async def test_aclose_runs_a_submit_that_waits_for_capacity(
    url: str, client: tierkv.AsyncClient
) -> None:
    async with tierkv.AsyncClient(url, max_pending_writes=1) as closing_client:
        commands = [("INCR", "closing"), ("INCR", "closing"), ("ERASE", "closing")]
        tasks = [asyncio.create_task(closing_client.submit(command)) for command in commands]
        await tasks[0]
    assert all(task.done() and task.result().exception() is None for task in tasks)
    assert await client.fetch([("EXISTS", "closing")], timeout=30) == [0]


def test_aclose_finishes_its_writes_at_the_end_of_asyncio_run(url: str) -> None:
    async def consume_events(has_submitted: asyncio.Event) -> None:
        client = tierkv.AsyncClient(url)
        try:
            await client.submit(("SET", "shutdown", 1))
            await client.submit(("INCR", "shutdown"))
            has_submitted.set()
            await asyncio.Event().wait()
        finally:
            await asyncio.wait_for(client.aclose(), 20)

    async def run_service() -> asyncio.Task[None]:
        has_submitted = asyncio.Event()
        consumer = asyncio.create_task(consume_events(has_submitted))
        await has_submitted.wait()
        return consumer

    assert asyncio.run(run_service()).cancelled()
    with redis.Redis.from_url(url) as observer:
        assert observer.get("shutdown") == b"2"


async def test_a_write_that_waits_for_capacity_does_not_overtake_a_failed_one(
    url: str, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    async with tierkv.AsyncClient(url, retry_timeout=0, max_pending_writes=1) as client:
        commands = [("INCR", "capacity"), ("ERASE", "capacity"), ("INCR", "capacity:other")]
        _, erase, other = await asyncio.gather(*map(client.write, commands), return_exceptions=True)
    assert isinstance(erase, tierkv.IndeterminateError)
    assert other == 1


def test_a_shutdown_can_cancel_all_tasks(url: str) -> None:
    async def count_remaining_tasks() -> int:
        async with tierkv.AsyncClient(url) as client:
            await client.submit(("INCR", "cancelled"))
            for _ in range(5):
                tasks = asyncio.all_tasks() - {asyncio.current_task()}
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)
            return len(asyncio.all_tasks()) - 1

    assert asyncio.run(count_remaining_tasks()) == 0


async def test_writes_that_fail_at_different_times_are_replayed_in_their_first_order(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def deny_first_write(_: object, __: bytes, count: int, replies: list[Any]) -> None:
        replies += [redis.exceptions.NoPermissionError(), redis.TimeoutError()][:count]

    events = create_events(
        ("SET", "{order}a", "1"), ("SET", "{order}b", "1"), ("DEL", "{order}a", "{order}b")
    )
    async with tierkv.AsyncClient(url) as client:
        with monkeypatch.context() as patch:
            patch.setattr(PipelinePool, "run_pipeline", deny_first_write)
            with pytest.raises(tierkv.WriterFailedError):
                await consume_events(client, events)
        await consume_events(client, events)
        assert await client.fetch([("EXISTS", "{order}a", "{order}b")], timeout=30) == [0]


@pytest.mark.parametrize(
    "message",
    [
        "Protocol error: invalid bulk length (the limit is 16384 bytes per request)",
        "internal error: the result was already taken",
        "unknown command after ONCE key request-id",
        "invalid forwarded request",
        "a write of 9 keys exceeds the limit of 8; split it, or raise write_queue_limit",
    ],
)
async def test_a_refusal_by_one_node_is_no_outcome_of_a_repeat(
    url: str, batch_errors: list[Exception], message: str
) -> None:
    batch_errors += [redis.TimeoutError(), redis.ResponseError(message)]
    async with tierkv.AsyncClient(url) as client:
        with pytest.raises(tierkv.IndeterminateError):
            await client.write(("INCR", "node refusal"))


async def test_a_refused_handshake_is_no_result_of_a_submit(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    errors = [redis.ResponseError("NOPROTO unsupported protocol version")]
    initialize_connection = entry_connections._initialize_connection

    async def refuse_first_handshake(connection: Any) -> dict[str, str]:
        if errors:
            raise errors.pop()
        return await initialize_connection(connection)

    monkeypatch.setattr(entry_connections, "_initialize_connection", refuse_first_handshake)
    async with tierkv.AsyncClient(url) as client:
        events = create_events(("SET", "handshake", 1), ("DEL", "handshake"))
        with pytest.raises(tierkv.WriterFailedError):
            await consume_events(client, events)
        await consume_events(client, events)
        assert await client.fetch([("EXISTS", "handshake")], timeout=30) == [0]


async def test_a_pipeline_that_keeps_getting_replies_outlasts_the_socket_timeout(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    pool, replies = PipelinePool([url], 1, {"socket_timeout": 5}), list[Any]()

    async def delay_reply(item_count: int) -> None:
        if item_count % 256 == 0:
            await asyncio.sleep(1)

    monkeypatch.setattr("tierkv.pipeline_pool.yield_if_due", delay_reply)
    await pool.run_pipeline(pool.pack_commands([("PING",)] * 1600), 1600, replies)
    await pool.close()
    assert len(replies) == 1600


async def test_the_socket_timeout_runs_from_the_latest_reply(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    pool, replies = PipelinePool([url], 1, {"socket_timeout": 4}), list[Any]()

    async def delay_reply(item_count: int) -> None:
        await asyncio.sleep(0.5 if item_count < 10 else 60)

    monkeypatch.setattr("tierkv.pipeline_pool.yield_if_due", delay_reply)
    with pytest.raises(redis.TimeoutError):
        await pool.run_pipeline(pool.pack_commands([("PING",)] * 20), 20, replies)
    await pool.close()
    assert len(replies) == 10

"""How `tierkv.AsyncClient` reports failed writes, and keeps their order through a replay."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from types import NoneType
from typing import Any

import pytest
import redis

import tierkv
from cluster import run_cluster
from tierkv import batch_writer, pipeline_pool
from tierkv.errors import NotSentError
from tierkv.failed_writes import FailedWrites, Position
from tierkv.pipeline_pool import PipelinePool
from tools.launcher import HOST

pytestmark = pytest.mark.anyio

Submit = Callable[[tierkv.AsyncClient, tierkv.Command], Awaitable[Any]]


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
async def client(url: str) -> AsyncIterator[tierkv.AsyncClient]:
    client = tierkv.AsyncClient(url, retry_timeout=0)
    yield client
    with suppress(redis.RedisError):
        await client.aclose()


async def submit_in_new_task(client: tierkv.AsyncClient, command: tierkv.Command) -> Any:
    async def handle_event() -> Any:
        return await client.submit(command)

    return await asyncio.create_task(handle_event())


@pytest.mark.parametrize("submit", [tierkv.AsyncClient.submit, submit_in_new_task])
async def test_a_flush_does_not_take_the_failure_of_another_consumer(
    client: tierkv.AsyncClient, batch_errors: list[Exception], submit: Submit
) -> None:
    has_failed, has_other_flushed = asyncio.Event(), asyncio.Event()

    async def consume_partition() -> None:
        batch_errors.append(redis.ConnectionError())
        await asyncio.wait([await submit(client, ("HSET", "shared", "name", "value"))])
        has_failed.set()
        await has_other_flushed.wait()
        with pytest.raises(tierkv.IndeterminateError):
            await asyncio.create_task(client.flush())
        await submit(client, ("ERASE", "shared"))
        await client.flush()

    async def consume_other_partition() -> None:
        await has_failed.wait()
        with suppress(tierkv.IndeterminateError):
            await client.flush()
        has_other_flushed.set()

    await asyncio.gather(consume_partition(), consume_other_partition())


@pytest.mark.parametrize(
    "error",
    [
        redis.AuthenticationError(),
        redis.exceptions.NoPermissionError(),
        redis.exceptions.ExecAbortError(),
        OSError(),
    ],
)
async def test_a_replay_after_a_refusal_does_not_restore_an_erased_key(
    client: tierkv.AsyncClient, batch_errors: list[Exception], error: Exception
) -> None:
    commands = [("HSET", "replayed", "name", "value"), ("ERASE", "replayed")]
    events = [(command, tierkv.create_request_id()) for command in commands]

    async def consume_events() -> None:
        for command, request_id in events:
            await client.submit(command, request_id=request_id)
        await client.flush()

    batch_errors.append(error)
    with pytest.raises((redis.RedisError, OSError)):
        await consume_events()
    await consume_events()
    assert await client.fetch([("EXISTS", "replayed")], timeout=30) == [0]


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


@pytest.mark.parametrize(
    ("method_name", "is_reported"), [("write", False), ("write", True), ("submit", True)]
)
async def test_no_write_overtakes_a_failed_submit(
    client: tierkv.AsyncClient, batch_errors: list[Exception], method_name: str, is_reported: bool
) -> None:
    command, request_id = ("HSET", "overtaken", "name", "value"), tierkv.create_request_id()
    batch_errors.append(redis.ConnectionError())
    await asyncio.wait([await client.submit(command, request_id=request_id)])
    if is_reported:
        with pytest.raises(tierkv.IndeterminateError):
            await client.flush()

    async def erase_key() -> None:
        result = await getattr(client, method_name)(("ERASE", "overtaken"))
        if method_name == "submit":
            await client.flush()
            await result

    with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
        await erase_key()
    assert await client.write(command, request_id=request_id) == 1
    await erase_key()
    await client.write(command, request_id=request_id)
    assert await client.fetch([("EXISTS", "overtaken")], timeout=30) == [0]


async def test_a_resent_submit_does_not_overtake_a_failed_write(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    command = ("HSET", "preceding", "name", "value")
    with pytest.raises(tierkv.IndeterminateError) as error:
        await asyncio.gather(
            client.write(command), client.submit(("ERASE", "preceding"), request_id="erase")
        )
    await client.write(command, request_id=error.value.request_id)
    await client.write(("ERASE", "preceding"), request_id="erase")
    assert await client.fetch([("EXISTS", "preceding")], timeout=30) == [0]


@pytest.mark.parametrize("later_key", ["unrelated", "abandoned"])
async def test_an_abandoned_submit_does_not_undo_an_erasure(
    url: str, client: tierkv.AsyncClient, batch_errors: list[Exception], later_key: str
) -> None:
    batch_errors.append(redis.ConnectionError())
    await client.submit(
        ("HSET", "abandoned", "name", "value"), request_id=tierkv.create_request_id()
    )
    with pytest.raises(tierkv.IndeterminateError):
        await client.flush()
    async with tierkv.AsyncClient(url) as other_client:
        await other_client.write(("ERASE", "abandoned"))
    await client.submit(("HINCRBY", later_key, "count", 1))
    await client.flush()
    assert await client.fetch([("HGET", "abandoned", "name")], timeout=30) == [None]


async def fail_submits(
    client: tierkv.AsyncClient, batch_errors: list[Exception], commands: Sequence[tierkv.Command]
) -> list[str]:
    """Return the request IDs of `commands`, none of which has been sent."""
    request_ids = [tierkv.create_request_id() for _ in commands]
    batch_errors.append(redis.ConnectionError())
    for command, request_id in zip(commands, request_ids, strict=True):
        await client.submit(command, request_id=request_id)
    with pytest.raises(tierkv.IndeterminateError):
        await client.flush()
    return request_ids


async def test_a_replay_by_another_client_admits_later_writes(
    url: str, client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    command = ("HSET", "moved", "name", "value")
    [request_id] = await fail_submits(client, batch_errors, [command])
    with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
        await client.write(("DEL", "moved"))
    async with tierkv.AsyncClient(url) as other_client:
        assert await other_client.write(command, request_id=request_id) == 1
    assert await client.write(("DEL", "moved")) == 1


async def test_a_replay_can_start_with_writes_that_have_run(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    delete_id, increment = tierkv.create_request_id(), ("HINCRBY", "partial", "count", 1)

    async def submit_first_events() -> None:
        await client.submit(("DEL", "partial"), request_id=delete_id)
        await client.submit(("HSET", "partial", "count", 5))
        await client.flush()

    await submit_first_events()
    [request_id] = await fail_submits(client, batch_errors, [increment])
    await submit_first_events()
    assert await client.write(increment, request_id=request_id) == 6


async def test_a_replay_can_start_with_an_invalid_write(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    invalid_id, command = tierkv.create_request_id(), ("HSET", "invalid", "name", "value")

    async def submit_invalid_write() -> None:
        await client.submit(("HSET", "invalid"), request_id=invalid_id)
        with pytest.raises(redis.ResponseError, match="wrong number of arguments"):
            await client.flush()

    await submit_invalid_write()
    [request_id] = await fail_submits(client, batch_errors, [command])
    await submit_invalid_write()
    assert await client.write(command, request_id=request_id) == 1


@pytest.mark.xfail(
    reason="journal/bugs/delete-without-id-blocks-replay.md",
    strict=True,
    raises=tierkv.IndeterminateError,
)
async def test_a_replay_can_start_with_a_delete_without_an_id(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    delete, command = ("DEL", "unidentified"), ("HSET", "unidentified", "name", "value")
    await (await client.submit(delete))
    [request_id] = await fail_submits(client, batch_errors, [command])
    await (await client.submit(delete))
    await client.write(command, request_id=request_id)
    assert await client.fetch([("HGET", "unidentified", "name")], timeout=30) == [b"value"]


@pytest.mark.parametrize(
    ("name", "arguments", "is_delete"),
    [
        ("EXPIRE", [0], True),
        ("pexpire", [b"-1"], True),
        ("EXPIREAT", [1_000_000_000], True),
        ("PEXPIREAT", [1_000_000_000_000], True),
        ("HEXPIRE", [0, "FIELDS", 1, "name"], True),
        ("HPEXPIREAT", [1, "FIELDS", 1, "name"], True),
        ("HSETEX", ["FXX", "EX", 0, "FIELDS", 1, "name", "value"], True),
        ("SET", ["value", b"pxat", 1], True),
        ("IMPORT", [0, "REPLACE"], True),
        ("EXPIRE", [600], False),
        ("PEXPIREAT", [4_000_000_000_000], False),
        ("HSETEX", ["EX", 600, "FIELDS", 1, "EX", 0], False),
        ("SET", ["EXAT", "EX", 600], False),
    ],
)
async def test_no_kind_of_delete_overtakes_a_failed_submit(
    client: tierkv.AsyncClient,
    batch_errors: list[Exception],
    name: str,
    arguments: list[Any],
    is_delete: bool,
) -> None:
    key = f"{name} {arguments}"
    await fail_submits(client, batch_errors, [("HSET", key, "name", "value")])
    reply = await client.submit((name, key, *arguments))
    await asyncio.wait([reply])
    assert isinstance(reply.exception(), NotSentError if is_delete else NoneType)


async def test_a_refused_replay_stops_no_other_consumer(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    first, second = (("SET", "common", name) for name in ("first", "second"))
    first_id, second_id = await fail_submits(client, batch_errors, [first, second])
    is_refused, has_replayed = asyncio.Event(), asyncio.Event()

    async def replay_second_stream() -> None:
        replies = [await client.submit(second, request_id=second_id)]
        replies.append(await client.submit(("SET", "common", "third"), request_id="third"))
        await asyncio.wait(replies)
        is_refused.set()
        await has_replayed.wait()
        with pytest.raises(tierkv.IndeterminateError):
            await client.flush()

    consumer = asyncio.create_task(replay_second_stream())
    await is_refused.wait()
    await (await client.submit(first, request_id=first_id))
    await (await client.submit(second, request_id=second_id))
    # The refused write was never sent, so it precedes only those of its own consumer.
    await (await client.submit(("SET", "common", "fourth"), request_id="fourth"))
    # Its replay would undo a delete.
    with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
        await (await client.submit(("ERASE", "common")))
    has_replayed.set()
    await consumer


async def test_a_replay_cancels_the_failed_write_before_it(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    command, erase = ("HSET", "unrepeated", "name", "value"), ("ERASE", "unrepeated")
    with pytest.raises(tierkv.IndeterminateError) as error:
        await asyncio.gather(client.write(command), client.submit(erase, request_id="unrepeated"))
    await client.write(erase, request_id="unrepeated")
    with suppress(redis.ResponseError):
        await client.write(command, request_id=error.value.request_id)
    assert await client.fetch([("EXISTS", "unrepeated")], timeout=30) == [0]


async def test_no_failed_submit_is_forgotten_at_the_limit(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    command = ("HSET", "oldest", "name", "value")
    [request_id] = await fail_submits(client, batch_errors, [command])
    # The sender does not start during 50 submits, so they fail in one batch.
    for first_index in range(0, 20_050, 50):
        increments = [("INCR", f"limit:{first_index + index}") for index in range(50)]
        await fail_submits(client, batch_errors, increments)
    is_erased = False
    with suppress(tierkv.IndeterminateError):
        is_erased = bool(await client.write(("ERASE", "oldest")))
    await client.write(command, request_id=request_id)
    assert await client.fetch([("EXISTS", "oldest")], timeout=30) == [0 if is_erased else 1]


async def test_a_replay_does_not_apply_a_write_that_was_too_large(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    command, request_id = ("HSET", "large", "name", "value"), tierkv.create_request_id()
    batch_errors.append(redis.ResponseError("the transaction is too large; split it"))
    for _ in range(2):
        await client.submit(command, request_id=request_id)
        await client.submit(("ERASE", "large"), request_id="large")
        with suppress(redis.ResponseError):
            await client.flush()
    assert await client.fetch([("EXISTS", "large")], timeout=30) == [0]


async def test_a_task_that_never_flushes_can_replay(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    async def commit_offset() -> None:
        await client.flush()

    batch_errors.append(redis.ConnectionError())
    await client.submit(("INCR", "reader"))
    with pytest.raises(tierkv.IndeterminateError):
        await asyncio.create_task(commit_offset())
    reply = await client.submit(("INCR", "reader"))
    await asyncio.create_task(commit_offset())
    assert reply.result() == 1


async def test_a_refused_submit_raises_its_own_request_id(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    await asyncio.wait([await client.submit(("INCR", "refused"))])
    with pytest.raises(tierkv.IndeterminateError) as second:
        await client.submit(("INCR", "refused"))
    with pytest.raises(tierkv.IndeterminateError) as first:
        await client.flush()
    assert await client.write(("INCR", "refused"), request_id=first.value.request_id) == 1
    assert await client.write(("INCR", "refused"), request_id=second.value.request_id) == 2


@pytest.mark.parametrize("request_id", [None, "refused erase"])
async def test_a_flush_raises_after_a_submit_that_another_failure_has_refused(
    client: tierkv.AsyncClient, batch_errors: list[Exception], request_id: str | None
) -> None:
    has_failed, is_refused, has_other_flushed = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def consume_partition() -> None:
        await client.flush()
        await has_failed.wait()
        submit = client.submit(("ERASE", "bystander"), request_id=request_id)
        await asyncio.gather(submit, return_exceptions=True)
        is_refused.set()
        await has_other_flushed.wait()
        with pytest.raises(tierkv.IndeterminateError):
            await client.flush()

    consumer = asyncio.create_task(consume_partition())
    await asyncio.sleep(0)
    await client.flush()
    batch_errors.append(redis.ConnectionError())
    await asyncio.wait([await client.submit(("INCR", "failing"))])
    has_failed.set()
    await is_refused.wait()
    with pytest.raises(tierkv.IndeterminateError):
        await client.flush()
    has_other_flushed.set()
    await consumer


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

    commands = [("SET", "{order}a", "1"), ("SET", "{order}b", "1"), ("DEL", "{order}a", "{order}b")]
    request_ids = [tierkv.create_request_id() for _ in commands]
    async with tierkv.AsyncClient(url) as client:
        with monkeypatch.context() as patch:
            patch.setattr(PipelinePool, "run_pipeline", deny_first_write)
            for command, request_id in zip(commands, request_ids, strict=True):
                await client.submit(command, request_id=request_id)
            with pytest.raises(redis.RedisError):
                await client.flush()
        with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
            await client.write(commands[2], request_id=request_ids[2])
        for command, request_id in zip(commands, request_ids, strict=True):
            await client.write(command, request_id=request_id)
        assert await client.fetch([("EXISTS", "{order}a", "{order}b")], timeout=30) == [0]


async def test_every_flush_raises_until_a_write_with_a_stored_id_has_run(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    await client.submit(("INCR", "stored"), request_id="stored")
    for _ in range(3):
        with pytest.raises(tierkv.IndeterminateError):
            await client.flush()


@pytest.mark.parametrize(
    "flush_task",
    [
        "child",
        "older",
        "sibling, stored ID",
        pytest.param(
            "sibling",
            marks=pytest.mark.xfail(
                reason="journal/bugs/flush-takes-other-error.md",
                strict=True,
                raises=pytest.fail.Exception,
            ),
        ),
    ],
)
async def test_a_flush_in_another_task_raises_after_that_of_another_consumer(
    client: tierkv.AsyncClient, batch_errors: list[Exception], flush_task: str
) -> None:
    has_failed, has_other_flushed = asyncio.Event(), asyncio.Event()

    async def flush_after(event: asyncio.Event) -> None:
        await event.wait()
        await client.flush()

    async def fail_submit() -> None:
        request_id = tierkv.create_request_id() if "stored ID" in flush_task else None
        batch_errors.append(redis.ConnectionError())
        await asyncio.wait([await client.submit(("ERASE", "delegated"), request_id=request_id)])

    other_consumer = asyncio.create_task(flush_after(has_failed))
    older = asyncio.create_task(flush_after(has_other_flushed)) if flush_task == "older" else None
    await client.flush()
    await (asyncio.create_task(fail_submit()) if "sibling" in flush_task else fail_submit())
    has_failed.set()
    await asyncio.gather(other_consumer, return_exceptions=True)
    has_other_flushed.set()
    with pytest.raises(tierkv.IndeterminateError):
        await (older or asyncio.create_task(flush_after(has_other_flushed)))


async def test_a_flush_returns_after_a_replay_by_another_client(
    url: str, client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    commands = [("INCR", f"reassigned:{index}") for index in range(3)]
    request_ids = await fail_submits(client, batch_errors, commands)
    async with tierkv.AsyncClient(url) as other_client:
        for command, request_id in zip(commands, request_ids, strict=True):
            with pytest.raises(tierkv.IndeterminateError):
                await client.flush()
            assert await other_client.write(command, request_id=request_id) == 1
    await client.flush()


async def test_a_submit_that_fails_unsent_at_the_limit_is_remembered(
    url: str, batch_errors: list[Exception], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(batch_writer, "_MIN_FAILED_WRITE_LIMIT", 4)
    commands = [("HSET", "unsent", "name", index) for index in range(5)]
    request_ids = [tierkv.create_request_id() for _ in commands]
    batch_errors.append(redis.ConnectionError())
    async with tierkv.AsyncClient(url, retry_timeout=0, max_pending_writes=2) as client:
        for command, request_id in zip(commands, request_ids, strict=True):
            await client.submit(command, request_id=request_id)
            with pytest.raises(tierkv.IndeterminateError):
                await client.flush()
        for command, request_id in zip(commands, request_ids, strict=True):
            with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
                await client.write(("ERASE", "unsent"))
            await client.write(command, request_id=request_id)
        await client.write(("ERASE", "unsent"))


async def test_no_delete_overtakes_a_refused_submit(
    client: tierkv.AsyncClient, batch_errors: list[Exception]
) -> None:
    batch_errors.append(redis.ConnectionError())
    await asyncio.wait([await client.submit(("INCR", "stopping"))])
    with pytest.raises(tierkv.IndeterminateError):
        await client.submit(("SET", "stopped", 1), request_id=tierkv.create_request_id())
    with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
        await client.write(("ERASE", "stopped"))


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


async def test_no_delete_overtakes_a_submit_that_timed_out(
    url: str, sending_allowed: asyncio.Event
) -> None:
    command, request_id = ("SET", "timed out", 1), tierkv.create_request_id()
    async with tierkv.AsyncClient(url, max_pending_writes=1) as client:
        await client.submit(("INCR", "timed out:other"))
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(client.submit(command, request_id=request_id), 0.01)
        sending_allowed.set()
        with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
            await client.write(("ERASE", "timed out"))
        await client.submit(command, request_id=request_id)
        await client.flush()
        await client.write(("ERASE", "timed out"))
        assert await client.fetch([("EXISTS", "timed out")], timeout=30) == [0]


async def test_a_cancelled_submit_does_not_block_an_earlier_one(
    url: str, sending_allowed: asyncio.Event
) -> None:
    async with tierkv.AsyncClient(url, max_pending_writes=1) as client:
        await client.submit(("INCR", "waiting:other"))
        earlier, later = (
            asyncio.create_task(client.submit(command, request_id=tierkv.create_request_id()))
            for command in [("SET", "waiting", 1), ("ERASE", "waiting")]
        )
        await asyncio.sleep(0)
        later.cancel()
        await asyncio.wait([later])
        sending_allowed.set()
        await (await earlier)
        with pytest.raises(tierkv.IndeterminateError, match="was not sent"):
            await client.write(("SET", "waiting", 2))


def test_out_of_order_cancellations_are_sorted_once() -> None:
    write_count, comparison_count = 1000, 0

    class CountedSequence(int):
        def __lt__(self, other: int) -> bool:
            nonlocal comparison_count
            comparison_count += 1
            return super().__lt__(other)

    def create_position(index: int) -> Position:
        identity = (b"key", str(index))
        return Position(CountedSequence(index), identity, {b"key"}, index, True, None, False)

    failed_writes = FailedWrites(write_count)
    positions = [create_position(index) for index in range(write_count)]
    for position in reversed(positions):
        failed_writes.append_write(position)
    for _ in range(10):
        assert failed_writes.find_blockers([positions[3]]) == {positions[3]: positions[:3]}
    assert comparison_count < 5 * write_count


async def test_a_client_with_too_many_failed_submits_refuses_all_writes(
    url: str, batch_errors: list[Exception], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(batch_writer, "_MIN_FAILED_WRITE_LIMIT", 2)
    client = tierkv.AsyncClient(url, retry_timeout=0, max_pending_writes=1)
    batch_errors.append(redis.ConnectionError())
    for index in range(10):
        with suppress(tierkv.IndeterminateError):
            await client.submit(("SET", "overflow", index), request_id=tierkv.create_request_id())
    command = ("ERASE", "overflow:other")
    for call in (client.write(command), client.submit(command), client.flush()):
        with pytest.raises(RuntimeError, match="new client"):
            await call
    with pytest.raises(tierkv.IndeterminateError):
        await client.aclose()


@pytest.mark.parametrize(
    "message",
    [
        "Protocol error: invalid bulk length (the limit is 16384 bytes per request)",
        "internal error: the result was already taken",
        "unknown command after ONCE key request-id",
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

    async def refuse_first_handshake(connection: Any) -> None:
        if errors:
            raise errors.pop()
        await connection.on_connect()

    monkeypatch.setattr(pipeline_pool, "_initialize_connection", refuse_first_handshake)
    async with tierkv.AsyncClient(url) as client:
        for _ in range(2):
            await client.submit(("SET", "handshake", 1), request_id="set")
            await client.submit(("ERASE", "handshake"), request_id="erase")
            with suppress(redis.ResponseError):
                await client.flush()
        assert await client.fetch([("EXISTS", "handshake")], timeout=30) == [0]


async def test_a_cancelled_write_is_not_reported_as_applied(
    tmp_path: Path, batch_errors: list[Exception]
) -> None:
    command, erase = ("HSET", "card", "name", "value"), ("ERASE", "card")
    with run_cluster(tmp_path, flags=["--erasure-deadline=10s", "--gc-grace=1s"]) as cluster:
        async with tierkv.AsyncClient(f"redis://{HOST}:{cluster.proxy_ports[0]}") as client:
            batch_errors.append(OSError())
            await asyncio.gather(
                client.write(command, request_id="write"),
                client.submit(erase, request_id="erase"),
                client.flush(),
                return_exceptions=True,
            )

            async def repeat_until_erased(command: tierkv.Command, request_id: str) -> None:
                while True:
                    with suppress(redis.ResponseError):
                        await client.write(command, request_id=request_id)
                    await asyncio.sleep(0.2)

            with pytest.raises(tierkv.AlreadyAppliedError):
                await repeat_until_erased(erase, "erase")
            with pytest.raises(tierkv.IndeterminateError) as error:
                await repeat_until_erased(command, "write")
            assert str(error.value.__cause__).startswith("CANCELLED")
        with tierkv.Client.from_url(cluster.url) as other_client:
            with pytest.raises(tierkv.IndeterminateError):
                other_client.execute_once(*command, request_id="write")
            assert not other_client.redis.exists("card")

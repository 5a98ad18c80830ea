"""Sends queued writes in batches, and repeats each with its request ID until it has an outcome.

One batch is in flight at a time. A node can refuse a write and apply the next one, so two writes
of one key share a batch only if their order does not matter.
"""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import count, islice
from typing import Any

from tierkv.deletes import may_delete
from tierkv.errors import (
    AlreadyAppliedError,
    IndeterminateError,
    NotSentError,
    get_outcome_error,
    has_error_code,
    is_transient,
    is_write_result,
)
from tierkv.failed_writes import FailedWrites, Identity, Position, create_probe, parse_probe_reply
from tierkv.failure_reports import FailureReports, Task, get_calling_task
from tierkv.pipeline_pool import PipelinePool, yield_if_due
from tierkv.requests import BACKOFF, Command, get_name

_MAX_BATCH_WRITES = 4096
_MAX_BATCH_BYTES = 4 << 20
_MIN_FAILED_WRITE_LIMIT = 20_000
_INCREMENTS = {"INCR", "INCRBY", "DECR", "DECRBY", "HINCRBY"}
_EXPIRATIONS = {"EXPIRE", "PEXPIRE", "HEXPIRE", "HPEXPIRE"}
_KEY_RANGES = {
    **dict.fromkeys(["DEL", "UNLINK", "ERASE"], slice(1, None)),
    **dict.fromkeys(["MSET", "MSETNX"], slice(1, None, 2)),
}


@dataclass(frozen=True, slots=True)
class Submission:
    """The call of `submit` that queued a write."""

    task: Task | None
    has_stored_id: bool


@dataclass(eq=False, slots=True)
class _CapacityWaiter:
    keys: set[bytes]
    is_submit: bool
    follows_failure: bool = False


@dataclass(eq=False, slots=True)
class _Write(Position):
    request_id: str
    request: bytes
    reply_count: int
    future: "asyncio.Future[Any]"
    # None unless `flush` reports the write's failure.
    submission: Submission | None
    # A replay gives a submit without a stored ID a new one, so such a submit can precede the failed
    # writes in its stream. A delete waits for them all the same, because they could undo it.
    follows_failed_writes: bool
    attempt_count: int = 0
    first_failure_time: float | None = None
    is_finished: bool = False


def _get_commutation_class(commands: Sequence[Command], names: Sequence[str]) -> object:
    """Increments commute, also if each is followed by the same relative expiration."""
    if not all(name in _INCREMENTS or name in _EXPIRATIONS for name in names):
        return object()
    pairs = zip(commands, names, strict=True)
    return [None if name in _INCREMENTS else tuple(command) for command, name in pairs]


def _select_batch(queue: Sequence[_Write]) -> list[_Write]:
    """Return the writes that commute with every earlier queued write of their keys."""
    batch: list[_Write] = []
    batch_bytes = 0
    # None marks a key with a write that waits for a later batch.
    classes: dict[bytes, object] = {}
    for write in queue:
        own_class = write.commutation_class
        is_ready = all(classes.get(key, own_class) == own_class for key in write.keys)
        classes.update(dict.fromkeys(write.keys, own_class if is_ready else None))
        if is_ready:
            batch.append(write)
            batch_bytes += len(write.request)
            if len(batch) == _MAX_BATCH_WRITES or batch_bytes >= _MAX_BATCH_BYTES:
                break
    return batch


class BatchWriter:
    def __init__(self, pool: PipelinePool, retry_timeout: float, max_pending_writes: int) -> None:
        self._pool = pool
        self._retry_timeout = retry_timeout
        self._capacity = asyncio.Semaphore(max_pending_writes)
        self._queue: list[_Write] = []
        self._sender: asyncio.Task[None] | None = None
        self._batch_finished = asyncio.Event()
        self._reports = FailureReports()
        self._sequences = count()
        self._failed_writes = FailedWrites(max(2 * max_pending_writes, _MIN_FAILED_WRITE_LIMIT))
        # An ordered set.
        self._capacity_waiters: dict[_CapacityWaiter, None] = {}
        self._is_restart_requested = False
        self._is_closed = False

    async def add_write(
        self, commands: Sequence[Command], request_id: str, submission: Submission | None
    ) -> "asyncio.Future[Any]":
        """Queue one command or one transaction, after waiting for capacity."""
        names = [get_name(command) for command in commands]
        if not names or {"MULTI", "EXEC", "DISCARD", "ONCE"}.intersection(names):
            raise ValueError("commands must be one or more data commands")
        keys = {
            bytes(self._pool.encoder.encode(key))
            for command, name in zip(commands, names, strict=True)
            for key in command[_KEY_RANGES.get(name, slice(1, 2))]
        }
        once = ("ONCE", commands[0][1], request_id)
        frames: list[Command] = [(*once, *commands[0])]
        if len(commands) > 1:
            frames = [("MULTI",), once, *commands, ("EXEC",)]
        request = self._pool.pack_commands(frames)
        commutation_class = _get_commutation_class(commands, names)
        await self._acquire_capacity(request_id, _CapacityWaiter(keys, submission is not None))
        is_delete = any(map(may_delete, commands))
        is_replayed = submission is not None and submission.has_stored_id
        future = asyncio.get_running_loop().create_future()
        self._queue.append(
            _Write(
                next(self._sequences),
                (bytes(self._pool.encoder.encode(commands[0][1])), request_id),
                keys,
                commutation_class,
                is_replayed,
                submission.task if submission else None,
                is_delete,
                request_id,
                request,
                len(frames),
                future,
                submission,
                submission is None or is_replayed or is_delete,
            )
        )
        self._start_sender()
        await yield_if_due(len(self._queue))
        return future

    async def flush(self, task: Task | None) -> None:
        """Wait for the outcome of each write that is queued now, and raise any unreported error."""
        self._reports.register_flush(task)
        await self._wait_for_queued_writes()
        self._reports.raise_for_flush(task)

    async def close(self) -> None:
        """Finish the writes that are queued or wait for capacity, and raise any unreported error.

        If the call is cancelled, writes that have no outcome yet get `IndeterminateError`.
        """
        try:
            while self._queue or self._capacity_waiters:
                await self._wait_for_queued_writes()
                await asyncio.sleep(0)
        finally:
            self._is_closed = True
            if self._sender is not None:
                self._sender.cancel()
            for write in self._queue:
                self._finish_write(write, IndeterminateError(write.request_id))
            self._remove_finished_writes()
            if self._sender is not None:
                await asyncio.wait([self._sender])
            await self._pool.close()
        self._reports.raise_for_close(get_calling_task())

    async def _acquire_capacity(self, request_id: str, waiter: _CapacityWaiter) -> None:
        """Wait for capacity, and raise if the write would overtake one that must be repeated."""
        self._capacity_waiters[waiter] = None
        try:
            await self._capacity.acquire()
        finally:
            del self._capacity_waiters[waiter]
        # A `flush` can have reported a failure during the wait.
        is_withheld = waiter.is_submit and self._reports.is_replay_pending()
        if self._is_closed or waiter.follows_failure or is_withheld:
            self._capacity.release()
            raise (
                RuntimeError("the client is closed")
                if self._is_closed
                else NotSentError(request_id)
            )

    async def _wait_for_queued_writes(self) -> None:
        for write in list(self._queue):
            while not write.is_finished:
                self._start_sender()
                await self._batch_finished.wait()

    def _start_sender(self) -> None:
        # A running sender can be cancelled already.
        self._is_restart_requested = self._sender is not None and not self._sender.done()
        if self._queue and not self._is_closed and not self._is_restart_requested:
            self._sender = asyncio.create_task(self._send_queue())
            self._sender.add_done_callback(self._restart_cancelled_sender)

    def _restart_cancelled_sender(self, sender: Task) -> None:
        """`asyncio.run` cancels all tasks at its end, and their cleanup can still wait for writes."""
        if sender.cancelled():
            self._remove_finished_writes()
            if self._is_restart_requested:
                self._start_sender()

    async def _send_queue(self) -> None:
        failure_count = 0
        self._remove_finished_writes()
        while self._queue:
            batch = _select_batch(self._queue)
            if admitted := await self._admit_writes(batch):
                await self._send_batch(admitted)
            self._remove_finished_writes()
            if any(write.is_finished for write in batch):
                failure_count = 0
            else:
                await asyncio.sleep(BACKOFF.compute(failure_count))
                failure_count = min(failure_count + 1, 16)

    async def _run_pipeline(self, request: bytes, reply_count: int) -> list[Any]:
        """Return the replies. The pipeline's error stands for each one that has not arrived."""
        replies: list[Any] = []
        try:
            await self._pool.run_pipeline(request, reply_count, replies)
        except Exception as error:
            replies += [error] * (reply_count - len(replies))
        return replies

    async def _probe_writes(
        self, blockers: dict[Position, list[Position]]
    ) -> dict[Identity, bool | Exception]:
        """Return whether each write and each of its blockers has run, and forget such blockers."""
        is_cancelling = {write.identity: False for write in blockers}
        for blocker in set().union(*blockers.values()):
            is_cancelling.setdefault(blocker.identity, not blocker.is_replayed)
        probes = [create_probe(key, is_cancelling=value) for key, value in is_cancelling.items()]
        replies = await self._run_pipeline(self._pool.pack_commands(probes), len(probes))
        results = dict(zip(is_cancelling, map(parse_probe_reply, replies), strict=True))
        for identity, result in results.items():
            if result is True:
                self._failed_writes.remove_write(identity)
        return results

    async def _admit_writes(self, batch: Sequence[_Write]) -> list[_Write]:
        """Return the writes that overtake no failed one. The others fail, or stay queued."""
        undecided = [write for write in batch if write.follows_failed_writes]
        withheld: dict[_Write, Exception | None] = {}
        while blockers := self._failed_writes.find_blockers(undecided):
            results = await self._probe_writes(blockers)
            # A repeat of a write that has run changes nothing.
            undecided = [
                write
                for write in undecided
                if write in blockers and results[write.identity] is not True
            ]
            for write in undecided:
                own_results = [results[other.identity] for other in (write, *blockers[write])]
                cause = next((item for item in own_results if isinstance(item, Exception)), None)
                if cause is not None or False in own_results[1:]:
                    withheld[write] = cause
            undecided = [write for write in undecided if write not in withheld]
        failures: list[tuple[_Write, Exception]] = []
        for write, cause in withheld.items():
            is_retried = cause is not None and is_transient(cause)
            if not is_retried or self._record_failure(write) >= self._retry_timeout:
                failures.append((write, NotSentError(write.request_id)))
                failures[-1][1].__cause__ = cause
        if failures:
            self._fail_writes(failures, is_withheld=True)
        return [write for write in batch if write not in withheld and not write.is_finished]

    async def _send_batch(self, batch: Sequence[_Write]) -> None:
        for write in batch:
            write.attempt_count += 1
        request = b"".join(write.request for write in batch)
        replies = await self._run_pipeline(request, sum(write.reply_count for write in batch))
        remaining_replies = iter(replies)
        failures: list[tuple[_Write, Exception]] = []
        for write_count, write in enumerate(batch, 1):
            await yield_if_due(write_count)
            own_replies = list(islice(remaining_replies, write.reply_count))
            errors = (reply for reply in own_replies if isinstance(reply, Exception))
            result = next(errors, own_replies[-1])
            if isinstance(result, Exception):
                if is_transient(result) and self._record_failure(write) < self._retry_timeout:
                    continue
                is_repeat = write.attempt_count > 1
                result = get_outcome_error(result, write.request_id, is_repeat=is_repeat) or result
                if write.is_replayed and str(result).endswith("; split it"):
                    result = await self._record_refusal(write, result)
                if not is_write_result(result):
                    failures.append((write, result))
                    continue
                if write.is_replayed:
                    self._failed_writes.record_rejection(write.identity)
            self._failed_writes.remove_write(write.identity)
            self._finish_write(write, result)
        if failures:
            self._fail_writes(failures)

    async def _record_refusal(self, write: _Write, refusal: Exception) -> Exception:
        """Keep a replay from applying `write`. A node of an earlier release has not recorded its ID."""
        probe = self._pool.pack_commands([create_probe(write.identity, is_cancelling=True)])
        [reply] = await self._run_pipeline(probe, 1)
        return refusal if parse_probe_reply(reply) is True else IndeterminateError(write.request_id)

    def _fail_writes(
        self, failures: list[tuple[_Write, Exception]], *, is_withheld: bool = False
    ) -> None:
        """Finish writes that have no result, and all queued writes of their keys.

        `is_withheld` says that they would overtake a failed write. Such failures stop no `submit`
        if they are remembered, because another consumer must reach that write in its replay.
        """
        is_remembered = is_withheld and not self._failed_writes.is_full()
        uncertain_keys: set[bytes] = set()
        for write, error in failures:
            uncertain_keys |= write.keys
            self._finish_write(write, error, is_remembered=is_remembered)
        # The caller repeats such a write, so later writes of its keys must not run first.
        first_sequence = min(self._failed_writes.get_sequence(write) for write, _ in failures)
        for write in self._queue:
            is_later = self._failed_writes.get_sequence(write) >= first_sequence
            if not write.is_finished and is_later and write.keys & uncertain_keys:
                uncertain_keys |= write.keys
                failures.append((write, IndeterminateError(write.request_id)))
                self._finish_write(*failures[-1], is_remembered=is_remembered)
        is_replay_pending = self._reports.is_replay_pending()
        for waiter in self._capacity_waiters:
            if waiter.keys & uncertain_keys or (waiter.is_submit and is_replay_pending):
                uncertain_keys |= waiter.keys
                waiter.follows_failure = True
        self._remember_failures(failures, is_withheld)

    def _remember_failures(
        self, failures: Sequence[tuple[_Write, Exception]], is_withheld: bool
    ) -> None:
        positions: list[Position] = []
        is_full = self._failed_writes.is_full()
        for write, error in failures:
            # No repeat can apply a write whose ID has expired.
            if has_error_code(error.__cause__ or error, ["EXPIREDID"]):
                self._failed_writes.remove_write(write.identity)
            elif write.attempt_count > 0 or not is_full:
                is_unsent = is_withheld and write.attempt_count == 0
                positions.append(write.copy_position(is_withheld=is_unsent))
        self._failed_writes.add_writes(positions)

    def _record_failure(self, write: _Write) -> float:
        """Return the seconds since the first failure of `write`."""
        now = time.monotonic()
        if write.first_failure_time is None:
            write.first_failure_time = now
        return now - write.first_failure_time

    def _finish_write(self, write: _Write, result: Any, *, is_remembered: bool = False) -> None:
        if write.is_finished:
            return
        write.is_finished = True
        if write.submission is not None:
            stops_submits = not (is_remembered and write.is_replayed)
            for reply in result if isinstance(result, list) else [result]:
                if isinstance(reply, Exception) and not isinstance(reply, AlreadyAppliedError):
                    self._reports.record_failure(write.submission.task, reply, stops_submits)
        self._capacity.release()
        if write.future.cancelled():
            return
        if isinstance(result, Exception):
            write.future.set_exception(result)
            # Keeps asyncio from logging the error if the caller relies on `flush`.
            write.future.exception()
        else:
            write.future.set_result(result)

    def _remove_finished_writes(self) -> None:
        self._queue = [write for write in self._queue if not write.is_finished]
        self._batch_finished.set()
        self._batch_finished.clear()

"""Sends queued writes in batches, and repeats each with its request ID until it has an outcome.

One batch is in flight at a time. A node can refuse a write and apply the next one, so two writes
of one key share a batch only if their order does not matter.
"""

import asyncio
import time
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any

from tierkv.errors import (
    AlreadyAppliedError,
    IndeterminateError,
    NotSentError,
    get_outcome_error,
    is_transient,
    is_write_result,
)
from tierkv.failure_reports import FailureReports, Task
from tierkv.pipeline_pool import PipelinePool, yield_if_due
from tierkv.requests import BACKOFF, Command, get_name

_MAX_BATCH_WRITES = 4096
_MAX_BATCH_BYTES = 4 << 20
_INCREMENTS = {"INCR", "INCRBY", "DECR", "DECRBY", "HINCRBY"}
_EXPIRATIONS = {"EXPIRE", "PEXPIRE", "HEXPIRE", "HPEXPIRE"}
_KEY_RANGES = {
    **dict.fromkeys(["DEL", "UNLINK", "ERASE"], slice(1, None)),
    **dict.fromkeys(["MSET", "MSETNX"], slice(1, None, 2)),
}


@dataclass(slots=True)
class _Write:
    request_id: str
    request: bytes
    reply_count: int
    keys: set[bytes]
    # Writes with equal values commute.
    commutation_class: object
    future: "asyncio.Future[Any]"
    # None unless `flush` reports the write's failure.
    submitter: Task | None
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
        # The request IDs of submitted writes that must be repeated, by key.
        self._unresolved_ids: dict[bytes, set[str]] = {}
        self._unresolved_total = 0
        self._capacity_waiter_count = 0
        self._is_closed = False

    async def add_write(
        self, commands: Sequence[Command], request_id: str, is_reported_by_flush: bool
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
        await self._acquire_capacity(request_id, keys, is_reported_by_flush)
        future = asyncio.get_running_loop().create_future()
        self._queue.append(
            _Write(
                request_id,
                request,
                len(frames),
                keys,
                commutation_class,
                future,
                self._reports.register_submit() if is_reported_by_flush else None,
            )
        )
        self._start_sender()
        await yield_if_due(len(self._queue))
        return future

    async def flush(self) -> None:
        """Wait for the outcome of each write that is queued now, and raise any unreported error."""
        self._reports.register_flush()
        await self._wait_for_queued_writes()
        self._reports.raise_for_flush()

    async def close(self) -> None:
        """Finish the writes that are queued or wait for capacity, and raise any unreported error.

        If the call is cancelled, writes that have no outcome yet get `IndeterminateError`.
        """
        try:
            while self._queue or self._capacity_waiter_count:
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
        self._reports.raise_for_close()

    async def _acquire_capacity(self, request_id: str, keys: set[bytes], is_submit: bool) -> None:
        """Wait for capacity, and raise if the write would overtake one that must be repeated."""
        earlier_unresolved_total = self._unresolved_total
        self._capacity_waiter_count += 1
        try:
            await self._capacity.acquire()
        finally:
            self._capacity_waiter_count -= 1
        # A `flush` can have reported a failure during the wait.
        is_replay_pending = (
            self._unresolved_total > earlier_unresolved_total or self._reports.is_replay_pending()
        )
        is_withheld = is_replay_pending and (
            is_submit
            or any((ids := self._unresolved_ids.get(key)) and request_id not in ids for key in keys)
        )
        if self._is_closed or is_withheld:
            self._capacity.release()
            raise (
                RuntimeError("the client is closed")
                if self._is_closed
                else NotSentError(request_id)
            )

    async def _wait_for_queued_writes(self) -> None:
        for write in list(self._queue):
            while not write.is_finished:
                await self._batch_finished.wait()

    def _start_sender(self) -> None:
        if self._queue and not self._is_closed and (self._sender is None or self._sender.done()):
            self._sender = asyncio.create_task(self._send_queue())
            self._sender.add_done_callback(self._restart_cancelled_sender)

    def _restart_cancelled_sender(self, sender: Task) -> None:
        """`asyncio.run` cancels all tasks at its end, and their cleanup can still wait for writes."""
        if sender.cancelled():
            self._start_sender()

    async def _send_queue(self) -> None:
        failure_count = 0
        self._remove_finished_writes()
        while self._queue:
            batch = _select_batch(self._queue)
            await self._send_batch(batch)
            self._remove_finished_writes()
            if any(write.is_finished for write in batch):
                failure_count = 0
            else:
                await asyncio.sleep(BACKOFF.compute(failure_count))
                failure_count = min(failure_count + 1, 16)

    async def _send_batch(self, batch: Sequence[_Write]) -> None:
        replies: list[Any] = []
        reply_count = sum(write.reply_count for write in batch)
        request = b"".join(write.request for write in batch)
        for write in batch:
            write.attempt_count += 1
        try:
            await self._pool.run_pipeline(request, reply_count, replies)
        except Exception as error:
            replies += [error] * (reply_count - len(replies))

        remaining_replies = iter(replies)
        uncertain_keys: set[bytes] = set()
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
                if not is_write_result(result):
                    uncertain_keys |= write.keys
            self._finish_write(write, result)

        # The caller repeats a write without a result, so later writes of its keys must not run first.
        for write in self._queue if uncertain_keys else ():
            if not write.is_finished and write.keys & uncertain_keys:
                uncertain_keys |= write.keys
                self._finish_write(write, IndeterminateError(write.request_id))

    def _record_failure(self, write: _Write) -> float:
        """Return the seconds since the first failure of `write`."""
        now = time.monotonic()
        if write.first_failure_time is None:
            write.first_failure_time = now
        return now - write.first_failure_time

    def _finish_write(self, write: _Write, result: Any) -> None:
        if write.is_finished:
            return
        write.is_finished = True
        self._capacity.release()
        self._update_unresolved_ids(write, result)
        if write.submitter is not None:
            self._record_errors(write.submitter, result if isinstance(result, list) else [result])
        if write.future.cancelled():
            return
        if isinstance(result, Exception):
            write.future.set_exception(result)
            # Keeps asyncio from logging the error if the caller relies on `flush`.
            write.future.exception()
        else:
            write.future.set_result(result)

    def _update_unresolved_ids(self, write: _Write, result: Any) -> None:
        if not isinstance(result, Exception) or is_write_result(result):
            for key in self._unresolved_ids.keys() & write.keys:
                self._unresolved_ids[key].discard(write.request_id)
        elif write.submitter is not None:
            if not self._reports.has_unreported_replay():
                self._unresolved_ids.clear()
            self._unresolved_total += 1
            for key in write.keys:
                self._unresolved_ids.setdefault(key, set()).add(write.request_id)

    def _record_errors(self, submitter: Task, replies: Sequence[Any]) -> None:
        for reply in replies:
            if isinstance(reply, Exception) and not isinstance(reply, AlreadyAppliedError):
                self._reports.record_failure(submitter, reply)

    def _remove_finished_writes(self) -> None:
        self._queue = [write for write in self._queue if not write.is_finished]
        self._batch_finished.set()
        self._batch_finished.clear()

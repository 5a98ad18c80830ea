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

from tierkv.errors import AlreadyAppliedError, IndeterminateError, get_outcome_error, is_transient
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
    is_reported_by_flush: bool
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
        self._unreported_error: Exception | None = None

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
        await self._capacity.acquire()
        if is_reported_by_flush and isinstance(self._unreported_error, IndeterminateError):
            # The caller will repeat that write, which must not run after this one.
            self._capacity.release()
            raise self._unreported_error
        future = asyncio.get_running_loop().create_future()
        self._queue.append(
            _Write(
                request_id,
                request,
                len(frames),
                keys,
                commutation_class,
                future,
                is_reported_by_flush,
            )
        )
        if self._sender is None or self._sender.done():
            self._sender = asyncio.create_task(self._send_queue())
        await yield_if_due(len(self._queue))
        return future

    async def flush(self) -> None:
        """Wait for the outcome of each write that is queued now, and raise any unreported error."""
        for write in list(self._queue):
            while not write.is_finished:
                await self._batch_finished.wait()
        error, self._unreported_error = self._unreported_error, None
        if error is not None:
            raise error

    async def close(self) -> None:
        """Stop sending. Writes that have no outcome yet get `IndeterminateError`."""
        if self._sender is not None:
            self._sender.cancel()
            await asyncio.wait([self._sender])
        self._remove_finished_writes()
        for write in self._queue:
            self._finish_write(write, IndeterminateError(write.request_id))
        self._remove_finished_writes()
        await self._pool.close()

    async def _send_queue(self) -> None:
        failure_count = 0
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
                result = get_outcome_error(result, write.request_id) or result
            if isinstance(result, IndeterminateError):
                uncertain_keys |= write.keys
            self._finish_write(write, result)

        # The caller repeats an indeterminate write, so later writes of its keys must not run first.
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
        write.is_finished = True
        self._capacity.release()
        if write.is_reported_by_flush:
            self._record_errors(result if isinstance(result, list) else [result])
        if write.future.cancelled():
            return
        if isinstance(result, Exception):
            write.future.set_exception(result)
            # Keeps asyncio from logging the error if the caller relies on `flush`.
            write.future.exception()
        else:
            write.future.set_result(result)

    def _record_errors(self, replies: Sequence[Any]) -> None:
        """Keep the first `IndeterminateError`, or else the latest other error."""
        for reply in replies:
            is_error = isinstance(reply, Exception) and not isinstance(reply, AlreadyAppliedError)
            if is_error and not isinstance(self._unreported_error, IndeterminateError):
                self._unreported_error = reply

    def _remove_finished_writes(self) -> None:
        self._queue = [write for write in self._queue if not write.is_finished]
        self._batch_finished.set()
        self._batch_finished.clear()

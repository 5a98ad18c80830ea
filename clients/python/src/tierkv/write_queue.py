"""Sends queued writes in batches, and repeats each with its request ID until it has an outcome.

One batch is in flight at a time. A node can refuse a write and apply the next one, so two writes
of one key share a batch only if their order does not matter. A script may use keys that it does
not declare, so it counts as a write of its whole slot.
"""

import asyncio
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

from redis.crc import key_slot

from tierkv.command_table import SCRIPT_COMMANDS, list_keys
from tierkv.errors import (
    AlreadyAppliedError,
    ErasedError,
    ExpiredRequestIdError,
    IndeterminateError,
    NotSentError,
    UsedRequestIdError,
    WriterFailedError,
    convert_applied_elements,
    get_outcome_error,
    has_error_code,
    is_transient,
    is_write_result,
)
from tierkv.pipeline_pool import PipelinePool, yield_if_due
from tierkv.requests import BACKOFF, Command, get_name, resolve_request_id

_MAX_BATCH_WRITES = 4096
_MAX_BATCH_BYTES = 4 << 20
_INCREMENTS = {"INCR", "INCRBY", "DECR", "DECRBY", "HINCRBY"}
_EXPIRATIONS = {"EXPIRE", "PEXPIRE", "HEXPIRE", "HPEXPIRE"}


@dataclass(eq=False, slots=True)
class _Write:
    keys: set[bytes]
    slot: int
    has_script: bool
    # Writes with equal values commute.
    commutation_class: object
    request_id: str
    request: bytes
    reply_count: int
    future: "asyncio.Future[Any]"
    # The caller learns the outcome from `flush`.
    is_submitted: bool
    # The request ID is the caller's own, so an earlier call may have run.
    may_have_run: bool
    has_capacity: bool = False
    attempt_count: int = 0
    first_failure_time: float | None = None
    is_finished: bool = False


@dataclass(slots=True)
class _SlotUses:
    """The slots of some writes, which later writes must follow if either has a script."""

    slots: set[int] = field(default_factory=set)
    script_slots: set[int] = field(default_factory=set)

    def add_write(self, write: _Write) -> None:
        self.slots.add(write.slot)
        if write.has_script:
            self.script_slots.add(write.slot)

    def has_conflict(self, write: _Write) -> bool:
        return write.slot in (self.slots if write.has_script else self.script_slots)


def _get_commutation_class(commands: Sequence[Command], names: Sequence[str]) -> object:
    """Increments commute, also if each is followed by the same relative expiration."""
    if not all(name in _INCREMENTS or name in _EXPIRATIONS for name in names):
        return object()
    pairs = zip(commands, names, strict=True)
    return [None if name in _INCREMENTS else tuple(command) for command, name in pairs]


def _find_error(replies: Sequence[Any]) -> Exception | None:
    """Return the first error. One that only stands for a reply which was not kept comes last."""
    errors = [reply for reply in replies if isinstance(reply, Exception)]
    return min(errors, key=lambda error: isinstance(error, AlreadyAppliedError), default=None)


def _select_batch(queue: Sequence[_Write]) -> list[_Write]:
    """Return the writes that commute with every earlier queued write of their keys."""
    batch: list[_Write] = []
    batch_bytes = 0
    # None marks a key with a write that waits for a later batch.
    classes: dict[bytes, object] = {}
    slot_uses = _SlotUses()
    for write in queue:
        own_class = write.commutation_class
        is_ready = all(classes.get(key, own_class) == own_class for key in write.keys)
        is_ready &= not slot_uses.has_conflict(write)
        slot_uses.add_write(write)
        classes.update(dict.fromkeys(write.keys, own_class if is_ready else None))
        if is_ready:
            batch.append(write)
            batch_bytes += len(write.request)
            if len(batch) == _MAX_BATCH_WRITES or batch_bytes >= _MAX_BATCH_BYTES:
                break
    return batch


class WriteQueue:
    """The first submitted write that fails ends all others, and the queue accepts no more."""

    def __init__(
        self,
        pool: PipelinePool,
        retry_timeout: float,
        max_pending_writes: int,
        skip_used_ids: bool,
    ) -> None:
        self._pool = pool
        self._retry_timeout = retry_timeout
        self._capacity = asyncio.Semaphore(max_pending_writes)
        self._admission_lock = asyncio.Lock()
        self._skipped_errors: tuple[type[Exception], ...] = (AlreadyAppliedError,)
        if skip_used_ids:
            self._skipped_errors += (UsedRequestIdError,)
        self._queue: list[_Write] = []
        # An ordered set of the writes that wait for capacity.
        self._waiting_writes: dict[_Write, None] = {}
        self._sender: asyncio.Task[None] | None = None
        self._batch_finished = asyncio.Event()
        self._is_restart_requested = False
        self._is_closed = False
        # The request ID and the error of the first submitted write that failed.
        self._failure: tuple[str, Exception] | None = None
        self.has_flush_raised = False
        self.erased_count = 0

    async def add_write(
        self, commands: Sequence[Command], request_id: str | None, *, is_submitted: bool
    ) -> "asyncio.Future[Any]":
        """Queue one command or one transaction, after waiting for capacity."""
        if self._is_closed:
            raise RuntimeError("the client or writer is closed")
        if self.has_flush_raised:
            # With an `IndeterminateError`, a loop that replays on this queue would never end.
            raise RuntimeError("a submit has failed; replay with a new writer from create_writer")
        if self._failure:
            raise NotSentError(resolve_request_id(request_id))
        write = self._create_write(commands, request_id, is_submitted)
        await self._acquire_capacity(write)
        self._queue.append(write)
        self._start_sender()
        await yield_if_due(len(self._queue))
        return write.future

    async def flush(self) -> None:
        await self._wait_for_writes()
        if self._failure:
            self.has_flush_raised = True
            request_id, cause = self._failure
            raise WriterFailedError(request_id) from cause

    async def close(self) -> None:
        """Finish all writes. If the call is cancelled, the rest get `IndeterminateError`."""
        self._is_closed = True
        try:
            await self._wait_for_writes()
        finally:
            self._abandon_writes(self._list_writes())
            if self._sender is not None:
                self._sender.cancel()
                await asyncio.wait([self._sender])
            await self._pool.close()

    def _create_write(
        self, commands: Sequence[Command], own_id: str | None, is_submitted: bool
    ) -> _Write:
        request_id = resolve_request_id(own_id)
        names = [get_name(command) for command in commands]
        if not names or {"MULTI", "EXEC", "DISCARD", "ONCE"}.intersection(names):
            raise ValueError("commands must be one or more data commands")
        encode_argument = self._pool.encoder.encode
        keys = [bytes(encode_argument(key)) for command in commands for key in list_keys(command)]
        once = ("ONCE", keys[0], request_id)
        frames: list[Command] = [(*once, *commands[0])]
        if len(commands) > 1:
            frames = [("MULTI",), once, *commands, ("EXEC",)]
        request = self._pool.pack_commands(frames)
        commutation_class = _get_commutation_class(commands, names)
        future = asyncio.get_running_loop().create_future()
        return _Write(
            set(keys),
            key_slot(keys[0]),
            not SCRIPT_COMMANDS.isdisjoint(names),
            commutation_class,
            request_id,
            request,
            len(frames),
            future,
            is_submitted,
            own_id is not None,
        )

    async def _acquire_capacity(self, write: _Write) -> None:
        self._waiting_writes[write] = None
        try:
            # The semaphore of early Python 3.10 releases lets a new task pass a waiting one.
            async with self._admission_lock:
                await self._capacity.acquire()
        except asyncio.CancelledError:
            # The stream's replay repeats a cancelled submit, so no later write may run first.
            self._abandon_writes([write])
            raise
        finally:
            del self._waiting_writes[write]
        if write.is_finished:
            self._capacity.release()
            raise NotSentError(write.request_id)
        write.has_capacity = True

    def _list_writes(self) -> list[_Write]:
        return [*self._queue, *self._waiting_writes]

    async def _wait_for_writes(self) -> None:
        for write in self._list_writes():
            while not write.is_finished:
                self._start_sender()
                await self._batch_finished.wait()

    def _start_sender(self) -> None:
        # A running sender can be cancelled already.
        self._is_restart_requested = self._sender is not None and not self._sender.done()
        if self._queue and not self._is_restart_requested:
            self._sender = asyncio.create_task(self._send_queue())
            self._sender.add_done_callback(self._restart_cancelled_sender)

    def _restart_cancelled_sender(self, sender: "asyncio.Task[None]") -> None:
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
            await self._send_batch(batch)
            self._remove_finished_writes()
            if any(write.is_finished for write in batch):
                failure_count = 0
            else:
                await asyncio.sleep(BACKOFF.compute(failure_count))
                failure_count = min(failure_count + 1, 16)
                self._remove_finished_writes()

    async def _send_batch(self, batch: Sequence[_Write]) -> None:
        for write in batch:
            write.attempt_count += 1
        request = b"".join(write.request for write in batch)
        reply_count = sum(write.reply_count for write in batch)
        replies: list[Any] = []
        await self._pool.collect_replies(request, reply_count, replies)
        remaining_replies = iter(replies)
        failures: dict[_Write, Exception] = {}
        unserved_count = 0
        for write_count, write in enumerate(batch, 1):
            await yield_if_due(write_count)
            own_replies = list(islice(remaining_replies, write.reply_count))
            result = _find_error(own_replies) or own_replies[-1]
            if isinstance(result, Exception):
                unserved_count += has_error_code(result, ["UNAVAILABLE", "INDETERMINATE"])
                if is_transient(result) and self._record_failure(write) < self._retry_timeout:
                    continue
                outcome = get_outcome_error(
                    result,
                    write.request_id,
                    is_repeat=write.attempt_count > 1,
                    is_own_id=write.may_have_run,
                )
                result = outcome or result
                # No repeat can apply a write whose ID has expired.
                if not is_write_result(result) and not isinstance(result, ExpiredRequestIdError):
                    failures[write] = result
                    continue
            elif write.reply_count > 1 and isinstance(result, list):
                result = convert_applied_elements(result)
            self._finish_write(write, result)
        for write, error in failures.items():
            self._finish_write(write, error)
        if failures:
            self._abandon_writes(self._list_dependent_writes(failures))
        if unserved_count == len(batch):
            await self._pool.leave_node()

    def _list_dependent_writes(self, failed_writes: Iterable[_Write]) -> list[_Write]:
        """Return the writes that must not run before the caller has repeated `failed_writes`."""
        keys: set[bytes] = set()
        slot_uses = _SlotUses()
        for write in failed_writes:
            keys |= write.keys
            slot_uses.add_write(write)
        dependent_writes = []
        for write in self._list_writes():
            if not write.is_finished and (write.keys & keys or slot_uses.has_conflict(write)):
                keys |= write.keys
                slot_uses.add_write(write)
                dependent_writes.append(write)
        return dependent_writes

    def _abandon_writes(self, writes: Iterable[_Write]) -> None:
        for write in writes:
            error_class = IndeterminateError if write.attempt_count else NotSentError
            self._finish_write(write, error_class(write.request_id))
        self._notify_waiters()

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
        if write.has_capacity:
            self._capacity.release()
        # With several keys, the refusal has also discarded the writes and deletes of the others.
        has_one_key = len(write.keys) == 1 and not write.has_script
        is_only_key_erased = isinstance(result, ErasedError) and has_one_key
        self.erased_count += is_only_key_erased
        if write.is_submitted and not self._failure and not is_only_key_erased:
            error = _find_error(result if isinstance(result, list) else [result])
            if error and not isinstance(error, self._skipped_errors):
                self._failure = write.request_id, error
        if write.future.cancelled():
            return
        if isinstance(result, Exception):
            write.future.set_exception(result)
            # Keeps asyncio from logging the error if the caller relies on `flush`.
            write.future.exception()
        else:
            write.future.set_result(result)

    def _remove_finished_writes(self) -> None:
        if self._failure:
            self._abandon_writes(self._list_writes())
        self._queue = [write for write in self._queue if not write.is_finished]
        self._notify_waiters()

    def _notify_waiters(self) -> None:
        self._batch_finished.set()
        self._batch_finished.clear()

"""Sends queued writes in batches, and repeats each with its request ID until it has an outcome.

One batch is in flight at a time. A node can refuse a write and apply the next one, so two writes
of one key share a batch only if their order does not matter.
"""

import asyncio
import time
from collections.abc import Iterable, Sequence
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
from tierkv.failed_writes import (
    FailedWrites,
    Identity,
    Position,
    create_probe,
    get_cancellation_marker,
    parse_probe_reply,
    resolve_applied_reply,
)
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
        self._has_overflowed = False
        # The pool has one connection, and `flush` sends probes beside the sender.
        self._pipeline_lock = asyncio.Lock()

    def create_submission(self, *, has_stored_id: bool) -> Submission:
        """Must be called in the task and the context of the caller of `submit`."""
        task = get_calling_task()
        self._reports.register_submit(task)
        return Submission(task, has_stored_id)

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
        is_delete = any(map(may_delete, commands))
        is_replayed = submission is not None and submission.has_stored_id
        write = _Write(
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
            asyncio.get_running_loop().create_future(),
            submission,
            submission is None or is_replayed or is_delete,
        )
        waiter, is_admitted = _CapacityWaiter(keys, submission is not None), False
        try:
            is_admitted = await self._acquire_capacity(waiter)
        finally:
            # The stream's replay repeats a refused or cancelled submit too.
            if is_replayed and not is_admitted:
                self._remember_unqueued_write(write)
        if not is_admitted:
            error = NotSentError(request_id)
            if submission is not None:
                self._reports.record_refusal(submission.task, error)
            raise error
        self._queue.append(write)
        self._start_sender()
        await yield_if_due(len(self._queue))
        return write.future

    async def flush(self, task: Task | None) -> None:
        """Wait for the outcome of each write that is queued now, and raise any unreported error."""
        self._reports.register_flush(task)
        await self._wait_for_queued_writes()
        self._check_overflow()
        self._reports.raise_for_flush(task)
        if is_covered := self._reports.get_submitter_filter(task):
            failed_writes = self._failed_writes.list_replayed_writes()
            await self._check_writes_have_run(
                task, [write.identity for write in failed_writes if is_covered(write.task)]
            )
        self._reports.record_flush_result(task, has_raised=False)

    async def _check_writes_have_run(self, task: Task | None, identities: list[Identity]) -> None:
        """Raise for the `flush` of `task`, unless some process has replayed all of `identities`."""
        remaining = iter(identities)
        # The first probe usually decides.
        chunk_size = 1
        while chunk := list(islice(remaining, chunk_size)):
            results = {} if self._is_closed else await self._run_probes(chunk, is_cancelling=False)
            for identity in chunk:
                if results.get(identity) is not True:
                    self._reports.record_flush_result(task, has_raised=True)
                    raise IndeterminateError(identity[1])
                self._failed_writes.remove_write(identity)
            chunk_size = _MAX_BATCH_WRITES

    def _check_overflow(self) -> None:
        """A write that is not remembered could be overtaken, so an overflow is permanent."""
        self._has_overflowed |= self._failed_writes.is_overflowing()
        if self._has_overflowed:
            raise RuntimeError("too many failed submits await a replay; replay with a new client")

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

    async def _acquire_capacity(self, waiter: _CapacityWaiter) -> bool:
        """Wait for capacity. Return False if the write would overtake one that must be repeated."""
        self._capacity_waiters[waiter] = None
        try:
            await self._capacity.acquire()
        finally:
            del self._capacity_waiters[waiter]
        is_admitted = False
        try:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            self._check_overflow()
            # A `flush` can have reported a failure during the wait.
            is_withheld = waiter.is_submit and self._reports.is_replay_pending()
            is_admitted = not (waiter.follows_failure or is_withheld)
            return is_admitted
        finally:
            if not is_admitted:
                self._capacity.release()

    def _remember_unqueued_write(self, write: _Write) -> None:
        self._has_overflowed |= self._failed_writes.is_overflowing()
        if not self._has_overflowed:
            self._failed_writes.append_write(write.copy_position(is_withheld=True))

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
            async with self._pipeline_lock:
                await self._pool.run_pipeline(request, reply_count, replies)
        except Exception as error:
            replies += [error] * (reply_count - len(replies))
        return replies

    async def _run_probes(
        self, identities: Iterable[Identity], *, is_cancelling: bool
    ) -> dict[Identity, bool | Exception]:
        probes = {item: create_probe(item, is_cancelling=is_cancelling) for item in identities}
        if not probes:
            return {}
        replies = await self._run_pipeline(self._pool.pack_commands(probes.values()), len(probes))
        return dict(zip(probes, map(parse_probe_reply, replies), strict=True))

    async def _cancel_writes(self, identities: set[Identity]) -> dict[Identity, bool | Exception]:
        """Record the marker of each identity, and then the identity itself."""
        markers = {identity: get_cancellation_marker(identity) for identity in identities}
        marker_results = await self._run_probes(markers.values(), is_cancelling=True)
        results = {identity: marker_results[marker] for identity, marker in markers.items()}
        marked = [identity for identity, result in results.items() if result is True]
        return results | await self._run_probes(marked, is_cancelling=True)

    async def _probe_writes(
        self, blockers: dict[Position, list[Position]]
    ) -> dict[Identity, bool | Exception]:
        """Return whether each write and each of its blockers has run, and forget such blockers."""
        identities = (write.identity for write in set(blockers).union(*blockers.values()))
        results = await self._run_probes(identities, is_cancelling=False)
        unrepeated = {
            blocker.identity
            for write, own_blockers in blockers.items()
            if results[write.identity] is False
            for blocker in own_blockers
            if not blocker.is_replayed and results[blocker.identity] is False
        }
        results |= await self._cancel_writes(unrepeated - {write.identity for write in blockers})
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
        results: dict[_Write, Any] = {}
        for write_count, write in enumerate(batch, 1):
            await yield_if_due(write_count)
            own_replies = list(islice(remaining_replies, write.reply_count))
            errors = (reply for reply in own_replies if isinstance(reply, Exception))
            results[write] = next(errors, own_replies[-1])
        await self._resolve_applied_replies(results)
        failures: list[tuple[_Write, Exception]] = []
        for write_count, (write, result) in enumerate(results.items(), 1):
            await yield_if_due(write_count)
            if isinstance(result, Exception):
                if is_transient(result) and self._record_failure(write) < self._retry_timeout:
                    continue
                is_repeat = write.attempt_count > 1
                result = get_outcome_error(result, write.request_id, is_repeat=is_repeat) or result
                if write.is_replayed and "; split it" in str(result):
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

    async def _resolve_applied_replies(self, results: dict[_Write, Any]) -> None:
        """Replace each `APPLIED` in `results` that can stem from a cancellation."""
        if writes := [write for write in results if has_error_code(results[write], ["APPLIED"])]:
            markers = (get_cancellation_marker(write.identity) for write in writes)
            probes = [create_probe(marker, is_cancelling=False) for marker in markers]
            replies = await self._run_pipeline(self._pool.pack_commands(probes), len(probes))
            for write, reply in zip(writes, replies, strict=True):
                results[write] = resolve_applied_reply(results[write], reply)

    async def _record_refusal(self, write: _Write, refusal: Exception) -> Exception:
        """Keep a replay from applying `write`. The node may not have recorded its ID."""
        probe = self._pool.pack_commands([create_probe(write.identity, is_cancelling=True)])
        [reply] = await self._run_pipeline(probe, 1)
        return refusal if parse_probe_reply(reply) is True else IndeterminateError(write.request_id)

    def _fail_writes(
        self, failures: list[tuple[_Write, Exception]], *, is_withheld: bool = False
    ) -> None:
        """Finish writes that have no result, and all queued writes of their keys.

        `is_withheld` says that they would overtake a failed write. Such failures stop no `submit`
        below the limit, because another consumer must reach that write in its replay.
        """
        allows_submits = is_withheld and not self._failed_writes.is_full()
        uncertain_keys: set[bytes] = set()
        for write, error in failures:
            uncertain_keys |= write.keys
            self._finish_write(write, error, allows_submits=allows_submits)
        # The caller repeats such a write, so later writes of its keys must not run first.
        first_sequence = min(self._failed_writes.get_sequence(write) for write, _ in failures)
        for write in self._queue:
            is_later = self._failed_writes.get_sequence(write) >= first_sequence
            if not write.is_finished and is_later and write.keys & uncertain_keys:
                uncertain_keys |= write.keys
                failures.append((write, IndeterminateError(write.request_id)))
                self._finish_write(*failures[-1], allows_submits=allows_submits)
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
        for write, error in failures:
            # No repeat can apply a write whose ID has expired.
            if has_error_code(error.__cause__ or error, ["EXPIREDID"]):
                self._failed_writes.remove_write(write.identity)
            else:
                is_unsent = is_withheld and write.attempt_count == 0
                positions.append(write.copy_position(is_withheld=is_unsent))
        self._failed_writes.add_writes(positions)

    def _record_failure(self, write: _Write) -> float:
        """Return the seconds since the first failure of `write`."""
        now = time.monotonic()
        if write.first_failure_time is None:
            write.first_failure_time = now
        return now - write.first_failure_time

    def _finish_write(self, write: _Write, result: Any, *, allows_submits: bool = False) -> None:
        if write.is_finished:
            return
        write.is_finished = True
        if write.submission is not None:
            stops_submits = not (allows_submits and write.is_replayed)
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

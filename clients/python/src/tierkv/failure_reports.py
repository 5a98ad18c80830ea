"""Decides which calls of `flush` raise the failure of a submitted write.

Several consumers can share a client, so one task's `flush` reports nothing to the others.
"""

import asyncio
from collections.abc import Callable
from contextvars import ContextVar
from functools import reduce
from typing import Any
from weakref import WeakKeyDictionary, WeakSet, ref

from tierkv.errors import is_write_result

Task = asyncio.Task[Any]

# The tasks that have submitted in this context, latest first. A new task inherits its creator's.
_context_submitters: ContextVar[tuple[ref[Task], ...]] = ContextVar("submitters", default=())


def get_calling_task() -> Task | None:
    """Return None outside an event loop, as for `asyncio.run_coroutine_threadsafe`."""
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


def _list_context_submitters() -> list[Task]:
    tasks = (reference() for reference in _context_submitters.get())
    return [task for task in tasks if task is not None and not task.done()]


def _needs_replay(error: Exception | None) -> bool:
    return error is not None and not is_write_result(error)


def _merge_errors(earlier: Exception | None, later: Exception) -> Exception:
    """Keep the first error that needs a replay, or else the latest one."""
    return earlier if earlier is not None and _needs_replay(earlier) else later


class FailureReports:
    def __init__(self) -> None:
        # The failures since the last `flush` of any task.
        self._new_error: Exception | None = None
        self._new_submitters: set[Task | None] = set()
        self._is_replay_pending = False
        self._task_errors: WeakKeyDictionary[Task, Exception] = WeakKeyDictionary()
        self._flushing_tasks: WeakSet[Task] = WeakSet()
        self._failed_submitters: WeakSet[Task] = WeakSet()
        self._submitters: WeakSet[Task] = WeakSet()
        # Copies of a submitter's error for the tasks that it creates, by whether those submit too.
        # A child that is a consumer itself must not take the copy of one that flushes for its parent.
        self._inherited_errors: dict[bool, WeakKeyDictionary[Task, Exception]] = {
            is_submitter: WeakKeyDictionary() for is_submitter in (False, True)
        }
        # The submitters whose latest failure a `flush` on their behalf has raised.
        self._informed_submitters: WeakSet[Task] = WeakSet()
        self._submit_count = 0
        # By task: `_submit_count` if its latest call was a `flush` that raised, or else None.
        self._flush_results: WeakKeyDictionary[Task, int | None] = WeakKeyDictionary()

    def register_submit(self, task: Task | None) -> None:
        self._submit_count += 1
        if task is None:
            return
        self._flush_results[task] = None
        if task not in self._submitters:
            self._submitters.add(task)
            _context_submitters.set(tuple(map(ref, [task, *_list_context_submitters()])))

    def register_flush(self, task: Task | None) -> None:
        if task is not None:
            self._flushing_tasks.add(task)

    def record_failure(self, submitter: Task | None, error: Exception, stops_submits: bool) -> None:
        self._is_replay_pending |= stops_submits and _needs_replay(error)
        self._new_error = _merge_errors(self._new_error, error)
        if submitter is None or submitter.done():
            self._new_submitters.add(None)
        else:
            self._new_submitters.add(submitter)
            self._failed_submitters.add(submitter)
            self._informed_submitters.discard(submitter)
            self._add_task_error(submitter, error)
            for errors in self._inherited_errors.values():
                errors[submitter] = _merge_errors(errors.get(submitter), error)

    def record_refusal(self, submitter: Task | None, error: Exception) -> None:
        """Make `flush` raise for a refused `submit`, whose error `asyncio.gather` can discard."""
        # A `flush` that has raised since the call has reported it.
        if submitter is None or self._flush_results.get(submitter) is None:
            self.record_failure(submitter, error, stops_submits=False)

    def is_replay_pending(self) -> bool:
        """Return whether a failure stops all submits, and no `flush` has raised since."""
        return self._is_replay_pending

    def raise_for_flush(self, task: Task | None) -> None:
        """Raise a failure that no `flush` has raised, or none of `task` if the write can be its own."""
        error, self._new_error, self._is_replay_pending = self._new_error, None, False
        submitters, self._new_submitters = self._new_submitters, set()
        if error is not None:
            # Any task can flush for a submitter, except for another one if both flush by themselves.
            has_own_flush = submitters.issubset(self._flushing_tasks)
            for running_task in asyncio.all_tasks():
                if not (has_own_flush and running_task in self._submitters):
                    self._add_task_error(running_task, error)
        own_errors = [] if task is None else self._take_task_errors(task)
        if errors := [item for item in (*own_errors, error) if item is not None]:
            self.record_flush_result(task, has_raised=True)
            raise reduce(_merge_errors, errors)

    def record_flush_result(self, task: Task | None, *, has_raised: bool) -> None:
        if task is not None:
            self._flush_results[task] = self._submit_count if has_raised else None

    def get_submitter_filter(self, task: Task | None) -> Callable[[Task | None], bool] | None:
        """Select the submitters whose failed writes must have run before this `flush` returns."""
        if task is None or task not in self._flush_results:
            # The task can be newer than a failure, and flush for any consumer.
            return lambda submitter: submitter not in self._informed_submitters
        submit_count = self._flush_results[task]
        if submit_count is not None and (
            task in self._submitters or submit_count == self._submit_count
        ):
            # No replay has started since the task's previous `flush` raised.
            return lambda _: True
        return None

    def raise_for_close(self, task: Task | None) -> None:
        """Like `raise_for_flush`, but a task that only closes the client is no consumer."""
        is_consumer = task in self._failed_submitters or task in self._flushing_tasks
        self.raise_for_flush(task if is_consumer else None)

    def _take_task_errors(self, task: Task) -> list[Exception | None]:
        """Remove the errors of `task`, and the one that it inherits from its nearest submitter."""
        errors = [self._task_errors.pop(task, None)]
        errors += (copies.pop(task, None) for copies in self._inherited_errors.values())
        self._informed_submitters.add(task)
        is_submitter = task in self._submitters
        ancestors = (other for other in _list_context_submitters() if other is not task)
        if submitter := next((other for other in ancestors if other in self._submitters), None):
            errors.append(self._inherited_errors[is_submitter].pop(submitter, None))
            if not is_submitter:
                self._informed_submitters.add(submitter)
        return errors

    def _add_task_error(self, task: Task, error: Exception) -> None:
        self._task_errors[task] = _merge_errors(self._task_errors.get(task), error)

"""Decides which calls of `flush` raise the failure of a submitted write.

Several consumers can share a client, so one task's `flush` reports nothing to the others.
"""

import asyncio
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from tierkv.errors import is_write_result

Task = asyncio.Task[Any]


def get_calling_task() -> Task | None:
    """Return None outside an event loop, as for `asyncio.run_coroutine_threadsafe`."""
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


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
            self._add_task_error(submitter, error)

    def is_replay_pending(self) -> bool:
        """Return whether a failure stops all submits, and no `flush` has raised since."""
        return self._is_replay_pending

    def raise_for_flush(self, task: Task | None) -> None:
        """Raise a failure that no `flush` has raised, or none of `task` if the write can be its own."""
        error, self._new_error, self._is_replay_pending = self._new_error, None, False
        submitters, self._new_submitters = self._new_submitters, set()
        if error is not None and not submitters.issubset(self._flushing_tasks):
            # Any task can be the one that flushes for such a submitter.
            for running_task in asyncio.all_tasks():
                self._add_task_error(running_task, error)
        own_error = None if task is None else self._task_errors.pop(task, None)
        if error is not None:
            raise _merge_errors(own_error, error)
        if own_error is not None:
            raise own_error

    def raise_for_close(self, task: Task | None) -> None:
        """Like `raise_for_flush`, but a task that only closes the client is no consumer."""
        is_consumer = task in self._failed_submitters or task in self._flushing_tasks
        self.raise_for_flush(task if is_consumer else None)

    def _add_task_error(self, task: Task, error: Exception) -> None:
        self._task_errors[task] = _merge_errors(self._task_errors.get(task), error)

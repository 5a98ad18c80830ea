"""Decides which calls of `flush` raise the failure of a submitted write.

A consumer replays its stream after `flush` has raised. If it commits its offset instead, the write
is lost; if it first submits a later write of the key, the replay applies the two in reverse order.
Several consumers can share a client, so one task's `flush` reports nothing to the others.
"""

import asyncio
from collections.abc import Iterable
from contextvars import ContextVar
from functools import reduce
from itertools import chain
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from tierkv.errors import is_write_result

Task = asyncio.Task[Any]

# The last task to call `submit` in this context. A task that it starts inherits the value, so a
# `flush` inside `asyncio.wait_for` counts as its own.
_SUBMITTER: ContextVar[Task] = ContextVar("tierkv_submitter")


def _get_current_task() -> Task:
    task = asyncio.current_task()
    assert task is not None
    return task


def _needs_replay(error: Exception | None) -> bool:
    return error is not None and not is_write_result(error)


def _merge_errors(earlier: Exception | None, later: Exception) -> Exception:
    """Keep the first error that needs a replay, or else the latest one."""
    return earlier if earlier is not None and _needs_replay(earlier) else later


class FailureReports:
    def __init__(self) -> None:
        # The failures since the last `flush` of any task.
        self._new_error: Exception | None = None
        # Those of them whose consumer is unknown, because their submitter never calls `flush`.
        self._unattributed_error: Exception | None = None
        self._task_errors: WeakKeyDictionary[Task, Exception] = WeakKeyDictionary()
        self._failed_submitters: WeakSet[Task] = WeakSet()
        self._flushing_submitters: WeakSet[Task] = WeakSet()
        # Tasks that call `flush` for the writes of other tasks.
        self._supervisors: WeakSet[Task] = WeakSet()

    def register_submit(self) -> Task:
        """Return the current task, as the `submitter` for `record_failure`."""
        _SUBMITTER.set(task := _get_current_task())
        self._supervisors.discard(task)
        return task

    def register_flush(self) -> None:
        task, submitter = _get_current_task(), _SUBMITTER.get(None)
        if submitter is not None:
            self._flushing_submitters.add(submitter)
        if submitter is not task:
            self._supervisors.add(task)

    def record_failure(self, submitter: Task, error: Exception) -> None:
        self._new_error = _merge_errors(self._new_error, error)
        self._add_task_error(submitter, error)
        self._failed_submitters.add(submitter)
        if submitter.done() or submitter not in self._flushing_submitters:
            self._unattributed_error = _merge_errors(self._unattributed_error, error)

    def is_replay_pending(self) -> bool:
        """Return whether the current task's consumer may not yet know that it must replay a write."""
        if self._new_error is None and not self._task_errors:
            return False
        task = _get_current_task()
        return self._must_any_replay(
            submitter
            for submitter in (task, _SUBMITTER.get(task))
            if submitter in self._failed_submitters or submitter in self._flushing_submitters
        )

    def has_unreported_replay(self) -> bool:
        """Return whether `is_replay_pending` holds in any task."""
        return self._must_any_replay(chain(self._failed_submitters, self._flushing_submitters))

    def raise_for_flush(self) -> None:
        """Raise a failure that no `flush` has raised, or none of the current task."""
        task = _get_current_task()
        self._raise_errors([task, _SUBMITTER.get(task)])

    def raise_for_close(self) -> None:
        """Raise a failure that no `flush` has raised, or one that the current task must replay."""
        task = _get_current_task()
        consumers = self._failed_submitters | self._supervisors
        self._raise_errors(list(consumers & {task, _SUBMITTER.get(task)}))

    def _must_any_replay(self, submitters: Iterable[Task]) -> bool:
        return _needs_replay(self._new_error) or any(
            _needs_replay(self._task_errors.get(task)) and not task.done()
            for task in (*submitters, *self._supervisors)
        )

    def _add_task_error(self, task: Task, error: Exception) -> None:
        self._task_errors[task] = _merge_errors(self._task_errors.get(task), error)

    def _raise_errors(self, tasks: list[Task]) -> None:
        if self._unattributed_error is not None:
            for task in asyncio.all_tasks():
                self._add_task_error(task, self._unattributed_error)
        errors = [*(self._task_errors.pop(task, None) for task in tasks), self._new_error]
        self._failed_submitters -= set(tasks)
        self._new_error = self._unattributed_error = None
        if any(errors):
            raise reduce(_merge_errors, filter(None, errors))

"""Remembers the failed writes that the application will repeat, so that no write overtakes them.

A submitted write with the caller's request ID belongs to a stream that is replayed after a failure.
The replay skips the writes that ran, so none may run ahead of a failed one. The client never resends
such a write by itself: the application may have given up on it, and its key may have been deleted.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import islice
from typing import Any

from redis.exceptions import ResponseError

from tierkv.errors import has_error_code, is_write_result
from tierkv.failure_reports import Task
from tierkv.requests import Command

Identity = tuple[bytes, str]
"""A write's first key and its request ID."""

_MAX_BLOCKERS_PER_KEY = 256
_FUTURE_TIME_MS = 2**62
_OVERFLOW_FACTOR = 5


@dataclass(eq=False, slots=True)
class Position:
    """What determines the order of a write."""

    sequence: int
    identity: Identity
    keys: set[bytes]
    # Writes with equal values commute.
    commutation_class: object
    # The write was submitted with the caller's request ID.
    is_replayed: bool
    # The task that submitted the write.
    task: Task | None
    is_delete: bool
    # The write failed, and no attempt of it has been sent.
    is_withheld: bool = field(default=False, kw_only=True)

    def copy_position(self, *, is_withheld: bool) -> "Position":
        """Return a copy without the fields of a subclass, such as the write's values."""
        return Position(
            self.sequence,
            self.identity,
            self.keys,
            self.commutation_class,
            self.is_replayed,
            self.task,
            self.is_delete,
            is_withheld=is_withheld,
        )

    def conflicts_with(self, write: "Position") -> bool:
        """Return whether this failed write must precede a later `write` of its key.

        A withheld write does not block other consumers, whose refusals would block further writes.
        A delete keeps its order all the same.
        """
        task = self.task if self.is_withheld else None
        is_independent = task and write.task not in (None, task) and not task.done()
        has_delete = self.is_delete or write.is_delete
        return self.commutation_class != write.commutation_class and (
            has_delete or not is_independent
        )


def create_probe(identity: Identity, *, is_cancelling: bool) -> Command:
    """Return a command that changes no key, and whose reply shows whether `identity` has run.

    A source time in the future is refused without a record of the request ID. An expired row
    records it, after which its write can never run.
    """
    key, request_id = identity
    source_time_ms = 0 if is_cancelling else _FUTURE_TIME_MS
    row = (key, source_time_ms, "ACCEPTLOST", "PXAT", 1, "STRING", "")
    return ("ONCE", key, request_id, "IMPORT", *row)


def parse_probe_reply(reply: Any) -> bool | Exception:
    """Return whether the request ID can no longer apply a write, or else the probe's error."""
    if not isinstance(reply, Exception) or has_error_code(reply, ["APPLIED", "EXPIREDID"]):
        return True
    results = {
        "this request ID was used with other arguments": True,
        "the source time is in the future": False,
    }
    return results.get(str(reply), reply)


def get_cancellation_marker(identity: Identity) -> Identity:
    """Return the identity that is recorded, for good, before a probe cancels a failed `write`."""
    key, request_id = identity
    return key, f"cancelled:{sha256(str(request_id).encode()).hexdigest()}"


def resolve_applied_reply(error: Exception, marker_reply: Any) -> Exception:
    """Return the error of a write that got `APPLIED`, given the reply to the probe of its marker.

    Once its reply is erased, the record of a cancelling probe equals that of the write.
    """
    is_marked = parse_probe_reply(marker_reply)
    if isinstance(is_marked, Exception):
        # A release that rejects the probe has cancelled nothing.
        return error if is_write_result(is_marked) else is_marked
    message = "CANCELLED a replay has cancelled this request ID, unless its write ran first"
    return ResponseError(message) if is_marked else error


class FailedWrites:
    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._positions: dict[Identity, Position] = {}
        # The positions of each key are in the order of `sequence`, except for `_unsorted_keys`.
        self._positions_by_key: dict[bytes, dict[Identity, Position]] = {}
        self._unsorted_keys: set[bytes] = set()
        # An ordered set of the latest replayed writes whose result was an error.
        self._rejected_identities: dict[Identity, None] = {}

    def is_full(self) -> bool:
        return len(self._positions) >= self._max_count

    def is_overflowing(self) -> bool:
        return len(self._positions) >= _OVERFLOW_FACTOR * self._max_count

    def get_sequence(self, position: Position) -> int:
        """Return the `sequence` of the write's first attempt, which a replay keeps."""
        return min(position.sequence, self._positions.get(position.identity, position).sequence)

    def list_replayed_writes(self) -> list[Position]:
        return [position for position in self._positions.values() if position.is_replayed]

    def append_write(self, position: Position) -> None:
        """Add `position`, unless it is a repeat."""
        if position.identity not in self._positions:
            self._positions[position.identity] = position
            for key in position.keys:
                positions = self._positions_by_key.setdefault(key, {})
                last = next(reversed(positions.values()), position)
                positions[position.identity] = position
                # A submit can be cancelled while an earlier one still waits for capacity.
                if last.sequence > position.sequence:
                    self._unsorted_keys.add(key)

    def add_writes(self, positions: Iterable[Position]) -> None:
        """Add the replayed writes among `positions`, and the others that precede such a write."""
        candidates = dict(self._positions)
        for position in positions:
            first_attempt = candidates.setdefault(position.identity, position)
            first_attempt.is_withheld &= position.is_withheld
            first_attempt.sequence = min(first_attempt.sequence, position.sequence)
        kept: list[Position] = []
        kept_keys: set[bytes] = set()
        for position in sorted(candidates.values(), key=lambda position: -position.sequence):
            if position.is_replayed or position.keys & kept_keys:
                kept_keys |= position.keys
                kept.append(position)
        self._positions, self._positions_by_key, self._unsorted_keys = {}, {}, set()
        for position in reversed(kept):
            self.append_write(position)

    def record_rejection(self, identity: Identity) -> None:
        """Admit the replay of a write that got an error. An invalid one leaves no record to probe."""
        self._rejected_identities[identity] = None
        if len(self._rejected_identities) > self._max_count:
            del self._rejected_identities[next(iter(self._rejected_identities))]

    def remove_write(self, identity: Identity) -> None:
        position = self._positions.pop(identity, None)
        for key in position.keys if position else ():
            del self._positions_by_key[key][identity]
            if not self._positions_by_key[key]:
                del self._positions_by_key[key]
                self._unsorted_keys.discard(key)

    def _sort_positions(self, key: bytes) -> None:
        if key in self._unsorted_keys:
            self._unsorted_keys.remove(key)
            items = sorted(self._positions_by_key[key].items(), key=lambda item: item[1].sequence)
            self._positions_by_key[key] = dict(items)

    def find_blockers(self, batch: Sequence[Position]) -> dict[Position, list[Position]]:
        """Return the first failed writes that must have run before each write of `batch`.

        Writes of one key in `batch` must commute.
        """
        if not self._positions:
            return {}
        conflicts: dict[tuple[bytes, Task | None], list[Position]] = {}
        blockers: dict[Position, list[Position]] = {}
        for write in batch:
            if write.identity in self._rejected_identities:
                continue
            sequence = self.get_sequence(write)
            earlier: list[Position] = []
            for key in write.keys:
                if (key, write.task) not in conflicts:
                    self._sort_positions(key)
                    failed = self._positions_by_key.get(key, {}).values()
                    others = (other for other in failed if other.conflicts_with(write))
                    conflicts[key, write.task] = list(islice(others, _MAX_BLOCKERS_PER_KEY))
                earlier += (
                    other for other in conflicts[key, write.task] if other.sequence < sequence
                )
            # A write that has no replay may never be repeated, so it is cancelled instead.
            replayed = [other for other in earlier if other.is_replayed]
            if selected := replayed or earlier:
                blockers[write] = selected
        return blockers

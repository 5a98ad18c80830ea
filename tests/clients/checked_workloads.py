"""Workloads that continue after an error or a wrong answer, and count both for each fault."""

import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import redis

from driver import ClientError, Driver
from load import HASH_TAGS, Step, select_key
from tools.launcher import wait_until

SCANNED_KEYS = sorted(f"fixed{tag}{index}" for tag in HASH_TAGS for index in range(3))
READ_INTERVAL_S = 0.05
# Longer than the 60 to 90 s after which some cluster clients reload their slot maps.
RECOVERY_TIMEOUT_S = 120


@dataclass
class Observations:
    """What one library saw during one fault. Errors are counted by their text."""

    max_durations_s: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    """By driver mode. A duration includes the repetitions after errors."""
    read_errors: Counter[str] = field(default_factory=Counter)
    write_errors: Counter[str] = field(default_factory=Counter)
    wrong_answers: Counter[str] = field(default_factory=Counter)


class LibraryChecker:
    """The workloads of one library. Each repeats a request until it succeeds, as an application would."""

    def __init__(self, library: str) -> None:
        self._library = library
        self._is_standalone = library.endswith("/standalone")
        self.observations = Observations()
        self._deleted_keys: list[tuple[list[str], Observations]] = []
        self._counter_values: Counter[str] = Counter()
        self._unresolved_increments: dict[str, int] = defaultdict(int)

    def list_steps(self) -> dict[tuple[str, str], Step]:
        steps = [self.fetch_rows, self.increment_counter, self.set_and_delete, self.scan_keys]
        if self._library.startswith("feast"):
            steps = [self.fetch_rows, self.overwrite_row]
        return {(self._library, step.__name__): step for step in steps}

    def _send(self, driver: Driver, mode: str, *commands: list[str]) -> tuple[Any, int]:
        """Return the reply, and the number of attempts that failed before it."""
        replies: list[Any] = []
        errors: list[ClientError] = []

        def try_send() -> bool:
            try:
                replies.append(driver.send(mode, *commands))
            except ClientError as error:
                errors.append(error)
                is_read, observations = mode in ("fetch", "scan"), self.observations
                counts = observations.read_errors if is_read else observations.write_errors
                counts[f"{mode}: {error}"] += 1
            return bool(replies)

        start_time = time.monotonic()
        with suppress(TimeoutError):
            wait_until(try_send, "a reply", RECOVERY_TIMEOUT_S)
        durations_s = self.observations.max_durations_s
        durations_s[mode] = max(durations_s[mode], time.monotonic() - start_time)
        if not replies:
            raise errors[-1]
        return replies[0], len(errors)

    def _check_answer(self, is_correct: bool, description: str) -> None:
        if not is_correct:
            self.observations.wrong_answers[description] += 1

    def fetch_rows(self, driver: Driver, prefix: str, round_number: int) -> None:
        keys = [prefix + tag for tag in HASH_TAGS]
        if round_number == 1:
            for key in keys:
                self._send(driver, "command", ["SET", key, key])
        time.sleep(READ_INTERVAL_S)
        values, _ = self._send(driver, "fetch", *(["GET", key] for key in keys))
        self._check_answer(values == keys, "wrong value")

    def overwrite_row(self, driver: Driver, prefix: str, round_number: int) -> None:
        key, count = select_key(prefix, round_number)
        self._send(driver, "command", ["SET", key, str(count)])
        values, _ = self._send(driver, "fetch", ["GET", key])
        self._check_answer(values == [str(count)], "wrong value")

    def increment_counter(self, driver: Driver, prefix: str, round_number: int) -> None:
        key, _ = select_key(prefix, round_number)
        value, failed_count = self._send(driver, "command", ["INCR", key])
        extra_count = value - 1 - self._counter_values[key]
        unresolved_count = self._unresolved_increments[key] + failed_count - extra_count
        self._check_answer(extra_count >= 0, "lost increment")
        self._check_answer(unresolved_count >= 0, "repeated increment")
        self._counter_values[key] = value
        self._unresolved_increments[key] = max(0, unresolved_count)

    def set_and_delete(self, driver: Driver, prefix: str, round_number: int) -> None:
        keys = [f"{prefix}:{round_number}{tag}" for tag in HASH_TAGS]
        if not self._is_standalone:
            # Some cluster clients limit a pipeline to one slot.
            keys = [keys[round_number % len(keys)]]
        commands = [command for key in keys for command in (["SET", key, "secret"], ["DEL", key])]
        replies, _ = self._send(driver, "pipeline", *commands)
        self._check_answer(replies == ["OK", 1] * len(keys), "DEL found no key")
        self._deleted_keys.append((keys, self.observations))

    def scan_keys(self, driver: Driver, _prefix: str, _round_number: int) -> None:
        time.sleep(READ_INTERVAL_S)
        keys, _ = self._send(driver, "scan", ["fixed*"])
        self._check_answer(sorted(set(keys)) == SCANNED_KEYS, "incomplete scan")
        self._check_answer(len(set(keys)) == len(keys) or not self._is_standalone, "duplicate key")

    def check_deleted_keys(self, client: redis.Redis) -> None:
        for keys, observations in self._deleted_keys:
            if client.exists(*keys):
                observations.wrong_answers["SET after its DEL"] += 1

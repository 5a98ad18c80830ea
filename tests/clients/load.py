"""Workloads that run in the background while a test stops and starts nodes."""

import itertools
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager

from redis.crc import key_slot

from cluster import NAMESPACE_COUNT, Cluster
from driver import Driver, start_driver
from tools.launcher import wait_until

Step = Callable[[Driver, str, int], None]
"""Takes a driver, the workload's key prefix and the round number, from 1. Asserts the replies."""


def _find_hash_tag(namespace_index: int) -> str:
    slot = (2 * namespace_index + 1) * 16384 // (2 * NAMESPACE_COUNT)
    tags = (f"{{{number}}}" for number in itertools.count())
    return next(tag for tag in tags if abs(key_slot(tag.encode()) - slot) < 100)


HASH_TAGS = [_find_hash_tag(index) for index in range(NAMESPACE_COUNT)]
"""One hash tag in each namespace."""


def select_key(prefix: str, round_number: int) -> tuple[str, int]:
    """Return a key in each namespace in turn, and how often it has been selected, from 1."""
    previous_count, index = divmod(round_number - 1, len(HASH_TAGS))
    return prefix + HASH_TAGS[index], previous_count + 1


def create_owned_key(cluster: Cluster, prefix: str, owner_index: int) -> str:
    return next(prefix + tag for tag in HASH_TAGS if cluster.find_owner_index(tag) == owner_index)


class Workload(threading.Thread):
    """Repeats a step until it is stopped or fails."""

    def __init__(self, driver: Driver, name: str, step: Step) -> None:
        super().__init__(name=name, daemon=True)
        self._driver, self._step = driver, step
        self.is_stopping = False
        self.round_count = 0
        self.failure: Exception | None = None

    def run(self) -> None:
        try:
            while not self.is_stopping:
                self._step(self._driver, self.name, self.round_count + 1)
                self.round_count += 1
        except Exception as error:
            self.failure = error


class Load:
    def __init__(self, workloads: Mapping[tuple[str, str], Workload]) -> None:
        self._workloads = workloads

    def wait_for_rounds(self, round_count: int) -> None:
        """Wait until each workload that has not failed completes `round_count` more rounds."""
        targets = {load: load.round_count + round_count for load in self._workloads.values()}
        for load, target in targets.items():
            try:
                wait_until(
                    lambda: load.failure or load.round_count >= target,  # noqa: B023
                    f"round {target} of {load.name}",
                )
            except TimeoutError as error:
                load.failure = error

    def check_workload(self, library: str, name: str) -> None:
        workload = self._workloads[library, name]
        if workload.failure:
            raise AssertionError(f"{workload.name} failed") from workload.failure
        assert workload.round_count > 0


@contextmanager
def run_load(cluster: Cluster, steps: Mapping[tuple[str, str], Step]) -> Iterator[Load]:
    """Run each of `steps`, which are keyed by library and name, with a client of its own."""
    workloads = {}
    with ExitStack() as drivers:
        for (library, name), step in steps.items():
            driver = drivers.enter_context(start_driver(library, cluster.list_ports(library)))
            workloads[library, name] = Workload(driver, f"{library}:{name}", step)
            workloads[library, name].start()
        yield Load(workloads)
        for workload in workloads.values():
            workload.is_stopping = True
        for workload in workloads.values():
            if not workload.failure:
                workload.join()

"""A randomized model of consumers that share a `tierkv.AsyncClient`, and replay after faults.

The store is a model in memory and no timer decides anything, so each seed gives one history.
"""

import asyncio
import os
import random
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from io import BytesIO
from itertools import combinations
from typing import Any

import pytest
import redis

import tierkv
from tierkv.pipeline_pool import PipelinePool
from tierkv.requests import BACKOFF

pytestmark = pytest.mark.anyio

SEED_COUNT = int(os.environ.get("REPLAY_SEED_COUNT", 60))
KEYS = ["a", "b", "c"]
MAX_FAULT_COUNT = 12
MAX_ROUND_COUNT = 3000


@dataclass(frozen=True)
class Event:
    request_id: str
    name: str
    keys: tuple[str, ...]

    def get_command(self) -> tierkv.Command:
        return (self.name, *self.keys, *(["value"] if self.name == "SET" else []))

    def conflicts_with(self, other: "Event") -> bool:
        return bool({*self.keys} & {*other.keys}) and {self.name, other.name} != {"INCR"}


def parse_commands(request: bytes) -> Iterator[list[str]]:
    stream = BytesIO(request)
    while header := stream.readline():
        yield [stream.readline().strip().decode() for _ in range(2 * int(header[1:]))][1::2]


class Model:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        # The pool never connects, because `run_pipeline` is replaced.
        self.client = tierkv.AsyncClient(
            "redis://127.0.0.1:1",
            retry_timeout=0,
            max_pending_writes=self.random.choice([1, 3, 50]),
        )
        self.fault_count = 0
        # The command of each request ID, or None once its reply is erased.
        self.records: dict[str, list[str] | None] = {}
        self.applied_ids: list[str] = []
        self.required_orders: list[tuple[Event, Event]] = []

    async def yield_randomly(self) -> None:
        for _ in range(self.random.choice([0, 0, 1, 3, 20])):
            await asyncio.sleep(0)

    def draw_fault(self) -> bool:
        is_fault = self.fault_count < MAX_FAULT_COUNT and self.random.random() < 0.04
        self.fault_count += is_fault
        return is_fault

    def run_command(self, request_id: str, command: list[str]) -> Any:
        if request_id in self.records:
            if self.random.random() < 0.2:
                self.records[request_id] = None
            if self.records[request_id] is None:
                return redis.ResponseError("EXPIREDID a request with this ID already ran")
            if self.records[request_id] != command:
                return redis.ResponseError("this request ID was used with other arguments")
        else:
            self.records[request_id] = command
            self.applied_ids.append(request_id)
        return 1

    async def run_pipeline(self, request: bytes, _: int, replies: list[Any]) -> None:
        await self.yield_randomly()
        # A node can reorder the writes of a pipeline.
        commands = list(enumerate(parse_commands(request)))
        self.random.shuffle(commands)
        results: dict[int, Any] = {}
        for index, (_once, _key, request_id, *command) in commands:
            if self.draw_fault():
                results[index] = redis.ResponseError(self.random.choice(["UNAVAILABLE", "CORRUPT"]))
            else:
                results[index] = self.run_command(request_id, command)
            if self.draw_fault():
                raise redis.ConnectionError()
        await self.yield_randomly()
        replies += (results[index] for index in sorted(results))

    def create_event(self, request_id: str) -> Event:
        name = self.random.choice(["SET", "SET", "INCR", "INCR", "DEL"])
        key_count = self.random.randint(1, 2) if name == "DEL" else 1
        return Event(request_id, name, tuple(self.random.sample(KEYS, key_count)))

    async def consume_stream(self, name: str, submit_mode: str, flush_mode: str) -> None:
        events = [self.create_event(f"{name}:{index}") for index in range(20)]
        self.required_orders += combinations(events, 2)
        writer = self.client.create_writer(skip_used_ids=True)
        for _ in range(MAX_ROUND_COUNT):
            batch = events[: self.random.randint(1, 8)]
            for event in batch:
                await self.yield_randomly()
                submit = writer.submit(event.get_command(), request_id=event.request_id)
                try:
                    await (asyncio.create_task(submit) if submit_mode == "new task" else submit)
                except tierkv.IndeterminateError:
                    if submit_mode != "continuing":
                        break
            await self.yield_randomly()
            call = writer.flush()
            is_direct = self.random.random() < {"own task": 1, "mixed": 0.5}.get(flush_mode, 0)
            try:
                await (call if is_direct else asyncio.create_task(call))
            except tierkv.IndeterminateError:
                writer = self.client.create_writer(skip_used_ids=True)
            else:
                missing_ids = {event.request_id for event in batch} - {*self.applied_ids}
                assert not missing_ids, "flush confirmed writes that have not run"
                del events[: len(batch)]
            if not events:
                return
            await asyncio.sleep(0)
        raise AssertionError(f"the replay did not end within {MAX_ROUND_COUNT} rounds")

    async def write_directly(self, name: str) -> None:
        for index in range(8):
            event = self.create_event(f"{name}:{index}")
            for _ in range(self.random.randint(1, 3)):
                await self.yield_randomly()
                try:
                    await self.client.write(event.get_command(), request_id=event.request_id)
                except tierkv.IndeterminateError:
                    continue
                except redis.ResponseError:
                    assert event.request_id not in self.applied_ids, "a refused write has run"
                else:
                    assert event.request_id in self.applied_ids, "a confirmed write has not run"

    def check_history(self) -> None:
        indexes = {request_id: index for index, request_id in enumerate(self.applied_ids)}
        assert all(":" in request_id for request_id in indexes), "a write ran under another ID"
        for first, second in self.required_orders:
            if first.conflicts_with(second) and second.request_id in indexes:
                is_ordered = indexes[first.request_id] < indexes[second.request_id]
                assert is_ordered, f"{second} overtook {first}"


@pytest.mark.parametrize("flush_mode", ["own task", "new task", "mixed"])
@pytest.mark.parametrize("submit_mode", ["own task", "new task", "continuing"])
async def test_replays_lose_no_write_and_undo_no_delete(
    monkeypatch: pytest.MonkeyPatch, submit_mode: str, flush_mode: str
) -> None:
    monkeypatch.setattr(BACKOFF, "compute", lambda _: 0)
    for seed in range(SEED_COUNT):
        model = Model(seed)
        monkeypatch.setattr(PipelinePool, "run_pipeline", model.run_pipeline)
        names = [f"stream{index}" for index in range(1 + seed % 3)]
        try:
            await asyncio.gather(
                *(model.consume_stream(name, submit_mode, flush_mode) for name in names),
                *(model.write_directly(f"writer{index}") for index in range(2)),
            )
            model.check_history()
        except AssertionError as error:
            raise AssertionError(f"seed {seed}: {error}") from error
        with suppress(tierkv.IndeterminateError):
            await model.client.aclose()

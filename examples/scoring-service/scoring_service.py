"""Scores payments within a deadline while a streaming writer updates their counters."""

import argparse
import asyncio
import json
import random
import statistics
import time
import uuid
from collections.abc import Sequence
from contextlib import aclosing
from typing import Any

import redis.asyncio

import tierkv

ENTITY_COUNT = 2_000
ENTITIES_PER_PAYMENT = 20
FETCH_TIMEOUT = 0.025
EVENTS_PER_CHECKPOINT = 10_000


class StockClient:
    """The usual redis-py code, for comparison. It awaits each write, and also runs on Valkey."""

    def __init__(self, url: str) -> None:
        self._redis = redis.asyncio.Redis.from_url(url)

    async def fetch(self, commands: Sequence[tierkv.Command], *, timeout: float) -> list[Any]:
        pipeline = self._redis.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            return list(await asyncio.wait_for(pipeline.execute(raise_on_error=False), timeout))
        except asyncio.TimeoutError as error:
            return [error] * len(commands)

    def create_writer(self) -> "StockClient":
        return self

    async def submit(self, command: tierkv.Command, *, request_id: str) -> None:
        await self._redis.execute_command(*command)

    async def flush(self) -> None:
        """Every submitted write is already acknowledged."""

    async def aclose(self) -> None:
        await self._redis.aclose()


Client = tierkv.AsyncClient | StockClient


def load_profiles(url: str) -> list[str]:
    """Create one row of 1 KB for each entity, for ten minutes, and return the keys."""
    prefix = f"scoring_example:{uuid.uuid4().hex[:8]}"
    keys = [f"{prefix}:{index}" for index in range(ENTITY_COUNT)]
    with redis.Redis.from_url(url) as client, client.pipeline(transaction=False) as pipeline:
        for key in keys:
            pipeline.hset(key, mapping={"risk": random.random(), "events": 0, "other": "x" * 1000})
            pipeline.expire(key, 600)
        pipeline.execute()
    return keys


async def score_payment(client: Client, keys: Sequence[str]) -> tuple[float, bool]:
    """Return the score, and whether every row arrived in time. A late row counts as neutral."""
    commands = [("HMGET", key, "risk", "events") for key in keys]
    replies = await client.fetch(commands, timeout=FETCH_TIMEOUT)
    rows = [reply for reply in replies if not isinstance(reply, Exception)]
    risks = [float(risk or 0.5) + int(event_count or 0) / 10_000 for risk, event_count in rows]
    return statistics.fmean(risks + [0.5] * (len(keys) - len(rows))), len(rows) == len(keys)


async def serve_payments(
    client: Client, keys: Sequence[str], rate: int, seconds: int
) -> dict[str, float]:
    """Score payments that arrive at a fixed `rate`. Latency counts from the scheduled arrival."""
    latencies_ms = []

    async def handle_payment(arrival_time: float) -> tuple[float, bool]:
        result = await score_payment(client, random.sample(keys, ENTITIES_PER_PAYMENT))
        latencies_ms.append(1000 * (time.monotonic() - arrival_time))
        return result

    start_time, tasks = time.monotonic(), []
    for index in range(rate * seconds):
        arrival_time = start_time + index / rate
        await asyncio.sleep(arrival_time - time.monotonic())
        tasks.append(asyncio.create_task(handle_payment(arrival_time)))
    results = await asyncio.gather(*tasks)
    latencies_ms.sort()
    return {
        "payments": len(results),
        "declined": sum(score > 0.65 for score, _ in results),
        "incomplete": sum(not is_complete for _, is_complete in results),
        "p50_ms": round(latencies_ms[len(results) // 2], 1),
        "p99_ms": round(latencies_ms[len(results) * 99 // 100], 1),
    }


async def consume_events(
    client: Client, keys: Sequence[str], rate: int, seconds: int
) -> dict[str, float]:
    """Count the events of a stream that produces `rate` of them each second."""
    writer, start_time, event_count = client.create_writer(), time.monotonic(), 0
    while time.monotonic() < start_time + seconds:
        await asyncio.sleep(start_time + event_count / rate - time.monotonic())
        # A real producer stores the ID in the event, so that a redelivery counts once.
        request_id = tierkv.create_request_id()
        await writer.submit(("HINCRBY", random.choice(keys), "events", 1), request_id=request_id)
        event_count += 1
        if event_count % EVENTS_PER_CHECKPOINT == 0:
            await writer.flush()  # Commit the stream's offset after this call.
    await writer.flush()
    elapsed_seconds = time.monotonic() - start_time
    return {"events": event_count, "events_per_second": round(event_count / elapsed_seconds)}


async def run_service(options: argparse.Namespace, keys: Sequence[str]) -> dict[str, float]:
    client: Client = StockClient(options.url) if options.stock else tierkv.AsyncClient(options.url)
    async with aclosing(client):
        payments, events = await asyncio.gather(
            serve_payments(client, keys, options.payment_rate, options.seconds),
            consume_events(client, keys, options.event_rate, options.seconds),
        )
        counters = await client.fetch([("HGET", key, "events") for key in keys], timeout=10)
    return {**payments, **events, "stored_events": sum(map(int, counters))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="redis://127.0.0.1:10000", help="a non-cluster endpoint")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--payment-rate", type=int, default=200, help="payments per second")
    parser.add_argument("--event-rate", type=int, default=2000, help="events per second")
    parser.add_argument("--stock", action="store_true", help="use plain redis-py")
    options = parser.parse_args()
    if min(options.seconds, options.payment_rate, options.event_rate) < 1:
        parser.error("--seconds, --payment-rate and --event-rate must be at least 1")
    print(json.dumps(asyncio.run(run_service(options, load_profiles(options.url)))))


if __name__ == "__main__":
    main()

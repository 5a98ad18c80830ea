"""Applies a stream of events exactly once, although the sink or a node crashes at any time.

The stream is a JSON Lines file, which stands for one partition of a log such as Kafka:

    {"request_id": "01996f4e-...", "commands": [["HINCRBY", "card:42", "attempts", 1]]}

The producer gets each ID from `tierkv.create_request_id()`. Several commands form a transaction.
"""

import argparse
import asyncio
import json
import sys
from itertools import islice
from pathlib import Path

import tierkv

MAX_ATTEMPT_COUNT = 5


def read_offset(offset_path: Path) -> int:
    return int(offset_path.read_text()) if offset_path.exists() else 0


def commit_offset(offset_path: Path, offset: int) -> None:
    temporary_path = offset_path.with_name(f"{offset_path.name}.new")
    temporary_path.write_text(str(offset))
    temporary_path.replace(offset_path)


async def consume_events(writer: tierkv.Writer, options: argparse.Namespace) -> None:
    """Start at the committed offset. Events that have run since then only get their first reply."""
    with options.events.open("rb") as stream:
        stream.seek(read_offset(options.offset_file))
        while lines := list(islice(stream, options.checkpoint_events)):
            for event in map(json.loads, lines):
                await writer.submit(*event["commands"], request_id=event["request_id"])
            await writer.flush()
            commit_offset(options.offset_file, stream.tell())


async def run_sink(options: argparse.Namespace) -> None:
    async with tierkv.AsyncClient(options.url, retry_timeout=options.retry_timeout) as client:
        for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
            try:
                # Each ID names one event, so an ID that has run needs no comparison of arguments.
                async with client.create_writer(skip_used_ids=True) as writer:
                    await consume_events(writer, options)
                print(f"all events are applied, except {writer.erased_count} of erased keys")
                return
            except tierkv.WriterFailedError as error:
                # Any other cause, such as an invalid event, would fail each replay too.
                is_transient = type(error.__cause__) is tierkv.IndeterminateError
                if not is_transient or attempt_count == MAX_ATTEMPT_COUNT:
                    sys.exit(f"event {error.request_id} failed: {error.__cause__}")
                print("a write failed; replaying from the committed offset", flush=True)
                await asyncio.sleep(attempt_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", type=Path, help="the JSON Lines file")
    parser.add_argument("offset_file", type=Path, help="holds the committed offset")
    parser.add_argument("--url", default="redis://127.0.0.1:10000", help="the endpoint")
    parser.add_argument("--checkpoint-events", type=int, default=10_000)
    parser.add_argument("--retry-timeout", type=float, default=30, help="seconds before a replay")
    options = parser.parse_args()
    if options.checkpoint_events < 1:
        parser.error("--checkpoint-events must be at least 1")
    asyncio.run(run_sink(options))


if __name__ == "__main__":
    main()

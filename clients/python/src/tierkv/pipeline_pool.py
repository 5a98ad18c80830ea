"""Pipelines on pooled asyncio connections. Unlike those of redis-py, they are never resent."""

import asyncio
import time
from collections.abc import Awaitable, Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

from redis.exceptions import TimeoutError

from tierkv.entry_connections import (
    EntryConnection,
    EntryConnections,
    NoOtherNodeError,
    read_reply,
)
from tierkv.requests import Command

_ITEMS_PER_YIELD = 64


async def yield_if_due(item_count: int) -> None:
    """Let other tasks run periodically, so that a large batch does not delay a fetch."""
    if item_count % _ITEMS_PER_YIELD == 0:
        await asyncio.sleep(0)


@dataclass(slots=True)
class Route:
    """Selects the entry node of a pipeline, and names its connection while it runs."""

    is_hedge: bool = False
    # The nodes that already have this pipeline.
    excluded_node_ids: Collection[str | None] = ()
    connection: EntryConnection | None = None
    is_sent: bool = False


class _ProgressTimer:
    """A timeout that runs from the latest reply. A timer for each would double the CPU time."""

    def __init__(self, timeout: float | None) -> None:
        self._timeout, self.progress_time = timeout, time.monotonic()

    async def wait_for(self, awaitable: Awaitable[None]) -> None:
        if self._timeout is None:
            return await awaitable
        task = asyncio.ensure_future(awaitable)
        try:
            while (seconds := self.progress_time + self._timeout - time.monotonic()) > 0:
                if (await asyncio.wait([task], timeout=seconds))[0]:
                    return task.result()
        finally:
            if task.cancel():
                await asyncio.gather(task, return_exceptions=True)
            elif not task.cancelled():
                # A cancellation of the caller can coincide with an error, which asyncio would log.
                task.exception()
        raise asyncio.TimeoutError


class PipelinePool:
    def __init__(self, urls: Sequence[str], max_connections: int, options: dict[str, Any]) -> None:
        options = {"protocol": 3, "socket_connect_timeout": 2.0, **options}
        self._timeout = options.get("socket_timeout", 10.0)
        self._connections = EntryConnections(
            urls, max_connections, {**options, "socket_timeout": None}
        )
        self.encoder = self._connections.packer.encoder

    def pack_commands(self, commands: Iterable[Command]) -> bytes:
        return b"".join(self._connections.packer.pack_commands(commands))

    async def run_pipeline(
        self, request: bytes, reply_count: int, replies: list[Any], route: Route | None = None
    ) -> None:
        """Send `request`, and append each reply to `replies` as it arrives, errors included."""
        try:
            await self._exchange(request, reply_count, replies, route or Route())
        except asyncio.TimeoutError:
            raise TimeoutError(f"a pipeline exceeded socket_timeout ({self._timeout} s)") from None

    async def collect_replies(self, request: bytes, reply_count: int, replies: list[Any]) -> None:
        """Like `run_pipeline`, but the pipeline's error stands for each reply that is missing."""
        try:
            await self.run_pipeline(request, reply_count, replies)
        except Exception as error:
            replies += [error] * (reply_count - len(replies))

    def mark_stalled(self, route: Route) -> None:
        """Make other pipelines avoid the node of `route`, until its own pipeline ends."""
        if route.connection:
            self._connections.mark_stalled(route.connection)

    async def leave_node(self) -> None:
        """Close the idle connections, because their node answers but cannot serve."""
        await self._connections.discard_idle_connections()

    async def close(self) -> None:
        await self._connections.close()

    async def _exchange(
        self, request: bytes, reply_count: int, replies: list[Any], route: Route
    ) -> None:
        connection = self._connections.acquire_connection(is_hedge=route.is_hedge)
        route.connection = connection
        is_reusable, timer = False, _ProgressTimer(self._timeout)

        async def run_exchange() -> None:
            await self._connections.prepare_connection(connection, is_hedge=route.is_hedge)
            if connection.node_id in route.excluded_node_ids:
                raise NoOtherNodeError
            route.is_sent = True
            await connection.redis.send_packed_command(request)
            for _ in range(reply_count):
                replies.append(await read_reply(connection.redis))
                timer.progress_time = time.monotonic()
                await yield_if_due(len(replies))

        try:
            await timer.wait_for(run_exchange())
            is_reusable = True
        except NoOtherNodeError:
            is_reusable = True
            raise
        finally:
            route.connection = None
            if is_reusable:
                self._connections.release_connection(connection)
            else:
                # The next pipeline must not receive the unread replies of this one.
                await self._connections.discard_connection(connection)

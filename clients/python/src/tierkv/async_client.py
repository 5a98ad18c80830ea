"""The asyncio client, for the endpoint and the shard port."""

import asyncio
import random
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from typing import Any

from tierkv.command_table import READ_COMMANDS
from tierkv.fetcher import Fetcher
from tierkv.pipeline_pool import PipelinePool
from tierkv.requests import Command, check_retry_timeout, get_name
from tierkv.write_queue import WriteQueue
from tierkv.writer import Writer

_MAX_FETCH_TIMEOUT = 60.0


class AsyncClient:
    """Fetches with a deadline, and writes in batches, exactly once. Use it in one event loop.

    `url` is the `redis://` or `rediss://` address of `proxy_listen` or `shard_listen`, or of their
    load balancer, or a list of such addresses in one cluster. A fetch that receives nothing for
    `hedge_delay` seconds is also sent to another node. Fetches and writes use separate connections,
    so a commit never delays a fetch. `options` go to redis-py's `ConnectionPool`.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        *,
        retry_timeout: float = 30.0,
        max_pending_writes: int = 10_000,
        max_concurrent_fetches: int = 256,
        hedge_delay: float = 0.005,
        **options: Any,
    ) -> None:
        check_retry_timeout(retry_timeout)
        if min(max_pending_writes, max_concurrent_fetches) < 1:
            raise ValueError(
                f"max_pending_writes ({max_pending_writes}) and "
                f"max_concurrent_fetches ({max_concurrent_fetches}) must be at least 1"
            )
        if not hedge_delay > 0:
            raise ValueError(f"hedge_delay must be positive, not {hedge_delay}")
        if not url:
            raise ValueError("url must name at least one address")
        # A random order spreads the first connections of many clients.
        urls = [url] if isinstance(url, str) else random.sample(url, len(url))
        self._fetcher = Fetcher(urls, max_concurrent_fetches, hedge_delay, options)
        self._create_queue: Callable[[bool], WriteQueue] = lambda skip_used_ids: WriteQueue(
            PipelinePool(urls, 1, options), retry_timeout, max_pending_writes, skip_used_ids
        )
        self._own_queue = self._create_queue(False)
        self._open_queues = {self._own_queue}
        self._is_closed = False

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception_details: object) -> None:
        await self.aclose()

    async def fetch(self, commands: Sequence[Command], *, timeout: float) -> list[Any]:
        """Run reads in one pipeline, and return their replies within `timeout` seconds.

        The reply of a read that is late or fails is an exception object, never None. A late row
        keeps loading on its node.
        """
        self._check_open()
        if not 0 < timeout <= _MAX_FETCH_TIMEOUT:
            raise ValueError(f"timeout must be in (0, {_MAX_FETCH_TIMEOUT}], not {timeout}")
        if not READ_COMMANDS.issuperset(map(get_name, commands)):
            raise ValueError("commands must be reads; use write or submit for other commands")
        return await self._fetcher.fetch_replies(commands, timeout)

    async def write(self, *commands: Command, request_id: str | None = None) -> Any:
        """Run one write exactly once, and return its reply when it is durable.

        Several commands form a transaction in one slot, whose reply is a list. Concurrent calls
        share a batch. Cancelling the call does not withdraw a queued write.
        """
        return await (await self._own_queue.add_write(commands, request_id, is_submitted=False))

    def create_writer(self, *, skip_used_ids: bool = False) -> Writer:
        """Return a writer for one consumer, with its own connection and `max_pending_writes`.

        With `skip_used_ids`, `UsedRequestIdError` does not fail the writer, so it can replay events
        whose replies are erased. It is off because it hides a write that reuses another's ID. Turn
        it on if each ID names one write (journal/stream-writer.md).
        """
        self._check_open()
        queue = self._create_queue(skip_used_ids)
        self._open_queues.add(queue)
        return Writer(queue, on_close=lambda: self._open_queues.discard(queue))

    async def submit(
        self, *commands: Command, request_id: str | None = None
    ) -> "asyncio.Future[Any]":
        """`Writer.submit` on the queue of `write`, so a failure ends that method too."""
        return await self._own_queue.add_write(commands, request_id, is_submitted=True)

    async def flush(self) -> None:
        """`Writer.flush` for the writes of this client's own `submit`."""
        await self._own_queue.flush()

    async def aclose(self) -> None:
        """Close all writers and connections, and raise any failure that no `flush` has raised."""
        self._is_closed = True
        queues = list(self._open_queues)
        async with AsyncExitStack() as stack:
            stack.push_async_callback(self._fetcher.close)
            for queue in queues:
                stack.push_async_callback(queue.close)
        for queue in queues:
            if not queue.has_flush_raised:
                await queue.flush()

    def _check_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("the client is closed")

"""The asyncio client, for the endpoint and the shard port."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack
from typing import Any

from tierkv.command_table import READ_COMMANDS
from tierkv.errors import DeadlineExceededError
from tierkv.pipeline_pool import PipelinePool
from tierkv.requests import Command, check_retry_timeout, get_name, resolve_request_id
from tierkv.write_queue import WriteQueue
from tierkv.writer import Writer

# The share of a fetch's timeout for which a node waits for cold rows. The rest is for the replies.
_SERVER_TIMEOUT_SHARE = 0.6
_MAX_FETCH_TIMEOUT = 60.0


class AsyncClient:
    """Fetches with a deadline, and writes in batches, exactly once. Use it in one event loop.

    `url` is the `redis://` or `rediss://` address of `proxy_listen` or `shard_listen`. Fetches and
    writes use separate connections, so a commit never delays a fetch. `options` go to redis-py's
    `ConnectionPool`.
    """

    def __init__(
        self,
        url: str,
        *,
        retry_timeout: float = 30.0,
        max_pending_writes: int = 10_000,
        max_concurrent_fetches: int = 256,
        **options: Any,
    ) -> None:
        check_retry_timeout(retry_timeout)
        if min(max_pending_writes, max_concurrent_fetches) < 1:
            raise ValueError(
                f"max_pending_writes ({max_pending_writes}) and "
                f"max_concurrent_fetches ({max_concurrent_fetches}) must be at least 1"
            )
        self._read_pool = PipelinePool(url, max_concurrent_fetches, options)
        self._create_queue: Callable[[bool], WriteQueue] = lambda skip_used_ids: WriteQueue(
            PipelinePool(url, 1, options), retry_timeout, max_pending_writes, skip_used_ids
        )
        self._own_queue = self._create_queue(False)
        self._open_queues = {self._own_queue}
        self._fetches: set[asyncio.Task[None]] = set()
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
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout
        timeout_ms = max(1, int(1000 * timeout * _SERVER_TIMEOUT_SHARE))
        frames = [("CLIENT", "READTIMEOUT", timeout_ms), *commands]
        request = self._read_pool.pack_commands(frames)
        replies: list[Any] = []
        # The task outlives a missed deadline, because cancelling it would close its connection.
        task = asyncio.create_task(self._read_pool.collect_replies(request, len(frames), replies))
        self._fetches.add(task)
        task.add_done_callback(self._fetches.discard)
        await asyncio.wait([task], timeout=deadline - loop.time())
        error = DeadlineExceededError(f"no reply within the timeout of {timeout} s")
        return (replies + [error] * (len(frames) - len(replies)))[1:]

    async def write(self, *commands: Command, request_id: str | None = None) -> Any:
        """Run one write exactly once, and return its reply when it is durable.

        Several commands form a transaction in one slot, whose reply is a list. Concurrent calls
        share a batch. Cancelling the call does not withdraw a queued write.
        """
        once_id = resolve_request_id(request_id)
        return await (await self._own_queue.add_write(commands, once_id, is_submitted=False))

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
        once_id = resolve_request_id(request_id)
        return await self._own_queue.add_write(commands, once_id, is_submitted=True)

    async def flush(self) -> None:
        """`Writer.flush` for the writes of this client's own `submit`."""
        await self._own_queue.flush()

    async def aclose(self) -> None:
        """Close all writers and connections, and raise any failure that no `flush` has raised."""
        self._is_closed = True
        queues = list(self._open_queues)
        async with AsyncExitStack() as stack:
            stack.push_async_callback(self._close_read_pool)
            for queue in queues:
                stack.push_async_callback(queue.close)
        for queue in queues:
            if not queue.has_flush_raised:
                await queue.flush()

    async def _close_read_pool(self) -> None:
        for task in self._fetches:
            task.cancel()
        await asyncio.gather(*self._fetches, return_exceptions=True)
        await self._read_pool.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("the client is closed")

"""The asyncio client, for the non-cluster endpoint."""

import asyncio
from collections.abc import Coroutine, Sequence
from typing import Any

from tierkv.batch_writer import BatchWriter, Submission
from tierkv.errors import DeadlineExceededError
from tierkv.failure_reports import get_calling_task
from tierkv.pipeline_pool import PipelinePool
from tierkv.requests import Command, check_retry_timeout, create_request_id, get_name

_READ_COMMANDS = {
    *("GET", "MGET", "GETRANGE", "SUBSTR", "STRLEN", "EXISTS", "TYPE", "PREFETCH", "ERASURE"),
    *("HGET", "HMGET", "HGETALL", "HKEYS", "HVALS", "HEXISTS", "HLEN", "HSTRLEN", "HSCAN"),
    *("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "HTTL", "HPTTL", "HEXPIRETIME", "HPEXPIRETIME"),
}
# The share of a fetch's timeout for which a node waits for cold rows. The rest is for the replies.
_SERVER_TIMEOUT_SHARE = 0.6
_MAX_FETCH_TIMEOUT = 60.0


class AsyncClient:
    """Fetches with a deadline, and writes in batches, exactly once. Use it in one event loop.

    `url` is the `redis://` or `rediss://` address of `proxy_listen`. Fetches and writes use separate
    connections, so a commit never delays a fetch. `options` go to redis-py's `ConnectionPool`.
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
        self._writer = BatchWriter(PipelinePool(url, 1, options), retry_timeout, max_pending_writes)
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
        if not _READ_COMMANDS.issuperset(map(get_name, commands)):
            raise ValueError("commands must be reads; use write or submit for other commands")
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout
        timeout_ms = max(1, int(1000 * timeout * _SERVER_TIMEOUT_SHARE))
        frames = [("CLIENT", "READTIMEOUT", timeout_ms), *commands]
        request = self._read_pool.pack_commands(frames)
        replies: list[Any] = []
        # The task outlives a missed deadline, because cancelling it would close its connection.
        task = asyncio.create_task(self._run_fetch(request, len(frames), replies))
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
        return await (await self._add_write(commands, request_id, None))

    # `submit` and `flush` identify their task before they return the coroutine, because
    # `asyncio.gather` and `asyncio.wait_for` run it in another one.
    def submit(
        self, *commands: Command, request_id: str | None = None
    ) -> "Coroutine[Any, Any, asyncio.Future[Any]]":
        """Like `write`, but return the reply's future at once. Call `flush` to learn of failures.

        The call waits only while `max_pending_writes` writes have no outcome. Once a submitted write
        must be repeated, this method queues nothing and raises `IndeterminateError` until `flush`.
        If that write has a `request_id`, later writes of its key fail until it has been repeated.
        """
        submission = self._writer.create_submission(has_stored_id=request_id is not None)
        return self._add_write(commands, request_id, submission)

    def flush(self) -> Coroutine[Any, Any, None]:
        """Wait for the submitted writes, and raise an error if any failed since the previous call.

        A failed command inside a transaction counts. `AlreadyAppliedError` does not. The error can
        be that of another task's write, whose own `flush` raises too. A further call before
        the replay raises again if the write has a `request_id`.
        """
        return self._writer.flush(get_calling_task())

    async def aclose(self) -> None:
        """Flush, and close all connections."""
        self._is_closed = True
        try:
            await self._writer.close()
        finally:
            for task in self._fetches:
                task.cancel()
            await asyncio.gather(*self._fetches, return_exceptions=True)
            await self._read_pool.close()

    def _check_open(self) -> None:
        if self._is_closed:
            raise RuntimeError("the client is closed")

    async def _run_fetch(self, request: bytes, reply_count: int, replies: list[Any]) -> None:
        try:
            await self._read_pool.run_pipeline(request, reply_count, replies)
        except Exception as error:
            replies += [error] * (reply_count - len(replies))

    async def _add_write(
        self, commands: Sequence[Command], request_id: str | None, submission: Submission | None
    ) -> "asyncio.Future[Any]":
        self._check_open()
        once_id = create_request_id() if request_id is None else request_id
        return await self._writer.add_write(commands, once_id, submission)

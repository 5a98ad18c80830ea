"""The writer of one stream consumer."""

import asyncio
from collections.abc import Callable
from typing import Any

from tierkv.errors import NotSentError
from tierkv.requests import Command
from tierkv.write_queue import WriteQueue


class Writer:
    """Pipelines the writes of one consumer. Get one from `AsyncClient.create_writer`.

    Writes of one key run in the order of their `submit` calls, and so do a script and the other
    writes of its slot. After its first failed write the writer sends nothing more, and every
    `flush` raises. Replay the stream with a new writer.
    """

    def __init__(self, queue: WriteQueue, on_close: Callable[[], None]) -> None:
        self._queue = queue
        self._on_close = on_close

    async def __aenter__(self) -> "Writer":
        return self

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        await self._close_queue()
        if error is None or isinstance(error, NotSentError):
            await self.flush()

    @property
    def erased_count(self) -> int:
        """The number of single-key writes, except scripts, whose `ErasedError` was skipped."""
        return self._queue.erased_count

    async def submit(self, *commands: Command, request_id: str) -> "asyncio.Future[Any]":
        """Queue one write, or a transaction in one slot, and return the future of its reply.

        A replay must pass the same `request_id`. The call waits only while `max_pending_writes`
        writes have no outcome, and cancelling that wait fails the writer. A failed writer raises
        `NotSentError`, and `RuntimeError` once `flush` has raised.
        """
        return await self._queue.add_write(commands, request_id, is_submitted=True)

    async def flush(self) -> None:
        """Wait for the submitted writes. Raise `WriterFailedError` if any has ever failed."""
        await self._queue.flush()

    async def aclose(self) -> None:
        """Flush, and close the connection."""
        await self._close_queue()
        await self.flush()

    async def _close_queue(self) -> None:
        try:
            await self._queue.close()
        finally:
            self._on_close()

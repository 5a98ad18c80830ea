"""Pipelines on pooled asyncio connections. Unlike those of redis-py, they are never resent."""

import asyncio
from collections.abc import Iterable
from typing import Any

from redis.asyncio import ConnectionPool
from redis.asyncio.connection import AbstractConnection
from redis.exceptions import ResponseError, TimeoutError

from tierkv.errors import HandshakeError, is_write_result
from tierkv.requests import Command

_ITEMS_PER_YIELD = 64


async def yield_if_due(item_count: int) -> None:
    """Let other tasks run periodically, so that a large batch does not delay a fetch."""
    if item_count % _ITEMS_PER_YIELD == 0:
        await asyncio.sleep(0)


async def _read_reply(connection: AbstractConnection) -> Any:
    try:
        return await connection.read_response()
    except ResponseError as error:
        return error


async def _initialize_connection(connection: AbstractConnection) -> None:
    """Accept the ports that forward: the endpoint, which has no slot map, and the shard port."""
    await connection.on_connect()
    await connection.send_command("CLUSTER", "SLOTS")
    slot_ranges = await _read_reply(connection)
    if isinstance(slot_ranges, list) and len({tuple(entry[2][:2]) for entry in slot_ranges}) > 1:
        raise ResponseError("url names a direct port; use proxy_listen, by default 3000 higher")


class PipelinePool:
    def __init__(self, url: str, max_connections: int, options: dict[str, Any]) -> None:
        options = {"protocol": 3, "socket_connect_timeout": 2.0, **options}
        # One timer covers a whole pipeline, because a timer for each reply doubles its CPU time.
        self._timeout = options.pop("socket_timeout", 10.0)
        self._pool = ConnectionPool.from_url(
            url,
            max_connections=max_connections,
            socket_timeout=None,
            redis_connect_func=_initialize_connection,
            **options,
        )
        self._packer = self._pool.make_connection()
        self.encoder = self._pool.get_encoder()

    def pack_commands(self, commands: Iterable[Command]) -> bytes:
        return b"".join(self._packer.pack_commands(commands))

    async def run_pipeline(self, request: bytes, reply_count: int, replies: list[Any]) -> None:
        """Send `request`, and append each reply to `replies` as it arrives, errors included."""
        try:
            await asyncio.wait_for(self._exchange(request, reply_count, replies), self._timeout)
        except asyncio.TimeoutError:
            raise TimeoutError(f"a pipeline exceeded socket_timeout ({self._timeout} s)") from None

    async def collect_replies(self, request: bytes, reply_count: int, replies: list[Any]) -> None:
        """Like `run_pipeline`, but the pipeline's error stands for each reply that is missing."""
        try:
            await self.run_pipeline(request, reply_count, replies)
        except Exception as error:
            replies += [error] * (reply_count - len(replies))

    async def close(self) -> None:
        await self._pool.disconnect()

    async def _exchange(self, request: bytes, reply_count: int, replies: list[Any]) -> None:
        try:
            connection = await self._pool.get_connection()
        except ResponseError as error:
            if is_write_result(error):
                raise HandshakeError(str(error)) from error
            raise
        try:
            await connection.send_packed_command(request)
            for _ in range(reply_count):
                replies.append(await _read_reply(connection))
                await yield_if_due(len(replies))
        except BaseException:
            # The next pipeline must not receive the unread replies of this one.
            await connection.disconnect(nowait=True)
            raise
        finally:
            await self._pool.release(connection)

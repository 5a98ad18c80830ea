"""A pool of asyncio connections that knows the entry node of each one."""

import asyncio
import os
import re
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from redis.asyncio import ConnectionPool
from redis.asyncio.connection import AbstractConnection, RedisSSLContext, SSLConnection
from redis.exceptions import MaxConnectionsError, RedisError, ResponseError

from tierkv.errors import HandshakeError, is_write_result

# For this many seconds after a failure, new connections prefer the other URLs.
_URL_RETRY_INTERVAL = 1.0
# If this many consecutive connections reach one node, no other node is assumed to be reachable.
_MAX_SAME_NODE_COUNT = 12
# A balancer's choice changes, so a hedge still opens one for each such time of a stall, in seconds.
_OTHER_NODE_RETRY_INTERVAL = 0.5
# Loading the certificates blocks the event loop for about 30 ms, but they can be renewed.
_TLS_CONTEXT_LIFETIME = 60.0


class NoOtherNodeError(Exception):
    """A hedge found no connection to a node that is not stalled."""


@dataclass(eq=False, slots=True)
class EntryConnection:
    redis: AbstractConnection
    url_index: int
    # None until the handshake has ended.
    node_id: str | None = None


async def read_reply(connection: AbstractConnection) -> Any:
    try:
        return await connection.read_response()
    except ResponseError as error:
        return error


async def _initialize_connection(connection: AbstractConnection) -> dict[str, str]:
    """Return the node's `INFO` fields, if the port forwards: the endpoint or the shard port."""
    await connection.on_connect()
    commands = [("CLUSTER", "SLOTS"), ("INFO", "server")]
    await connection.send_packed_command(connection.pack_commands(commands), check_health=False)
    slot_ranges, info = await read_reply(connection), await connection.read_response()
    if isinstance(slot_ranges, list) and len({tuple(entry[2][:2]) for entry in slot_ranges}) > 1:
        raise ResponseError("url names a direct port; use proxy_listen, by default 3000 higher")
    return dict(re.findall(r"(\w+):(\S*)", info if isinstance(info, str) else info.decode()))


class EntryConnections:
    """Each URL names a node or a load balancer. A node is *stalled* while a connection to it is."""

    def __init__(self, urls: Sequence[str], max_connections: int, options: dict[str, Any]) -> None:
        self._factories = [ConnectionPool.from_url(url, **options) for url in urls]
        self._max_connections = max_connections
        self._idle: list[EntryConnection] = []
        self._busy: set[EntryConnection] = set()
        # The time at which each stall began.
        self._stalled: dict[EntryConnection, float] = {}
        self._url_use_counts: Counter[int] = Counter()
        self._url_retry_times = [0.0] * len(urls)
        self._cluster_id: str | None = None
        self._last_node_id: str | None = None
        self._same_node_count = 0
        self._last_creation_time = 0.0
        # The TLS context of each URL index, and its expiry time.
        self._tls_contexts: dict[int, tuple[RedisSSLContext, float]] = {}
        # The process that opened the first connection.
        self._process_id: int | None = None
        self.packer = self._factories[0].make_connection()

    def acquire_connection(self, *, is_hedge: bool) -> EntryConnection:
        """Return a connection for `prepare_connection`. A hedge gets none to a stalled node."""
        if self._process_id not in (None, os.getpid()):
            # Both processes would read each other's replies.
            raise RuntimeError(
                "this AsyncClient was used before a fork; create one in each process"
            )
        stalled_node_ids = self._list_stalled_node_ids()
        candidates = (idle for idle in reversed(self._idle) if idle.node_id not in stalled_node_ids)
        connection = next(candidates, self._idle[-1] if self._idle and not is_hedge else None)
        if connection:
            self._idle.remove(connection)
        elif is_hedge and not self._may_reach_other_node():
            raise NoOtherNodeError
        else:
            connection = self._create_connection()
        self._busy.add(connection)
        return connection

    async def prepare_connection(self, connection: EntryConnection, *, is_hedge: bool) -> None:
        """Connect, or reconnect if the node has closed `connection`."""
        try:
            await self._factories[connection.url_index].ensure_connection(connection.redis)
        except ResponseError as error:
            if is_write_result(error):
                raise HandshakeError(str(error)) from error
            raise
        if is_hedge and connection.node_id in self._list_stalled_node_ids(excluded=connection):
            raise NoOtherNodeError

    def mark_stalled(self, connection: EntryConnection) -> None:
        """Avoid the node of `connection` until it is released or discarded."""
        self._stalled.setdefault(connection, time.monotonic())

    def release_connection(self, connection: EntryConnection) -> None:
        self._remove_busy_connection(connection)
        self._idle.append(connection)

    async def discard_connection(self, connection: EntryConnection) -> None:
        """Close `connection` after a failure, and the idle connections to its node."""
        self._remove_busy_connection(connection)
        self._url_retry_times[connection.url_index] = time.monotonic() + _URL_RETRY_INTERVAL
        discarded = [idle for idle in self._idle if idle.node_id == connection.node_id]
        self._idle = [idle for idle in self._idle if idle.node_id != connection.node_id]
        for closed in (connection, *discarded):
            await closed.redis.disconnect(nowait=True)

    async def discard_idle_connections(self) -> None:
        """Make the next pipeline use another URL, or another choice of the load balancer."""
        while self._idle:
            connection = self._idle.pop()
            self._busy.add(connection)
            await self.discard_connection(connection)

    async def close(self) -> None:
        async def disconnect_entry(entry: EntryConnection) -> None:
            # A node that does not answer the TLS shutdown changes the outcome of no request.
            with suppress(RedisError, OSError):
                await entry.redis.disconnect()

        await asyncio.gather(*map(disconnect_entry, (*self._idle, *self._busy)))

    def _remove_busy_connection(self, connection: EntryConnection) -> None:
        self._busy.remove(connection)
        self._stalled.pop(connection, None)

    def _list_stalled_node_ids(self, excluded: EntryConnection | None = None) -> set[str | None]:
        return {connection.node_id for connection in self._stalled if connection is not excluded}

    def _may_reach_other_node(self) -> bool:
        now = time.monotonic()
        wait_start_time = max(min(self._stalled.values(), default=now), self._last_creation_time)
        is_due = now >= wait_start_time + _OTHER_NODE_RETRY_INTERVAL
        return is_due or self._same_node_count < _MAX_SAME_NODE_COUNT

    def _share_tls_context(self, connection: SSLConnection, url_index: int) -> None:
        shared = self._tls_contexts.get(url_index)
        if shared is None or time.monotonic() >= shared[1]:
            shared = connection.ssl_context, time.monotonic() + _TLS_CONTEXT_LIFETIME
            self._tls_contexts[url_index] = shared
        connection.ssl_context = shared[0]

    def _select_url_index(self) -> int:
        now, stalled_indexes = time.monotonic(), {entry.url_index for entry in self._stalled}

        def get_rank(index: int) -> tuple[bool, bool, int]:
            has_failed = now < self._url_retry_times[index]
            return index in stalled_indexes, has_failed, self._url_use_counts[index]

        return min(range(len(self._factories)), key=get_rank)

    def _create_connection(self) -> EntryConnection:
        if len(self._idle) + len(self._busy) >= self._max_connections:
            raise MaxConnectionsError(f"all {self._max_connections} connections are in use")
        url_index = self._select_url_index()
        self._url_use_counts[url_index] += 1
        entry = EntryConnection(self._factories[url_index].make_connection(), url_index)
        if isinstance(entry.redis, SSLConnection):
            self._share_tls_context(entry.redis, url_index)
        self._process_id = os.getpid()
        self._last_creation_time = time.monotonic()

        async def identify_node(connection: AbstractConnection) -> None:
            self._record_node(entry, await _initialize_connection(connection))

        entry.redis.redis_connect_func = identify_node
        return entry

    def _record_node(self, connection: EntryConnection, info: dict[str, str]) -> None:
        if len(self._factories) > 1:
            cluster_id = info.get("tierkv_cluster_id", "none")
            self._cluster_id = self._cluster_id or cluster_id
            if cluster_id != self._cluster_id:
                raise ResponseError(f"url names two clusters: {self._cluster_id} and {cluster_id}")
        # A node of 0.2.0 reports no ID.
        connection.node_id = info.get("tierkv_node_id", f"url {connection.url_index}")
        is_same_node = connection.node_id == self._last_node_id and len(self._factories) == 1
        self._same_node_count = self._same_node_count + 1 if is_same_node else 1
        self._last_node_id = connection.node_id

"""Pipelines to the endpoint, or to the nodes of a slot map.

Unlike those of redis-py, they are never resent, convert no reply, and copy no key or value into
an exception.
"""

from collections.abc import Collection, Iterable, Sequence
from contextlib import ExitStack, closing, suppress
from typing import Any

from redis import Connection, ConnectionPool, Redis, RedisCluster
from redis.cluster import ClusterNode
from redis.exceptions import MovedError, ResponseError, SlotNotCoveredError

from tierkv.errors import CLIENT_ERRORS, is_transient
from tierkv.requests import Command

Request = tuple[bytes, Command]
"""A command, behind the key that routes it."""


class _NodePipeline:
    def __init__(self, pool: ConnectionPool) -> None:
        self.commands: list[Command] = []
        self.replies: list[Any] = []
        self._pool = pool
        self._connection: Connection | None = None
        self.has_read_all_replies = False

    def send_commands(self) -> None:
        try:
            self._connection = connection = self._pool.get_connection()
            connection.send_packed_command(connection.pack_commands(self.commands))
        except CLIENT_ERRORS as error:
            self._fail_unanswered_commands(error)

    def read_replies(self) -> None:
        if self._connection is None or self.replies:
            return
        try:
            for _ in self.commands:
                try:
                    self.replies.append(self._connection.read_response())
                except ResponseError as error:
                    self.replies.append(error)
            self.has_read_all_replies = True
        except CLIENT_ERRORS as error:
            self._fail_unanswered_commands(error)

    def close(self) -> None:
        if self._connection is not None:
            if not self.has_read_all_replies:
                # The next call must not receive the unread replies of this one.
                self._connection.disconnect()
            self._pool.release(self._connection)

    def _fail_unanswered_commands(self, error: Exception) -> None:
        self.replies += [error] * (len(self.commands) - len(self.replies))


def _run_pipelines(pipelines: Collection[_NodePipeline]) -> None:
    with ExitStack() as stack:
        for pipeline in pipelines:
            stack.enter_context(closing(pipeline)).send_commands()
        for pipeline in pipelines:
            pipeline.read_replies()


def _create_write_pool(pool: ConnectionPool) -> ConnectionPool:
    """Copy `pool` for connections that may write on the direct port.

    That is safe for `Client`, whose calls never have two unanswered commands of one key. The
    wrapped client's own connections stay read-only there.
    """
    connect_function = pool.connection_kwargs.get("redis_connect_func") or Connection.on_connect

    def initialize_connection(connection: Connection) -> None:
        connect_function(connection)
        connection.send_command("CLIENT", "ROUTING", "DIRECT")
        # The shard port and a node of 0.2.0 accept writes without it.
        with suppress(ResponseError):
            connection.read_response()

    options = {**pool.connection_kwargs, "redis_connect_func": initialize_connection}
    return ConnectionPool(pool.connection_class, pool.max_connections, **options)


class EndpointRouter:
    def __init__(self, redis: Redis) -> None:
        self._redis = redis

    def send_requests(self, requests: Sequence[Request]) -> list[Any]:
        """Send each command once, and return the replies, errors included."""
        pipeline = _NodePipeline(self._redis.connection_pool)
        pipeline.commands += (command for _, command in requests)
        _run_pipelines([pipeline])
        return pipeline.replies

    def close(self) -> None:
        self._redis.close()


class ClusterRouter:
    def __init__(self, redis: RedisCluster) -> None:
        self._redis = redis
        self._pools: dict[str, ConnectionPool] = {}

    def send_requests(self, requests: Sequence[Request]) -> list[Any]:
        """Send each command once to the owner of its key, and return the replies, errors included.

        After a transient error, reload the slot map for the next attempt.
        """
        try:
            # Another thread can reload the map, so the commands of one key share one result.
            owners = {key: self._redis.get_node_from_key(key) for key, _ in requests}
        except SlotNotCoveredError:
            self._reload_slot_map([])
            raise
        nodes = {node.name: node for node in owners.values()}
        pipelines = {name: _NodePipeline(self._get_pool(node)) for name, node in nodes.items()}
        for key, command in requests:
            pipelines[owners[key].name].commands.append(command)
        _run_pipelines(pipelines.values())

        remaining_replies = {name: iter(pipeline.replies) for name, pipeline in pipelines.items()}
        replies = [next(remaining_replies[owners[key].name]) for key, _ in requests]
        errors = {
            name: reply
            for name, pipeline in pipelines.items()
            for reply in pipeline.replies
            if isinstance(reply, Exception) and is_transient(reply)
        }
        if redirecting := {name for name, error in errors.items() if isinstance(error, MovedError)}:
            self._reload_slot_map(self._list_node_names() - redirecting)
        elif errors:
            self._reload_slot_map(errors)
        return replies

    def close(self) -> None:
        for pool in list(self._pools.values()):
            pool.disconnect()
        self._redis.close()

    def _get_pool(self, node: ClusterNode) -> ConnectionPool:
        if pool := self._pools.get(node.name):
            return pool
        pool = _create_write_pool(self._redis.get_redis_connection(node).connection_pool)
        return self._pools.setdefault(node.name, pool)

    def _list_node_names(self) -> set[str]:
        return {node.name for node in self._redis.get_nodes()}

    def _reload_slot_map(self, failed_node_names: Iterable[str]) -> None:
        """An isolated node answers with its old map. redis-py 7 asks in order, and 8 at random."""
        for name in failed_node_names:
            self._redis.nodes_manager.move_node_to_end_of_cached_nodes(name)
        # A failed reload says nothing about the writes, and the next attempt repeats it.
        with suppress(*CLIENT_ERRORS):
            self._redis.nodes_manager.initialize(disconnect_startup_nodes_pools=False)
        for name in set(self._pools) - self._list_node_names():
            if pool := self._pools.pop(name, None):
                pool.disconnect(inuse_connections=False)

"""Pipelines to the nodes of a cluster.

Unlike those of redis-py, they are never resent, convert no reply, and copy no key or value into
an exception.
"""

from collections.abc import Iterable, Sequence
from contextlib import ExitStack, closing, suppress
from typing import Any

from redis.cluster import ClusterNode, RedisCluster
from redis.connection import Connection
from redis.exceptions import MovedError, ResponseError, SlotNotCoveredError

from tierkv.errors import CLIENT_ERRORS, is_transient
from tierkv.requests import Command


class _NodePipeline:
    def __init__(self, redis: RedisCluster, node: ClusterNode) -> None:
        self.commands: list[Command] = []
        self.replies: list[Any] = []
        self._pool = redis.get_redis_connection(node).connection_pool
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


def reload_slot_map(redis: RedisCluster, failed_node_names: Iterable[str]) -> None:
    """An isolated node answers with its old map. redis-py 7 asks in order, and 8 at random."""
    for name in failed_node_names:
        redis.nodes_manager.move_node_to_end_of_cached_nodes(name)
    # A failed reload says nothing about the writes, and the next attempt repeats it.
    with suppress(*CLIENT_ERRORS):
        redis.nodes_manager.initialize(disconnect_startup_nodes_pools=False)


def run_pipelines(redis: RedisCluster, requests: Sequence[tuple[bytes, Command]]) -> list[Any]:
    """Send each command once to the owner of its key, and return the replies, errors included.

    After a transient error, reload the slot map for the next attempt.
    """
    try:
        # Another thread can reload the map, so the commands of one key share one result.
        owners = {key: redis.get_node_from_key(key) for key, _ in requests}
    except SlotNotCoveredError:
        reload_slot_map(redis, [])
        raise
    nodes = {node.name: node for node in owners.values()}
    pipelines = {name: _NodePipeline(redis, node) for name, node in nodes.items()}
    for key, command in requests:
        pipelines[owners[key].name].commands.append(command)
    with ExitStack() as stack:
        for pipeline in pipelines.values():
            stack.enter_context(closing(pipeline)).send_commands()
        for pipeline in pipelines.values():
            pipeline.read_replies()

    remaining_replies = {name: iter(pipeline.replies) for name, pipeline in pipelines.items()}
    replies = [next(remaining_replies[owners[key].name]) for key, _ in requests]
    errors = {
        name: reply
        for name, pipeline in pipelines.items()
        for reply in pipeline.replies
        if isinstance(reply, Exception) and is_transient(reply)
    }
    if redirecting := {name for name, error in errors.items() if isinstance(error, MovedError)}:
        reload_slot_map(redis, {node.name for node in redis.get_nodes()} - redirecting)
    elif errors:
        reload_slot_map(redis, errors)
    return replies

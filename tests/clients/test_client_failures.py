"""`tierkv.Client` and the GLIDE example keep replies and request IDs apart, on redis-py 7 and 8."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
import redis

import glide_once
import tierkv
from cluster import CLUSTER_SIZE, Cluster, run_cluster
from driver import TOOLS
from load import HASH_TAGS
from tools.launcher import HOST

# Like uWSGI, it forks without the interpreter's hooks.
FORKING_SCRIPT = """
import ctypes, os, tierkv
tierkv.create_request_id()
for _ in range(4):
    if ctypes.PyDLL(None).fork() == 0:
        print(tierkv.create_request_id(), flush=True)
        os._exit(0)
    os.wait()
"""


def test_a_fork_in_c_does_not_share_random_bits() -> None:
    request_ids = subprocess.check_output([sys.executable, "-c", FORKING_SCRIPT]).split()
    assert len({request_id[-12:] for request_id in request_ids}) == 4


def test_a_transaction_with_a_float_returns_its_own_replies(cluster: Cluster) -> None:
    with tierkv.Client.from_url(cluster.url) as client:
        replies = client.execute_transaction(
            [("HINCRBY", "spend", "count", 1), ("HINCRBYFLOAT", "spend", "amount", 9.99)]
        )
        assert replies == [1, b"9.99"]
        assert client.redis.hlen("spend") == 2


def test_a_batch_with_a_stale_slot_map_is_resent_as_a_pipeline(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    commands = [("INCR", f"stale:{tag}{index}") for tag in HASH_TAGS for index in range(10)]
    requests: list[bytes] = []
    send_request: Callable[..., None] = redis.Connection.send_packed_command

    def record_request(connection: redis.Connection, chunks: Any, **options: Any) -> None:
        requests.append(b"".join(chunks))
        send_request(connection, chunks, **options)

    with tierkv.Client.from_url(cluster.direct_url, retry_timeout=0) as client:
        assert isinstance(client.redis, redis.RedisCluster)
        slot_map = client.redis.nodes_manager.slots_cache
        slot_map.update({slot: list(slot_map[0]) for slot in slot_map})
        monkeypatch.setattr(redis.Connection, "send_packed_command", record_request)
        assert client.execute_batch(commands) == [1] * len(commands)
    assert sum(b"ONCE" in request for request in requests) < 10


@pytest.mark.parametrize("method_name", ["execute_once", "execute_batch"])
def test_a_write_leaves_an_isolated_node(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, method_name: str
) -> None:
    read_reply: Callable[..., Any] = redis.Connection.read_response

    def read_isolated_reply(connection: redis.Connection, **options: Any) -> Any:
        """Make one node keep an old slot map, and fail the writes that it would redirect."""
        if connection.port != isolated.port:
            return read_reply(connection, **options)
        try:
            reply = read_reply(connection, **options)
        except redis.exceptions.MovedError:
            raise redis.ResponseError("UNAVAILABLE the node is isolated") from None
        for first_slot, last_slot, owner, *_ in reply if isinstance(reply, list) else ():
            if first_slot <= slot <= last_slot:
                owner[1] = isolated.port
        return reply

    with tierkv.Client.from_url(cluster.direct_url) as client:
        assert isinstance(client.redis, redis.RedisCluster)
        manager = client.redis.nodes_manager
        isolated = next(iter(manager.startup_nodes.values()))
        keys = (f"{method_name}{tag}" for tag in HASH_TAGS)
        key = next(key for key in keys if client.redis.get_node_from_key(key) != isolated)
        slot = client.redis.keyslot(key)
        manager.slots_cache[slot] = [isolated]
        monkeypatch.setattr(redis.Connection, "read_response", read_isolated_reply)
        if method_name == "execute_once":
            assert client.execute_once("INCR", key) == 1
        else:
            assert client.execute_batch([("INCR", key)]) == [1]


@pytest.mark.parametrize("url_attribute", ["url", "shard_url", "direct_url"])
def test_a_write_is_repeated_while_no_node_is_reachable(tmp_path: Path, url_attribute: str) -> None:
    with (
        run_cluster(tmp_path) as cluster,
        tierkv.Client.from_url(getattr(cluster, url_attribute)) as client,
        closing(glide_once.connect(HOST, cluster.balancer_port)) as glide_client,
        ThreadPoolExecutor() as executor,
    ):
        for index in range(CLUSTER_SIZE):
            cluster.stop_node(index, signal.SIGKILL)
        writes: list[Callable[[], object]] = [
            lambda: client.incrby("single"),
            lambda: client.execute_batch([("INCR", "batch")])[0],
            lambda: client.execute_transaction([("INCR", "transaction")])[0],
            lambda: glide_once.execute_once(glide_client, ["INCR", "glide"]),
        ]
        futures = [executor.submit(write) for write in writes]
        # Longer than the libraries' own retries.
        time.sleep(4)
        for index in range(CLUSTER_SIZE):
            cluster.start_node(index)
        assert [future.exception() or future.result() for future in futures] == [1] * len(writes)


def test_this_module_passes_on_redis_py_8() -> None:
    import_paths = [str(TOOLS / "redis-py-8"), *sys.path]
    subprocess.run(
        [sys.executable, "-m", "pytest", __file__, "-k", "not redis_py_8"],
        env={**os.environ, "PYTHONPATH": os.pathsep.join(import_paths)},
        check=True,
    )

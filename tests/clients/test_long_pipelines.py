"""redis-py pipelines beyond the client buffers, on tierkv and on one Valkey with the same limit."""

import time
from collections.abc import Iterator
from typing import Any

import pytest
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from cluster import run_cluster
from tools.launcher import HOST, is_listening, wait_until

BUFFER_MIB = 4
LARGE_VALUE = b"x" * 100_000


class PausingConnection(redis.Connection):
    """Neither sends nor reads for 4 s after a pipeline."""

    def send_packed_command(self, command: Any, check_health: bool = True) -> None:
        redis.Connection.send_packed_command(self, command, check_health)
        if b"INCR" in command[0]:
            time.sleep(4)


@pytest.fixture(scope="module")
def ports(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, int]]:
    flags = [f"--client-buffer-limit={BUFFER_MIB}MiB"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), flags=flags) as cluster:
        port = cluster.reserve_port()
        options = [
            "--bind",
            HOST,
            "--port",
            port,
            "--save",
            "",
            "--maxmemory-clients",
            f"{BUFFER_MIB}mb",
        ]
        cluster.spawn("valkey", ["valkey-server", *options])
        wait_until(lambda: is_listening(port), "the start of Valkey")
        yield {"tierkv": cluster.proxy_ports[0], "valkey": port}


def create_client(
    port: int, connection_class: type[redis.Connection] = redis.Connection
) -> redis.Redis:
    """Return a client that resends once."""
    pool = redis.ConnectionPool(
        connection_class, host=HOST, port=port, socket_timeout=5, retry=Retry(NoBackoff(), 1)
    )
    return redis.Redis.from_pool(pool)


def test_pipeline_of_a_client_that_keeps_sending_applies_once(ports: dict[str, int]) -> None:
    with create_client(ports["tierkv"]) as client:
        pipeline = client.pipeline(transaction=False)
        for _ in range(1000):
            pipeline.incr("sent")
            pipeline.echo(LARGE_VALUE[:30_000])
        replies = pipeline.execute(raise_on_error=False)[::2]
        counts = [reply for reply in replies if not isinstance(reply, redis.OutOfMemoryError)]
        assert 0 < len(counts) < len(replies)
        assert counts == list(range(1, len(counts) + 1))
    with create_client(ports["tierkv"]) as client:
        assert client.get("sent") == b"%d" % len(counts)


@pytest.mark.parametrize("server", ["tierkv", "valkey"])
def test_client_that_is_evicted_while_it_pauses_resends_its_pipeline(
    ports: dict[str, int], server: str
) -> None:
    with (
        create_client(ports[server]) as client,
        create_client(ports[server], PausingConnection) as pausing_client,
    ):
        client.set("{paused}large", LARGE_VALUE)
        pipeline = pausing_client.pipeline(transaction=False)
        pipeline.incr("{paused}count")
        pipeline.mget(["{paused}large"] * 200)
        with pytest.raises(redis.ConnectionError):
            pipeline.execute()
        assert client.get("{paused}count") == b"2"

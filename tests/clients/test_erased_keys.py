"""`ERASED` is final in the Python package and in examples/once."""

import pytest
import redis

import tierkv
from cluster import Cluster
from driver import ClientError, start_driver
from test_once_examples import ONCE_LIBRARIES, UNKNOWN_OUTCOME


def test_the_client_raises_at_the_first_attempt(cluster: Cluster) -> None:
    with cluster.connect_client() as client:
        assert client.incrby("{card}1", request_id="before") == 1
        client.erase("{card}1")
        with pytest.raises(tierkv.ErasedError):
            client.set("{card}1", "secret")
        with pytest.raises(tierkv.ErasedError):
            client.execute_transaction([("INCR", "{card}2"), ("INCR", "{card}1")])
        error, reply = client.execute_batch([("INCR", "{card}1"), ("INCR", "{card}2")])
        assert (type(error), reply) == (tierkv.ErasedError, 1)
        assert client.incrby("{card}1", request_id="before") == 1
        assert client.redis.get("{card}1") is None


@pytest.mark.anyio
async def test_a_writer_continues_past_an_erased_key(cluster: Cluster) -> None:
    events: list[list[tierkv.Command]] = [
        [("INCR", "stream")],
        [("ERASE", "stream")],
        [("INCR", "stream")],
        [("INCR", "stream"), ("EXPIRE", "stream", 600)],
        [("INCR", "stream:other")],
    ]
    async with tierkv.AsyncClient(cluster.url) as client:

        async def replay_events() -> None:
            async with client.create_writer() as writer:
                replies = [
                    await writer.submit(*commands, request_id=f"stream:{index}")
                    for index, commands in enumerate(events)
                ]
            assert [type(reply.exception()) for reply in replies[2:4]] == [tierkv.ErasedError] * 2
            assert writer.erased_count == 2
            reads = [("GET", "stream"), ("GET", "stream:other")]
            assert await client.fetch(reads, timeout=30) == [None, b"1"]

        await replay_events()
        with pytest.raises(tierkv.ErasedError):
            await client.write(("INCR", "stream"))
        await replay_events()
        # The refusal is the reply of its request ID, also after the block.
        with redis.Redis.from_url(cluster.url) as admin:
            assert admin.execute_command("TIERKV", "UNBLOCK", "stream") == 1
        await replay_events()
        assert await client.write(("INCR", "stream")) == 1


@pytest.mark.anyio
async def test_a_writer_fails_if_the_refusal_discards_the_delete_of_another_key(
    cluster: Cluster,
) -> None:
    async with tierkv.AsyncClient(cluster.url) as client:
        await client.write(("SET", "{user}profile", "secret"), ("ERASE", "{user}count"))
        with pytest.raises(tierkv.WriterFailedError) as failure:
            async with client.create_writer() as writer:
                commands = [("ERASE", "{user}profile"), ("INCR", "{user}count")]
                await writer.submit(*commands, request_id="user:1")
        assert isinstance(failure.value.__cause__, tierkv.ErasedError)
        assert writer.erased_count == 0


@pytest.mark.parametrize("library", ONCE_LIBRARIES)
def test_an_example_reports_the_refusal_as_the_outcome(cluster: Cluster, library: str) -> None:
    with start_driver(library, cluster.list_ports(library)) as driver:
        driver.send("once", ["ERASE", library])
        with pytest.raises(ClientError, match="ERASED") as error:
            driver.send("once", ["SET", library, "secret"])
        assert UNKNOWN_OUTCOME not in str(error.value)

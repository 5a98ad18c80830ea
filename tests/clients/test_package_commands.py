"""The Python package knows the keys of every command, those of collections included."""

import subprocess
from collections.abc import Iterator

import pytest

import tierkv
from cluster import TIERKV, Cluster
from tierkv.command_table import READ_COMMANDS, list_keys
from tools.launcher import ENVIRONMENT


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("collections"), (), node_count=1) as cluster:
        cluster.start_stand_in()
        command = [TIERKV, "init", *cluster.store_flags, "--namespaces=3", "--unstable-features"]
        subprocess.run(command, env=ENVIRONMENT, check=True)
        cluster.start_node(0)
        cluster.wait_until_converged()
        yield cluster


def test_the_command_table_agrees_with_the_server(cluster: Cluster) -> None:
    read_names, write_names = set(), set()
    for name, arity, flags, first_key_index, *_ in cluster.send_command(0, "COMMAND"):
        if not first_key_index and b"movablekeys" not in flags:
            continue
        name = name.decode().upper()
        if b"write" in flags:
            write_names.add(name)
            # The first two arguments are also valid key counts.
            command = [name, *"21cdefgh"][: arity if arity > 0 else None]
            expected = cluster.send_command(0, "COMMAND", "GETKEYS", *command)
            assert [key.encode() for key in list_keys(command)] == expected, name
        elif b"readonly" in flags:
            read_names.add(name)
    assert {"SET", "LMPOP"} <= write_names
    assert read_names == READ_COMMANDS


def test_a_batch_may_not_repeat_a_later_key(cluster: Cluster) -> None:
    with cluster.connect_client() as client, pytest.raises(ValueError, match="repeats a key"):
        client.execute_batch([("SET", "{a}2", "value"), ("DEL", "{a}1", "{a}2")])


@pytest.mark.anyio
async def test_a_replayed_pop_runs_once_and_fails_no_writer(url: str) -> None:
    async with tierkv.AsyncClient(url) as client:
        await client.write(("RPUSH", "list", "first", "second"))
        for _ in range(2):
            async with client.create_writer() as writer:
                reply = await writer.submit(("LMPOP", 1, "list", "LEFT"), request_id="pop")
        assert isinstance(reply.exception(), tierkv.AlreadyAppliedError)
        assert await client.fetch([("LRANGE", "list", 0, -1)], timeout=30) == [[b"second"]]


@pytest.mark.anyio
async def test_a_script_runs_once_in_both_clients(url: str) -> None:
    script = tierkv.Script("return redis.call(ARGV[1], KEYS[1])")
    increment = script.create_write(["counter"], "INCR")
    with tierkv.Client.from_url(url) as client:
        assert client.execute_once(*increment, request_id="script") == 1
        assert client.execute_transaction([increment, increment]) == [2, 3]
    async with tierkv.AsyncClient(url) as async_client:
        assert await async_client.write(increment, request_id="script") == 1
        read = script.create_read(["counter"], "GET")
        assert await async_client.fetch([read], timeout=30) == [b"3"]


@pytest.mark.anyio
async def test_a_transaction_may_have_a_read_only_script(url: str) -> None:
    read = tierkv.Script("return tonumber(redis.call('GET', KEYS[1]) or 0)").create_read(["total"])
    increment = ("INCR", "total")
    with tierkv.Client.from_url(url) as client:
        assert client.execute_transaction([read, increment, read]) == [0, 1, 1]
    async with tierkv.AsyncClient(url) as async_client:
        assert await async_client.write(read, increment, read) == [1, 2, 2]

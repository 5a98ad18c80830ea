"""Writes on a node that lacks store connections or CPU time."""

import asyncio
import itertools
import socket
from collections import Counter
from collections.abc import Coroutine, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from cluster import Cluster
from tools.launcher import HOST, is_listening

pytestmark = pytest.mark.anyio

SUCCESS = b"+OK"
# The load reaches each owner without forwarding, as that of a bulk import does.
FLAGS = ["--threads=1", "--direct-writes"]


class FailedWritesError(AssertionError):
    """Separates a known issue from a failure of the test's setup."""


def encode_writes(row_count: int, value_bytes: int) -> bytes:
    command = b"*3\r\n$3\r\nSET\r\n$6\r\n%06d\r\n$%d\r\n%s\r\n"
    return b"".join(command % (row, value_bytes, b"v" * value_bytes) for row in range(row_count))


async def send_writes(
    port: int, chunks: Iterable[bytes], interval_seconds: float, codes: Counter[bytes]
) -> None:
    """Send `chunks` on one connection, and count the first word of each reply until cancelled."""
    reader, writer = await asyncio.open_connection(HOST, port)

    async def send_chunks() -> None:
        for chunk in chunks:
            writer.write(chunk)
            await writer.drain()
            await asyncio.sleep(interval_seconds)

    async def count_replies() -> None:
        async for line in reader:
            codes.update(line.split()[:1])

    try:
        await asyncio.gather(send_chunks(), count_replies())
    except OSError:
        codes[b"disconnected"] += 1
    finally:
        writer.transport.abort()


async def run_for_duration(seconds: float, *coroutines: Coroutine[None, None, None]) -> None:
    with suppress(asyncio.TimeoutError):
        await asyncio.wait_for(asyncio.gather(*coroutines), seconds)


async def relay_connections(listener: socket.socket, port: int, accepts_per_second: int) -> None:
    """Callbacks forward the data, because coroutines need enough CPU time to delay each request."""
    loop = asyncio.get_running_loop()

    def forward_data(source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            if data := source.recv(1 << 16):
                destination.sendall(data)
                return
        loop.remove_reader(source)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    listener.setblocking(False)
    accept_time = loop.time()
    with ExitStack() as sockets:
        while True:
            try:
                client, _ = listener.accept()
            except BlockingIOError:
                client, _ = await loop.sock_accept(listener)
                accept_time = loop.time()
            server = socket.create_connection((HOST, port))
            for source, destination in (client, server), (server, client):
                sockets.enter_context(source)
                source.setblocking(True)
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                loop.add_reader(source, forward_data, source, destination)
                sockets.callback(loop.remove_reader, source)
            # A late wakeup must not lower the rate, and an empty queue must not allow a burst.
            accept_time += 1 / accepts_per_second
            if accept_time > loop.time():
                await asyncio.sleep(accept_time - loop.time())


async def test_writes_recover_on_a_store_that_accepts_connections_slowly(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, FLAGS) as cluster,
        socket.create_server((HOST, 0), backlog=512) as listener,
    ):
        cluster.start_stand_in()
        cluster.initialize_store(480)
        cluster.store_flags.append(f"--endpoint=http://{HOST}:{listener.getsockname()[1]}")
        for index in range(len(cluster.ports)):
            cluster.start_node(index)
        codes: Counter[bytes] = Counter()

        async def run_client(port: int) -> None:
            while not is_listening(port):
                await asyncio.sleep(0.1)
            # A node closes the connection of a write that did not start within write_timeout.
            while True:
                await send_writes(port, itertools.repeat(encode_writes(200, 100)), 0.1, codes)

        async def discard_early_replies() -> None:
            await asyncio.sleep(12)
            codes.clear()

        relay = relay_connections(listener, cluster.store_port, accepts_per_second=50)
        await run_for_duration(20, relay, discard_early_replies(), *map(run_client, cluster.ports))
    # Every node gets every write, and only the owner's reply counts.
    del codes[b"-MOVED"]
    assert codes[SUCCESS] > 0.9 * codes.total(), codes


# Only timing shows this known issue, so a run may also pass.
@pytest.mark.xfail(
    reason="journal/bugs/writes-fail-without-cpu-time.md", raises=FailedWritesError, strict=False
)
async def test_backfill_is_slowed_on_a_node_that_lacks_cpu_time(tmp_path: Path) -> None:
    """Pauses leave the node 3% of the time. Busy processes would also slow the other tests."""
    with Cluster(tmp_path, FLAGS, node_count=1) as cluster:
        cluster.start_stand_in()
        cluster.initialize_store(3)
        cluster.start_node(0)
        cluster.wait_until_converged()

        async def throttle_node() -> None:
            while True:
                with cluster.pause_node(0):
                    await asyncio.sleep(0.3)
                await asyncio.sleep(0.01)

        codes: Counter[bytes] = Counter()
        chunks = [encode_writes(100, 1000)] * 50
        pipelines = [send_writes(cluster.ports[0], chunks, 0, codes) for _ in range(128)]
        await run_for_duration(15, throttle_node(), *pipelines)
    if set(codes) != {SUCCESS}:
        raise FailedWritesError(codes)

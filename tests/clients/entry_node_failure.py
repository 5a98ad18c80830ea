"""Measures the Python package's fetches while their entry node is frozen or killed.

Run it like fault_matrix.py. The failing node owns none of the rows. The load is open-loop.
"""

import asyncio
import signal
import statistics
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import tierkv
from cluster import Cluster, run_cluster

FETCH_RATE, FETCH_COUNT, CLIENT_COUNT, ROW_COUNT = 100, 600, 3, 200
FETCH_TIMEOUT = 0.1


async def measure_fetches(cluster: Cluster, fault: signal.Signals, hedge_delay: float) -> str:
    candidates = (f"row:{index}" for index in range(2 * ROW_COUNT))
    keys = [key for key in candidates if cluster.find_owner_index(key) != 0][:ROW_COUNT]
    commands, expected = [("GET", key) for key in keys], [key.encode() for key in keys]
    clients = [
        tierkv.AsyncClient(cluster.shard_url, hedge_delay=hedge_delay) for _ in range(CLIENT_COUNT)
    ]

    async def time_fetch(index: int) -> tuple[float, bool]:
        send_time = start_time + index / FETCH_RATE
        await asyncio.sleep(send_time - time.monotonic())
        if index == FETCH_COUNT // 2:
            cluster.nodes[0].send_signal(fault)
        replies = await clients[index % CLIENT_COUNT].fetch(commands, timeout=FETCH_TIMEOUT)
        has_failed = any(isinstance(reply, Exception) for reply in replies)
        assert has_failed or replies == expected
        return 1000 * (time.monotonic() - send_time), has_failed

    async with AsyncExitStack() as stack:
        async with tierkv.AsyncClient(cluster.url) as loader:
            await asyncio.gather(*(loader.write(("SET", key, key)) for key in keys))
        for client in clients:
            await stack.enter_async_context(client)
            await client.fetch(commands[:1], timeout=5)
        start_time, start_cpu_time = time.monotonic() + 0.1, time.process_time()
        results = await asyncio.gather(*map(time_fetch, range(FETCH_COUNT)))
        cpu_time_ms = 1000 * (time.process_time() - start_cpu_time) / FETCH_COUNT
    cluster.stop_node(0, signal.SIGKILL)
    latencies_ms = [latency_ms for latency_ms, _ in results]
    percentiles = statistics.quantiles(latencies_ms, n=100)
    return (
        f"{sum(has_failed for _, has_failed in results)} failed; p50 {percentiles[49]:.1f} ms, "
        f"p99 {percentiles[98]:.1f} ms, max {max(latencies_ms):.1f} ms; CPU {cpu_time_ms:.2f} ms"
    )


def main() -> None:
    for fault in (signal.SIGSTOP, signal.SIGKILL):
        for hedge_delay in (60, 0.005):
            with tempfile.TemporaryDirectory() as path, run_cluster(Path(path)) as cluster:
                result = asyncio.run(measure_fetches(cluster, fault, hedge_delay))
            print(f"{fault.name}, hedge_delay {hedge_delay} s: {result}", flush=True)


if __name__ == "__main__":
    main()

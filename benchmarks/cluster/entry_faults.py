"""Measures fetches of the Python package while their entry node is killed, frozen or cut off.

`tierkv bench faults` supplies the cluster, the other traffic and the fault, and gets all further
arguments. Each client knows the endpoints of the failing node and of one other.
"""

import argparse
import asyncio
import random
import statistics
import subprocess
import sys
import time

from tierkv import AsyncClient, Command

ROW_COUNT = 4000
FETCH_WIDTH = 200
CLIENT_COUNT = 8
PROXY_PORT_OFFSET = 3000


def create_clients(options: argparse.Namespace) -> list[AsyncClient]:
    # The stand-in takes the first port, and the last node fails.
    ports = [options.port + 1 + index + PROXY_PORT_OFFSET for index in range(options.nodes)]
    *other_urls, failing_url = [f"redis://127.0.0.1:{port}" for port in ports]
    return [AsyncClient([failing_url, random.choice(other_urls)]) for _ in range(CLIENT_COUNT)]


async def measure_fetch(client: AsyncClient, intended_time: float) -> float | None:
    """Returns the latency in milliseconds, or None if the fetch failed."""
    indexes = random.sample(range(ROW_COUNT), FETCH_WIDTH)
    commands: list[Command] = [("GET", f"package:{index}") for index in indexes]
    replies = await client.fetch(commands, timeout=2)
    for index, reply in zip(indexes, replies, strict=True):
        if isinstance(reply, Exception):
            print(f"a fetch failed: {reply!r}", file=sys.stderr)
            return None
        if int(reply) != index:
            raise ValueError(f"row {index} has the value {reply!r}")
    return (time.monotonic() - intended_time) * 1000


async def measure_phase(clients: list[AsyncClient], rate: int, seconds: int) -> str:
    start_time, fetches = time.monotonic(), []
    for index in range(rate * seconds):
        intended_time = start_time + index / rate
        await asyncio.sleep(intended_time - time.monotonic())
        fetches.append(asyncio.create_task(measure_fetch(random.choice(clients), intended_time)))
    latencies = [each for each in await asyncio.gather(*fetches) if each is not None]
    return (
        f"{len(fetches)} fetches, {len(fetches) - len(latencies)} failed, "
        f"{sum(each > 50 for each in latencies)} over 50 ms; "
        f"p50 {statistics.median(latencies):.1f} ms, slowest {max(latencies):.1f} ms"
    )


async def wait_for_line(output: asyncio.StreamReader, text: str) -> None:
    while line := (await output.readline()).decode():
        print(line, end="", file=sys.stderr)
        if text in line:
            return
    raise RuntimeError(f"`tierkv bench faults` ended before a line with {text!r}")


async def run_benchmark(options: argparse.Namespace, arguments: list[str]) -> int:
    flags = [f"--port={options.port}", f"--nodes={options.nodes}", f"--faults={options.fault}"]
    command = [options.binary, "bench", "faults", f"--duration={options.seconds}s", *flags]
    process = await asyncio.create_subprocess_exec(*command, *arguments, stderr=subprocess.PIPE)
    assert process.stderr is not None
    try:
        await wait_for_line(process.stderr, " load: ")
        clients = create_clients(options)
        writes = (clients[0].write(("SET", f"package:{each}", each)) for each in range(ROW_COUNT))
        await asyncio.gather(*writes)
        await measure_phase(clients, options.fetch_rate, 2)
        for phase in ("without the fault", f"with {options.fault}"):
            # The line of a trial precedes the next one.
            await wait_for_line(process.stderr, " p99 ms: ")
            result = await measure_phase(clients, options.fetch_rate, options.seconds - 1)
            print(f"{phase}: {result}", flush=True)
        await asyncio.gather(*(client.aclose() for client in clients))
    finally:
        print((await process.stderr.read()).decode(), end="", file=sys.stderr)
    return await process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", default="target/release/tierkv")
    parser.add_argument("--fault", default="kill", help="one of `tierkv bench faults --faults`")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--port", type=int, default=11_000)
    parser.add_argument("--seconds", type=int, default=6, help="of each phase")
    parser.add_argument("--fetch-rate", type=int, default=100)
    sys.exit(asyncio.run(run_benchmark(*parser.parse_known_args())))


if __name__ == "__main__":
    main()

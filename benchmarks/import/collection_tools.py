"""Times migrate, export and import of collections on one node, and what following costs Valkey."""

import argparse
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import cast

from redis import Redis

from tools.launcher import ENVIRONMENT, HOST, LocalCluster, Process, is_listening, wait_until

FOLLOW_SECONDS = 10


def run_tool(cluster: LocalCluster, *arguments: object) -> None:
    command = list(map(str, [cluster.binary, *arguments]))
    subprocess.run(
        command, env=ENVIRONMENT, check=True, cwd=cluster.directory, stdout=subprocess.DEVNULL
    )


@contextmanager
def start_cluster(binary: Path) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as path, LocalCluster(binary, Path(path), 1) as cluster:
        cluster.start_stand_in()
        run_tool(cluster, "init", *cluster.store_flags, "--namespaces=8", "--unstable-features")
        cluster.spawn_node(0, threads=2, memory_limit="4GB")
        cluster.wait_until_converged()
        yield cluster


@contextmanager
def print_duration(name: str, cluster: LocalCluster) -> Iterator[None]:
    start_time, start_cpu_seconds = time.monotonic(), cluster.read_cpu_seconds()
    yield
    cpu_seconds = cluster.read_cpu_seconds() - start_cpu_seconds
    print(f"{name}: {time.monotonic() - start_time:.1f} s, node CPU {cpu_seconds:.1f} s")


def fill_source(source: Redis, key_count: int, member_count: int) -> None:
    """Write `key_count` collections of each type."""
    pipeline = source.pipeline(transaction=False)
    for index in range(key_count):
        scores = {f"{random.getrandbits(64):016x}": time.time() for _ in range(member_count)}
        pipeline.zadd(f"zset:{index}", scores)
        pipeline.sadd(f"set:{index}", *scores)
        pipeline.rpush(f"list:{index}", *scores)
        if len(pipeline) * member_count > 100_000:
            pipeline.execute()
    pipeline.execute()


def slide_windows(source: Redis) -> None:
    """Update three sorted sets 500 times a second, and time each from its intended start."""
    start_time, latencies = time.monotonic(), []
    start_info = cast(dict[str, float], source.info())
    for index in range(500 * FOLLOW_SECONDS):
        send_time, key = start_time + index / 500, f"zset:{index % 3}"
        time.sleep(max(0, send_time - time.monotonic()))
        source.zadd(key, {str(index): time.time()})
        source.zremrangebyrank(key, 0, 0)
        latencies.append(time.monotonic() - send_time)
    info = cast(dict[str, float], source.info())
    cpu_seconds = sum(info[name] - start_info[name] for name in ("used_cpu_sys", "used_cpu_user"))
    byte_count = info["total_net_output_bytes"] - start_info["total_net_output_bytes"]
    p99_ms = 1000 * sorted(latencies)[len(latencies) * 99 // 100]
    print(f"source: CPU {cpu_seconds:.1f} s, {byte_count / 1e6:.0f} MB sent, p99 {p99_ms:.0f} ms")


def measure_migration(cluster: LocalCluster, key_count: int, member_count: int) -> None:
    port = cluster.reserve_port()
    cluster.spawn("valkey", ["valkey-server", "--bind", HOST, "--port", port, "--save", ""])
    wait_until(lambda: is_listening(port), "the start of Valkey")
    source = Redis(HOST, port)
    fill_source(source, key_count, member_count)
    flags = [f"--from=redis://{HOST}:{port}", f"--address={HOST}:{cluster.ports[0]}"]
    with print_duration("migrate, first copy", cluster):
        migration: Process = cluster.spawn("migrate", [cluster.binary, "migrate", *flags])
        log = cluster.directory / "migrate.log"
        wait_until(lambda: "All keys are copied" in log.read_text(), "the first copy")
    with print_duration("migrate, following", cluster):
        slide_windows(source)
    with print_duration("migrate, cutover", cluster):
        migration.send_signal(signal.SIGINT)
        assert migration.wait(120) == 0, log.read_text()
    export = cluster.directory / "export"
    with print_duration("export", cluster):
        run_tool(cluster, "export", *cluster.store_flags, "--output", export)
    for name in ("import", "import --bulk"):
        with start_cluster(Path(cluster.binary)) as target:
            address = f"--address={HOST}:{target.ports[0]}"
            command = [*name.split(), export, address, "--accept-lost-deletes"]
            with print_duration(name, target):
                run_tool(target, *command, *(target.store_flags if "--bulk" in name else []))
            run_tool(target, "migrate", flags[0], address, "--compare")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/tierkv"))
    parser.add_argument("--member-count", type=int, default=100_000)
    parser.add_argument("--total-member-count", type=int, default=3_000_000)
    options = parser.parse_args()
    with start_cluster(options.binary.resolve()) as cluster:
        key_count = options.total_member_count // options.member_count // 3
        measure_migration(cluster, key_count, options.member_count)


if __name__ == "__main__":
    main()

"""Measures what a snapshot schedule costs: fetch p99 from SSD, SSD writes and store requests.

The default --schedule is the product's, with an hour scaled to 3 s. Compare it with `off`.
"""

import json
import signal
import subprocess
import time

from benchmarks.cluster.deployment import Deployment, create_parser
from tools.launcher import ENVIRONMENT, HOST, pin_command

NODE_COUNT, THREAD_COUNT = 3, 4
STORE_CPUS, GENERATOR_CPUS, TOOL_CPUS = range(12, 16), range(16, 20), range(20, 28)


def run_tool(cluster: Deployment, *arguments: str) -> str:
    command = pin_command([cluster.binary, *arguments, *cluster.store_flags], TOOL_CPUS)
    start_time = time.monotonic()
    result = subprocess.run(command, env=ENVIRONMENT, text=True, capture_output=True, check=False)
    # The generator deletes keys and writes them again, which a restore reports.
    assert result.returncode == 0 or "are not restored" in result.stderr, result.stderr
    first_line = result.stdout.splitlines()[0]
    print(f"{arguments[0]}: {time.monotonic() - start_time:.1f} s: {first_line}")
    return first_line


def run_bench(cluster: Deployment, *flags: str) -> str:
    addresses = ",".join(f"{HOST}:{port}" for port in cluster.proxy_ports)
    command = [cluster.binary, "bench", f"--address={addresses}", f"--keys={cluster.options.keys}"]
    command += ["--row-type=string", "--value-size=1000", "--json", "--quiet", *flags]
    return subprocess.check_output(pin_command(command, GENERATOR_CPUS), env=ENVIRONMENT, text=True)


def read_counters(cluster: Deployment) -> dict[str, float]:
    statuses = [cluster.fetch_status(index) for index in cluster.indexes]
    return {
        "ssd_written_mb": sum(each["disk_cache"]["written_bytes_total"] for each in statuses) / 1e6,
        "compacted_mb": sum(each["tree"]["compaction_written_bytes_total"] for each in statuses)
        / 1e6,
        "cpu_seconds": cluster.read_cpu_seconds(),
        **cluster.count_store_requests(),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--schedule", default="3s:9s,18s:72s,72s:252s")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=int, default=80)
    options = parser.parse_args()
    with Deployment(options, NODE_COUNT, [], []) as cluster:
        cluster.start_stand_in(cpus=STORE_CPUS)
        cluster.initialize_store(2 * NODE_COUNT)

        def start_nodes(memtable_size: str) -> None:
            sizes = {"memory_limit": "4GiB", "memory_cache": "64MiB", "disk_cache": "4GiB"}
            for index in cluster.indexes:
                cpus = range(index * THREAD_COUNT, (index + 1) * THREAD_COUNT)
                cluster.spawn_node(
                    index, [], cpus, threads=THREAD_COUNT, memtable_size=memtable_size, **sizes
                )
            cluster.wait_until_converged()

        run_tool(cluster, "configure", "--snapshots=off")
        start_nodes("32MiB")
        run_bench(cluster, "--phases=load,warm")
        # An interval of the scaled schedule has several flushes, as an hour has at full size.
        for index in cluster.indexes:
            cluster.stop_node(index, signal.SIGKILL)
        start_nodes("512KiB")
        run_bench(cluster, "--phases=warm")
        run_tool(cluster, "configure", f"--snapshots={options.schedule}")
        before = read_counters(cluster)
        rates = ["--read-rate=60000", "--write-rate=4500", "--fetch-width=20-200"]
        report = json.loads(
            run_bench(cluster, "--phases=run", f"--duration={options.seconds}s", *rates)
        )["run"]
        print(
            {
                name: round(count - before.get(name, 0))
                for name, count in read_counters(cluster).items()
            }
        )
        print(
            f"fetch p50 {report['fetch_latency']['p50_ms']:.3f} ms, "
            f"fetch p99 {report['fetch_latency']['p99_ms']:.3f} ms, "
            f"write p99 {report['write_latency']['p99_ms']:.0f} ms, "
            f"{report['failed_fetches'] + sum(report['write_errors'].values())} failed"
        )
        snapshot_id = run_tool(cluster, "snapshot", "create")
        run_bench(cluster, "--phases=run", "--duration=2s", *rates)
        run_tool(cluster, "restore", f"--snapshot={snapshot_id}", "--apply")


if __name__ == "__main__":
    main()

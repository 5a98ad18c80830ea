"""Measures a continuous backup under load: its lag, its transfer, and what deletes pay.

Each bucket is a stand-in with S3's latency. The run ends with a promotion.
"""

import json
import os
import statistics
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from benchmarks.cluster.deployment import Deployment, create_parser
from tools.launcher import ENVIRONMENT, HOST, execute_command, pin_command, wait_until

BACKUP_URL = "s3://tierkv/backup"
THREAD_COUNT = 2


def select_cpus(first: int, count: int) -> Sequence[int]:
    """Returns no CPUs, and so pins nothing, on a machine with fewer than 32."""
    return range(first, first + count) if len(os.sched_getaffinity(0)) >= 32 else []


def start_bench(cluster: Deployment, *flags: str) -> subprocess.Popen[str]:
    addresses = ",".join(f"{HOST}:{port}" for port in cluster.proxy_ports)
    command = [cluster.binary, "bench", f"--address={addresses}", f"--keys={cluster.options.keys}"]
    command += ["--row-type=string", "--value-size=1000", "--threads=4", "--json", "--quiet"]
    pinned = pin_command([*command, *flags], select_cpus(22, 4))
    return subprocess.Popen(pinned, env=ENVIRONMENT, text=True, stdout=subprocess.PIPE)


def format_latencies(seconds: list[float]) -> str:
    percentiles = statistics.quantiles(seconds, n=100, method="inclusive")
    return f"p50 {percentiles[49] * 1000:.0f} ms, p99 {percentiles[98] * 1000:.0f} ms"


def measure_phase(cluster: Deployment, name: str, seconds: int) -> None:
    """Times single writes and deletes beside the load, and samples the lag."""
    rates = [f"--{kind}-rate={cluster.options.rate}" for kind in ("read", "write")]
    flags = ["--phases=run", f"--duration={seconds}s", "--write-mix=updates=99,deletes=1"]
    bench, end_time = start_bench(cluster, *flags, *rates), time.monotonic() + seconds
    latencies: dict[str, list[float]] = {"SET": [], "DEL": []}
    lag_ms = 0
    while time.monotonic() < end_time:
        # A write of a deleted key on a new connection would be held (A8).
        key = f"probe:{time.monotonic_ns()}"
        for command in (["SET", key, "1"], ["DEL", key]):
            # Without it, each probe would start just after a commit.
            time.sleep(int.from_bytes(os.urandom(1)) / 2560)
            start_time = time.monotonic()
            reply = execute_command(cluster.proxy_ports[0], *command)
            assert not reply.startswith(b"-"), reply
            latencies[command[0]].append(time.monotonic() - start_time)
        lag_ms = max(lag_ms, cluster.fetch_status(0)["engine"]["backup_lag_ms"])
    report = json.loads(bench.communicate()[0])["run"]
    failure_count = report["failed_fetches"] + sum(report["write_errors"].values())
    print(
        f"{name}: SET {format_latencies(latencies['SET'])}; "
        f"DEL {format_latencies(latencies['DEL'])}; highest lag {lag_ms / 1000:.0f} s; "
        f"load: fetch p99 {report['fetch_latency']['p99_ms']:.1f} ms, "
        f"write p99 {report['write_latency']['p99_ms']:.0f} ms, {failure_count} failed"
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=60_000, help="writes, and reads, per second")
    parser.add_argument("--seconds", type=int, default=70)
    options = parser.parse_args()
    with (
        Deployment(options, options.nodes, [], []) as cluster,
        Deployment(options, 0, [], []) as target,
    ):
        cluster.start_stand_in(cpus=select_cpus(12, 6))
        target.start_stand_in(cpus=select_cpus(18, 4))
        cluster.initialize_store(12 * options.nodes)
        for index in cluster.indexes:
            cpus = select_cpus(index * THREAD_COUNT, THREAD_COUNT)
            sizes = {"memory_limit": "8GiB", "disk_cache": "1GiB"}
            cluster.spawn_node(index, [], cpus, threads=THREAD_COUNT, **sizes)
        cluster.wait_until_converged()
        start_bench(cluster, "--phases=load").communicate()
        measure_phase(cluster, "without a backup", options.seconds // 3)

        command = [options.binary, "backup", *cluster.store_flags, "--follow", f"--to={BACKUP_URL}"]
        command.append(f"--to-endpoint={target.endpoint}")
        follower = cluster.spawn("backup", pin_command(command, select_cpus(26, 6)))
        log_path, start_time = cluster.directory / "backup.log", time.monotonic()
        wait_until(lambda: "Copied" in log_path.read_text(), "the first pass")
        print(f"first pass: {time.monotonic() - start_time:.1f} s")
        measure_phase(cluster, "with a backup", options.seconds)
        lines = log_path.read_text().splitlines()
        print([line.split(". ")[0] for line in lines if not line.startswith("Copying")])
        process = Path(f"/proc/{follower.pid}")
        tick_count = sum(map(int, (process / "stat").read_text().split()[13:15]))
        peak_kib = int((process / "status").read_text().split("VmHWM:")[1].split()[0])
        cpu_seconds = tick_count / os.sysconf("SC_CLK_TCK")
        print(f"follower: {cpu_seconds:.0f} CPU seconds, {peak_kib >> 10} MiB at most")

        command = [options.binary, "promote", f"--store={BACKUP_URL}", "--accept-lost-writes"]
        command.append(f"--endpoint={target.endpoint}")
        start_time = time.monotonic()
        subprocess.run(command, env=ENVIRONMENT, check=True, capture_output=True)
        print(f"promotion: {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    main()

"""Causes faults under a real Prometheus, and times how long each alert takes to fire and to resolve.

It needs prometheus and strace on PATH, and LIBFAKETIME set to the path of libfaketimeMT.so.1.
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.alerts.faults import FAULTS
from benchmarks.alerts.monitored_cluster import MonitoredCluster

# The longest `for` and the longest range of the rules.
MAX_FIRING_SECONDS = 15 * 60
MAX_RESOLVING_SECONDS = 30 * 60
# For the nodes' own detection and recovery, which `speedup` does not shorten.
NODE_REACTION_SECONDS = 120


def wait_for_alerts(cluster: MonitoredCluster, expected: set[str], lines: list[str]) -> set[str]:
    """Return all alerts that have fired until the last of `expected` did."""
    start_time, fired = time.monotonic(), set[str]()
    while not expected <= fired:
        seconds = time.monotonic() - start_time
        if seconds > MAX_FIRING_SECONDS / cluster.speedup + NODE_REACTION_SECONDS:
            raise TimeoutError(f"{sorted(expected - fired)} did not fire")
        for name, summary in (cluster.fetch_firing_alerts() or {}).items():
            if name not in fired:
                fired.add(name)
                lines.append(f"{name} after {seconds:.0f} s: {summary}")
        time.sleep(1)
    return fired


def wait_for_resolution(cluster: MonitoredCluster, names: set[str]) -> float:
    """Return the seconds until `names` stopped firing, and the cluster had converged."""
    start_time = time.monotonic()
    while (alerts := cluster.fetch_firing_alerts()) is None or names & set(alerts):
        seconds = time.monotonic() - start_time
        if seconds > MAX_RESOLVING_SECONDS / cluster.speedup + NODE_REACTION_SECONDS:
            raise TimeoutError(f"still firing after the remedy: {alerts}")
        time.sleep(1)
    cluster.wait_until_converged()
    return time.monotonic() - start_time


def run_fault(name: str, binary: Path, speedup: int) -> bool:
    lines, is_passed = [f"== {name}"], True
    with (
        tempfile.TemporaryDirectory() as directory,
        MonitoredCluster(binary, Path(directory), speedup) as cluster,
    ):
        status_command = ("status", f"--address=127.0.0.1:{cluster.ports[0]}")
        try:
            fired = set[str]()
            for expected in FAULTS[name](cluster):
                fired |= wait_for_alerts(cluster, expected, lines)
                lines.append(cluster.run_tool(*status_command))
            lines.append(f"Resolved {wait_for_resolution(cluster, fired):.0f} s after the remedy.")
        except (OSError, AssertionError) as error:
            lines.append(f"FAILED: {error!r}")
            is_passed = False
        lines.append(cluster.run_tool(*status_command))
    print("\n".join(lines), flush=True)
    return is_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--speedup", type=int, default=1, help="divides the rules' durations")
    options = parser.parse_args()
    with ThreadPoolExecutor(len(options.faults)) as executor:
        runs = []
        for name in options.faults:
            runs.append(executor.submit(run_fault, name, options.binary, options.speedup))
            time.sleep(2)
    sys.exit(0 if all(run.result() for run in runs) else 1)


if __name__ == "__main__":
    main()

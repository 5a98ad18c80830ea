"""Runs client libraries with their default settings while nodes fail, and prints what each one sees.

    source scripts/test-environment
    TEST_BINARY=target/release/tierkv PYTHONPATH=. python tests/clients/fault_matrix.py endpoint

It fails if the port breaks a promise of docs/guide/clients.md. A partition needs `ip` and `unshare`.
"""

import argparse
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import redis

from checked_workloads import SCANNED_KEYS, LibraryChecker, Observations
from cluster import CLUSTER_SIZE, Cluster
from driver import GO_DRIVER
from load import HASH_TAGS, run_load
from tools.launcher import HOST, wait_until

LIBRARIES = ["redis-py-7", "redis-py-8", "feast", "ioredis", "node-redis", "glide"]
ENTRY_INDEX, OTHER_INDEX, ADDED_INDEX = 0, 1, CLUSTER_SIZE
NODE_FAULTS = ["kill", "pause", "partition", "restart"]
FAULTS = [*NODE_FAULTS, "add", *(f"entry-{fault}" for fault in NODE_FAULTS)]
UNSHARE_COMMAND = ["unshare", "--net", "--map-root-user"]
PEER_NETWORK_PREFIX = "192.0.2."
# Table 100 sends packets to an interface on which nothing receives them.
NETWORK_SETUP = f"""
link set lo up
address add {PEER_NETWORK_PREFIX}254/24 dev lo
link add name sink type veth peer name sink-peer
link set sink up arp off
link set sink-peer up
route add default dev sink table 100
rule add preference 10 lookup local
rule delete preference 0
"""
# A client that resends a command after a lost connection causes these by itself.
RESEND_EFFECTS = {"repeated increment", "DEL found no key"}


def can_create_partitions() -> bool:
    command = [*UNSHARE_COMMAND, "ip", "-batch", "-"]
    return (
        bool(shutil.which("unshare"))
        and subprocess.run(command, input=NETWORK_SETUP, text=True).returncode == 0
    )


class FaultyCluster(Cluster):
    """Each fault lasts for its context."""

    def separate_peer_addresses(self) -> None:
        active_links = subprocess.check_output(["ip", "link", "show", "up"])
        assert not active_links, "this is not a new network namespace"
        subprocess.run(["ip", "-batch", "-"], input=NETWORK_SETUP, text=True, check=True)
        for index, settings in enumerate(self.node_settings):
            settings["peer_listen"] = f"{PEER_NETWORK_PREFIX}{index + 1}:8000"

    def is_node_missing(self) -> bool:
        statistics = self.fetch_status(CLUSTER_SIZE - 1)["cluster"]["statistics"]
        return bool(statistics["live_nodes"] < len(self.nodes))

    @contextmanager
    def pause_node(self, index: int) -> Iterator[None]:
        with super().pause_node(index):
            wait_until(self.is_node_missing, "the detection of the pause")
            yield

    @contextmanager
    def kill_node(self, index: int) -> Iterator[None]:
        self.stop_node(index, signal.SIGKILL)
        yield
        self.start_node(index)

    @contextmanager
    def restart_node(self, index: int) -> Iterator[None]:
        self.stop_node(index, signal.SIGTERM)
        yield
        self.start_node(index)

    @contextmanager
    def partition_node(self, index: int) -> Iterator[None]:
        """Drop the node's traffic with its peers. It still reaches the clients and the store."""
        selectors = [f"{end} {PEER_NETWORK_PREFIX}{index + 1}" for end in ("from", "to")]
        if index == ENTRY_INDEX:
            # A link's source address is not the node's, but only the entry node opens links.
            selectors.append(f"to {PEER_NETWORK_PREFIX}0/24 ipproto tcp")

        def change_rules(action: str) -> None:
            rules = "".join(f"rule {action} preference 1 {text} lookup 100\n" for text in selectors)
            subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)

        change_rules("add")
        wait_until(self.is_node_missing, "the detection of the partition")
        wait_until(
            lambda: not self.fetch_status(index)["server"]["is_ready"], "the node to be unready"
        )
        yield
        change_rules("delete")

    @contextmanager
    def add_node(self, _index: int) -> Iterator[None]:
        self.start_node(ADDED_INDEX)
        yield

    @contextmanager
    def inject_fault(self, fault: str) -> Iterator[None]:
        start_fault = {
            "kill": self.kill_node,
            "pause": self.pause_node,
            "partition": self.partition_node,
            "restart": self.restart_node,
            "add": self.add_node,
        }[fault.removeprefix("entry-")]
        with start_fault(ENTRY_INDEX if fault.startswith("entry-") else OTHER_INDEX):
            yield
        self.wait_until_converged()


Results = dict[tuple[str, str], Observations]


def run_faults(cluster: FaultyCluster, options: argparse.Namespace) -> Results:
    client = redis.Redis(HOST, cluster.proxy_ports[CLUSTER_SIZE - 1])
    with client.pipeline(transaction=False) as pipeline:
        for key in SCANNED_KEYS:
            pipeline.set(key, key)
        pipeline.execute()
    suffix = "/standalone" if options.port == "endpoint" else ""
    checkers = {library: LibraryChecker(library + suffix) for library in options.libraries}
    steps = dict(item for checker in checkers.values() for item in checker.list_steps().items())
    results: Results = {}
    with run_load(cluster, steps) as load:
        load.wait_for_rounds(len(HASH_TAGS))
        for fault in options.faults:
            for library, checker in checkers.items():
                results[fault, library] = checker.observations = Observations()
            with cluster.inject_fault(fault):
                time.sleep(options.fault_seconds)
                if not fault.startswith("entry-"):
                    load.wait_for_rounds(len(HASH_TAGS) + 1)
            load.wait_for_rounds(len(HASH_TAGS) + 1)
    for checker in checkers.values():
        checker.check_deleted_keys(client)
    print_results(results, options.verbose)
    for library, workload in steps:
        load.check_workload(library, workload)
    return results


def list_violations(
    fault: str, observations: Observations, options: argparse.Namespace
) -> list[str]:
    if fault == "entry-restart":
        # The connection closes between two pipelines, so no client resends a write that ran.
        return list(observations.wrong_answers)
    if fault.startswith("entry-"):
        return sorted(set(observations.wrong_answers) - RESEND_EFFECTS)
    violations = list(observations.wrong_answers)
    for error in observations.read_errors + observations.write_errors:
        if "INDETERMINATE" not in error and "UNAVAILABLE" not in error:
            violations.append(error)
    if options.max_read_pause < math.inf:
        violations += observations.read_errors
        if observations.max_durations_s["fetch"] > options.max_read_pause:
            violations.append("slow fetch")
    return violations


def print_results(results: Results, is_verbose: bool) -> None:
    print("fault library longest_fetch_s longest_scan_s read_errors write_errors wrong_answers")
    for (fault, library), observations in results.items():
        errors = (observations.read_errors, observations.write_errors)
        print(
            fault,
            library,
            *(f"{observations.max_durations_s[mode]:.2f}" for mode in ("fetch", "scan")),
            *(counts.total() for counts in errors),
            dict(observations.wrong_answers) or "-",
        )
        for counts in errors if is_verbose else ():
            for error, count in counts.most_common(2):
                print(f"    {count} {error[-120:]!r}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", choices=["endpoint", "shard"])
    installed_libraries = LIBRARIES + ["go-redis"] * GO_DRIVER.exists()
    parser.add_argument("--libraries", nargs="+", default=installed_libraries)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--fault-seconds", type=float, default=8)
    parser.add_argument(
        "--max-read-pause", type=float, default=2, help="seconds; inf also allows UNAVAILABLE"
    )
    parser.add_argument("--verbose", action="store_true", help="prints the most common errors")
    parser.add_argument("--is-unshared", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if any("partition" in fault for fault in options.faults) and not options.is_unshared:
        os.execvp("unshare", [*UNSHARE_COMMAND, sys.executable, *sys.argv, "--is-unshared"])
    with (
        tempfile.TemporaryDirectory() as directory,
        FaultyCluster(Path(directory), (), CLUSTER_SIZE + 1) as cluster,
    ):
        if options.is_unshared:
            cluster.separate_peer_addresses()
        cluster.advertise_shard_port(cluster.shard_ports[ENTRY_INDEX])
        cluster.start_cluster()
        results = run_faults(cluster, options)
    violations = {
        key: violations
        for key, observations in results.items()
        if (violations := list_violations(key[0], observations, options))
    }
    if violations:
        raise SystemExit(f"violations by fault and library: {violations}")


if __name__ == "__main__":
    main()

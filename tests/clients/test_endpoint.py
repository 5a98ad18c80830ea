"""Plain clients on one node's endpoint, and cluster clients on its shard port, while nodes fail.

While another node fails, no read may get an error, and no fetch may take over 2 s.
"""

import os
import signal
import subprocess
import sys

import pytest

import fault_matrix
from cluster import Cluster
from driver import REPOSITORY, STANDALONE_LIBRARIES
from load import HASH_TAGS, run_load
from test_failover import write_and_read


@pytest.fixture(params=["endpoint", "shard"])
def port(request: pytest.FixtureRequest) -> str:
    return str(request.param)


def run_fault_matrix(port: str, *faults: str) -> None:
    command = [sys.executable, fault_matrix.__file__, port, "--verbose", "--faults", *faults]
    flags = ["--fault-seconds=0"]
    subprocess.run(command + flags, env={**os.environ, "PYTHONPATH": str(REPOSITORY)}, check=True)


def test_replies_are_exact_while_other_nodes_fail(port: str) -> None:
    run_fault_matrix(port, "kill", "restart", "pause", "add")


def test_no_write_is_lost_or_reordered_while_the_entry_node_fails(port: str) -> None:
    run_fault_matrix(port, "entry-restart", "entry-kill", "entry-pause")


def test_replies_are_exact_while_a_node_is_partitioned(port: str) -> None:
    if not fault_matrix.can_create_partitions():
        pytest.skip("this user cannot set up a network namespace")
    run_fault_matrix(port, "partition", "entry-partition")


def test_clients_recover_when_the_entry_node_returns(cluster: Cluster) -> None:
    steps = {(library, "entry"): write_and_read for library in STANDALONE_LIBRARIES}
    with run_load(cluster, steps) as load:
        load.wait_for_rounds(len(HASH_TAGS))
        cluster.stop_node(0, signal.SIGKILL)
        cluster.start_node(0)
        cluster.wait_until_converged()
        load.wait_for_rounds(len(HASH_TAGS) + 1)
    for library, workload in steps:
        load.check_workload(library, workload)

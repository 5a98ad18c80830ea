"""Service must resume after a fault."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from deployment import Deployment, check_promise, holds_within
from tools.launcher import HOST, wait_until


def check_writes_resume(
    deployment: Deployment, tags: list[str], entry_index: int, timeout: float
) -> None:
    """A write that waits for the failover counts by the time of its reply."""
    writes, deadline = [("SET", tag, 1) for tag in tags], time.monotonic() + timeout
    holds_within(lambda: deployment.try_commands(writes, entry_index), timeout)
    check_promise(time.monotonic() < deadline, f"no write succeeded within {timeout} s")


def test_isolated_node_fails_over_beside_dead_entry_nodes(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.enable_firewall()
    deployment.configure_nodes([3, 4], entry_only="true")
    deployment.create_cluster(5, 12)
    tags = deployment.list_tags([0])
    for index in [3, 4] if has_trigger else []:
        deployment.stop_node(index, signal.SIGKILL)
    time.sleep(10)
    deployment.isolate_node(0)
    check_writes_resume(deployment, tags, 1, 10)


@pytest.mark.parametrize("is_last_node_entry_only", [True, False])
def test_majority_that_loses_the_store_fails_over(
    deployment: Deployment, has_trigger: bool, is_last_node_entry_only: bool
) -> None:
    deployment.enable_firewall()
    deployment.configure_nodes([3], entry_only=str(is_last_node_entry_only).lower())
    deployment.create_cluster(4, 12)
    healthy_index = 2 if is_last_node_entry_only else 3
    indexes = range(healthy_index if has_trigger else healthy_index - 1)
    tags = deployment.list_tags(indexes)
    time.sleep(3)
    deployment.drop_packets(indexes, [deployment.store_port])
    check_writes_resume(deployment, tags, healthy_index, 25)


def test_node_without_peer_tcp_fails_over_promptly(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.enable_firewall()
    deployment.create_cluster(5, 20)
    time.sleep(4)
    tags = deployment.list_tags([2])
    deployment.isolate_node(2, "tcp" if has_trigger else "tcp, udp")
    check_writes_resume(deployment, tags, 1, 2)


def test_second_node_without_peer_tcp_fails_over(deployment: Deployment, has_trigger: bool) -> None:
    deployment.enable_firewall()
    deployment.create_cluster(5, 20)
    time.sleep(4)
    first_tags = deployment.list_tags([3])
    deployment.isolate_node(3, "tcp")
    deployment.retry_commands([("SET", tag, 1) for tag in first_tags], 1)
    tags = deployment.list_tags([2])
    deployment.isolate_node(2, "tcp" if has_trigger else "tcp, udp")
    check_writes_resume(deployment, tags, 1, 8)


@pytest.mark.known_bug("0.3/cluster-15")
def test_known_bug_rebooted_witness_ends_a_block_with_presume_exit(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(3, 12, presume_exit="true")
    tags = deployment.list_tags(range(3))
    time.sleep(3)
    # Without the store, no node can replace its witnesses between the two crashes.
    deployment.set_store_faults({"fault": "unavailable"})
    for index in (0, 1):
        deployment.stop_node(index, signal.SIGKILL)
    deployment.set_store_faults()
    if has_trigger:
        # Like a reboot, a copy of the directory and another peer port leave no proof of the exit.
        cache_directory = deployment.directory / "rebooted"
        shutil.copytree(deployment.directory / "node-1", cache_directory)
        deployment.configure_nodes([1], cache_dir=cache_directory, peer_listen=f"{HOST}:8101")
    deployment.start_node(1)
    check_writes_resume(deployment, tags, 2, 15)


@pytest.mark.known_bug("0.3/N27")
def test_known_bug_writes_continue_while_a_replica_and_its_witnesses_are_silent(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(3, 12, standby_interval="30s" if has_trigger else "0s")

    def try_start_outage() -> bool:
        """Without the store, no node can end a term between the two pauses."""
        deployment.set_store_faults({"fault": "unavailable"})
        reasons = [each["unprotected_reason"] for each in deployment.list_namespaces(0)]
        if has_trigger and None not in reasons:
            deployment.set_store_faults()
            time.sleep(2)
            return False
        return True

    if has_trigger:
        deployment.wait_for_replicas()
    wait_until(try_start_outage, "a replica of a namespace of node 0")
    tags = deployment.list_tags([0])
    assert tags
    for index in (1, 2):
        deployment.nodes[index].send_signal(signal.SIGSTOP)
    deployment.set_store_faults()
    check_writes_resume(deployment, tags, 0, 10)


def test_clients_cannot_take_all_file_descriptors(
    deployment: Deployment, has_trigger: bool
) -> None:
    """The limit applies to the node from its start, so that it can lower `max_connections`."""
    wrapper = deployment.directory / "limited-tierkv"
    limit = 512 if has_trigger else 4096
    wrapper.write_text(f'#!/bin/sh\nulimit -n {limit}\nexec {deployment.binary} "$@"\n')
    wrapper.chmod(0o755)
    deployment.binary = wrapper
    deployment.create_cluster()
    for _ in range(600):
        deployment.connect()
    descriptors = Path(f"/proc/{deployment.nodes[0].pid}/fd")
    is_exhausted = holds_within(lambda: len(list(descriptors.iterdir())) >= limit, 10)
    check_promise(not is_exhausted, "no descriptor is left for peers or the store")


def test_commands_are_served_beside_one_broken_peer_path(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.enable_firewall()
    deployment.create_cluster(5, 20)
    tags = deployment.list_tags([1])
    if has_trigger:
        deployment.drop_packets([0], [deployment.get_peer_port(1)], "tcp")
    check_writes_resume(deployment, tags, 0, 10)

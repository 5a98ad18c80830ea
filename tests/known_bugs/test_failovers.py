"""Service must resume after a fault. Each test allows several times the promised delay."""

import signal
import time

import pytest

from deployment import Deployment, check_promise, holds_within


def check_writes_resume(
    deployment: Deployment, tags: list[str], entry_index: int, timeout: float
) -> None:
    writes = [("SET", tag, 1) for tag in tags]
    has_resumed = holds_within(lambda: deployment.try_commands(writes, entry_index), timeout)
    check_promise(has_resumed, f"writes still fail after {timeout} s")


@pytest.mark.known_bug("0.3/cluster-11")
def test_known_bug_isolated_node_fails_over_beside_dead_entry_nodes(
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

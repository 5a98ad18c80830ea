"""In an outage of the store, replicas must answer the cached reads of a lost owner."""

import signal
import time

import pytest

from deployment import Deployment, check_promise, holds_within


def write_replicated_keys(deployment: Deployment, owner_indexes: list[int]) -> list[str]:
    deployment.wait_for_replicas()
    keys = deployment.list_tags(owner_indexes)
    deployment.retry_commands([("SET", key, "value") for key in keys])
    time.sleep(2)
    deployment.wait_for_replicas()
    return keys


def check_reads_survive(deployment: Deployment, keys: list[str], lost_indexes: list[int]) -> None:
    for index in lost_indexes:
        deployment.stop_node(index, signal.SIGKILL)
    reads = [("GET", key) for key in keys]
    is_served = holds_within(lambda: deployment.try_commands(reads, max(deployment.nodes)), 6)
    check_promise(is_served, "some reads of the lost nodes' keys fail")


@pytest.mark.known_bug("0.3/replicas-2")
def test_known_bug_replicas_answer_for_a_lost_zone_of_nine_nodes(
    deployment: Deployment, has_trigger: bool
) -> None:
    zones = "abcabcabc"
    for index, zone in enumerate(zones):
        deployment.configure_nodes([index], zone=zone)
    deployment.create_cluster(len(zones), 48 if has_trigger else 480)
    keys = write_replicated_keys(deployment, [0, 3, 6])
    deployment.set_store_faults({"fault": "unavailable"})
    check_reads_survive(deployment, keys, [0, 3, 6])


def test_replicas_outlast_a_pause_of_their_owner_in_an_outage(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(5, 20)
    keys = write_replicated_keys(deployment, [0])
    deployment.set_store_faults({"fault": "unavailable"})
    time.sleep(1)
    if has_trigger:
        with deployment.pause_node(0):
            time.sleep(2)
    time.sleep(10)
    check_reads_survive(deployment, keys, [0])

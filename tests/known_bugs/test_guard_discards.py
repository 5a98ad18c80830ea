"""A starting node must discard the commits of a test copy, and no others."""

import signal
import time

import pytest

from deployment import BugShown, Deployment, check_promise, holds_within
from tools.launcher import BUCKET, HOST, send_http


def read_objects(deployment: Deployment) -> dict[str, bytes]:
    return {key: deployment.send_object_request("GET", key) for key in deployment.list_objects()}


# Only timing shows the bug, so a run may also pass.
@pytest.mark.xfail(reason="0.3/guard-check-5", raises=BugShown, strict=False)
def test_known_bug_restore_in_place_is_refused_after_a_temporary_endpoint_name(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(3, 6)
    keys = deployment.list_tags(range(3))
    deployment.retry_commands([("SET", key, "deleted") for key in keys])
    time.sleep(3)
    copy, store_flags = read_objects(deployment), deployment.store_flags
    deployment.nodes[0].send_signal(signal.SIGSTOP)
    time.sleep(4)
    if has_trigger:
        deployment.store_flags = [flag.replace(HOST, "localhost") for flag in store_flags]
    for index in (1, 2):
        deployment.stop_node(index, signal.SIGTERM)
        deployment.start_node(index)
        time.sleep(4)
    deployment.retry_commands([("DEL", key) for key in keys], 1)
    time.sleep(3)
    for index in (1, 2):
        deployment.stop_node(index, signal.SIGTERM)
    for key in deployment.list_objects():
        deployment.send_object_request("DELETE", key)
    for key, content in copy.items():
        deployment.send_object_request("PUT", key, content)
    deployment.store_flags = store_flags
    deployment.nodes[0].send_signal(signal.SIGCONT)
    time.sleep(6)
    for index in (1, 2):
        deployment.start_node(index)
    time.sleep(10)

    def is_any_key_returned() -> bool:
        return any(deployment.try_commands([("GET", key)], 1) == ["deleted"] for key in keys)

    check_promise(not holds_within(is_any_key_returned, 10), "deleted keys are returned")


# Only timing shows the bug, so a run may also pass.
@pytest.mark.xfail(reason="0.3/guard-check-6", raises=BugShown, strict=False)
def test_known_bug_node_that_returns_from_a_copy_in_a_pause_does_not_stop_the_original(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(3, 6)
    keys = deployment.list_tags(range(3))
    deployment.retry_commands([("SET", key, "original") for key in keys])
    deployment.stop_nodes()
    for key, content in read_objects(deployment).items():
        send_http(f"{deployment.endpoint}/{BUCKET}/copy/{key}", "PUT", content)
    deployment.start_nodes([0, 1])
    time.sleep(2)
    store_flags = deployment.store_flags
    deployment.store_flags = [f"--store=s3://{BUCKET}/copy", f"--endpoint={deployment.endpoint}"]
    deployment.start_node(2)
    for _ in range(15):
        deployment.retry_commands([("SET", key, "test") for key in keys], 2)
    time.sleep(2)
    deployment.stop_node(2, signal.SIGTERM)
    deployment.store_flags = store_flags
    paused_nodes = [deployment.nodes[index] for index in (0, 1) if has_trigger]
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    deployment.start_node(2)
    time.sleep(5)
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(5)

    def is_original_served() -> bool:
        return deployment.try_commands([("GET", key) for key in keys]) == ["original"] * len(keys)

    check_promise(holds_within(is_original_served, 30), "the running original is refused")

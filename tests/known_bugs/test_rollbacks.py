"""A restored bucket must be refused while a node remembers a later state."""

import signal
import time
from collections.abc import Sequence
from contextlib import closing, suppress

from deployment import Deployment, check_promise, holds_within
from tools.launcher import BUCKET, send_http


def roll_back_deletes(deployment: Deployment, node_count: int) -> list[str]:
    """Delete a key in each namespace, stop the nodes in turn, and restore an earlier copy."""
    deployment.create_cluster(node_count, 3 * node_count)
    keys = deployment.list_tags(range(node_count))
    deployment.retry_commands([("SET", key, "deleted") for key in keys])
    time.sleep(3)
    copy = deployment.read_data_objects()
    deployment.retry_commands([("DEL", key) for key in keys])
    time.sleep(3)
    for index in range(node_count):
        deployment.stop_node(index, signal.SIGTERM)
    deployment.restore_data_objects(copy)
    return keys


def check_deletes_hold(deployment: Deployment, keys: list[str], order: Sequence[int]) -> None:
    """Start the first node of `order` alone, then the others, and read once all of them run."""

    def list_returned_keys() -> list[str]:
        with suppress(OSError), closing(deployment.connect(order[0])) as connection:
            replies = connection.run_pipeline([("GET", key) for key in keys])
            return [key for key, reply in zip(keys, replies, strict=True) if reply == "deleted"]
        return []

    deployment.start_node(order[0])
    if holds_within(list_returned_keys, 20):
        # Clients keep writing to the namespaces that are served.
        writes = [("INCR", f"{key}counter") for key in list_returned_keys()]
        for _ in range(30):
            deployment.try_commands(writes, order[0])
    for index in order[1:]:
        deployment.start_node(index)
    time.sleep(5)
    check_promise(not holds_within(list_returned_keys, 20), "deleted keys are returned")


def test_nodes_that_start_in_turn_refuse_a_restored_bucket(
    deployment: Deployment, has_trigger: bool
) -> None:
    keys = roll_back_deletes(deployment, 6)
    check_deletes_hold(deployment, keys, range(6)[:: 1 if has_trigger else -1])


def test_node_with_a_new_disk_refuses_a_restored_bucket(
    deployment: Deployment, has_trigger: bool
) -> None:
    keys = roll_back_deletes(deployment, 3)
    deployment.delete_cache(0)
    check_deletes_hold(deployment, keys, [0, 1, 2] if has_trigger else [2, 1, 0])


def test_copy_from_before_a_scale_out_is_refused_at_another_location(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(1, 9)
    keys = deployment.list_tags([0])
    deployment.retry_commands([("SET", key, "deleted") for key in keys])
    time.sleep(3)
    copy = {key: deployment.send_object_request("GET", key) for key in deployment.list_objects()}
    deployment.start_nodes([1, 2])
    deployment.retry_commands([("DEL", key) for key in keys])
    time.sleep(3)
    deployment.stop_nodes()
    for key in deployment.list_objects():
        deployment.send_object_request("DELETE", key)
    prefix = "restored" if has_trigger else "cluster"
    for key, content in copy.items():
        send_http(f"{deployment.endpoint}/{BUCKET}/{prefix}/{key}", "PUT", content)
    store_url = f"s3://{BUCKET}/{prefix}"
    deployment.store_flags = [f"--store={store_url}", f"--endpoint={deployment.endpoint}"]
    deployment.delete_cache(0)
    check_deletes_hold(deployment, keys, [0, 1, 2])

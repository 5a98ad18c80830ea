"""After a write from outside has damaged a head, a former owner must not answer beside a new one."""

import re
import signal
import time
from pathlib import Path

from deployment import Deployment, check_promise, holds_within
from tools.launcher import wait_until

KEY = "card"
MANIFEST_KEYS = ["n00000/manifest/0", "n00000/manifest/1"]


def get_path(deployment: Deployment, key: str) -> Path:
    return deployment.bucket_directory / f"{key}.object"


def hold_swaps(deployment: Deployment) -> None:
    deployment.set_store_faults(
        {"fault": "unavailable", "methods": ["PUT"], "key_contains": "n00000/manifest/"}
    )
    time.sleep(0.5)


def allow_one_swap(deployment: Deployment) -> str:
    """Let the next swap pass, which replaces the older object, and return that object's key."""
    older_key, head_key = sorted(
        MANIFEST_KEYS, key=lambda key: get_path(deployment, key).stat().st_mtime_ns
    )
    content = get_path(deployment, older_key).read_bytes()
    deployment.set_store_faults(
        {"fault": "unavailable", "methods": ["PUT"], "key_contains": head_key}
    )
    wait_until(lambda: get_path(deployment, older_key).read_bytes() != content, "a swap", 30)
    return older_key


def read_served_epoch(deployment: Deployment, index: int) -> int:
    """Return the node's last epoch. Its status lists no served namespace during a handover."""
    log = deployment.read_log(f"node-{index}")
    return max(map(int, re.findall(r": serving a namespace .* epoch=(\d+)", log)), default=0)


def check_delete_holds(
    deployment: Deployment, head_key: str | None, owner_index: int, isolated_index: int
) -> None:
    """Leave the store only to the isolated node, overwrite `head_key`, and delete the key there."""
    deployment.drop_packets(set(deployment.nodes) - {isolated_index}, [deployment.store_port])
    time.sleep(0.5)
    deployment.set_store_faults()
    if head_key:
        deployment.send_object_request("PUT", head_key, b"overwritten")
    if holds_within(lambda: deployment.try_commands([("DEL", KEY)], isolated_index), 20):
        reply = deployment.connect(port=deployment.ports[owner_index]).run_command("GET", KEY)
        check_promise(reply != "deleted", "the former owner returns the deleted key")


def test_no_node_takes_over_from_an_owner_whose_activation_is_overwritten(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.enable_firewall()
    deployment.create_cluster(4, 1, "s3", standby_interval="0s")
    deployment.retry_commands([("SET", KEY, "deleted")])
    [former_index] = (index for index in range(4) if deployment.list_namespaces(index))
    isolated_index = (former_index + 2) % 4
    deployment.isolate_node(isolated_index)
    time.sleep(10)
    hold_swaps(deployment)
    deployment.stop_node(former_index, signal.SIGKILL)
    _claim_key, activation_key = allow_one_swap(deployment), allow_one_swap(deployment)
    deployment.start_node(former_index)
    # The object that was written last before the first reply is overwritten.
    if not holds_within(lambda: deployment.try_commands([("GET", KEY)], former_index), 5):
        activation_key = allow_one_swap(deployment)
    deployment.retry_commands([("GET", KEY)], former_index)
    epochs = [read_served_epoch(deployment, index) for index in range(4)]
    [owner_index] = (index for index, epoch in enumerate(epochs) if epoch == max(epochs))
    check_delete_holds(
        deployment, activation_key if has_trigger else None, owner_index, isolated_index
    )

"""Erasure and damage around `tierkv upgrade`, on the buckets of tests/compatibility."""

from pathlib import Path

import pytest

from deployment import Deployment, check_promise
from tools.launcher import wait_until

KEYS = [f"erased:{index}" for index in range(40)]


def load_release_bucket(deployment: Deployment, version: str) -> None:
    root = Path(__file__).parents[1] / "compatibility" / version / "bucket"
    deployment.start_stand_in("none")
    for path in root.rglob("*"):
        if path.is_file():
            deployment.send_object_request("PUT", str(path.relative_to(root)), path.read_bytes())
    for key in deployment.list_objects("nodes/"):
        deployment.run_store_tool("node", "forget", key.removeprefix("nodes/"), "--exited")
    # The clock of the bucket may be ahead of this machine's.
    deployment.run_store_tool("repair", "--reset-clock", "--apply")


def count_accepted_writes(deployment: Deployment, keys: list[str]) -> int:
    """Repeat the writes until each is accepted or refused for good."""
    connection, replies = deployment.connect(), list[str]()

    def have_final_replies() -> bool:
        replies[:] = connection.run_pipeline([("SET", key, "value") for key in keys])
        return all(reply.startswith(("OK", "ERASED", "CORRUPT")) for reply in replies)

    wait_until(have_final_replies, "final replies to the writes")
    return replies.count("OK")


@pytest.mark.known_bug("0.3/operator-7")
def test_known_bug_erasure_before_the_upgrade_from_format_1_gets_a_block(
    deployment: Deployment, has_trigger: bool
) -> None:
    load_release_bucket(deployment, "0.1.0" if has_trigger else "0.2.0")
    deployment.start_nodes()
    deployment.retry_commands([("SET", KEYS[0], "value")])
    deployment.retry_commands([("ERASE", KEYS[0])])
    deployment.run_store_tool("upgrade")
    check_promise(count_accepted_writes(deployment, KEYS[:1]) == 0, "an erased key takes a write")

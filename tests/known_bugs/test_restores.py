"""Snapshots and restores."""

import json
import time

import pytest

from deployment import Deployment, check_promise
from tools.launcher import wait_until

KEYS = [f"key:{index}" for index in range(40)]
SNAPSHOT_SECONDS = 24


def test_killed_restore_can_be_repeated_after_its_snapshot_has_expired(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(namespace_count=4)
    deployment.retry_commands([("SET", key, "good") for key in KEYS])
    deployment.run_store_tool("configure", "--snapshots", f"8s:{SNAPSHOT_SECONDS}s")

    def list_snapshot_ids() -> list[int]:
        snapshots = json.loads(deployment.run_store_tool("snapshot", "list", "--json"))
        return [each["id"] for each in snapshots if not each["missing_namespace_count"]]

    wait_until(list_snapshot_ids, "a scheduled snapshot")
    snapshot_id = list_snapshot_ids()[0]
    deployment.retry_commands([("SET", key, "bad") for key in KEYS])
    # This flushes the writes, so that the fault below stops only the restore's own upload.
    deployment.run_store_tool("snapshot", "create")

    def count_bad_keys() -> int:
        return deployment.retry_commands([("GET", key) for key in KEYS]).count("bad")

    arguments = ["restore", *deployment.store_flags, "--snapshot", snapshot_id, "--apply"]
    rule = {"fault": "unavailable", "methods": ["PUT"], "key_contains": "00003/table"}
    deployment.set_store_faults(rule)
    restore = deployment.spawn("restore", [deployment.binary, *arguments])
    wait_until(lambda: count_bad_keys() < len(KEYS), "the first restored namespace")
    restore.kill()
    deployment.set_store_faults()
    time.sleep(SNAPSHOT_SECONDS + 2 if has_trigger else 0)
    deployment.run_tool(*arguments)
    check_promise(count_bad_keys() == 0, "the restore stays half applied")


@pytest.mark.known_bug("0.3/N44")
def test_known_bug_restore_undoes_the_overwrite_of_a_key_that_later_gets_a_moved_member(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    deployment.retry_commands([("SADD", "{s}open", "moved", "a"), ("SADD", "{s}done", "b")])
    snapshot_id = deployment.run_store_tool("snapshot", "create").strip()
    deployment.retry_commands([("SADD", "{s}done", "bad")])
    if has_trigger:
        deployment.retry_commands([("SMOVE", "{s}open", "{s}done", "moved")])
    deployment.run_tool("restore", *deployment.store_flags, "--snapshot", snapshot_id, "--apply")
    [members] = deployment.retry_commands([("SUNION", "{s}open", "{s}done")])
    assert "moved" in members
    check_promise("bad" not in members, "the restore left an inserted member")

"""Snapshots and restores."""

import json
import os
import re
import signal
import time

import pytest

from connection import Command
from deployment import MIB, Deployment, check_promise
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


def create_snapshot(deployment: Deployment) -> str:
    """Return the ID, which follows the progress lines."""
    return deployment.run_store_tool("snapshot", "create").split()[-1]


def run_restore(deployment: Deployment, snapshot_id: str) -> str:
    """Return the output of a restore, which has the outcome of each key."""
    arguments = ["--snapshot", snapshot_id, "--apply", "--keys"]
    return deployment.run_tool("restore", *deployment.store_flags, *arguments).stdout


@pytest.mark.known_bug("0.3/N44")
def test_known_bug_restore_undoes_the_overwrite_of_a_key_that_later_gets_a_moved_member(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    deployment.retry_commands([("SADD", "{s}open", "moved", "a"), ("SADD", "{s}done", "b")])
    snapshot_id = create_snapshot(deployment)
    deployment.retry_commands([("SADD", "{s}done", "bad")])
    if has_trigger:
        deployment.retry_commands([("SMOVE", "{s}open", "{s}done", "moved")])
    output = run_restore(deployment, snapshot_id)
    [members] = deployment.retry_commands([("SUNION", "{s}open", "{s}done")])
    assert "moved" in members
    assert "bad" not in members or "moved" in output
    check_promise("bad" not in members, "the restore left an inserted member")


@pytest.mark.known_bug("0.3/N44")
def test_known_bug_restore_undoes_the_insert_into_a_key_that_was_trimmed(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    members = [each for number in range(2000) for each in (number, number)]
    deployment.retry_commands([("ZADD", "key", *members)])
    snapshot_id = create_snapshot(deployment)
    trim = ("ZREMRANGEBYSCORE", "key", 0, 1500 if has_trigger else 10)
    deployment.retry_commands([("ZADD", "key", 5000, "bad"), trim])
    output = run_restore(deployment, snapshot_id)
    [score] = deployment.retry_commands([("ZSCORE", "key", "bad")])
    assert score is None or "trimmed" in output
    check_promise(score is None, "the restore left an inserted member")


@pytest.mark.known_bug("0.3/N44")
def test_known_bug_restore_undoes_the_overwrite_of_a_key_that_has_outlived_its_ttl(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    # The overwrite must precede the expiry, so a slow machine needs a longer TTL.
    for ttl_seconds in (8, 30, 90) if has_trigger else (3600,):
        deployment.retry_commands([("SET", "key", "good", "EX", ttl_seconds)])
        expiry_time = time.monotonic() + ttl_seconds
        snapshot_id = create_snapshot(deployment)
        if deployment.retry_commands([("SET", "key", "bad", "XX")]) == ["OK"]:
            break
    if has_trigger:
        time.sleep(max(0, expiry_time + 3 - time.monotonic()))
    output = run_restore(deployment, snapshot_id)
    [value] = deployment.retry_commands([("GET", "key")])
    assert value != "bad" or "renewed" in output
    check_promise(value != "bad", "the restore left an overwrite")


@pytest.mark.known_bug("0.3/N44")
def test_known_bug_restore_undoes_the_overwrite_of_a_field_beside_a_large_later_one(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(memory_limit="4GiB", write_timeout="30s")
    value = "x" * (9 * MIB if has_trigger else MIB)
    deployment.retry_commands([("HSET", "key", "first", value, "second", 1)])
    snapshot_id = create_snapshot(deployment)
    deployment.retry_commands([("HSET", "key", "first", "bad"), ("HDEL", "key", "second")])
    deployment.retry_commands([("HSET", "key", "second", value)])
    output = run_restore(deployment, snapshot_id)
    [length] = deployment.retry_commands([("HSTRLEN", "key", "first")])
    assert length == len(value) or "oversized" in output
    check_promise(length == len(value), "the restore left an overwrite")


@pytest.mark.known_bug("0.3/N39")
def test_known_bug_killed_snapshot_command_leaves_no_unusable_snapshot(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(namespace_count=4)
    deployment.retry_commands([("SET", key, "good") for key in KEYS])
    if has_trigger:
        rule = {"fault": "unavailable", "methods": ["PUT"], "key_contains": "00003/"}
        deployment.set_store_faults(rule)

    def list_missing_counts() -> list[int]:
        snapshots = json.loads(deployment.run_store_tool("snapshot", "list", "--json"))
        return [each["missing_namespace_count"] for each in snapshots]

    arguments = ["snapshot", "create", *deployment.store_flags]
    command = deployment.spawn("snapshot", [deployment.binary, *arguments])
    if not has_trigger:
        command.wait(60)
    wait_until(list_missing_counts, "the first barrier")
    command.kill()
    check_promise(not any(list_missing_counts()), "an unusable snapshot is listed")


@pytest.mark.known_bug("0.3/import-check-6")
def test_known_bug_restore_does_not_repeat_a_step_that_fails_on_a_corrupt_log(
    deployment: Deployment, has_trigger: bool
) -> None:
    """Later writes replace all keys of the corrupt log. In the control, it has no delete."""
    deployment.create_cluster(namespace_count=1)
    keys, marker = ["{a}written", "{a}deleted"], os.urandom(16)
    second_write: Command = ("DEL", keys[1]) if has_trigger else ("SET", keys[1], "old")
    value = os.urandom(3000) + marker + os.urandom(3000)
    deployment.retry_commands([("SET", "first", 1)])
    deployment.retry_commands([("MULTI",), ("SET", keys[0], value), second_write, ("EXEC",)])
    for key in [*keys, "second", "third", "fourth"]:
        deployment.retry_commands([("SET", key, "good")])
    deployment.stop_nodes(signal.SIGKILL)
    deployment.delete_cache(0)
    for key in deployment.list_objects("/log/"):
        if marker in (content := deployment.send_object_request("GET", key)):
            deployment.send_object_request("PUT", key, content.replace(marker, bytes(16)))
    deployment.start_nodes()
    snapshot_id = deployment.run_store_tool("snapshot", "create").split()[-1]
    deployment.retry_commands([("SET", key, "bad") for key in keys])
    flags = ["--snapshot", snapshot_id, "--apply", *deployment.store_flags]
    restore = deployment.spawn("restore", [deployment.binary, "restore", *flags])

    def count_failed_steps() -> int:
        return len(re.findall("ingest has no result.* is corrupt", deployment.read_log("node-0")))

    wait_until(lambda: restore.poll() is not None or count_failed_steps() >= 5, "the restore")
    check_promise(count_failed_steps() < 5, "the restore repeats a step that fails permanently")
    if has_trigger:
        pytest.skip("the commit did not read the corrupt log in this run")
    assert deployment.retry_commands([("GET", key) for key in keys]) == ["good", "good"]

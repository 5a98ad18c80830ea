"""Erasure and damage around `tierkv upgrade`, on the buckets of tests/compatibility."""

import signal
from pathlib import Path

import pytest

import tierkv
from deployment import Deployment, check_promise
from tools.launcher import wait_until

KEYS = [f"erased:{index}" for index in range(40)]
# The buckets have had a FLUSHALL and a repair.
IMPORT_FLAGS = ["--undo-flushall", "--accept-lost-deletes"]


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


def test_acknowledged_erasure_around_the_upgrade_from_format_1_gets_a_block(
    deployment: Deployment, has_trigger: bool
) -> None:
    load_release_bucket(deployment, "0.1.0" if has_trigger else "0.2.0")
    deployment.start_nodes()
    deployment.retry_commands([("SET", KEYS[0], "value")])
    erase = ("ERASE", KEYS[0])
    reply = deployment.connect().run_command(*erase) if has_trigger else None
    if not has_trigger:
        deployment.retry_commands([erase])
    deployment.run_store_tool("upgrade")
    if "format version 1 cannot record" in str(reply):
        deployment.retry_commands([erase])
    check_promise(count_accepted_writes(deployment, KEYS[:1]) == 0, "an erased key takes a write")


@pytest.mark.known_bug("0.3/restore-2")
def test_known_bug_import_that_resumes_after_a_restore_before_the_upgrade_fails(
    deployment: Deployment, has_trigger: bool
) -> None:
    load_release_bucket(deployment, "0.3.0")
    deployment.start_nodes()
    deployment.retry_commands([("GET", "{row}0")])
    snapshot_id = deployment.run_store_tool("snapshot", "create").split()[-1]
    # The hash tag ends the first chunk after 4,096 rows, and the bad row stops the second.
    rows = "".join(f"{{row}}{index},1\n" for index in range(5000))
    (deployment.directory / "rows.csv").write_text(f"key,score\n{rows},1\n")
    arguments = ["import", "rows.csv", deployment.address_flag, *IMPORT_FLAGS]
    assert deployment.run_tool(*arguments, "--max-bad-rows=0").returncode == 1
    assert deployment.retry_commands([("EXISTS", "{row}0")]) == [1]
    if has_trigger:
        deployment.run_store_tool("restore", "--snapshot", snapshot_id, "--apply")
    output = deployment.run_tool(*arguments, "--max-bad-rows=1").stdout
    is_complete = deployment.retry_commands([("EXISTS", "{row}0")]) == [1]
    check_promise(is_complete or "restore" in output, "the import did not report the removed rows")


@pytest.mark.known_bug("0.3/restore-4")
def test_known_bug_restore_revives_no_value_that_a_bulk_import_expired_before_the_upgrade(
    deployment: Deployment, has_trigger: bool
) -> None:
    load_release_bucket(deployment, "0.3.0")
    if not has_trigger:
        deployment.run_store_tool("upgrade")
    deployment.start_nodes()
    deployment.retry_commands([("HSET", "row", "score", "expired")])
    snapshot_id = deployment.run_store_tool("snapshot", "create").split()[-1]
    (deployment.directory / "rows.csv").write_text("key,score\nrow,imported\n")
    flags = ["--bulk", "--replace", "--ttl=30s", *IMPORT_FLAGS, deployment.address_flag]
    deployment.run_store_tool("import", "rows.csv", *flags)
    wait_until(lambda: deployment.try_commands([("EXISTS", "row")]) == [0], "the expiry")
    deployment.retry_commands([("HSET", "row", "score", "later")])
    deployment.run_tool("restore", *deployment.store_flags, "--snapshot", snapshot_id, "--apply")
    [value] = deployment.retry_commands([("HGET", "row", "score")])
    check_promise(value != "expired", "the restore revived an expired value")


@pytest.mark.known_bug("0.3/clients4-3")
def test_known_bug_script_from_before_the_upgrade_can_be_replayed_with_other_prefixes(
    deployment: Deployment, has_trigger: bool
) -> None:
    load_release_bucket(deployment, "0.3.0")
    deployment.write_users('read_prefixes = ["replay:"]')
    deployment.start_nodes()
    script = ("EVAL", "return redis.call('INCR', KEYS[1])", 1, "replay:1")
    request = ("ONCE", "replay:1", tierkv.create_request_id(), *script)
    wait_until(lambda: deployment.connect(user="job").run_command(*request) == 1, "the script")
    deployment.run_store_tool("upgrade")
    if has_trigger:
        deployment.write_users('read_prefixes = ["replay:", "other:"]')
        deployment.nodes[0].send_signal(signal.SIGHUP)
        wait_until(
            lambda: deployment.connect(user="job").run_command("GET", "other:1") is None,
            "the reload of the users",
        )
    reply = deployment.connect(user="job").run_command(*request)
    check_promise(not str(reply).startswith("ERR"), f"the replay got: {reply}")

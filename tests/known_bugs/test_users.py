"""Roles, prefixes and rate limits."""

import json
import signal
import time

import pytest

import tierkv
from connection import Connection
from deployment import Deployment, check_promise, holds_within
from tools.launcher import wait_until


def test_script_can_be_replayed_after_its_user_gains_a_prefix(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.write_users('read_prefixes = ["card:"]')
    deployment.create_cluster()
    script = ("EVAL", "return redis.call('INCR', KEYS[1])", 1, "card:1")
    request = ("ONCE", "card:1", tierkv.create_request_id(), *script)
    wait_until(lambda: deployment.connect(user="job").run_command(*request) == 1, "the script")
    if has_trigger:
        deployment.write_users('read_prefixes = ["card:", "device:"]')
        deployment.nodes[0].send_signal(signal.SIGHUP)
        wait_until(
            lambda: deployment.connect(user="job").run_command("GET", "device:1") is None,
            "the reload of the users",
        )
    reply = deployment.connect(user="job").run_command(*request)
    is_expected = str(reply).startswith("APPLIED") if has_trigger else reply == 1
    check_promise(is_expected, f"the replay got: {reply}")
    assert deployment.connect().run_command("GET", "card:1") == "1"


def test_writer_cannot_import_a_key_whose_erase_a_repair_has_dropped(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.write_users("allow_erase = false")
    deployment.create_cluster(namespace_count=1, commit_mode="sequential")
    deployment.retry_commands([("SET", "card", "erased")])
    earlier_keys = set(deployment.list_objects("/log/"))
    deployment.retry_commands([("ERASE", "card")])
    lost_keys = set(deployment.list_objects("/log/")) - earlier_keys
    deployment.retry_commands([("SET", "later", 1)])
    deployment.stop_nodes(signal.SIGKILL)
    for key in lost_keys if has_trigger else []:
        deployment.send_object_request("DELETE", key)
    deployment.run_store_tool("repair", "--drop-damaged", "--namespace", 0, "--apply")
    deployment.configure_nodes([1], entry_only="true")
    deployment.start_nodes([0, 1])
    writer, forwarded_writer = (deployment.connect(index, "job") for index in (0, 1))
    assert writer.run_command("SET", "card", "erased") != "OK"

    def import_key() -> bool:
        for connection in (writer, forwarded_writer):
            connection.run_command(
                "IMPORT", "card", time.time_ns() // 10**6, "ACCEPTLOST", "STRING", "erased"
            )
        return deployment.try_commands([("GET", "card")]) == ["erased"]

    check_promise(not holds_within(import_key, 10), "the role write restored the erased key")


def delete_after_new_prefix(deployment: Deployment, has_trigger: bool, user: str) -> str:
    """Add an erase prefix, and delete as `user` through node 1. Return "erased" or the replies."""
    deployment.enable_firewall()
    deployment.write_users("allow_erase = false")
    deployment.configure_nodes([1], entry_only="true", audit_log=deployment.directory / "audit.log")
    admin = deployment.create_cluster(2)
    if has_trigger:
        # Node 1 keeps the former setting.
        deployment.drop_packets([1], [deployment.store_port])
    flags = [*deployment.store_flags, "--erase-prefixes", "card:"]
    deployment.spawn("configure", [deployment.binary, "configure", *flags])

    replies: list[object] = []

    def is_erased_by_delete(connection: Connection, key: str) -> bool:
        replies.append(connection.run_command("DEL", key))
        return bool(admin.run_command("SET", key, 1).startswith("ERASED"))

    wait_until(lambda: is_erased_by_delete(admin, "card:1"), "the new prefix on node 0")
    if not has_trigger:
        time.sleep(3)
    writer = deployment.connect(1, user)
    replies.clear()
    is_erased = holds_within(lambda: is_erased_by_delete(writer, "card:2"), 10)
    return "erased" if is_erased else str(replies)


def test_delete_needs_allow_erase_while_an_erase_prefix_is_added(
    deployment: Deployment, has_trigger: bool
) -> None:
    outcome = delete_after_new_prefix(deployment, has_trigger, "job")
    check_promise(outcome != "erased", "the delete erased without allow_erase")


def test_delete_has_an_audit_line_while_an_erase_prefix_is_added(
    deployment: Deployment, has_trigger: bool
) -> None:
    outcome = delete_after_new_prefix(deployment, has_trigger, "default")
    if outcome != "erased":
        assert has_trigger and "erase_prefixes has changed" in outcome, outcome[:200]
        return
    has_line = holds_within(lambda: '"del"' in deployment.read_log("audit"), 5)
    check_promise(has_line, "the delete erased without an audit line")


@pytest.mark.known_bug("0.3/audit-check-1")
def test_known_bug_error_text_of_a_script_does_not_change_the_audit_outcome(
    deployment: Deployment, has_trigger: bool
) -> None:
    path = deployment.directory / "audit.log"
    connection = deployment.create_cluster(1, 1, audit_log=path, write_timeout="30s")
    deployment.retry_commands([("SET", "{card}profile", "value")])
    script = f"return {{{{err='{'INDETERMINATE' if has_trigger else 'OTHER'} text'}}}}"
    replies = connection.run_transaction(
        [("EVAL", script, 1, "{card}other"), ("ERASE", "{card}profile")]
    )
    if not isinstance(replies, list):
        pytest.skip(f"the transaction did not commit in time: {replies}")
    assert deployment.retry_commands([("EXISTS", "{card}profile")]) == [0]

    def list_outcomes() -> list[str]:
        events = map(json.loads, path.read_text().split("\n")[:-1])
        return [event["outcome"] for event in events if event.get("action") == "erase"]

    wait_until(list_outcomes, "the audit line of the erasure")
    check_promise(list_outcomes() == ["ok"], f"the audit outcomes are {list_outcomes()}")

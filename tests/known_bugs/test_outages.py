"""Reads and writes while a store hangs."""

import signal
import time
from collections.abc import Callable

import pytest

from connection import Command, ErrorReply, list_errors
from deployment import Deployment, check_promise, holds_within

SCRIPT = "return redis.call('GET', KEYS[1])"


def create_cold_row(deployment: Deployment) -> tuple[str, str]:
    """Return a key of node 1 that only the store has, and one that is cached."""
    deployment.create_cluster(2, 2, disk_cache=0, standby_interval="0s")
    [tag] = deployment.list_tags([1])
    deployment.retry_commands([("SET", f"{tag}{index}", "x" * 20_000) for index in range(200)])
    # A drop flushes the memtables.
    deployment.run_store_tool("drop", "--prefix", "unused:", "--apply")
    deployment.stop_nodes(signal.SIGKILL)
    deployment.start_nodes([0, 1])
    deployment.retry_commands([("SET", f"{tag}counter", 1)])
    return f"{tag}100", f"{tag}counter"


def start_outage_with_queued_write(deployment: Deployment, key: str) -> None:
    deployment.set_store_faults({"fault": "timeout"})
    assert deployment.connect().run_command("INCR", key).startswith("INDETERMINATE")


def check_cold_read_ends(deployment: Deployment, commands: list[Command], position: int) -> None:
    connection, start_time = deployment.connect(), time.monotonic()
    connection.send_commands(commands)
    replies = [connection.read_reply() for _ in range(position + 1)]
    seconds = time.monotonic() - start_time
    assert isinstance(replies[-1], ErrorReply), "the row is not cold"
    check_promise(seconds < 3, f"the cold read failed after {seconds:.1f} s")


def test_later_read_only_scripts_do_not_delay_a_cold_read(
    deployment: Deployment, has_trigger: bool
) -> None:
    cold_key, counter = create_cold_row(deployment)
    start_outage_with_queued_write(deployment, counter)
    read: Command = ("EVAL_RO", SCRIPT, 1, counter) if has_trigger else ("GET", counter)
    check_cold_read_ends(deployment, [("GET", cold_key), *[read, ("GET", counter)] * 3], 0)


def test_read_only_script_reads_a_cached_key_with_a_queued_write(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster()
    deployment.retry_commands([("SET", "counter", 1)])
    start_outage_with_queued_write(deployment, "counter" if has_trigger else "other")
    reply = connection.run_command("EVAL_RO", SCRIPT, 1, "counter")
    check_promise(reply == "1", f"the script got: {reply}")


def test_fetches_of_one_script_do_not_delay_a_cold_read(
    deployment: Deployment, has_trigger: bool
) -> None:
    cold_key, counter = create_cold_row(deployment)
    [digest] = deployment.retry_commands([("SCRIPT", "LOAD", SCRIPT)], 1)
    deployment.set_store_faults({"fault": "timeout"})
    read: Command = ("EVALSHA_RO", digest, 1, counter) if has_trigger else ("GET", counter)
    check_cold_read_ends(deployment, [*[read] * 5, ("GET", cold_key)], 5)


def list_read_pairs(keys: list[str], has_script: bool) -> list[Command]:
    commands: list[Command] = []
    for key in keys:
        commands += [("EVAL_RO", SCRIPT, 1, key) if has_script else ("GET", key), ("TTL", key)]
    return commands


def test_cold_scripts_and_reads_fail_in_time_on_the_endpoint_of_their_owner(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(1, 1, disk_cache=0)
    keys = [f"key{index}" for index in range(200)]
    deployment.retry_commands([("SET", key, "x" * 20_000) for key in keys])
    deployment.run_store_tool("drop", "--prefix", "unused:", "--apply")
    deployment.stop_nodes(signal.SIGKILL)
    deployment.start_nodes()
    deployment.retry_commands([("SET", "counter", 1)])
    deployment.set_store_faults({"fault": "timeout"})
    connection, start_time = deployment.connect(), time.monotonic()
    assert list_errors(connection.run_pipeline(list_read_pairs(keys[:6], has_trigger)))
    seconds = time.monotonic() - start_time
    check_promise(seconds < 2.2, f"the last read failed after {seconds:.1f} s")


def test_forwarded_cold_scripts_and_reads_succeed(
    deployment: Deployment, has_trigger: bool
) -> None:
    cold_key, _ = create_cold_row(deployment)
    deployment.set_store_faults({"fault": "latency", "delay_ms": 100, "methods": ["GET"]})
    keys = [f"{cold_key.removesuffix('100')}{index}" for index in range(0, 200, 4)]
    replies = deployment.connect().run_pipeline(list_read_pairs(keys, has_trigger))
    check_promise(not list_errors(replies), f"{len(list_errors(replies))} reads failed")


def test_unconfirmed_long_scripts_fail_in_time(deployment: Deployment, has_trigger: bool) -> None:
    connection = deployment.create_cluster(3, 3)
    [key] = deployment.list_tags([0])
    deployment.retry_commands([("SET", key, 1)])
    deployment.set_store_faults({"fault": "timeout"})
    for index in (1, 2):
        deployment.nodes[index].send_signal(signal.SIGSTOP)
    time.sleep(3)
    script = f"for index = 1, {230_000 if has_trigger else 1} do end {SCRIPT}"
    start_time = time.monotonic()
    replies = connection.run_pipeline([("EVAL_RO", script, 1, key)] * 4)
    seconds = time.monotonic() - start_time
    assert len(list_errors(replies)) == 4, replies
    check_promise(seconds < 2.2, f"the last script failed after {seconds:.1f} s")


def check_unconfirmed_pipeline(
    deployment: Deployment, list_commands: Callable[[str], list[Command]]
) -> None:
    """Requires the errors of the commands for one key within 3 s, late in an outage."""
    connection = deployment.create_cluster(3, 3)
    [key] = deployment.list_tags([0])
    deployment.retry_commands([("SET", key, 1)])
    deployment.set_store_faults({"fault": "timeout"})
    for index in (1, 2):
        deployment.nodes[index].send_signal(signal.SIGSTOP)
    time.sleep(3)
    for _ in range(3):
        assert isinstance(connection.run_command("GET", key), ErrorReply)
    start_time = time.monotonic()
    replies = connection.run_pipeline(list_commands(key))
    seconds = time.monotonic() - start_time
    assert list_errors(replies), replies
    check_promise(seconds < 3, f"the last command failed after {seconds:.1f} s")


@pytest.mark.known_bug("0.3/core3-2")
def test_known_bug_unconfirmed_scripts_and_reads_fail_in_time(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_unconfirmed_pipeline(deployment, lambda key: list_read_pairs([key] * 4, has_trigger))


@pytest.mark.known_bug("0.3/core3-2")
def test_known_bug_unconfirmed_watched_transactions_fail_in_time(
    deployment: Deployment, has_trigger: bool
) -> None:
    def list_transactions(key: str) -> list[Command]:
        commands: list[Command] = [("WATCH", key), ("MULTI",), ("GET", key), ("EXEC",)]
        return (commands if has_trigger else commands[1:]) * 4

    check_unconfirmed_pipeline(deployment, list_transactions)


@pytest.mark.known_bug("0.3/N41")
def test_known_bug_node_that_starts_in_an_outage_serves_its_cached_rows(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    deployment.retry_commands([("SET", "key", 1)])
    deployment.retry_commands([("GET", "key")])
    deployment.set_store_faults({"fault": "unavailable"})
    if has_trigger:
        deployment.stop_nodes(signal.SIGKILL)
        deployment.start_node(0)
    is_served = holds_within(lambda: deployment.try_commands([("GET", "key")]) == ["1"], 10)
    check_promise(is_served, "the cached row is not served")


@pytest.mark.known_bug("0.3/probe-check-1")
def test_known_bug_only_writing_node_serves_cached_reads_while_all_log_uploads_hang(
    deployment: Deployment, has_trigger: bool
) -> None:
    """The control writes to every node, so that the neighbors report the stall too."""
    deployment.create_cluster(4, 8, standby_interval="0s")
    written_tags = deployment.list_tags([1] if has_trigger else range(4))
    cached_keys = [f"{tag}cached" for tag in deployment.list_tags([1])]
    deployment.retry_commands([("SET", key, "value") for key in cached_keys])
    reads: list[Command] = [("GET", key) for key in cached_keys]
    deployment.set_store_faults({"fault": "timeout", "key_contains": "/log/", "methods": ["PUT"]})
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        for tag in written_tags:
            deployment.connect().send_commands([("INCR", tag)])
        is_served = holds_within(lambda: deployment.try_commands(reads, 2), 5)
        check_promise(is_served, "the cached reads have failed for 5 s")
        time.sleep(1)
    if has_trigger:
        pytest.skip("the ejection depends on timing, and ended no reads in this run")

"""A backup must have each acknowledged delete of its source, and no other."""

import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import pytest

from deployment import Deployment, check_promise, holds_within
from tools.launcher import BUCKET, HOST, Process, is_listening, send_http, wait_until


@dataclass
class StandIn:
    """A further S3 stand-in, which the test can stop."""

    process: Process
    port: int
    directory: Path

    @property
    def endpoint(self) -> str:
        return f"http://{HOST}:{self.port}"

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def list_backup_keys(self, substring: str) -> list[str]:
        paths = self.directory.rglob("*.object")
        keys = (str(path.relative_to(self.directory).with_suffix("")) for path in paths)
        return [key for key in keys if substring in key]


def start_stand_in(deployment: Deployment, name: str, port: int | None = None) -> StandIn:
    port, directory = port or deployment.reserve_port(), deployment.directory / name
    flags = [f"--listen={HOST}:{port}", f"--dir={directory}", "--latency=none"]
    process = deployment.spawn(name, [deployment.binary, "s3sim", *flags])
    wait_until(lambda: is_listening(port), f"the start of the stand-in {name}")
    return StandIn(process, port, directory)


def select_source(deployment: Deployment, source: StandIn) -> None:
    deployment.store_flags = [f"--store=s3://{BUCKET}/cluster", f"--endpoint={source.endpoint}"]


def run_pass(deployment: Deployment, backup: StandIn) -> None:
    deployment.run_store_tool(
        "backup", "--to", deployment.backup_url, "--to-endpoint", backup.endpoint
    )


def start_with_backup(deployment: Deployment) -> tuple[StandIn, StandIn]:
    """Return the servers of the source and of its backup. Both have `key`, and node 0 runs."""
    source, backup = start_stand_in(deployment, "source"), start_stand_in(deployment, "backup")
    select_source(deployment, source)
    deployment.initialize_store(1)
    deployment.start_nodes()
    deployment.retry_commands([("SET", "key", "value")])
    deployment.stop_nodes()
    run_pass(deployment, backup)
    deployment.start_nodes()
    return source, backup


def try_promotion(deployment: Deployment, backup: StandIn, flag: str) -> bool:
    """Return whether `promote` succeeded. If so, node 0 runs on the promoted bucket."""
    deployment.stop_nodes()
    deployment.store_flags = [f"--store={deployment.backup_url}", f"--endpoint={backup.endpoint}"]
    if deployment.run_tool("promote", flag, *deployment.store_flags).returncode != 0:
        return False
    deployment.delete_cache(0)
    deployment.start_nodes()
    return True


def check_delete_holds(deployment: Deployment, backup: StandIn, has_trigger: bool) -> None:
    """Require that `key` is absent after a promotion. With the trigger, a refusal is correct too."""
    if try_promotion(deployment, backup, "--accept-lost-writes"):
        replies = deployment.retry_commands([("EXISTS", "key")])
        check_promise(replies == [0], "a deleted key exists after the promotion")
    else:
        assert has_trigger


def check_copy_at_an_equal_address(
    deployment: Deployment, has_trigger: bool, has_later_pass: bool
) -> None:
    source, backup = start_with_backup(deployment)
    deployment.stop_nodes()
    deployment.delete_cache(0)
    shutil.copytree(source.directory, deployment.directory / "copy")
    if has_later_pass:
        run_pass(deployment, backup)
    if has_trigger:
        # In the copy's network, the source's address belongs to the copy's server.
        source.stop_process()
    copy = start_stand_in(deployment, "copy", source.port if has_trigger else None)
    select_source(deployment, copy)
    deployment.start_nodes()
    holds_within(lambda: deployment.try_commands([("DEL", "key")]), 5 if has_later_pass else 20)
    assert try_promotion(deployment, backup, "--accept-lost-writes")
    replies = deployment.retry_commands([("EXISTS", "key")])
    check_promise(replies == [1], "the promotion applied a delete of the copy")


def test_copy_from_before_the_last_pass_leaves_the_journal_unchanged(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_copy_at_an_equal_address(deployment, has_trigger, has_later_pass=True)


@pytest.mark.known_bug("0.3/backup-check-1")
def test_known_bug_copy_at_an_equal_address_leaves_the_journal_unchanged(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_copy_at_an_equal_address(deployment, has_trigger, has_later_pass=False)


def test_node_without_the_recorded_endpoint_acknowledges_deletes_after_a_pass(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.enable_firewall()
    source, backup = start_stand_in(deployment, "source"), start_stand_in(deployment, "backup")
    select_source(deployment, source)
    deployment.initialize_store(1)
    run_pass(deployment, backup)
    # Only the tool reaches the recorded address. The nodes have another one of the same server.
    tunnel_port = deployment.reserve_port()
    rules = f"""
        add table ip tunnel
        add chain ip tunnel output {{ type nat hook output priority 0; }}
        add rule ip tunnel output tcp dport {tunnel_port} redirect to :{source.port}
        add chain ip tunnel early {{ type filter hook output priority -300; }}
    """
    if has_trigger:
        rules += f"add rule ip tunnel early meta mark 1 tcp dport {source.port} reject\n"
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)
    select_source(deployment, StandIn(source.process, tunnel_port, source.directory))
    deployment.start_nodes()
    deployment.retry_commands([("SET", "key", "value")])
    assert (deployment.try_commands([("DEL", "key")]) is None) == has_trigger
    node_flags = deployment.store_flags
    select_source(deployment, source)
    run_pass(deployment, backup)
    deployment.store_flags = node_flags
    for _ in range(2):
        is_acknowledged = holds_within(lambda: deployment.try_commands([("DEL", "key")]), 30)
        check_promise(is_acknowledged, "no delete is acknowledged")
        deployment.stop_nodes()
        deployment.start_nodes()


@pytest.mark.known_bug("0.3/backup-check-3")
def test_known_bug_node_without_the_recorded_endpoint_acknowledges_deletes(
    deployment: Deployment, has_trigger: bool
) -> None:
    source, backup = start_stand_in(deployment, "source"), start_stand_in(deployment, "backup")
    select_source(deployment, source)
    deployment.initialize_store(1)
    run_pass(deployment, backup)
    source.stop_process()
    source = start_stand_in(deployment, "source", None if has_trigger else source.port)
    select_source(deployment, source)
    deployment.start_nodes()
    deployment.retry_commands([("SET", "key", "value")])
    is_acknowledged = holds_within(lambda: deployment.try_commands([("DEL", "key")]), 30)
    check_promise(is_acknowledged, "no delete is acknowledged")


def check_late_script_upload(
    deployment: Deployment, has_trigger: bool, flag: str, follows_promotion: bool = False
) -> None:
    _, backup = start_with_backup(deployment)
    [digest] = deployment.retry_commands([("SCRIPT", "LOAD", "return 'flushed'")])
    run_pass(deployment, backup)
    [key] = backup.list_backup_keys(digest)
    content = send_http(f"{backup.endpoint}/{key}")
    deployment.retry_commands([("SCRIPT", "FLUSH")])
    run_pass(deployment, backup)
    assert not backup.list_backup_keys(digest)
    if follows_promotion:
        assert try_promotion(deployment, backup, flag)
    if has_trigger:
        # A PUT of the first pass, which had timed out, applies only now.
        send_http(f"{backup.endpoint}/{key}", "PUT", content)
    if not follows_promotion:
        assert try_promotion(deployment, backup, flag)
    is_stored = bool(backup.list_backup_keys(digest))
    [[exists]] = deployment.retry_commands([("SCRIPT", "EXISTS", digest)])
    check_promise(not is_stored and not exists, f"{is_stored=}, and SCRIPT EXISTS is {exists}")


def test_last_pass_deletes_the_late_upload_of_a_flushed_script(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_late_script_upload(deployment, has_trigger, "--cutover")


def test_upload_of_a_flushed_script_after_the_last_pass_is_deleted(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_late_script_upload(deployment, has_trigger, "--accept-lost-writes")


@pytest.mark.known_bug("0.3/backup-check-6")
def test_known_bug_upload_of_a_flushed_script_after_the_promotion_is_deleted(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_late_script_upload(deployment, has_trigger, "--cutover", follows_promotion=True)


def check_journal_loss(deployment: Deployment, has_trigger: bool, object_count: int) -> None:
    _, backup = start_with_backup(deployment)
    deployment.retry_commands([("DEL", "key")])
    keys = backup.list_backup_keys("backup/journal/")
    assert keys
    for key in keys[:object_count] if has_trigger else []:
        send_http(f"{backup.endpoint}/{key}", "DELETE")
    check_delete_holds(deployment, backup, has_trigger)


def test_loss_of_the_last_journal_object_undoes_no_delete(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_journal_loss(deployment, has_trigger, object_count=1)


@pytest.mark.known_bug("0.3/leads-14")
def test_known_bug_loss_of_the_whole_journal_is_detected(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_journal_loss(deployment, has_trigger, object_count=1000)


def check_transaction_is_whole(
    deployment: Deployment, has_trigger: bool, has_restart: bool
) -> None:
    _, backup = start_with_backup(deployment)
    keys = ["{a}debit", "{a}credit"]
    deployment.retry_commands([("HSET", key, "balance", 100, "note", "text") for key in keys])
    run_pass(deployment, backup)
    transfer = [
        ("HINCRBY", key, "balance", amount) for key, amount in zip(keys, (-30, 30), strict=True)
    ]
    deployment.connect().run_transaction(transfer)
    if has_restart:
        deployment.stop_nodes()
        deployment.start_nodes()
    if has_trigger:
        deployment.retry_commands([("HDEL", keys[0], "note")])
    assert try_promotion(deployment, backup, "--accept-lost-writes")
    balances = deployment.retry_commands([("HGET", key, "balance") for key in keys])
    check_promise(sum(map(int, balances)) == 200, f"the balances are {balances}")


def test_promotion_applies_no_transaction_in_part(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_transaction_is_whole(deployment, has_trigger, has_restart=False)


@pytest.mark.known_bug("0.3/tools2-3")
def test_known_bug_promotion_applies_no_transaction_of_a_former_owner_in_part(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_transaction_is_whole(deployment, has_trigger, has_restart=True)


def check_forgotten_backup(
    deployment: Deployment, has_trigger: bool, survivor: Literal["node", "bucket"] | None
) -> None:
    """`survivor` is the part of the source that still exists when the backup returns."""
    source, backup = start_with_backup(deployment)
    if has_trigger:
        backup.stop_process()
        deployment.run_store_tool("backup", "--forget", deployment.backup_url)
    deployment.retry_commands([("DEL", "key")])
    if survivor != "node":
        deployment.stop_nodes()
    if has_trigger:
        backup = start_stand_in(deployment, "backup", backup.port)
    if has_trigger and survivor == "node":
        flags = [f"--store={deployment.backup_url}", f"--endpoint={backup.endpoint}"]
        holds_within(lambda: "forgotten" in deployment.run_tool("verify", *flags).stdout, 30)
    deployment.stop_nodes()
    if survivor != "bucket":
        source.stop_process()
    check_delete_holds(deployment, backup, has_trigger)


@pytest.mark.parametrize("survivor", ["node", "bucket"])
def test_backup_that_was_forgotten_while_unreachable_is_not_promoted(
    deployment: Deployment, has_trigger: bool, survivor: Literal["node", "bucket"]
) -> None:
    check_forgotten_backup(deployment, has_trigger, survivor)


@pytest.mark.known_bug("0.3/backup-check-7")
def test_known_bug_forgotten_backup_that_outlives_its_source_is_not_promoted(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_forgotten_backup(deployment, has_trigger, None)


def test_erase_repeats_an_unacknowledged_erasure_of_a_key_with_an_earlier_receipt(
    deployment: Deployment, has_trigger: bool
) -> None:
    _, backup = start_with_backup(deployment)
    key_path = deployment.directory / "keys.txt"
    key_path.write_text("key")
    case_flags = ["--case=first", f"--case-directory={deployment.directory}"]
    arguments = ["erase", f"--keys-from={key_path}", *case_flags, deployment.address_flag]
    assert deployment.run_tool(*arguments).returncode == 0
    deployment.retry_commands([("TIERKV", "UNBLOCK", "key")])
    deployment.retry_commands([("SET", "key", "again")])
    run_pass(deployment, backup)
    if has_trigger:
        backup.stop_process()
    erase = deployment.spawn("erase", [deployment.binary, *arguments])
    wait_until(lambda: deployment.try_commands([("EXISTS", "key")]) == [0], "the second erasure")
    erase.kill()
    erase.wait()
    deployment.stop_nodes()
    if has_trigger:
        backup = start_stand_in(deployment, "backup", backup.port)
    deployment.start_nodes()
    assert deployment.run_tool(*arguments).returncode == 0
    check_delete_holds(deployment, backup, has_trigger=False)


@pytest.mark.parametrize("key", ["cluster", "cluster-copy"])
def test_corrupt_cluster_record_of_a_backup_names_its_remedy(
    deployment: Deployment, has_trigger: bool, key: str
) -> None:
    deployment.create_cluster(namespace_count=1)
    deployment.run_backup_pass()
    if has_trigger:
        path = deployment.directory / "objects" / "backup" / "cluster" / f"{key}.object"
        content = bytearray(path.read_bytes())
        content[-10] ^= 1
        path.write_bytes(content)
    flags = ["--to", deployment.backup_url, "--to-endpoint", deployment.endpoint]
    result = deployment.run_tool("backup", *flags, *deployment.store_flags)
    assert result.returncode == int(has_trigger)
    check_promise(not has_trigger or "`tierkv repair`" in result.stdout, result.stdout)
    flags = [f"--store={deployment.backup_url}", f"--endpoint={deployment.endpoint}"]
    assert deployment.run_tool("repair", "--apply", *flags).returncode == 0
    deployment.run_backup_pass()
    deployment.retry_commands([("DEL", "key")])

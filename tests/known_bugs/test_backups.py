"""A backup must have each acknowledged delete of its source, and no other."""

import shutil
from dataclasses import dataclass
from pathlib import Path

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


@pytest.mark.known_bug("0.3/backup-check-1")
def test_known_bug_copy_at_an_equal_address_leaves_the_journal_unchanged(
    deployment: Deployment, has_trigger: bool
) -> None:
    source, backup = start_with_backup(deployment)
    deployment.stop_nodes()
    deployment.delete_cache(0)
    shutil.copytree(source.directory, deployment.directory / "copy")
    if has_trigger:
        # In the copy's network, the source's address belongs to the copy's server.
        source.stop_process()
    copy = start_stand_in(deployment, "copy", source.port if has_trigger else None)
    select_source(deployment, copy)
    deployment.start_nodes()
    holds_within(lambda: deployment.try_commands([("DEL", "key")]), 20)
    assert try_promotion(deployment, backup, "--accept-lost-writes")
    replies = deployment.retry_commands([("EXISTS", "key")])
    check_promise(replies == [1], "the promotion applied a delete of the copy")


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


@pytest.mark.known_bug("0.3/backup-check-6")
def test_known_bug_late_upload_of_a_flushed_script_is_deleted(
    deployment: Deployment, has_trigger: bool
) -> None:
    _, backup = start_with_backup(deployment)
    [digest] = deployment.retry_commands([("SCRIPT", "LOAD", "return 'flushed'")])
    run_pass(deployment, backup)
    [key] = backup.list_backup_keys(digest)
    content = send_http(f"{backup.endpoint}/{key}")
    deployment.retry_commands([("SCRIPT", "FLUSH")])
    run_pass(deployment, backup)
    assert not backup.list_backup_keys(digest)
    if has_trigger:
        # A PUT of the first pass, which had timed out, applies only now.
        send_http(f"{backup.endpoint}/{key}", "PUT", content)
    run_pass(deployment, backup)
    is_stored = bool(backup.list_backup_keys(digest))
    assert try_promotion(deployment, backup, "--cutover")
    [[exists]] = deployment.retry_commands([("SCRIPT", "EXISTS", digest)])
    check_promise(not is_stored and not exists, f"{is_stored=}, and SCRIPT EXISTS is {exists}")


@pytest.mark.known_bug("0.3/leads-14")
def test_known_bug_loss_of_the_last_journal_object_is_detected(
    deployment: Deployment, has_trigger: bool
) -> None:
    _, backup = start_with_backup(deployment)
    deployment.retry_commands([("DEL", "key")])
    keys = backup.list_backup_keys("backup/journal/")
    assert keys
    for key in keys if has_trigger else []:
        send_http(f"{backup.endpoint}/{key}", "DELETE")
    check_delete_holds(deployment, backup, has_trigger)


@pytest.mark.known_bug("0.3/backup-check-7")
def test_known_bug_backup_that_was_forgotten_while_unreachable_is_not_promoted(
    deployment: Deployment, has_trigger: bool
) -> None:
    _, backup = start_with_backup(deployment)
    backup.stop_process()
    if has_trigger:
        deployment.run_store_tool("backup", "--forget", deployment.backup_url)
        deployment.retry_commands([("DEL", "key")])
    backup = start_stand_in(deployment, "backup", backup.port)
    deployment.retry_commands([("DEL", "key")])
    check_delete_holds(deployment, backup, has_trigger)

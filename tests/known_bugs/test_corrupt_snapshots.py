"""Snapshots with a key that release 0.3.0 left unrecoverable."""

from pathlib import Path

from deployment import Deployment, check_promise
from test_upgrades import load_release_bucket


def create_snapshot_with_corrupt_key(deployment: Deployment, has_trigger: bool) -> tuple[str, str]:
    """Return the snapshot's ID, and the key that 0.3.0 left unrecoverable, or a key without damage."""
    version = "0.3.0/backed-up"
    expected = (Path(__file__).parents[1] / "compatibility" / version / "expected.tsv").read_text()
    key = next(word for word in expected.split() if word.startswith("flushed:set:"))
    load_release_bucket(deployment, version)
    deployment.run_store_tool("backup", "--forget", "s3://backup")
    deployment.start_nodes()
    deployment.retry_commands([("SET", f"{{{key}}}neighbor", "good")])
    if not has_trigger:
        deployment.retry_commands([("SET", key, "old")])
    return deployment.run_store_tool("snapshot", "create").split()[-1], key


def test_restore_leaves_only_the_key_that_is_corrupt_in_the_snapshot(
    deployment: Deployment, has_trigger: bool
) -> None:
    snapshot_id, key = create_snapshot_with_corrupt_key(deployment, has_trigger)
    neighbor = f"{{{key}}}neighbor"
    deployment.retry_commands([("SET", key, "new"), ("SET", neighbor, "bad")])
    flags = ["--snapshot", snapshot_id, "--apply", "--keys", *deployment.store_flags]
    result = deployment.run_tool("restore", *flags)
    values = deployment.retry_commands([("GET", neighbor), ("GET", key)])
    check_promise(values == ["good", "new" if has_trigger else "old"], f"the values are {values}")
    assert result.returncode == (f"corrupt {key}" in result.stdout) == has_trigger


def test_export_of_a_snapshot_fails_only_for_a_corrupt_key_that_it_would_hold(
    deployment: Deployment, has_trigger: bool
) -> None:
    snapshot_id, key = create_snapshot_with_corrupt_key(deployment, has_trigger)

    def run_export(name: str, *options: str) -> int:
        flags = ["--snapshot", snapshot_id, "--output", name, *options, *deployment.store_flags]
        return deployment.run_tool("export", *flags).returncode

    deployment.retry_commands([("SET", key, "new")])
    assert run_export("all") == int(has_trigger)
    statuses = [run_export("prefix", "--prefix", "{")]
    deployment.retry_commands([("ERASE", key)])
    statuses.append(run_export("erased"))
    check_promise(statuses == [0, 0], f"the exports exited with {statuses}")

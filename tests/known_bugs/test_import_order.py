"""The order of an import against the writes and drops around its start."""

import time

from deployment import Deployment, check_promise
from tools.launcher import wait_until


def test_bulk_import_fails_or_replaces_an_earlier_write_that_is_still_queued(
    deployment: Deployment, has_trigger: bool
) -> None:
    client = deployment.create_cluster()
    rows_path = deployment.directory / "rows.csv"
    rows_path.write_text("key,value\ncard,imported\n")
    if has_trigger:
        deployment.set_store_faults({"fault": "unavailable", "methods": ["PUT"]})
    reply = client.run_command("HSET", "card", "value", "earlier")
    assert str(reply).startswith("INDETERMINATE") == has_trigger
    command = [deployment.binary, "import", rows_path, "--replace", "--bulk"]
    state_flag = f"--state-file={deployment.directory / 'state.json'}"
    tool = deployment.spawn(
        "import", [*command, state_flag, deployment.address_flag, *deployment.store_flags]
    )
    time.sleep(1)
    deployment.set_store_faults()
    status = tool.wait(120)
    [value] = deployment.retry_commands([("HGET", "card", "value")])
    assert has_trigger or status == 0
    check_promise(status != 0 or value == "imported", f"status 0, and the value is {value}")


def test_import_that_replaces_concurrent_writes_undoes_no_later_drop(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    keys = [f"card:{index}" for index in range(200)]
    rows_path = deployment.directory / "rows.csv"
    rows_path.write_text("key,value\n" + "".join(f"{key},1\n" for key in keys))

    def count_keys() -> int:
        return sum(deployment.retry_commands([("EXISTS", key) for key in keys]))

    command = [deployment.binary, "import", rows_path, "--undo-flushall", "--max-rate=10"]
    flags = [f"--state-file={deployment.directory / 'state.json'}", deployment.address_flag]
    flags += ["--replace-concurrent-writes"] * has_trigger
    tool = deployment.spawn("import", [*command, *flags])
    wait_until(lambda: count_keys() > 0, "the first row")
    deployment.run_store_tool("drop", "--prefix=card:", "--apply")
    assert tool.wait(120) == 1
    key_count = count_keys()
    check_promise(key_count == 0, f"{key_count} keys were imported after the drop")

"""A node's resident memory must stay within 120% of `memory_limit`."""

import os
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from connection import Command
from deployment import MIB, BugShown, Deployment, check_promise, holds_within


def check_peaks(deployment: Deployment, limit_mib: int) -> None:
    peak_mib = max(map(deployment.read_peak_mib, deployment.nodes))
    check_promise(peak_mib <= 1.2 * limit_mib, f"{peak_mib} MiB with a limit of {limit_mib} MiB")


def test_small_open_transactions_are_bounded(deployment: Deployment, has_trigger: bool) -> None:
    deployment.create_cluster(memory_limit="256MiB")
    commands: list[Command] = [("MULTI",), *[("SET", "key", "x" * 5000)] * 12]
    for _ in range(7000):
        with suppress(ConnectionError):
            deployment.connect().run_pipeline(
                commands if has_trigger else [*commands, ("DISCARD",)]
            )
        check_peaks(deployment, 256)


def run_clients(count: int, run_client: Callable[[int], object]) -> None:
    with ThreadPoolExecutor(count) as executor:
        list(executor.map(run_client, range(count)))


def test_lua_heaps_of_all_threads_are_bounded(deployment: Deployment, has_trigger: bool) -> None:
    deployment.create_cluster(1, 16, memory_limit="256MiB", threads=16)
    script = """local t = {} for i = 1, 24 do t[i] = string.rep('x', 1e6 + i) end
        for i = 1, 1e7 do end"""

    def run_script(index: int) -> None:
        with closing(deployment.connect()) as connection:
            connection.run_command("EVAL_RO", script, 1, f"key:{index}")

    for _ in range(10):
        run_clients(64 if has_trigger else 1, run_script)
        check_peaks(deployment, 256)


@pytest.mark.known_bug("0.3/values-9")
def test_known_bug_scripts_on_large_lists_stay_within_the_memory_limit(
    deployment: Deployment, has_trigger: bool
) -> None:
    """Eight threads exceed the bound only at times, and each further one raises the peak."""
    deployment.create_cluster(1, 16, memory_limit="256MiB", threads=32 if has_trigger else 1)
    keys = [f"list:{index}" for index in range(8)]
    for key in keys:
        deployment.retry_commands([("DEL", key), ("RPUSH", key, *["x" * 1000] * 13_000)])
    script = "return #redis.call('LRANGE', KEYS[1], 0, -1)"

    def run_scripts(index: int) -> None:
        with closing(deployment.connect()) as connection:
            for name in ("EVAL", "EVAL_RO")[:: 1 if index % 2 else -1] * 2:
                connection.run_command(name, script, 1, keys[index % len(keys)])

    for _ in range(10 if has_trigger else 3):
        run_clients(64, run_scripts)
        check_peaks(deployment, 256)
    if has_trigger:
        pytest.skip("the peak depends on timing, and stayed within its bound in this run")


def check_replica_memory(deployment: Deployment, has_trigger: bool, max_share: float) -> None:
    standby_interval = "30s" if has_trigger else "0s"
    settings = {"memory_limit": "1GiB", "disk_cache": 0, "standby_interval": standby_interval}
    deployment.configure_nodes(range(3), **settings)
    deployment.create_cluster(3, 12)
    if has_trigger:
        deployment.wait_for_replicas()
    tags = [
        tag
        for index in (0, 2)
        for tag, each in zip(
            deployment.list_tags([index]), deployment.list_namespaces(index), strict=True
        )
        if each["replicas"] in (["node-1"], [])
    ]
    initial_mib = deployment.read_peak_mib(1)
    for batch in range(40):
        keys = (f"{tags[index % len(tags)]}{batch}:{index}" for index in range(1000))
        deployment.retry_commands([("SET", key, "x" * 10_000) for key in keys])
        growth_mib = deployment.read_peak_mib(1) - initial_mib
        check_promise(growth_mib < max_share * 1024, f"the node grew by {growth_mib} MiB")


@pytest.mark.known_bug("0.3/replicas-5")
def test_known_bug_replicas_take_at_most_eight_percent_of_the_memory(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_replica_memory(deployment, has_trigger, 0.08)


@pytest.mark.xfail(reason="0.3/replicas-5", raises=BugShown, strict=False)
def test_replicas_take_at_most_ten_percent_of_the_memory(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_replica_memory(deployment, has_trigger, 0.1)


def test_rows_of_replicas_stay_within_their_share(
    deployment: Deployment, has_trigger: bool
) -> None:
    """The rows take up to 8%. The resident peak also has buffers and freed memory, about 3%."""
    check_replica_memory(deployment, has_trigger, 0.14)


def test_small_ssd_cache_stays_within_disk_cache(deployment: Deployment, has_trigger: bool) -> None:
    """The deployment guide leaves a tenth of the disk free. A tmpfs gives atomic samples."""
    limit_mib = 20 if has_trigger else 1024
    cache_directory = deployment.directory / "node-0"
    cache_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", cache_directory], check=True)
    deployment.callback(lambda: subprocess.check_call(["umount", "--lazy", cache_directory]))
    deployment.create_cluster(
        1, 1, memory_limit="4GiB", memory_cache="1MB", gc_grace="1s", disk_cache=f"{limit_mib}MiB"
    )
    value, generator, is_done = os.urandom(15_000_000), random.Random(1), threading.Event()

    def run_load(name: str, *arguments: bytes) -> None:
        connection = deployment.connect()
        while not is_done.is_set():
            connection.run_command(name, generator.randrange(6), *arguments)

    with ThreadPoolExecutor(2) as executor:
        executor.submit(run_load, "SET", value)
        executor.submit(run_load, "STRLEN")
        deadline, peak_mib = time.monotonic() + 60, 0.0
        while peak_mib < limit_mib / 0.9 and time.monotonic() < deadline:
            peak_mib = max(peak_mib, shutil.disk_usage(cache_directory).used / MIB)
            time.sleep(0.001)
        is_done.set()
    check_promise(peak_mib < limit_mib / 0.9, f"{peak_mib:.0f} MiB with a limit of {limit_mib} MiB")


def test_replies_of_long_scripts_are_bounded(deployment: Deployment, has_trigger: bool) -> None:
    deployment.create_cluster(memory_limit="512MiB", threads=2)
    script = """local text, reply = string.rep('x', 1e6), {}
        for index = 1, 30 do reply[index] = text end return reply"""
    for _ in range(60 if has_trigger else 1):
        deployment.connect().send_commands([("EVAL_RO", script, 0)])
    time.sleep(5)
    check_peaks(deployment, 512)


@pytest.mark.known_bug("0.3/memory-check-1")
def test_known_bug_idle_small_node_accepts_a_string_below_the_value_limit(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(1, 1, memory_limit="256MiB" if has_trigger else "512MiB")
    command = ("SET", "key", "x" * 16_000_000)
    is_stored = holds_within(lambda: deployment.try_commands([command]), 3 if has_trigger else 60)
    check_promise(is_stored, "every SET of 16 MB has failed")
    if has_trigger:
        pytest.skip("the buffer's size depends on timing, and allowed the SET in this run")


@pytest.mark.known_bug("0.3/memory-check-2")
def test_known_bug_restore_of_large_rows_stays_within_the_memory_limit(
    deployment: Deployment, has_trigger: bool
) -> None:
    """The control writes the earlier values with SET."""
    deployment.create_cluster(1, 2, memory_limit="128MiB")

    def write_rows() -> None:
        for index in range(64):
            deployment.retry_commands([("SET", f"key:{index}", os.urandom(5_000_000))])

    write_rows()
    snapshot_id = deployment.run_store_tool("snapshot", "create").split()[-1]
    write_rows()
    # Resets the peak, which must not include the setup.
    Path(f"/proc/{deployment.nodes[0].pid}/clear_refs").write_text("5")
    if has_trigger:
        deployment.run_tool(
            "restore", "--snapshot", snapshot_id, "--apply", *deployment.store_flags
        )
    else:
        write_rows()
    check_peaks(deployment, 128)
    if has_trigger:
        pytest.skip("the peak depends on timing, and stayed within its bound in this run")

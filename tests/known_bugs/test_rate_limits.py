"""`max_commands_per_second` must only delay a pipeline."""

import itertools
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

from connection import Command, Connection, list_errors
from deployment import Deployment, check_promise


@contextmanager
def write_unrelated_keys(connection: Connection, delete_count: int) -> Iterator[None]:
    """Send pipelines of 2,000 `SET`s and `delete_count` `DEL`s, all of new keys."""
    stop_event, keys = Event(), (f"other:{number}" for number in itertools.count())

    def send_pipelines() -> None:
        while not stop_event.is_set():
            commands: list[Command] = [("SET", next(keys), 1) for _ in range(2000)]
            commands += [("DEL", next(keys)) for _ in range(delete_count)]
            connection.run_pipeline(commands)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_pipelines)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def test_delayed_write_does_not_replace_a_later_write_on_a_busy_node(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.write_users("max_commands_per_second = 100" if has_trigger else "")
    admin = deployment.create_cluster(namespace_count=1)
    job, keys = deployment.connect(user="job"), [f"key:{index}" for index in range(2500)]
    job.send_commands([("SET", key, "earlier") for key in keys])
    time.sleep(5)
    admin.run_checked(*[("SET", key, "later") for key in keys])
    with write_unrelated_keys(admin, delete_count=0):
        for _ in keys:
            job.read_reply()
    [values] = deployment.retry_commands([("MGET", *keys)])
    stale_count = values.count("earlier")
    check_promise(stale_count == 0, f"{stale_count} keys have the earlier value")


def test_limited_pipeline_succeeds_beside_deletes_of_other_keys(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.write_users("max_commands_per_second = 500")
    admin = deployment.create_cluster(namespace_count=1)
    job = deployment.connect(user="job")
    with write_unrelated_keys(admin, delete_count=200 if has_trigger else 0):
        replies = job.run_pipeline([("SET", f"key:{index}", 1) for index in range(10_000)])
    errors = list_errors(replies)
    check_promise(not errors, f"{len(errors)} writes got: {set(errors)}")


def test_limited_pipeline_succeeds_while_another_node_stops(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.write_users("max_commands_per_second = 500")
    deployment.create_cluster(3)
    job, command_count = deployment.connect(user="job"), 7500
    job.send_commands([("SET", f"key:{index}", 1) for index in range(command_count)])
    time.sleep(3)
    if has_trigger:
        deployment.nodes[2].terminate()
    errors = list_errors(job.read_reply() for _ in range(command_count))
    check_promise(not errors, f"{len(errors)} writes got: {set(errors)}")


def test_reads_of_large_values_keep_to_the_rate(deployment: Deployment, has_trigger: bool) -> None:
    deployment.write_users("max_commands_per_second = 5")
    admin = deployment.create_cluster(namespace_count=1)
    admin.run_checked(("SET", "key", "x" * (1_000_000 if has_trigger else 10)))
    job, end_time, read_count = deployment.connect(user="job"), time.monotonic() + 10, 0
    while time.monotonic() < end_time:
        replies = job.run_pipeline([("GET", "key")] * 10)
        read_count += len(replies) - len(list_errors(replies))
    check_promise(read_count <= 80, f"{read_count} reads succeeded in 10 s")

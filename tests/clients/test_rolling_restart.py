"""A rolling restart under each library but GLIDE, whose longer wait would protect the others."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

import restart
from cluster import run_cluster
from driver import LIBRARIES, start_driver
from load import HASH_TAGS, Load, Step

# docs/guide/clients.md explains each omission. node-redis and the synchronous crate return MOVED from a
# pipeline, ioredis refuses one that spans nodes, and the asynchronous crate resends it.
PIPELINE_LIBRARIES = ["redis-py-7", "redis-py-8", "ioredis", "redis-crate-async"]
WORKLOADS: dict[str, tuple[Step, list[str]]] = {
    "single": (restart.send_single_commands, [name for name in LIBRARIES if name != "glide"]),
    "one-slot": (restart.send_one_slot_pipeline, PIPELINE_LIBRARIES),
    "new-slot": (restart.send_new_slot_pipeline, PIPELINE_LIBRARIES),
    "cluster-wide": (restart.send_cluster_wide_pipeline, ["redis-py-7", "redis-py-8"]),
    "multi": (restart.send_transaction, ["ioredis", "node-redis"]),
}
STEPS = {
    (library, name): step for name, (step, libraries) in WORKLOADS.items() for library in libraries
}


@pytest.fixture(scope="module")
def load(tmp_path_factory: pytest.TempPathFactory) -> Load:
    return restart.restart_under_load(tmp_path_factory.mktemp("restart"), STEPS)


@pytest.mark.parametrize(("library", "workload"), STEPS)
def test_rolling_restart_is_invisible(load: Load, library: str, workload: str) -> None:
    load.check_workload(library, workload)


def test_idle_clients_find_the_new_owners(tmp_path: Path) -> None:
    """These clients send nothing while the node stops, so no MOVED corrects their slot maps."""
    steps = {key: step for key, step in STEPS.items() if key[0] != "redis-crate-sync"}
    with run_cluster(tmp_path) as cluster, ExitStack() as resources:
        drivers = {
            key: resources.enter_context(start_driver(key[0], cluster.ports)) for key in steps
        }

        def use_every_namespace(first_round: int) -> None:
            def run_steps(key: tuple[str, str]) -> None:
                for round_number in range(first_round, first_round + len(HASH_TAGS)):
                    steps[key](drivers[key], ":".join(key), round_number)

            with ThreadPoolExecutor(len(steps)) as executor:
                list(executor.map(run_steps, steps))

        use_every_namespace(1)
        cluster.stop_node(0, signal.SIGTERM)
        use_every_namespace(1 + len(HASH_TAGS))

"""A read that node-redis sends to a stopping node's direct port while it reloads its slot map."""

import json
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import run_cluster
from load import HASH_TAGS
from tools.launcher import wait_until

SCRIPT = Path(__file__).parent / "drivers/node_redis_reload.mjs"
# The stopping node answers MOVED until the test ends, however slow the machine is.
FLAGS = ["--shutdown-delay=10m"]


@pytest.mark.parametrize(
    "mode",
    [
        "sequential",
        pytest.param(
            "concurrent",
            marks=pytest.mark.xfail(
                reason="journal/bugs/node-redis-reload-fails-commands.md",
                raises=pytest.fail.Exception,
                strict=True,
            ),
        ),
    ],
)
def test_slot_map_reload_fails_no_command(tmp_path: Path, mode: str) -> None:
    key = HASH_TAGS[0]
    with run_cluster(tmp_path, flags=FLAGS) as cluster:
        with cluster.connect_client() as client:
            client.set(key, "value")
        owner_index = cluster.find_owner_index(key)
        owner_port = cluster.ports[owner_index]
        root_port = cluster.ports[owner_index - 1]

        def is_handover_complete() -> bool:
            views = [cluster.send_command(index, "CLUSTER", "SLOTS") for index in cluster.nodes]
            owner_ports = {node[1] for _, _, node, *_ in views[0]}
            return owner_port not in owner_ports and all(view == views[0] for view in views)

        with subprocess.Popen(
            ["timeout", "150", "node", SCRIPT, str(root_port), str(owner_port), key, mode],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as process:
            assert process.stdout
            assert process.stdout.readline() == "connected\n"
            cluster.nodes[owner_index].send_signal(signal.SIGTERM)
            wait_until(is_handover_complete, f"node {owner_index} to hand over all slots")
            first_result, second_result = json.loads(process.communicate()[0])

    assert first_result == "value"
    assert second_result in ("value", "Disconnects client")
    if second_result != "value":
        pytest.fail(f"the second read got {second_result!r}")

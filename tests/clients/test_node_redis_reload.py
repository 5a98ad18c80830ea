"""A command that node-redis sends to a stopping node while it reloads its slot map."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
import redis

from cluster import run_cluster
from load import HASH_TAGS
from test_client_limits import check_result, mark_known_issue
from tools.launcher import HOST, wait_until

SCRIPT = Path(__file__).parent / "drivers/node_redis_reload.mjs"
# The stopping node answers MOVED until the test ends, however slow the machine is.
FLAGS = ["--shutdown-delay=10m"]


@pytest.mark.parametrize(
    "mode",
    [
        "sequential",
        mark_known_issue("node-redis-reload-fails-commands", "concurrent", is_strict=True),
    ],
)
def test_slot_map_reload_fails_no_command(tmp_path: Path, mode: str) -> None:
    key = HASH_TAGS[0]
    with run_cluster(tmp_path, flags=FLAGS) as cluster:
        with redis.RedisCluster(HOST, cluster.ports[0]) as client:
            client.set(key, "value")
            owner = client.get_node_from_key(key)
            assert owner
        owner_index = cluster.ports.index(owner.port)
        root_port = cluster.ports[owner_index - 1]

        def is_handover_complete() -> bool:
            views = [cluster.send_command(index, "CLUSTER", "SLOTS") for index in cluster.nodes]
            owner_ports = {node[1] for _, _, node, *_ in views[0]}
            return owner.port not in owner_ports and all(view == views[0] for view in views)

        with subprocess.Popen(
            ["timeout", "150", "node", SCRIPT, str(root_port), str(owner.port), key, mode],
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
    check_result(second_result, "value")

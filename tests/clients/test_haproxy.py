"""Network faults behind a real haproxy, with and without the settings of deploy/haproxy."""

import json
import os
import subprocess
import sys

import pytest

import haproxy_faults
from fault_matrix import UNSHARE_COMMAND

Counts = dict[str, dict[str, int]]
pytestmark = pytest.mark.parametrize("port_name", haproxy_faults.PORTS)


@pytest.fixture(scope="module")
def fault_counts(tmp_path_factory: pytest.TempPathFactory) -> Counts:
    output_directory = str(tmp_path_factory.mktemp("haproxy"))
    command = [*UNSHARE_COMMAND, sys.executable, haproxy_faults.__file__, output_directory]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    return dict(json.loads(subprocess.check_output(command, env=environment)))


def test_partition_restores_no_key_with_default_settings(
    fault_counts: Counts, port_name: str
) -> None:
    assert fault_counts["default"][port_name] == 0


def test_shipped_settings_also_cover_a_delayed_close(fault_counts: Counts, port_name: str) -> None:
    assert fault_counts["default_with_delayed_close"][port_name] > 0, "the fault had no effect"
    assert fault_counts["shipped_with_delayed_close"][port_name] == 0


def test_no_idle_connection_outlives_its_machine(fault_counts: Counts, port_name: str) -> None:
    assert fault_counts["timeouts_after_machine_loss"][port_name] == 0

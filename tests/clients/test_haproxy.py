"""Network faults behind a real haproxy, with and without the settings of deploy/haproxy."""

import json
import os
import subprocess
import sys
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

import haproxy_faults
import haproxy_sessions
from balancer_host import PORTS
from fault_matrix import UNSHARE_COMMAND

Counts = dict[str, dict[str, int]]
Outcomes = dict[str, dict[str, list[str]]]
pytestmark = pytest.mark.parametrize("port_name", PORTS)


def run_script(module: ModuleType, output_directory: Path) -> Any:
    command = [*UNSHARE_COMMAND, sys.executable, str(module.__file__), str(output_directory)]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    return json.loads(subprocess.check_output(command, env=environment))


@pytest.fixture(scope="module")
def fault_counts(tmp_path_factory: pytest.TempPathFactory) -> Counts:
    return dict(run_script(haproxy_faults, tmp_path_factory.mktemp("haproxy")))


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory: pytest.TempPathFactory) -> Outcomes:
    return dict(run_script(haproxy_sessions, tmp_path_factory.mktemp("haproxy")))


def test_partition_restores_no_key_with_default_settings(
    fault_counts: Counts, port_name: str
) -> None:
    assert fault_counts["default"][port_name] == 0


def test_shipped_settings_also_cover_a_delayed_close(fault_counts: Counts, port_name: str) -> None:
    assert fault_counts["default_with_delayed_close"][port_name] > 0, "the fault had no effect"
    assert fault_counts["shipped_with_delayed_close"][port_name] == 0


def test_no_idle_connection_outlives_its_machine(fault_counts: Counts, port_name: str) -> None:
    assert fault_counts["timeouts_after_machine_loss"][port_name] == 0


def test_kernel_settings_drop_a_client_with_an_unacknowledged_reply(
    fault_counts: Counts, port_name: str
) -> None:
    assert fault_counts["lost_reply_without_sysctl"][port_name] > 0, "the fault had no effect"
    assert fault_counts["shipped_with_lost_reply"][port_name] == 0


def test_balancer_serves_nobody_without_its_kernel_settings(
    outcomes: Outcomes, port_name: str
) -> None:
    assert outcomes["no_sysctl"][port_name] == ["closed"]


@pytest.mark.parametrize("situation", ["slow_reader", "draining_node"])
def test_healthy_connection_is_kept(outcomes: Outcomes, port_name: str, situation: str) -> None:
    assert outcomes[situation][port_name] == ["answered"]


@pytest.mark.parametrize("situation", ["lost_machine", "frozen_node"])
def test_busy_connection_of_a_silent_node_is_closed(
    outcomes: Outcomes, port_name: str, situation: str
) -> None:
    assert outcomes[situation][port_name] == ["answered", "closed"]


def test_new_connections_reach_several_nodes_although_one_has_none(
    outcomes: Outcomes, port_name: str
) -> None:
    assert len(outcomes["imbalance"][port_name]) > 1

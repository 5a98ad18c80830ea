"""The files in deploy/, as far as they can be checked without systemd or Kubernetes running."""

import re
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import kubernetes_validate
import pytest
import tomllib
import yaml

from cluster import TIERKV
from driver import REPOSITORY

DEPLOY = REPOSITORY / "deploy"
KUBERNETES_VERSION = "1.34"


def load_settings(
    directory: Path, arguments: list[str], variables: Mapping[str, str]
) -> dict[str, Any]:
    """Return the settings that a node accepts. It opens no socket."""
    password_path = directory / "password"
    password_path.write_text("a password for this test")
    environment = {**variables, "TIERKV_PASSWORD_FILE": str(password_path)}
    command = [TIERKV, *arguments, "--print-config"]
    settings = tomllib.loads(subprocess.check_output(command, env=environment, text=True))
    # A node ignores a variable that names no setting.
    for name, value in environment.items():
        if name.startswith("TIERKV_") and value:
            assert settings[name.removeprefix("TIERKV_").lower()] == value
    return settings


def load_manifests() -> list[Any]:
    paths = sorted(DEPLOY.glob("kubernetes/*.yaml"))
    return [manifest for path in paths for manifest in yaml.safe_load_all(path.read_text())]


def find_container(kind: str) -> Any:
    [manifest] = (manifest for manifest in load_manifests() if manifest["kind"] == kind)
    return manifest["spec"]["template"]["spec"]["containers"][0]


@pytest.mark.parametrize(
    "name", ["tierkv.service", "tierkv-backup.service", "tierkv-haproxy.service"]
)
def test_systemd_accepts_the_unit(tmp_path: Path, name: str) -> None:
    assert shutil.which("systemd-analyze"), "needs systemd-analyze on PATH"
    unit = (DEPLOY / "systemd" / name).read_text()
    unit_path = tmp_path / name
    unit = unit.replace("/usr/sbin/haproxy", str(shutil.which("haproxy")))
    unit_path.write_text(unit.replace("/usr/local/bin/tierkv", TIERKV))
    command = ["systemd-analyze", "verify", "--recursive-errors=no", str(unit_path)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 and name not in result.stderr, result.stderr


def test_node_accepts_the_systemd_configuration(tmp_path: Path) -> None:
    arguments = ["serve", "--config", str(DEPLOY / "systemd/tierkv.toml")]
    assert load_settings(tmp_path, arguments, {})["cache_dir"] == "/var/cache/tierkv"


def test_manifests_match_the_kubernetes_schemas() -> None:
    for manifest in load_manifests():
        assert kubernetes_validate.validate(manifest, KUBERNETES_VERSION, strict=True)


def test_node_accepts_the_pod_environment(tmp_path: Path) -> None:
    manifests = {manifest["kind"]: manifest for manifest in load_manifests()}
    container = find_container("StatefulSet")
    pod_fields = {
        "metadata.name": "tierkv-0",
        "metadata.namespace": "payments",
        "metadata.labels['topology.kubernetes.io/zone']": "",
        "status.podIP": "127.0.0.1",
    }
    variables: dict[str, str] = manifests["ConfigMap"]["data"]
    for entry in container["env"]:
        if "value" in entry:
            value = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], entry["value"])
        else:
            value = pod_fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
        variables[entry["name"]] = value
    settings = load_settings(tmp_path, container["args"], variables)
    assert settings["advertise"] == "tierkv-0.tierkv-nodes.payments.svc:7000"


@pytest.mark.parametrize("path", ["systemd/tierkv.toml", "kubernetes/tierkv.yaml"])
def test_each_optional_setting_exists(path: str) -> None:
    names = re.findall(r"# (?:TIERKV_)?(\w+_\w+)(?: =|:) ", (DEPLOY / path).read_text())
    help_text = subprocess.check_output([TIERKV, "serve", "--help"], text=True)
    assert names and {f"--{name.lower().replace('_', '-')}" for name in names} <= {
        *help_text.split()
    }


def test_backup_accepts_its_arguments() -> None:
    unit = (DEPLOY / "systemd/tierkv-backup.service").read_text()
    [command_line] = re.findall(r"ExecStart=\S+ (.*)", unit)
    for arguments in (command_line.split(), find_container("Deployment")["args"]):
        # An unknown flag before --help is an error.
        assert "--follow" in subprocess.check_output([TIERKV, *arguments, "--help"], text=True)


def test_prometheus_accepts_its_configuration() -> None:
    subprocess.run(
        ["promtool", "check", "config", DEPLOY / "prometheus/prometheus.yml"], check=True
    )


def test_each_alert_has_a_rule_test() -> None:
    names = set(re.findall(r"alert: (\w+)", (DEPLOY / "prometheus/alerts.yml").read_text()))
    rule_tests = (DEPLOY / "prometheus/alerts_test.yml").read_text()
    assert names == set(re.findall(r'alertname="(\w+)"', rule_tests))

"""Marks each test that has `known_bug` as an expected failure, and isolates its network."""

import ctypes
import os
import resource
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from deployment import BugShown, Deployment

CLONE_NEWNET = 0x40000000


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--control", action="store_true", help="omit each trigger; all tests must pass"
    )


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "known_bug(*ids): the test shows these open bugs")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    for item in items:
        if (marker := item.get_closest_marker("known_bug")) and not config.getoption("control"):
            reason = ", ".join(marker.args)
            item.add_marker(pytest.mark.xfail(reason=reason, strict=True, raises=BugShown))


@pytest.fixture
def has_trigger(request: pytest.FixtureRequest) -> bool:
    return not request.config.getoption("control")


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    """A deployment without processes, in a new network namespace. Only its logs outlast the test."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        cause = os.strerror(ctypes.get_errno())
        pytest.fail(f"unshare(CLONE_NEWNET) failed: {cause}; use scripts/test-known-bugs")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with Deployment(tmp_path) as deployment:
        yield deployment
    for path in tmp_path.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix != ".log":
            path.unlink()
    for path in sorted(tmp_path.iterdir()):
        print(f"--- {path}\n{path.read_text(errors='replace')[-600:]}")

"""examples/stream-sink, through its own crash and a store outage."""

import json
import subprocess
import sys
import threading
from collections.abc import Sequence
from pathlib import Path

import tierkv
from cluster import Cluster
from driver import REPOSITORY
from tools.launcher import wait_until

KEYS = [f"card:{index}" for index in range(50)]
INCREMENT_COUNT = 100


def prepare_sink(url: str, directory: Path, commands: Sequence[tierkv.Command]) -> list[str]:
    """Write one event for each of `commands`, and return the sink's command line."""
    events = ({"request_id": tierkv.create_request_id(), "commands": [item]} for item in commands)
    (directory / "events").write_text("".join(f"{json.dumps(event)}\n" for event in events))
    paths = [
        REPOSITORY / "examples/stream-sink/stream_sink.py",
        directory / "events",
        directory / "offset",
    ]
    return [sys.executable, *map(str, paths), f"--url={url}", "--checkpoint-events=100"]


def test_each_event_applies_once(cluster: Cluster, tmp_path: Path) -> None:
    increments: list[tierkv.Command] = [("INCR", key) for key in KEYS * (INCREMENT_COUNT // 2)]
    command = prepare_sink(cluster.url, tmp_path, [*increments, ("ERASE", KEYS[0]), *increments])
    offset_path, stream_bytes = tmp_path / "offset", (tmp_path / "events").stat().st_size
    with subprocess.Popen(command) as first_sink:
        wait_until(offset_path.exists, "the first checkpoint")
        first_sink.kill()
    assert int(offset_path.read_text()) < stream_bytes
    # Without its offset, the sink repeats events that have run.
    offset_path.unlink()

    is_replaying = threading.Event()
    with (
        cluster.fail_commits_until(is_replaying.is_set),
        subprocess.Popen([*command, "--retry-timeout=0"], stdout=subprocess.PIPE) as sink,
    ):
        assert sink.stdout and b"replaying" in sink.stdout.readline()
        is_replaying.set()
        assert f"except {INCREMENT_COUNT // 2} of erased keys".encode() in sink.stdout.read()
    assert (sink.returncode, int(offset_path.read_text())) == (0, stream_bytes)
    with cluster.connect_client() as client:
        assert client.redis.mget(KEYS) == [None] + [b"%d" % INCREMENT_COUNT] * (len(KEYS) - 1)


def test_an_invalid_event_stops_the_sink_before_its_offset(url: str, tmp_path: Path) -> None:
    command = prepare_sink(url, tmp_path, [("SET", "text", "text"), ("INCR", "text")])
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "not an integer" in result.stderr
    assert not (tmp_path / "offset").exists()

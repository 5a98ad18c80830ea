"""Runs each client library in a process of its own, so that one test covers all of them.

A driver takes the library's name and the nodes' ports as arguments. It answers each line
`[mode, commands]` with a line `{"reply": ...}` or `{"error": text}`, in JSON. The modes
`command`, `pipeline` and `multi` use the stock client. `once` uses the library's example in
examples/once or the Python package, which also provides `batch` and `transaction`.

All but the Rust driver also have `fetch`, which reads any slots at once; `scan`, whose one command is
a pattern; and `background`, which does not wait for the reply. The JavaScript driver's `settle` sends
like `fetch`, and returns whether each command succeeded; `["DELAY", milliseconds]` delays the rest.
`watch` takes a read, and watches its key for the next `multi`, whose reply is null if it is aborted.

A name can have these suffixes: `/standalone` for a non-cluster client, `/direct` for the direct port,
`/declared` for the client name that declares WATCH, `/health-check` (redis-py), `/no-retry` (ioredis)
and `/default-timeout` (GLIDE).
"""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).parents[2]
TOOLS = REPOSITORY / ".tools"

_PYTHON = [sys.executable, str(Path(__file__).parent / "drivers/python_driver.py")]
_JAVASCRIPT = ["node", str(Path(__file__).parent / "drivers/javascript.mjs")]
_RUST = [str(TOOLS / "rust/debug/redis-crate-driver")]
_PROGRAMS = {
    "redis-py-7": _PYTHON,
    "redis-py-8": _PYTHON,
    "glide": _PYTHON,
    "ioredis": _JAVASCRIPT,
    "node-redis": _JAVASCRIPT,
    "redis-crate-sync": _RUST,
    "redis-crate-async": _RUST,
}
LIBRARIES = list(_PROGRAMS)
GO_DRIVER = TOOLS / "go/go-redis-driver"
"""Built by scripts/install-go-driver."""
_PARTIAL_PROGRAMS = {
    "feast": [sys.executable, str(Path(__file__).parent / "drivers/feast_driver.py")],
    "go-redis": [str(GO_DRIVER)],
}
STANDALONE_LIBRARIES = [f"{name}/standalone" for name in LIBRARIES if _PROGRAMS[name] != _RUST]


class ClientError(Exception):
    """An error that the library returned to its caller."""


class Driver:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self._process = process

    def send(self, mode: str, *commands: list[str]) -> Any:
        assert self._process.stdin and self._process.stdout
        print(json.dumps([mode, commands]), file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        assert line, f"the driver exited with status {self._process.wait()}"
        response = json.loads(line)
        if "error" in response:
            raise ClientError(response["error"])
        return response["reply"]


@contextmanager
def start_driver(library: str, ports: Sequence[int]) -> Iterator[Driver]:
    import_paths = [REPOSITORY / "examples/once", REPOSITORY / "clients/python/src"]
    name = library.partition("/")[0]
    if name == "redis-py-8":
        # Feast requires redis-py 7, so version 8 is installed outside the virtual environment.
        import_paths.append(TOOLS / "redis-py-8")
    directory = tempfile.TemporaryDirectory()
    process = subprocess.Popen(
        [*(_PROGRAMS | _PARTIAL_PROGRAMS)[name], library, *map(str, ports)],
        env={
            **os.environ,
            "PYTHONPATH": os.pathsep.join(map(str, import_paths)),
            "TMPDIR": directory.name,
        },
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        yield Driver(process)
    finally:
        process.kill()
        process.wait()
        directory.cleanup()

"""The functions in examples/once report no refusal of a repeat as the outcome of the write."""

import socketserver
import subprocess
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import glide_sync
import pytest

import glide_once
import tierkv
from driver import ClientError, start_driver
from tools.launcher import HOST

SCRIPT = """
import { ReplyError } from "ioredis";
import { executeOnce } from "../../examples/once/javascript.mjs";
const codes = ["INDETERMINATE", process.argv[1]];
let sentId;
const sendRequest = async (request) => {
  sentId = request[2];
  throw new ReplyError(`${codes.shift()} reason`);
};
await executeOnce(sendRequest, ["INCR", "key"]).catch((error) => {
  console.log(error.requestId === sentId ? "unknown" : "final");
});
"""
# The server closes each connection until the call has thrown, and then reports a late ONCE.
TIMEOUT_SCRIPT = """
import { Cluster, Redis } from "ioredis";
import { createClient } from "redis";
import { executeOnce, sendWithIoRedis } from "../../examples/once/javascript.mjs";
const [library, url] = process.argv.slice(1);
const isNodeRedis = library === "node-redis";
const client = isNodeRedis ? createClient({ url }) : library === "ioredis" ? new Cluster([url]) : new Redis(url);
client.on("error", () => {});
await (isNodeRedis ? client.connect() : client.ping());
const sendRequest = (request, abortSignal = new AbortController().signal) =>
  isNodeRedis ? client.sendCommand(request, { abortSignal }) : sendWithIoRedis(client, request, abortSignal);
const error = await executeOnce(sendRequest, ["INCR", "key"], "id", 1500).catch((error) => error);
console.log(error.requestId);
for await (const _ of process.stdin);
while (!(await sendRequest(["PING"]).catch(() => false)));
process.exit(0);
"""
PREFIX_SCRIPT = """
import { Cluster, Redis } from "ioredis";
import { executeOnce, sendWithIoRedis } from "../../examples/once/javascript.mjs";
const options = { keyPrefix: "app:", lazyConnect: true, port: 1 };
const client = process.argv[1] === "Cluster" ? new Cluster([], options) : new Redis(options);
client.on("error", () => {});
const sendRequest = (request, signal) => sendWithIoRedis(client, request, signal);
console.log((await executeOnce(sendRequest, ["DEL", "key"], "id", 500).catch((error) => error)).message);
process.exit(0);
"""
UNKNOWN_OUTCOME = "the outcome of the write is unknown"
ONCE_LIBRARIES = ["glide", "ioredis", "node-redis", "redis-crate-async"]


class ScriptedNode(socketserver.ThreadingTCPServer):
    """A cluster of one node that answers `ONCE` with the next of `replies`.

    Without a reply, it closes each connection at its next command until `is_down` is reset.
    """

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__((HOST, 0), ScriptedHandler)
        self.port = self.server_address[1]
        self.replies: list[str] = []
        self.is_down = False

    def get_reply(self, command: list[bytes]) -> str | None:
        name = command[0].upper()
        if name == b"ONCE" and not self.replies and not self.is_down:
            self.is_down = True
        if self.is_down:
            return None
        if name == b"ONCE":
            return self.replies.pop(0)
        owner = f"*3\r\n${len(HOST)}\r\n{HOST}\r\n:{self.port}\r\n$2\r\nid"
        if [argument.upper() for argument in command] == [b"CLUSTER", b"SLOTS"]:
            return f"*1\r\n*3\r\n:0\r\n:16383\r\n{owner}"
        return "%1\r\n+proto\r\n:3" if name == b"HELLO" else "+OK"


class ScriptedHandler(socketserver.StreamRequestHandler):
    server: ScriptedNode

    def handle(self) -> None:
        with suppress(OSError):
            while header := self.rfile.readline():
                lines = [self.rfile.readline().strip() for _ in range(2 * int(header[1:]))]
                if (reply := self.server.get_reply(lines[1::2])) is None:
                    return
                self.wfile.write(f"{reply}\r\n".encode())


@pytest.fixture
def node() -> Iterator[ScriptedNode]:
    with ScriptedNode() as node:
        threading.Thread(target=node.serve_forever, args=[0.02], daemon=True).start()
        yield node
        node.shutdown()


@pytest.mark.parametrize("library", ONCE_LIBRARIES)
def test_a_write_is_repeated_at_the_connection_limit(node: ScriptedNode, library: str) -> None:
    node.replies = ["-INDETERMINATE reason", "-ERR max number of clients reached", ":1"]
    with start_driver(library, [node.port]) as driver:
        assert driver.send("once", ["INCR", "key"]) == 1


@pytest.mark.parametrize("library", ONCE_LIBRARIES)
def test_a_refusal_by_one_node_is_no_outcome(node: ScriptedNode, library: str) -> None:
    expected_errors = {
        "Protocol error: invalid bulk length (the limit is 16384 bytes per request)": UNKNOWN_OUTCOME,
        "internal error: the result was already taken": UNKNOWN_OUTCOME,
        "unknown command after ONCE key request-id": UNKNOWN_OUTCOME,
        "invalid forwarded request": UNKNOWN_OUTCOME,
        "a write of 9 keys exceeds the limit of 8; split it, or raise write_queue_limit": UNKNOWN_OUTCOME,
        "the direct port refuses writes without direct_writes": UNKNOWN_OUTCOME,
        "value is not an integer or out of range": "not an integer",
    }
    with start_driver(library, [node.port]) as driver:
        for message, expected in expected_errors.items():
            node.replies = ["-INDETERMINATE reason", f"-ERR {message}"]
            with pytest.raises(ClientError, match=expected) as error:
                driver.send("once", ["INCR", "key"])
            assert (UNKNOWN_OUTCOME in str(error.value)) == (expected == UNKNOWN_OUTCOME)


@pytest.mark.parametrize("library", ONCE_LIBRARIES)
def test_the_repeat_of_a_pop_is_resolved(node: ScriptedNode, library: str) -> None:
    node.replies = ["-INDETERMINATE reason", "-APPLIED this request already ran"]
    with start_driver(library, [node.port]) as driver, pytest.raises(ClientError) as error:
        driver.send("once", ["LPOP", "key"])
    assert "already ran" in str(error.value) and UNKNOWN_OUTCOME not in str(error.value)


@pytest.mark.parametrize("client_class", ["Redis", "Cluster"])
def test_ioredis_with_a_key_prefix_is_refused(client_class: str) -> None:
    command = ["node", "--input-type=module", "--eval", PREFIX_SCRIPT, client_class]
    output = subprocess.check_output(command, cwd=Path(__file__).parent, text=True, timeout=25)
    assert "without keyPrefix" in output


@pytest.mark.parametrize("library", ["ioredis", "ioredis/standalone", "node-redis"])
def test_javascript_sends_nothing_after_its_timeout(node: ScriptedNode, library: str) -> None:
    url = f"redis://{HOST}:{node.port}"
    with subprocess.Popen(
        ["timeout", "25", "node", "--input-type=module", "--eval", TIMEOUT_SCRIPT, library, url],
        cwd=Path(__file__).parent,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdout and process.stdout.readline() == b"id\n"
        node.replies, node.is_down = [":1"], False
    assert (process.returncode, node.replies) == (0, [":1"])


@pytest.mark.parametrize(
    ("code", "expected"),
    [("NOAUTH", "unknown"), ("CORRUPT", "unknown"), ("EXPIREDID", "unknown"), ("ERR", "final")],
)
def test_javascript_reports_an_unknown_outcome(code: str, expected: str) -> None:
    command = ["node", "--input-type=module", "--eval", SCRIPT, code]
    assert (
        subprocess.check_output(command, cwd=Path(__file__).parent, text=True).strip() == expected
    )


def test_glide_reports_an_unknown_outcome() -> None:
    errors = [glide_sync.RequestError(f"{code}: reason") for code in ("INDETERMINATE", "NOPERM")]
    client = Mock(custom_command=Mock(side_effect=errors))
    with pytest.raises(tierkv.IndeterminateError):
        glide_once.execute_once(client, ["INCR", "key"])

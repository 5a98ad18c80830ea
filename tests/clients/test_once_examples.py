"""The functions in examples/once report no refusal of a repeat as the outcome of the write."""

import subprocess
from pathlib import Path
from unittest.mock import Mock

import glide_sync
import pytest

import glide_once
import tierkv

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

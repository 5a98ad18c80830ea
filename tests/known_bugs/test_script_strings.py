"""Scripts on long strings that differ only in bytes which Lua's hash skips."""

import time

import pytest

from deployment import Deployment, check_promise


def create_string(index: int, is_colliding: bool) -> bytes:
    """The hash of a string of 64 bytes reads the offsets 3, 6, 9 and so on."""
    text = bytearray(b"x" * 64)
    offsets = (56, 58, 59, 61, 62) if is_colliding else (51, 54, 57, 60, 63)
    for offset, digit in zip(offsets, b"%05d" % index, strict=True):
        text[offset] = digit
    return bytes(text)


def test_colliding_arguments_end_at_the_cpu_time_limit(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster(memory_limit="2GiB")
    arguments = [create_string(index, has_trigger) for index in range(15_000)]
    arguments += [arguments[0], arguments[-1]] * 300_000
    start_time = time.monotonic()
    reply = connection.run_command("EVAL_RO", "return #ARGV", 1, "key", *arguments)
    print(f"{reply} after {time.monotonic() - start_time:.1f} s")
    assert "exceeded" in reply if has_trigger else reply == len(arguments)


@pytest.mark.known_bug("0.3/assumptions-2")
def test_known_bug_script_counts_a_list_of_similar_strings(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster()
    elements = [create_string(index, has_trigger) for index in range(50_000)]
    connection.run_checked(("RPUSH", "list", *elements))
    script = "return #redis.call('LRANGE', KEYS[1], 0, -1)"
    reply = connection.run_command("EVAL_RO", script, 1, "list")
    check_promise(reply == len(elements), f"the script got {reply}")

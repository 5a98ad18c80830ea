"""Scripts on long strings whose hashes are equal, with Lua's own hash or with ours."""

import time

from deployment import Deployment, check_promise


def create_string(index: int, is_colliding: bool) -> bytes:
    """Lua's own hash of a string of 64 bytes reads the offsets 3, 6, 9 and so on."""
    text = bytearray(b"x" * 64)
    offsets = (56, 58, 59, 61, 62) if is_colliding else (51, 54, 57, 60, 63)
    for offset, digit in zip(offsets, b"%05d" % index, strict=True):
        text[offset] = digit
    return bytes(text)


def create_colliding_string(index: int) -> bytes:
    """The second word of the first lane of `string_hash.h` cancels the first."""
    product = index * 0x9E3779B97F4A7C15 % 2**64
    return b"".join(
        word.to_bytes(8, "little") + b"x" * 24 for word in (index, product ^ product >> 32)
    )


def test_colliding_arguments_end_at_the_cpu_time_limit(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster(memory_limit="2GiB")
    arguments = [
        create_colliding_string(index) if has_trigger else create_string(index, True)
        for index in range(15_000)
    ]
    arguments += [arguments[0], arguments[-1]] * 300_000
    start_time = time.monotonic()
    reply = connection.run_command("EVAL_RO", "return #ARGV", 1, "key", *arguments)
    print(f"{reply} after {time.monotonic() - start_time:.1f} s")
    assert "exceeded" in reply if has_trigger else reply == len(arguments)


def test_script_counts_a_list_of_similar_strings(deployment: Deployment, has_trigger: bool) -> None:
    connection = deployment.create_cluster()
    elements = [create_string(index, has_trigger) for index in range(50_000)]
    connection.run_checked(("RPUSH", "list", *elements))
    script = "return #redis.call('LRANGE', KEYS[1], 0, -1)"
    reply = connection.run_command("EVAL_RO", script, 1, "list")
    check_promise(reply == len(elements), f"the script got {reply}")

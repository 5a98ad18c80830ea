"""The limits on scripts and transactions must refuse long work, and only that."""

from concurrent.futures import ThreadPoolExecutor

from connection import Command, ErrorReply, list_errors
from deployment import Deployment, check_promise


def test_script_can_use_one_random_undeclared_key(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster(write_timeout="30s")
    add, pop = ("SADD", "SPOP") if has_trigger else ("RPUSH", "LPOP")
    connection.run_checked((add, "{jobs}ids", *range(20_000)))
    script = f"return redis.call('EXISTS', '{{jobs}}' .. redis.call('{pop}', KEYS[1]))"
    replies = [connection.run_command("EVAL", script, 1, "{jobs}ids") for _ in range(20)]
    check_promise(set(replies) == {0}, f"the replies are {set(replies)}")


def test_script_can_sum_forty_undeclared_keys(deployment: Deployment, has_trigger: bool) -> None:
    connection = deployment.create_cluster()
    keys = [f"{{card}}amount:{index}" for index in range(40 if has_trigger else 20)]
    deployment.retry_commands([("SADD", "{card}index", *keys), *[("SET", key, 1) for key in keys]])
    script = """local sum = 0
        for _, key in ipairs(redis.call('SMEMBERS', KEYS[1])) do sum = sum + redis.call('GET', key) end
        return sum"""
    reply = connection.run_command("EVAL", script, 1, "{card}index")
    check_promise(reply == len(keys), f"the reply is: {reply}")


def test_transaction_that_succeeded_can_be_repeated(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster(write_timeout="30s")
    deployment.retry_commands([("SETBIT", "seen", 9_600_000, 1)])

    def set_bits(first_offset: int) -> object:
        offsets = range(first_offset, 7_000_000, 1000)
        return connection.run_transaction([("SETBIT", "seen", offset, 1) for offset in offsets])

    assert not isinstance(set_bits(0), ErrorReply)
    reply = set_bits(0 if has_trigger else 1)
    check_promise(not isinstance(reply, ErrorReply), f"EXEC got: {reply}")


def test_script_is_not_charged_for_the_plain_commands_of_its_transaction(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster(write_timeout="30s")
    members = [each for number in range(20_000) for each in (number, number)]
    deployment.retry_commands([("ZADD", "{a}source", *members)])
    plain: list[Command] = [
        ("COPY", "{a}source", "{a}copy", "REPLACE"),
        ("ZREMRANGEBYRANK", "{a}copy", 0, 10_000),
    ]
    script: Command = ("EVAL", "for i = 1, 3000 do end return 1", 1, "{a}copy")
    # The transaction grows until it uses 1.2 s, between the CPU time limits of scripts and transactions.
    script_count, cpu_seconds = 4, 0.0
    errors: list[ErrorReply] = []
    while not errors and cpu_seconds < 1.2 and script_count < 2000:
        script_count = script_count * 3 // 2
        interleaved = [script, *plain] * script_count
        scripts_first = [script] * script_count + plain * script_count
        initial_cpu_seconds = deployment.read_cpu_seconds()
        replies = connection.run_transaction(interleaved if has_trigger else scripts_first)
        cpu_seconds = deployment.read_cpu_seconds() - initial_cpu_seconds
        assert not isinstance(replies, ErrorReply), replies
        errors = list_errors(replies)
    check_promise(not errors, f"{len(errors)} of {script_count} scripts got: {set(errors)}")


def test_long_read_only_script_does_not_block_its_event_loop(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster(threads=1)
    # Comparing long strings takes few steps, so the script uses its whole CPU time.
    script = "local a, b = ('x'):rep(1e6), ('x'):rep(1e6) .. 'y' while a < b do end"
    keys = (1, "key") if has_trigger else (0,)
    with ThreadPoolExecutor(1) as executor:
        reply = executor.submit(deployment.connect().run_command, "EVAL_RO", script, *keys)
        initial_cpu_seconds, ping_count = deployment.read_cpu_seconds(), 0
        while not reply.done():
            connection.run_checked(("PING",))
            ping_count += deployment.read_cpu_seconds() - initial_cpu_seconds > 0.1
    assert "exceeded" in reply.result()
    check_promise(ping_count >= 10, f"{ping_count} PINGs were answered beside the script")

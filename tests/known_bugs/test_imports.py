"""Imports, exports and migrations."""

import signal
import time

import pytest

from connection import Connection
from deployment import Deployment, check_promise
from tools.launcher import HOST, Process, is_listening, wait_until


def start_source(deployment: Deployment) -> tuple[Connection, str]:
    """Start Valkey, and return a connection and its URL."""
    port = deployment.reserve_port()
    flags = ["--port", port, "--bind", HOST, "--save", "", "--dir", deployment.directory]
    deployment.spawn("valkey", ["valkey-server", *flags])
    wait_until(lambda: is_listening(port), "the start of Valkey")
    return deployment.connect(port=port), f"redis://{HOST}:{port}"


def start_migration(deployment: Deployment, url: str) -> Process:
    """Return once the migration follows the source's changes, or has exited."""
    command = [deployment.binary, "migrate", "--from", url, deployment.address_flag]
    migration = deployment.spawn("migrate", command)
    wait_until(
        lambda: (
            migration.poll() is not None or "following changes" in deployment.read_log("migrate")
        ),
        "the first copy",
    )
    return migration


def test_promotion_keeps_the_ledger_floor_of_a_migration(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    deployment.run_backup_pass()
    source, url = start_source(deployment)
    source.run_checked(("HSET", "card", "holder", "deleted", "note", "x", "score", 1))
    (deployment.directory / "cards.csv").write_text("key,holder\ncard,deleted\n")
    migration = start_migration(deployment, url)
    source.run_transaction([("HDEL", "card", "holder", "note"), ("HSET", "card", "holder", "new")])
    migration.send_signal(signal.SIGINT)
    assert migration.wait(120) == 0

    def import_and_read() -> object:
        deployment.run_tool("import", "cards.csv", deployment.address_flag)
        return deployment.retry_commands([("HGET", "card", "holder")])[0]

    assert import_and_read() == "new"
    if not has_trigger:
        deployment.run_backup_pass()
    deployment.promote_backup()
    deployment.start_nodes()
    check_promise(import_and_read() != "deleted", "the import restored the deleted field")


def test_import_of_an_export_keeps_a_moved_member_without_a_snapshot(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    deployment.retry_commands([("SADD", "{s}open", "moved", "b"), ("SADD", "{s}done", "c")])
    deployment.run_store_tool("export", "--output", "export")
    if has_trigger:
        deployment.retry_commands([("SMOVE", "{s}open", "{s}done", "moved")])
    result = deployment.run_tool("import", "export", deployment.address_flag, "--undo-flushall")
    [members] = deployment.retry_commands([("SUNION", "{s}open", "{s}done")])
    assert "moved" in members or result.returncode == 0
    check_promise("moved" in members, f"the import exited with 0, and the two sets hold {members}")


@pytest.mark.known_bug("N8")
def test_known_bug_import_restores_no_expired_value_of_a_key_that_was_written_again(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    deployment.retry_commands([("SET", "key", "expired")])
    deployment.run_store_tool("export", "--output", "export")
    deployment.retry_commands([("PEXPIRE", "key", 100)])
    wait_until(lambda: deployment.try_commands([("EXISTS", "key")]) == [0], "the expiry")
    if has_trigger:
        deployment.retry_commands([("SET", "key", "later")])
    deployment.run_tool("import", "export", deployment.address_flag)
    [value] = deployment.retry_commands([("GET", "key")])
    check_promise(value != "expired", "the import restored an expired value")


def test_import_keeps_the_ttl_of_a_key_whose_exported_members_were_all_written_again(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    keys = ["hash", "set", "sorted"]
    writes = [("HSET", "hash", "a", 1), ("SADD", "set", "a"), ("ZADD", "sorted", 1, "a")]
    deployment.retry_commands(writes)
    deployment.run_store_tool("export", "--output", "export")
    if has_trigger:
        deployment.retry_commands(
            [("HDEL", "hash", "a"), ("SREM", "set", "a"), ("ZREM", "sorted", "a"), *writes]
        )
    deployment.retry_commands([("EXPIRE", key, 3600) for key in keys])
    deployment.run_tool("import", "export", deployment.address_flag)
    ttls = deployment.retry_commands([("TTL", key) for key in keys])
    check_promise(all(ttl > 0 for ttl in ttls), f"the TTLs after the import are {ttls}")


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("options", [[], ["--restore-ended-data"]])
def test_import_leaves_a_key_that_was_emptied_and_got_other_data(
    deployment: Deployment, has_trigger: bool, is_bulk: bool, options: list[str]
) -> None:
    connection = deployment.create_cluster(namespace_count=1)
    commands = {
        "hash": ("HSET", "HDEL", [], [1]),
        "set": ("SADD", "SREM", [], []),
        "sorted": ("ZADD", "ZREM", [1], []),
    }

    def add_elements(name: str) -> None:
        for key, (add, _, scores, values) in commands.items():
            deployment.retry_commands([(add, key, *scores, name, *values)])
        connection.run_checked(("RPUSH", "list", name))

    add_elements("old")
    deployment.retry_commands([("SADD", "retyped", "old"), ("SADD", "emptied", "old")])
    deployment.run_store_tool("export", "--output", "export")
    if has_trigger:
        deployment.retry_commands([(each[1], key, "old") for key, each in commands.items()])
        deployment.retry_commands(
            [("LPOP", "list"), ("SREM", "retyped", "old"), ("SREM", "emptied", "old")]
        )
        add_elements("new")
        deployment.retry_commands([("SET", "retyped", "new")])
    reads = [("HGETALL", "hash"), ("SMEMBERS", "set"), ("ZRANGE", "sorted", 0, -1)]
    reads += [("LRANGE", "list", 0, -1), ("TYPE", "retyped"), ("TYPE", "emptied")]
    expected = deployment.retry_commands(reads)
    flags = [*options, *(["--bulk", *deployment.store_flags] if is_bulk else [])]
    result = deployment.run_tool("import", "export", deployment.address_flag, *flags)
    rows = deployment.retry_commands(reads)
    check_promise(rows == expected, f"the keys after the import are {rows}")
    assert f"Dropped {6 if has_trigger else 0} rows" in result.stdout


def test_import_gives_no_ttl_to_a_key_whose_exported_members_were_all_written_again(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(namespace_count=1)
    keys = ["hash", "set", "sorted"]
    writes = [("HSET", "hash", "a", 1), ("SADD", "set", "a"), ("ZADD", "sorted", 1, "a")]
    deployment.retry_commands([*writes, *(("EXPIRE", key, 3600) for key in keys if has_trigger)])
    deployment.run_store_tool("export", "--output", "export")
    deployment.retry_commands(
        [("HDEL", "hash", "a"), ("SREM", "set", "a"), ("ZREM", "sorted", "a"), *writes]
    )
    deployment.run_tool("import", "export", deployment.address_flag)
    ttls = deployment.retry_commands([("TTL", key) for key in keys])
    check_promise(ttls == [-1] * len(keys), f"the TTLs after the import are {ttls}")


@pytest.mark.known_bug("0.3/tools4-5")
@pytest.mark.parametrize("is_bulk", [False, True])
def test_known_bug_row_that_removes_its_key_does_not_count_as_dropped(
    deployment: Deployment, has_trigger: bool, is_bulk: bool
) -> None:
    deployment.create_cluster(namespace_count=1)
    deployment.retry_commands([("HSET", "card", "phone", 1)])
    if has_trigger:
        deployment.retry_commands([("HDEL", "card", "email")])
    (deployment.directory / "rows.csv").write_text("key,email\ncard,a\n")
    flags = ["--bulk", *deployment.store_flags] if is_bulk else []
    result = deployment.run_tool("import", "rows.csv", "--replace", deployment.address_flag, *flags)
    assert deployment.retry_commands([("HEXISTS", "card", "phone")]) == [0]
    check_promise("Imported 1 rows.\nDropped 0 rows" in result.stdout, result.stdout)


@pytest.mark.parametrize(
    "header",
    [
        "Key,Limit,Score",
        "key,limit,risk_score",
        "card_id,limit,score",
        "key,credit_limit,risk_score",
    ],
)
def test_import_refuses_joined_files_with_different_headers(
    deployment: Deployment, has_trigger: bool, header: str
) -> None:
    deployment.create_cluster()
    header = header if has_trigger else "key,limit,score"
    content = f"key,score,limit\na,0.1,500\n{header}\nb,9000,0.9\n"
    (deployment.directory / "joined.csv").write_text(content)
    deployment.run_tool("import", "joined.csv", deployment.address_flag)
    [score] = deployment.retry_commands([("HGET", "b", "score")])
    check_promise(score != "9000", "the limit is stored as the score")


@pytest.mark.known_bug("0.3/tools-5")
def test_known_bug_import_refuses_a_second_header_with_other_names(
    deployment: Deployment, has_trigger: bool
) -> None:
    header = "card_id,credit_limit,risk_score"
    test_import_refuses_joined_files_with_different_headers(deployment, has_trigger, header)


@pytest.mark.known_bug("q-tools-3")
def test_known_bug_import_accepts_a_row_that_is_a_permutation_of_its_header(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    (deployment.directory / "rows.csv").write_text(f"0,1\n5,7\n1,{0 if has_trigger else 2}\n")
    result = deployment.run_tool("import", "rows.csv", "--key-column", "0", deployment.address_flag)
    assert result.returncode == 0 or "--accept-header-permutations" in result.stdout
    check_promise(result.returncode == 0, "the import took a row for a header")


@pytest.mark.known_bug("0.3/N9")
def test_known_bug_export_of_an_unverifiable_history_keeps_a_row_that_followed_its_erasure(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.start_stand_in("none")
    deployment.initialize_store(1)
    deployment.run_store_tool("configure", "--erase-block", "0s")
    deployment.start_nodes()
    deployment.retry_commands([("ERASE", "key")])
    deployment.stop_nodes()
    copy = deployment.read_data_objects()
    deployment.start_nodes()
    deployment.retry_commands([("SET", "key", "later")])
    deployment.run_store_tool("export", "--output", "export")
    deployment.retry_commands([("SET", "key", "bad")])
    if has_trigger:
        deployment.stop_nodes()
        deployment.restore_data_objects(copy)
        deployment.run_store_tool("repair", "--accept-rollback", "--apply")
        deployment.start_nodes()
    arguments = ["export", "--accept-lost-deletes", deployment.address_flag]
    result = deployment.run_tool("import", *arguments)
    [value] = deployment.retry_commands([("GET", "key")])
    assert value == "later" or "the cluster can verify" in result.stdout
    check_promise(value == "later", "the import dropped a row that was written after its ERASE")


@pytest.mark.known_bug("0.3/N9")
def test_known_bug_collection_that_a_trim_empties_in_a_migration_counts_as_trimmed(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    source, url = start_source(deployment)
    source.run_checked(("ZADD", "window", 1, "a", 2, "b"))
    migration = start_migration(deployment, url)
    source.run_checked(("ZREMRANGEBYSCORE", "window", 0, 2 if has_trigger else 1))
    migration.send_signal(signal.SIGINT)
    assert migration.wait(120) == 0
    [reply] = deployment.retry_commands([("IMPORT", "window", 0, "ACCEPTLOST", "STRING", "older")])
    check_promise(reply == 0, f"the row of a key without a delete got {reply}")


def test_migration_accepts_a_resp3_url(deployment: Deployment, has_trigger: bool) -> None:
    deployment.create_cluster()
    source, url = start_source(deployment)
    source.run_checked(("HSET", "card", "holder", "name"))
    migration = start_migration(deployment, url + "/?protocol=3" * has_trigger)
    migration.send_signal(signal.SIGINT)
    status, output = migration.wait(120), deployment.read_log("migrate")
    check_promise(status == 0, f"exit status {status}: {output}")


def test_migration_survives_a_pause_while_it_waits_for_its_source(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    source, url = start_source(deployment)
    source.run_checked(("SET", "key", "value"))
    migration = start_migration(deployment, url)
    source.run_checked(("CLIENT", "PAUSE", 4000))
    time.sleep(2)
    if has_trigger:
        migration.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        migration.send_signal(signal.SIGCONT)
    time.sleep(3)
    migration.send_signal(signal.SIGINT)
    check_promise(migration.wait(120) == 0, "the migration failed")


def wait_for_source_time() -> str:
    """Return a past time that follows the start of the ledger."""
    source_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 4))
    time.sleep(5)
    return source_time


@pytest.mark.known_bug("0.3/import-check-4")
def test_known_bug_emptied_row_of_a_later_export_replaces_an_earlier_row(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(namespace_count=1)
    flags = ["--restore-ended-data", "--source-time", wait_for_source_time()]
    deployment.retry_commands([("SADD", "{t}key", "superseded"), ("SADD", "{t}next", "second")])
    deployment.run_store_tool("export", "--output", "first")
    deployment.retry_commands([("SUNIONSTORE", "{t}key", "{t}next")])
    deployment.run_store_tool("export", "--output", "second")
    if has_trigger:
        deployment.retry_commands([("SREM", "{t}key", "second")])
    result = deployment.run_tool("import", "first", "second", deployment.address_flag, *flags)
    assert "Imported" in result.stdout, result.stdout
    [members] = deployment.retry_commands([("SMEMBERS", "{t}key")])
    check_promise("superseded" not in members, "the key has the row of the earlier export")


@pytest.mark.known_bug("0.3/import-check-5")
def test_known_bug_emptied_replacing_row_removes_other_fields_beside_an_export(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(namespace_count=1)
    flags = ["--restore-ended-data", "--source-time", wait_for_source_time(), "--key-column=key"]
    deployment.retry_commands([("HSET", "card", "phone", 1, "email", 1), ("SET", "table:1", 1)])
    deployment.run_store_tool("export", "--output", "export", "--prefix", "table:")
    deployment.retry_commands([("HDEL", "card", "email")])
    (deployment.directory / "rows.csv").write_text("key,email\ncard,a\nsecond,b\n")
    sources = ["export", "rows.csv"] if has_trigger else ["rows.csv"]
    flags += ["--replace", "--bulk", deployment.address_flag, *deployment.store_flags]
    result = deployment.run_tool("import", *sources, *flags)
    assert "Imported" in result.stdout, result.stdout
    [field_count] = deployment.retry_commands([("HLEN", "card")])
    check_promise(field_count == 0, "the replaced key has kept a field")

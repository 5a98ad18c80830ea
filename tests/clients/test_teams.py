"""Two teams share a cluster, with their own users, libraries and tools."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import limits
import pytest
import redis
from redis.exceptions import NoPermissionError

import tierkv
from cluster import PASSWORD, TIERKV, Cluster
from test_script_libraries import CALL_COUNT, LIMIT, run_node_limiter
from tools.launcher import ENVIRONMENT, HOST

MARKETING_RATE = 1000
USERS = f"""
[users.default]
role = "admin"
passwords = ["{PASSWORD}"]

[users.fraud]
role = "write"
passwords = ["{PASSWORD}"]
read_prefixes = ["fraud:"]

[users.marketing]
role = "write"
passwords = ["{PASSWORD}"]
read_prefixes = ["campaign:", "rlflx:", "fraud:public:"]
write_prefixes = ["campaign:", "rlflx:"]
allow_erase = false
max_commands_per_second = {MARKETING_RATE}
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("teams")
    (directory / "users.toml").write_text(USERS)
    with Cluster(directory, ()) as cluster:
        cluster.password = PASSWORD
        for index, settings in enumerate(cluster.node_settings):
            settings["users_file"] = directory / "users.toml"
            settings["audit_log"] = directory / f"audit-{index}.jsonl"
        cluster.start_cluster()
        yield cluster


def get_url(user: str, port: int) -> str:
    return f"redis://{user}:{PASSWORD}@{HOST}:{port}"


def run_tool(cluster: Cluster, user: str, *arguments: object) -> "subprocess.CompletedProcess[str]":
    address = f"--address={HOST}:{cluster.ports[0]}"
    return subprocess.run(
        [TIERKV, *map(str, arguments), address, f"--user={user}"],
        cwd=cluster.directory,
        env={**ENVIRONMENT, "HOME": str(cluster.directory), "TIERKV_PASSWORD": PASSWORD},
        capture_output=True,
        text=True,
        check=False,
    )


def test_each_team_uses_its_own_keys_on_every_port(cluster: Cluster) -> None:
    fraud_url = get_url("fraud", cluster.proxy_ports[0])
    keys = [f"fraud:card:{index}" for index in range(30)]
    with tierkv.Client.from_url(fraud_url) as fraud:
        for key in [*keys, "fraud:public:1"]:
            fraud.hset(key, mapping={"score": "7"})
    storage = limits.storage.RedisStorage(fraud_url, key_prefix="fraud")
    limiter, limit = limits.strategies.MovingWindowRateLimiter(storage), limits.parse("2/hour")
    assert [limiter.hit(limit, "card") for _ in range(3)] == [True, True, False]
    with run_node_limiter(get_url("marketing", cluster.proxy_ports[1]), "mail") as count_admitted:
        assert (count_admitted(), count_admitted()) == (CALL_COUNT, LIMIT - CALL_COUNT)

    with (
        redis.Redis.from_url(get_url("marketing", cluster.proxy_ports[2])) as plain,
        redis.RedisCluster.from_url(get_url("marketing", cluster.balancer_port)) as sharded,
        redis.RedisCluster.from_url(get_url("marketing", cluster.ports[0])) as direct,
    ):
        assert plain.acl_whoami() == "marketing"
        with plain.lock("campaign:lock", timeout=30):
            plain.set("campaign:1", "sent")
        script = "return redis.call('hgetall', ARGV[1])"
        for client in (plain, sharded, direct):
            assert client.hget("fraud:public:1", "score") == b"7"
            for key in keys[:6]:
                commands = [
                    ("HGETALL", key),
                    ("DEL", key),
                    ("ERASE", key),
                    ("COPY", key, f"campaign:{{{key}}}"),
                    ("EVAL_RO", script, 1, f"campaign:{{{key}}}", key),
                ]
                for command in commands:
                    with pytest.raises(NoPermissionError):
                        client.execute_command(*command)
        expected = {b"campaign:1", b"fraud:public:1", b"rlflx:mail"}
        assert set(plain.scan_iter()) == set(sharded.scan_iter()) == expected
        assert plain.dbsize() == len(expected)
    with redis.Redis.from_url(fraud_url) as client:
        assert client.exists(*keys) == len(keys)


def test_rate_limit_slows_only_its_user(cluster: Cluster) -> None:
    def time_pipeline(user: str, name: str, prefix: str) -> float:
        with redis.Redis.from_url(get_url(user, cluster.proxy_ports[0])) as client:
            pipeline, start_time = client.pipeline(transaction=False), time.monotonic()
            for index in range(6 * MARKETING_RATE):
                pipeline.execute_command(name, f"{prefix}absent:{index}")
            pipeline.execute()
            return time.monotonic() - start_time

    def count_delays(user: str) -> int:
        return int(cluster.fetch_status(0)["user"]["delays_total"][user])

    with ThreadPoolExecutor() as executor:
        limited = executor.submit(time_pipeline, "marketing", "DEL", "campaign:")
        time_pipeline("fraud", "GET", "fraud:")
    assert limited.result() > 4.9
    assert count_delays("marketing") > 0 == count_delays("fraud")


def test_tools_obey_the_rights_and_the_log_shows_an_erasure(
    cluster: Cluster, tmp_path: Path
) -> None:
    rows, key_list, key = tmp_path / "rows.csv", tmp_path / "keys.txt", "fraud:customer:x47q"
    rows.write_text("key,score\ncustomer:x47q,9\n")
    key_list.write_text(f"{key}\n")
    for arguments in (
        ("import", rows, "--key-prefix=fraud:"),
        ("erase", "--keys-from", key_list, "--case=1"),
    ):
        refusal = run_tool(cluster, "marketing", *arguments)
        assert refusal.returncode != 0 and "NOPERM" in refusal.stderr.upper(), refusal.stderr
        result = run_tool(cluster, "fraud", *arguments)
        assert result.returncode == 0, result.stderr
    assert "0 had no row" in result.stdout
    assert "1 pending" in run_tool(cluster, "fraud", "erasure-report", "--case=1").stdout
    assert "1 failed" in run_tool(cluster, "marketing", "erasure-report", "--case=1").stdout

    owner_index = cluster.find_owner_index(key)
    digest = cluster.send_command(owner_index, "TIERKV", "DIGEST", key).decode()
    cluster.send_command(owner_index, "CONFIG", "SET", "read_timeout", "1s")
    cluster.replace_process(owner_index, signal.SIGTERM)
    text = (cluster.directory / f"audit-{owner_index}.jsonl").read_text()
    assert "x47q" not in text and PASSWORD not in text
    lines = [json.loads(line) for line in text.splitlines()]
    erasures = [
        (line["user"], line["outcome"])
        for line in lines
        if line["action"] == "erase" and line["key_digests"] == [digest]
    ]
    assert erasures == [("marketing", "NOPERM"), ("fraud", "ok")]
    assert lines[-1]["settings"] == {"read-timeout": "1s"}

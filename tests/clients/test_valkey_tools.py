"""valkey-cli and valkey-benchmark."""

import csv
import subprocess

import redis

from cluster import Cluster
from load import HASH_TAGS
from tools.launcher import HOST


def run_tool(program: str, port: int, *arguments: str, commands: str = "") -> str:
    result = subprocess.run(
        [program, "-h", HOST, "-p", str(port), *arguments],
        input=commands,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_cli_writes_and_follows_redirections_in_both_protocols(cluster: Cluster) -> None:
    for protocol in ["-2", "-3"]:
        writes = "".join(f"SET cli{tag} value{protocol}{tag}\n" for tag in HASH_TAGS)
        output = run_tool("valkey-cli", cluster.balancer_port, "-c", protocol, commands=writes)
        assert output.splitlines() == ["OK"] * len(HASH_TAGS)
        reads = "".join(f"GET cli{tag}\n" for tag in HASH_TAGS)
        for port in (cluster.balancer_port, cluster.ports[0]):
            output = run_tool("valkey-cli", port, "-c", protocol, commands=reads)
            replies = [line for line in output.splitlines() if not line.startswith("-> Redirected")]
            assert replies == [f"value{protocol}{tag}" for tag in HASH_TAGS]


def test_cli_checks_the_cluster(cluster: Cluster) -> None:
    port = cluster.balancer_port
    output = run_tool("valkey-cli", port, "--cluster", "check", f"{HOST}:{port}")
    assert "[OK] All nodes agree about slots configuration." in output
    assert "[OK] All 16384 slots covered." in output
    assert "keys in 1 primaries" in output


def test_cli_finds_big_keys(cluster: Cluster) -> None:
    with redis.RedisCluster(HOST, cluster.balancer_port) as client:
        client.set("{big}string", "x" * 100_000)
        client.hset("{big}hash", mapping={str(index): index for index in range(700)})
        port = client.get_node_from_key("{big}").port
    output = " ".join(run_tool("valkey-cli", port, "--bigkeys").split())
    assert "{big}string\"' has 100000 bytes" in output
    assert "{big}hash\"' has 700 fields" in output


def test_benchmark_runs_in_cluster_mode(cluster: Cluster) -> None:
    request_count, tests = 6000, ["SET", "GET", "INCR", "HSET"]
    arguments = ["--cluster", "--csv", "-c", "12", "-P", "50", "-n", str(request_count)]
    output = run_tool("valkey-benchmark", cluster.balancer_port, *arguments, "-t", ",".join(tests))
    rows = csv.DictReader(line for line in output.splitlines() if line.startswith('"'))
    assert [row["test"] for row in rows] == tests
    with redis.RedisCluster(HOST, cluster.balancer_port) as client:
        total = sum(map(int, client.mget_nonatomic(list(client.scan_iter("counter:*")))))
    # The benchmark stops at request_count replies, with up to one pipeline per client in flight.
    assert request_count <= total <= request_count + 12 * 50

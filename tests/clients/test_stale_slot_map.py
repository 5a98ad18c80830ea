"""Cluster clients that loaded their slot maps before a crash, or before the node's return."""

import itertools
import signal
from pathlib import Path

import redis

from cluster import run_cluster
from driver import ClientError, Driver
from load import Step, run_load
from tools.launcher import HOST

KEYS = [f"key:{index:03}".encode() for index in range(300)]


def test_successful_pipelines_keep_their_order_through_a_crash(tmp_path: Path) -> None:
    def set_and_delete(driver: Driver, prefix: str, round_number: int) -> None:
        key = f"{prefix}:{round_number}"
        try:
            driver.send("pipeline", ["SET", key, "1"], ["DEL", key])
        except ClientError:
            return
        deleted_keys.append(key)

    deleted_keys: list[str] = []
    names = itertools.product(("glide", "ioredis"), "abc")
    steps: dict[tuple[str, str], Step] = dict.fromkeys(names, set_and_delete)
    with run_cluster(tmp_path) as cluster:
        with run_load(cluster, steps) as load:
            load.wait_for_rounds(10)
            cluster.stop_node(2, signal.SIGKILL)
            count_before_crash = len(deleted_keys)
            load.wait_for_rounds(40)
        for library, name in steps:
            load.check_workload(library, name)
            prefix = f"{library}:{name}"
            assert any(key.startswith(prefix) for key in deleted_keys[count_before_crash:])
        with redis.RedisCluster(HOST, cluster.balancer_port) as client:
            assert [key for key in deleted_keys if client.exists(key)] == []


def test_redis_py_covers_a_node_that_its_slot_map_lacks(tmp_path: Path) -> None:
    with run_cluster(tmp_path, flags=["--allow-flush"]) as cluster:
        cluster.stop_node(2, signal.SIGKILL)
        cluster.wait_until_converged()
        scanner, counter, flusher = (
            redis.RedisCluster(HOST, cluster.balancer_port) for _ in range(3)
        )
        scanner.mset_nonatomic(dict.fromkeys(KEYS, 1))
        cluster.start_node(2)
        cluster.wait_until_converged()

        assert sorted(scanner.scan_iter()) == KEYS
        assert counter.dbsize(target_nodes=counter.PRIMARIES) == len(KEYS)
        assert flusher.flushall()
        assert list(scanner.scan_iter()) == []

"""Cluster clients on nodes that have `replica_listen`."""

from collections.abc import Iterator

import pytest

from cluster import Cluster
from driver import LIBRARIES, start_driver
from load import HASH_TAGS

REPLICA_LIBRARIES = ["ioredis/replicas", "glide/replicas"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("replicas"), ["--write-timeout=30s"]) as cluster:
        cluster.enable_replica_ports()
        cluster.start_cluster()
        yield cluster


@pytest.mark.parametrize("library", [*LIBRARIES, *REPLICA_LIBRARIES, "node-redis/replicas"])
def test_reads_follow_writes(cluster: Cluster, library: str) -> None:
    with start_driver(library, cluster.ports) as driver:
        for key in (library + tag for tag in HASH_TAGS[::2]):
            assert driver.send("command", ["SET", key, "secret"]) == "OK"
            assert driver.send("command", ["GET", key]) == "secret"
            assert driver.send("command", ["DEL", key]) == 1
            assert driver.send("command", ["GET", key]) is None


@pytest.mark.parametrize("library", REPLICA_LIBRARIES)
def test_reads_do_not_wait_for_a_stalled_commit(cluster: Cluster, library: str) -> None:
    keys = sorted(f"stalled:{library}{tag}" for tag in HASH_TAGS)
    with start_driver(library, cluster.ports) as driver:
        for key in keys:
            driver.send("command", ["SET", key, key])
        replies: list[str] = []
        with cluster.fail_commits_until(lambda: bool(replies)):
            for tag in HASH_TAGS:
                driver.send("background", ["INCR", f"counter{tag}"])
            replies += driver.send("fetch", *(["GET", key] for key in keys))
        assert replies == keys
        assert sorted(set(driver.send("scan", [f"stalled:{library}*"]))) == keys

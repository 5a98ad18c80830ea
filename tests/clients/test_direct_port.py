"""The direct port serves each library's reads, and its refusal of a write reaches the caller."""

import pytest
import redis

import tierkv
from cluster import Cluster
from driver import LIBRARIES, ClientError, start_driver
from load import HASH_TAGS

REFUSAL = "the direct port refuses writes.* the endpoint at 127.0.0.1:"


@pytest.mark.parametrize("library", LIBRARIES)
def test_reads_follow_writes_on_the_endpoint(cluster: Cluster, library: str) -> None:
    with start_driver(library, cluster.ports) as driver, cluster.connect_client() as writer:
        for key in (library + tag for tag in HASH_TAGS[::2]):
            writer.set(key, "secret")
            assert driver.send("command", ["GET", key]) == "secret"
            assert writer.delete(key)
            assert driver.send("command", ["GET", key]) is None


@pytest.mark.parametrize("library", [*LIBRARIES, "feast"])
def test_no_library_repeats_or_hides_a_refused_write(cluster: Cluster, library: str) -> None:
    command_name = "hset" if library == "feast" else "set"
    unsupported_modes = {"feast": ["pipeline", "multi"], "redis-crate-sync": ["multi"]}
    with start_driver(library, cluster.ports) as driver:
        read_mode, absent_reply = ("fetch", [None]) if library == "feast" else ("command", None)
        for mode in ["command", "pipeline", "multi"]:
            if mode not in unsupported_modes.get(library, []):
                call_count = cluster.count_calls(command_name)
                with pytest.raises(ClientError, match=REFUSAL):
                    driver.send(mode, ["SET", "refused", "value"])
                assert cluster.count_calls(command_name) == call_count + 1, mode
        assert driver.send(read_mode, ["GET", "refused"]) == absent_reply


def test_the_package_writes_but_its_wrapped_client_cannot(cluster: Cluster) -> None:
    with tierkv.Client.from_url(cluster.direct_url) as client:
        assert client.incrby("package") == 1
        with pytest.raises(redis.ResponseError, match=REFUSAL):
            client.redis.incrby("package")
        assert client.redis.get("package") == b"1"

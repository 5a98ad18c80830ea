"""Unmodified libraries that use Lua scripts, on the endpoint, before and after a failover."""

import signal
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path

import limits
import pytest
import redis
from django.conf import settings
from django_redis.cache import RedisCache

from cluster import run_cluster

LIMIT = 30
CALL_COUNT = 24
THREAD_COUNT = 12


def count_successes(function: Callable[[], object]) -> int:
    """Call `function` `CALL_COUNT` times in threads, and count its true results."""
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return sum(executor.map(lambda _: bool(function()), range(CALL_COUNT)))


def check_limit_during_takeover(storage: limits.storage.RedisStorage, key: str) -> None:
    """A call that was sent to the dead owner has an unknown outcome. The endpoint holds the others."""
    limiter, limit = limits.strategies.MovingWindowRateLimiter(storage), 5

    def try_hit(_: int) -> bool | None:
        try:
            return limiter.hit(limits.parse(f"{limit}/hour"), key)
        except redis.ResponseError as error:
            assert str(error).startswith("INDETERMINATE")
            return None

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        results = list(executor.map(try_hit, range(CALL_COUNT)))
    assert results.count(True) <= limit <= results.count(True) + results.count(None)
    assert results.count(None) <= THREAD_COUNT


@contextmanager
def run_node_limiter(url: str, key: str) -> Iterator[Callable[[], int]]:
    """Yield a function that makes `CALL_COUNT` requests, and counts the admitted ones."""
    command = ["node", str(Path(__file__).parent / "drivers/rate_limiter.mjs"), url, str(LIMIT)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as node:

        def count_admitted() -> int:
            assert node.stdin and node.stdout
            print(f"{key}\n" * CALL_COUNT, end="", file=node.stdin, flush=True)
            results = [node.stdout.readline().strip() for _ in range(CALL_COUNT)]
            assert set(results) <= {"admitted", "refused"}
            return results.count("admitted")

        yield count_admitted
    assert node.returncode == 0


def test_limits_locks_and_counters_survive_the_loss_of_their_owner(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, redis.Redis.from_url(cluster.url) as client:
        # Every key has this hash tag. The clients are connected to node 0.
        tags = (f"{{{index}}}" for index in count())
        tag = next(tag for tag in tags if cluster.find_owner_index(tag) == 1)

        storage, rate = limits.storage.RedisStorage(cluster.url), limits.parse(f"{LIMIT}/hour")
        limiters = [
            partial(strategy(storage).hit, rate, tag, name)
            for name, strategy in limits.strategies.STRATEGIES.items()
        ]
        settings.configure()
        cache = RedisCache(cluster.url, {})
        cache.set(tag, 0)
        lock, other_lock = (client.lock(f"{tag}lock", timeout=100) for _ in range(2))
        assert lock.acquire(blocking=False)

        with run_node_limiter(cluster.url, tag) as count_node_requests:

            def check_calls(expected_admitted_count: int, expected_counter: int) -> None:
                assert list(map(count_successes, limiters)) == [expected_admitted_count] * 3
                assert count_node_requests() == expected_admitted_count
                assert count_successes(partial(cache.incr, tag)) == CALL_COUNT
                assert cache.get(tag) == expected_counter
                assert not other_lock.acquire(blocking=False)
                assert lock.extend(100) and lock.reacquire()

            check_calls(CALL_COUNT, CALL_COUNT)
            cluster.stop_node(1, signal.SIGKILL)
            check_limit_during_takeover(storage, tag)
            check_calls(LIMIT - CALL_COUNT, 2 * CALL_COUNT)

        lock.release()
        assert other_lock.acquire(blocking=False)
        client.set(f"{tag}lock", "another token")
        with pytest.raises(redis.exceptions.LockNotOwnedError):
            other_lock.release()

"""Fetches with a deadline, which are hedged over several entry nodes."""

import asyncio
from collections.abc import Sequence
from typing import Any

from redis.exceptions import MaxConnectionsError

from tierkv.entry_connections import NoOtherNodeError
from tierkv.errors import DeadlineExceededError, is_transient
from tierkv.pipeline_pool import PipelinePool, Route
from tierkv.requests import Command

# The share of the remaining time for which a node waits for cold rows. The rest is for the replies.
_SERVER_TIMEOUT_SHARE = 0.6
# A new connection through a load balancer can reach the failed node again.
_MAX_ATTEMPTS = 4
# The token bucket that bounds the load of hedges. The first repeat after a failure needs no token.
_HEDGES_PER_FETCH = 0.1
_MAX_HEDGE_BURST = 100.0


class _Attempt:
    """One copy of a fetch, on one connection."""

    def __init__(self, pool: PipelinePool, request: bytes, reply_count: int, route: Route) -> None:
        self.route = route
        self.start_time = asyncio.get_running_loop().time()
        self.replies: list[Any] = []
        self.error: Exception | None = None
        self.task = asyncio.create_task(self._run_pipeline(pool, request, reply_count))

    def count_final_replies(self) -> int:
        """Count the replies that another attempt would not improve."""
        errors = [reply for reply in self.replies if isinstance(reply, Exception)]
        return len(self.replies) - sum(map(is_transient, errors))

    def can_repeat(self) -> bool:
        return isinstance(self.error, NoOtherNodeError) or (
            self.error is not None and is_transient(self.error)
        )

    async def _run_pipeline(self, pool: PipelinePool, request: bytes, reply_count: int) -> None:
        try:
            await pool.run_pipeline(request, reply_count, self.replies, self.route)
        except Exception as error:
            self.error = error


class Fetcher:
    def __init__(
        self,
        urls: Sequence[str],
        max_concurrent_fetches: int,
        hedge_delay: float,
        options: dict[str, Any],
    ) -> None:
        self._pool = PipelinePool(urls, 2 * max_concurrent_fetches, options)
        self._max_concurrent_fetches = max_concurrent_fetches
        self._hedge_delay = hedge_delay
        self._hedge_tokens = _MAX_HEDGE_BURST
        self._fetch_count = 0
        # An attempt outlives its fetch, because cancelling it would close its connection.
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    async def fetch_replies(self, commands: Sequence[Command], timeout: float) -> list[Any]:
        """Return the replies of one attempt, so that two reads of a key keep their order."""
        deadline = asyncio.get_running_loop().time() + timeout
        request = self._pool.pack_commands(commands)
        if self._fetch_count >= self._max_concurrent_fetches:
            message = f"max_concurrent_fetches ({self._max_concurrent_fetches}) is reached"
            return [MaxConnectionsError(message)] * len(commands)
        self._hedge_tokens = min(self._hedge_tokens + _HEDGES_PER_FETCH, _MAX_HEDGE_BURST)
        self._fetch_count += 1
        try:
            attempt = await self._run_attempts(request, len(commands) + 1, deadline)
        finally:
            self._fetch_count -= 1
        replies = attempt.replies[1:]
        error = attempt.error or DeadlineExceededError(
            f"no reply within the timeout of {timeout} s"
        )
        return replies + [error] * (len(commands) - len(replies))

    async def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._pool.close()

    async def _run_attempts(self, request: bytes, reply_count: int, deadline: float) -> _Attempt:
        """Return the first attempt with `reply_count` final replies, or else the best one."""
        loop = asyncio.get_running_loop()
        attempts = [self._start_attempt(request, reply_count, deadline, Route())]
        running = list(attempts)
        while running and not self._is_closed and (remaining_time := deadline - loop.time()) > 0:
            received_count = sum(len(attempt.replies) for attempt in attempts)
            # The delay grows with the age of the fetch, which bounds its wake-ups.
            delay = max(self._hedge_delay, (loop.time() - attempts[0].start_time) / 2)
            done, _ = await asyncio.wait(
                [attempt.task for attempt in running],
                timeout=min(remaining_time, delay),
                return_when=asyncio.FIRST_COMPLETED,
            )
            if not done:
                # After a stall of this process, replies can already be in a socket's buffer.
                await asyncio.sleep(0)
            finished = [attempt for attempt in running if attempt.task.done()]
            for attempt in finished:
                if attempt.count_final_replies() == reply_count:
                    return attempt
                running.remove(attempt)
            is_silent = not finished and received_count == sum(len(a.replies) for a in attempts)
            if is_silent:
                for attempt in running:
                    self._pool.mark_stalled(attempt.route)
            # Hedges that found every node stalled must not prevent one after those stalls.
            attempt_count = sum(a.route.is_sent for a in attempts) if is_silent else len(attempts)
            if (
                (is_silent or any(attempt.can_repeat() for attempt in finished))
                and attempt_count < _MAX_ATTEMPTS
                and not self._is_closed
                and loop.time() < deadline
                and ((len(attempts) == 1 and not running) or self._take_hedge_token())
            ):
                node_ids = [a.route.connection.node_id for a in running if a.route.connection]
                route = Route(is_hedge=bool(running), excluded_node_ids=node_ids)
                attempts.append(self._start_attempt(request, reply_count, deadline, route))
                running.append(attempts[-1])
        sent = (attempt for attempt in attempts if not isinstance(attempt.error, NoOtherNodeError))
        return max(sent, key=_Attempt.count_final_replies)

    def _take_hedge_token(self) -> bool:
        has_token = self._hedge_tokens >= 1
        self._hedge_tokens -= has_token
        return has_token

    def _start_attempt(
        self, request: bytes, reply_count: int, deadline: float, route: Route
    ) -> _Attempt:
        remaining_time = deadline - asyncio.get_running_loop().time()
        timeout_ms = max(1, round(1000 * remaining_time * _SERVER_TIMEOUT_SHARE))
        header = self._pool.pack_commands([("CLIENT", "READTIMEOUT", timeout_ms)])
        attempt = _Attempt(self._pool, header + request, reply_count, route)
        self._tasks.add(attempt.task)
        attempt.task.add_done_callback(self._tasks.discard)
        return attempt

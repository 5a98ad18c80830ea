"""A client that sends each write with a request ID and repeats it until its outcome is known."""

import hashlib
import time
import uuid
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from typing import Any, TypeVar

from redis import Redis, RedisCluster
from redis.crc import key_slot
from redis.exceptions import (
    AuthenticationError,
    MovedError,
    NoPermissionError,
    RedisClusterException,
)
from redis.typing import EncodableT, KeyT

from tierkv.batch_order import create_order_requests
from tierkv.command_table import list_keys
from tierkv.errors import (
    CLIENT_ERRORS,
    ExpiredRequestIdError,
    IndeterminateError,
    NotErasedError,
    UsedRequestIdError,
    convert_applied_elements,
    get_outcome_error,
    has_error_code,
    is_transient,
)
from tierkv.node_pipelines import ClusterRouter, EndpointRouter, Request
from tierkv.requests import BACKOFF, Command, check_retry_timeout, get_key, resolve_request_id

_Reply = TypeVar("_Reply")
# This many redirects are followed even after `retry_timeout`.
_MIN_REDIRECT_COUNT = 3

# 2026-01-01, which precedes the first release.
_MIN_REQUEST_TIME_MS = 1_767_225_600_000


class Client:
    """Writes exactly once. Read through `redis`, the wrapped client. Safe to share among threads.

    Every write takes an optional `request_id`. Pass one that is stored with the event if the
    application itself can repeat the call, as a queue consumer does after a crash.

    A write raises `IndeterminateError` if its outcome is still unknown after `retry_timeout`
    seconds, `ErasedError` if its key is erased, and redis-py's `ResponseError` if it is invalid.
    With the caller's own `request_id`, a refusal such as `NOSCRIPT` or `NOPERM` leaves the outcome
    unknown, because an earlier call may have run.
    """

    def __init__(self, redis: Redis | RedisCluster, *, retry_timeout: float = 30.0) -> None:
        check_retry_timeout(retry_timeout)
        self.redis = redis
        self.retry_timeout = retry_timeout
        self._router = (
            ClusterRouter(redis) if isinstance(redis, RedisCluster) else EndpointRouter(redis)
        )

    @classmethod
    def from_url(cls, url: str, *, retry_timeout: float = 30.0, **options: Any) -> "Client":
        """Connect to a `redis://` or `rediss://` URL of any port.

        `options` go to `Redis` on the endpoint, and to `RedisCluster` on the other ports.
        """
        # redis-py 7 has no timeout, so it would wait forever for a paused node.
        options = {"socket_timeout": 5.0, "socket_connect_timeout": 2.0, **options}
        try:
            return cls(RedisCluster.from_url(url, **options), retry_timeout=retry_timeout)
        except RedisClusterException as error:
            if "Cluster mode is not enabled" not in str(error):
                raise
        return cls(Redis.from_url(url, **options), retry_timeout=retry_timeout)

    def close(self) -> None:
        self._router.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def execute_once(self, *command: EncodableT, request_id: str | None = None) -> Any:
        """Run one write command and return its reply, without redis-py's conversions."""
        arguments = self._encode_command(command)
        key = list_keys(arguments)[0]
        return self._run_once(
            request_id,
            lambda once_id, _: self._send_commands(key, ("ONCE", key, once_id, *arguments)),
        )

    def execute_transaction(
        self, commands: Sequence[Command], *, request_id: str | None = None
    ) -> list[Any]:
        """Run `commands` atomically and in order. Their keys must share a slot.

        As in Redis, a command that fails does not undo the others; its reply is an exception.
        """
        encoded = [self._encode_command(command) for command in commands]
        keys = [list_keys(arguments)[0] for arguments in encoded]
        if len({key_slot(key) for key in keys}) != 1:
            raise ValueError("commands must be one or more commands whose keys share a slot")

        def send_transaction(once_id: str, _: bool) -> list[Any]:
            once = ("ONCE", keys[0], once_id)
            replies = self._send_commands(keys[0], ("MULTI",), once, *encoded, ("EXEC",))
            return convert_applied_elements(replies)

        return self._run_once(request_id, send_transaction)

    def execute_batch(
        self, commands: Sequence[Command], *, request_id: str | None = None
    ) -> list[Any]:
        """Run independent writes in one pipeline, each exactly once. They can apply in any order.

        The reply of an invalid command is an exception. To resolve an `IndeterminateError`,
        repeat the whole batch with its `request_id`, which must be a UUID. A repeat that lists the
        keys in another order raises `ResponseError`, and changes nothing.
        """
        encoded = [self._encode_command(command) for command in commands]
        keys = [list_keys(arguments)[0] for arguments in encoded]
        all_keys = [key for arguments in encoded for key in set(list_keys(arguments))]
        if len(set(all_keys)) < len(all_keys):
            raise ValueError("commands repeats a key; use execute_transaction for ordered writes")
        batch_id = resolve_request_id(request_id)
        requests: list[Request] = [
            (key, ("ONCE", key, _derive_request_id(batch_id, index), *encoded[index]))
            for index, key in enumerate(keys)
        ]
        if len(keys) > 1:
            self._record_order(keys, batch_id, request_id is not None)
        replies: dict[int, Any] = {}

        def send_unanswered(batch_id: str, is_repeat: bool) -> list[Any]:
            indexes = [index for index in range(len(keys)) if index not in replies]
            results = self._router.send_requests([requests[index] for index in indexes])
            unresolved: list[Exception] = []
            for index, result in zip(indexes, results, strict=True):
                outcome = None
                if isinstance(result, Exception):
                    outcome = get_outcome_error(
                        result, batch_id, is_repeat=is_repeat, is_own_id=request_id is not None
                    )
                if isinstance(outcome, IndeterminateError) or isinstance(
                    result, AuthenticationError
                ):
                    unresolved.append(result)
                else:
                    replies[index] = outcome or result
            if unresolved:
                raise max(unresolved, key=_rank_uncertainty)
            return [replies[index] for index in range(len(keys))]

        return self._run_with_id(batch_id, request_id is not None, send_unanswered)

    def incrby(self, key: KeyT, amount: int = 1, *, request_id: str | None = None) -> int:
        return int(self.execute_once("INCRBY", key, amount, request_id=request_id))

    def hincrby(
        self, key: KeyT, field: EncodableT, amount: int = 1, *, request_id: str | None = None
    ) -> int:
        return int(self.execute_once("HINCRBY", key, field, amount, request_id=request_id))

    def set(
        self, key: KeyT, value: EncodableT, *, ex: int | None = None, request_id: str | None = None
    ) -> None:
        """Set `key`, to expire after `ex` seconds. A late retry never undoes a later delete."""
        expiry = () if ex is None else ("EX", ex)
        self.execute_once("SET", key, value, *expiry, request_id=request_id)

    def hset(
        self, key: KeyT, mapping: Mapping[Any, EncodableT], *, request_id: str | None = None
    ) -> int:
        """Set the fields in `mapping` and return the number of new ones."""
        pairs = chain.from_iterable(mapping.items())
        return int(self.execute_once("HSET", key, *pairs, request_id=request_id))

    def delete(self, key: KeyT, *, request_id: str | None = None) -> bool:
        """Delete `key` and return whether it existed."""
        return bool(self.execute_once("DEL", key, request_id=request_id))

    def erase(self, key: KeyT, *, request_id: str | None = None) -> str:
        """Delete `key` without reading it, and return a receipt for `is_erased`."""
        return self._decode(self.execute_once("ERASE", key, request_id=request_id))

    def is_erased(self, key: KeyT, receipt: str) -> bool:
        """Return whether every version of `key` from before `receipt` is physically gone.

        Raise `NotErasedError` if the key was written again or restored since `receipt`.
        """
        command = self._encode_command(("ERASURE", key, receipt))
        try:
            state = self._retry(lambda: self._send_commands(command[1], command))
        except CLIENT_ERRORS as error:
            if has_error_code(error, ["NOTERASED"]):
                raise NotErasedError(str(error)) from error
            raise
        return self._decode(state) == "complete"

    def _record_order(self, keys: Sequence[bytes], batch_id: str, may_have_run: bool) -> None:
        """Return once `keys` is known to be the only order in which the batch runs."""

        def send_order_request(batch_id: str, _: bool) -> None:
            for key, command in create_order_requests(keys, _derive_request_id(batch_id, -1)):
                # The write of this key is refused too, and the others must run.
                with suppress(NoPermissionError):
                    self._send_commands(key, command)
                    return

        try:
            self._run_with_id(batch_id, may_have_run, send_order_request)
        except UsedRequestIdError as error:
            # The record of the order is erased, and it does not show that any write ran.
            raise ExpiredRequestIdError(batch_id) from error

    def _decode(self, reply: bytes | str) -> str:
        return str(self.redis.get_encoder().decode(reply, force=True))

    def _encode_command(self, command: Command) -> list[bytes]:
        """Return the arguments as bytes, so that an invalid one raises before anything is sent."""
        get_key(command)
        encoder = self.redis.get_encoder()
        return [bytes(encoder.encode(argument)) for argument in command]

    def _send_commands(self, key: bytes, *commands: Command) -> Any:
        """Return the last reply, or raise the first error."""
        replies = self._router.send_requests([(key, command) for command in commands])
        for reply in replies:
            if isinstance(reply, Exception):
                raise reply
        return replies[-1]

    def _retry(self, send: Callable[[], _Reply]) -> _Reply:
        deadline = time.monotonic() + self.retry_timeout
        failure_count = 0
        while True:
            try:
                return send()
            except CLIENT_ERRORS as error:
                remaining_seconds = max(deadline - time.monotonic(), 0)
                is_redirect = isinstance(error, MovedError) and failure_count < _MIN_REDIRECT_COUNT
                if not is_transient(error) or (remaining_seconds == 0 and not is_redirect):
                    raise
            time.sleep(min(BACKOFF.compute(failure_count), remaining_seconds))
            failure_count = min(failure_count + 1, 16)

    def _run_once(self, request_id: str | None, send: Callable[[str, bool], _Reply]) -> _Reply:
        """Call `send` with the request ID, and with whether the call is a repeat."""
        return self._run_with_id(resolve_request_id(request_id), request_id is not None, send)

    def _run_with_id(
        self, once_id: str, may_have_run: bool, send: Callable[[str, bool], _Reply]
    ) -> _Reply:
        self._encode_command(("ONCE", once_id))
        attempt_count = 0

        def send_attempt() -> _Reply:
            nonlocal attempt_count
            attempt_count += 1
            return send(once_id, attempt_count > 1)

        try:
            return self._retry(send_attempt)
        except Exception as error:
            if outcome := get_outcome_error(
                error, once_id, is_repeat=attempt_count > 1, is_own_id=may_have_run
            ):
                raise outcome from error
            raise


def _rank_uncertainty(error: Exception) -> tuple[bool, bool, bool]:
    """Order the errors of a batch, so that the highest one is true of the whole batch."""
    outcome = get_outcome_error(error, "", is_repeat=True)
    return (
        is_transient(error),
        not isinstance(outcome, ExpiredRequestIdError),
        not isinstance(outcome, UsedRequestIdError),
    )


def _derive_request_id(batch_id: str, index: int) -> str:
    """Return an ID for command `index` that keeps the time and version of `batch_id`."""
    try:
        batch_bits = uuid.UUID(batch_id).int
    except ValueError:
        raise ValueError("in a batch, request_id must be a UUID") from None
    digest = hashlib.sha256(f"{batch_bits} {index}".encode()).digest()
    # The low 62 bits of a UUID hold neither its time, its version nor its variant.
    derived_id = uuid.UUID(int=batch_bits ^ (int.from_bytes(digest[:8], "big") >> 2))
    # Such an early time belongs to a hexadecimal digest. Without hyphens, an ID never expires.
    is_digest = "-" not in batch_id and batch_bits >> 80 < _MIN_REQUEST_TIME_MS
    return derived_id.hex if derived_id.version == 7 and is_digest else str(derived_id)

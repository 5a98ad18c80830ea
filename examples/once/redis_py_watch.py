"""A watched transaction of redis-py that applies exactly once."""

import time
from collections.abc import Callable, Sequence
from typing import Any

import redis
from redis.client import Pipeline

from tierkv import Command, IndeterminateError, create_request_id

RETRY_TIMEOUT_SECONDS = 30.0
# redis-py also raises `WatchError` for a lost connection, with another message.
CONFLICT_MESSAGE = "Watched variable changed."
TRANSIENT_CODES = ("INDETERMINATE", "UNAVAILABLE")


def run_watched_transaction(
    client: redis.Redis, key: str, create_commands: Callable[[Pipeline], Sequence[Command]]
) -> list[Any]:
    """Watch `key`, let `create_commands` read it, and return the replies of the commands.

    The name of `client` must start with `tierkv-watch`. After an attempt without an outcome, any
    error is the cause of an `IndeterminateError`.
    """
    deadline, request_id = time.monotonic() + RETRY_TIMEOUT_SECONDS, create_request_id()
    commands: Sequence[Command] | None = None
    is_repeat = False
    while time.monotonic() < deadline:
        try:
            with client.pipeline() as pipeline:
                # Without a watch, the same commands only ask for the outcome of the earlier attempt.
                if commands is None:
                    pipeline.execute_command("WATCH", key)
                    commands = create_commands(pipeline)
                pipeline.multi()
                for command in [("ONCE", key, request_id), *commands]:
                    pipeline.execute_command(*command)
                return list(pipeline.execute()[1:])
        except redis.WatchError as error:
            is_repeat = str(error) != CONFLICT_MESSAGE
            if not is_repeat:
                request_id, commands = create_request_id(), None
        except (redis.ConnectionError, redis.TimeoutError, redis.OutOfMemoryError):
            is_repeat |= commands is not None
        except redis.ResponseError as error:
            # The ID stays, because a delayed copy of the earlier attempt may still arrive.
            if str(error).startswith("NOWATCH"):
                commands = None
            elif not any(code in str(error) for code in TRANSIENT_CODES):
                if is_repeat:
                    raise IndeterminateError(request_id) from error
                raise
            is_repeat = True
        time.sleep(0.05)
    raise IndeterminateError(request_id)

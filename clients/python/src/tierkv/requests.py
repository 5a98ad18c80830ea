"""Commands, request IDs and retry settings, which both clients share."""

import secrets
import time
import uuid
from collections.abc import Sequence
from typing import Any

from redis.backoff import ExponentialWithJitterBackoff
from redis.typing import EncodableT

Command = Sequence[EncodableT]
"""A command name, its first key, and the other arguments."""

BACKOFF = ExponentialWithJitterBackoff(base=0.02, cap=1.0)


def create_request_id() -> str:
    """Return a hyphenated UUIDv7, which the cluster keeps for `request_id_retention`."""
    # The random bits come from the kernel, because forked processes share a library's generator.
    high_bits = (time.time_ns() // 1_000_000) << 16 | 7 << 12 | secrets.randbits(12)
    low_bits = 0b10 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=high_bits << 64 | low_bits))


def resolve_request_id(request_id: str | None) -> str:
    return create_request_id() if request_id is None else request_id


def get_key(command: Command) -> Any:
    if isinstance(command, str | bytes) or len(command) < 2:
        raise ValueError("a command must be a sequence of a name, a key and any other arguments")
    return command[1]


def get_name(command: Command) -> str:
    """Check the form of `command`, and return its name in uppercase."""
    get_key(command)
    name = command[0]
    return (name.decode(errors="replace") if isinstance(name, bytes) else str(name)).upper()


def check_retry_timeout(retry_timeout: float) -> None:
    if not 0 <= retry_timeout < float("inf"):
        raise ValueError(f"retry_timeout must be finite and at least 0, not {retry_timeout}")

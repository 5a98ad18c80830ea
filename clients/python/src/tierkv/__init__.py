"""Exactly-once writes to a tierkv cluster, on top of redis-py."""

from tierkv.client import Client, Command, create_request_id
from tierkv.errors import AlreadyAppliedError, IndeterminateError, NotErasedError

__all__ = [
    "AlreadyAppliedError",
    "Client",
    "Command",
    "IndeterminateError",
    "NotErasedError",
    "create_request_id",
]

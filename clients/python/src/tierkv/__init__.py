"""Exactly-once writes and reads with a deadline for a tierkv cluster, on top of redis-py."""

from tierkv.async_client import AsyncClient
from tierkv.client import Client
from tierkv.errors import (
    AlreadyAppliedError,
    DeadlineExceededError,
    IndeterminateError,
    NotErasedError,
)
from tierkv.requests import Command, create_request_id

__all__ = [
    "AlreadyAppliedError",
    "AsyncClient",
    "Client",
    "Command",
    "DeadlineExceededError",
    "IndeterminateError",
    "NotErasedError",
    "create_request_id",
]

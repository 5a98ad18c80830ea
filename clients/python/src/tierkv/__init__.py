"""Exactly-once writes and reads with a deadline for a tierkv cluster, on top of redis-py."""

from tierkv.async_client import AsyncClient
from tierkv.client import Client
from tierkv.errors import (
    AlreadyAppliedError,
    DeadlineExceededError,
    ErasedError,
    ExpiredRequestIdError,
    IndeterminateError,
    NotErasedError,
    NotSentError,
    UsedRequestIdError,
    WriterFailedError,
)
from tierkv.requests import Command, create_request_id
from tierkv.scripts import Script
from tierkv.writer import Writer

__all__ = [
    "AlreadyAppliedError",
    "AsyncClient",
    "Client",
    "Command",
    "DeadlineExceededError",
    "ErasedError",
    "ExpiredRequestIdError",
    "IndeterminateError",
    "NotErasedError",
    "NotSentError",
    "Script",
    "UsedRequestIdError",
    "Writer",
    "WriterFailedError",
    "create_request_id",
]

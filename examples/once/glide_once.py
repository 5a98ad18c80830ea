"""Exactly-once writes with valkey-glide."""

import random
import re
import time

import glide_sync as glide

from tierkv import IndeterminateError, create_request_id

RETRY_TIMEOUT_SECONDS = 30
# GLIDE raises `RequestError` for its own failures too, so only these replies end the attempts.
FINAL_REPLY = re.compile(
    r"\b(ResponseError|WRONGTYPE|INVALIDOBJ|CrossSlot|ERASED|LOSTDELETES|APPLIED)\b"
)
# A denial depends on the user or the node, so it says nothing about an earlier attempt.
DENIAL = re.compile(
    r"\b(NOPERM|PermissionDenied)\b"
    r"|\bResponseError\W+(Protocol error|internal error|unknown command|invalid forwarded"
    r"|a write of|the direct port)"
)
CONNECTION_LIMIT_REPLY = "max number of clients reached"


def connect(host: str, port: int) -> glide.GlideClusterClient:
    configuration = glide.GlideClusterClientConfiguration(
        [glide.NodeAddress(host, port)],
        # The default, 250 ms, is shorter than a slow commit.
        request_timeout=5000,
        # With the default backoff, a restarted node owns slots before GLIDE reconnects to it.
        reconnect_strategy=glide.BackoffStrategy(num_of_retries=1, factor=10, exponent_base=2),
    )
    return glide.GlideClusterClient.create(configuration)


def execute_once(
    client: glide.GlideClusterClient, command: list[str], request_id: str | None = None
) -> object:
    """Run a write whose second element is its key.

    After `IndeterminateError`, repeat the call with that error's `request_id`. The error `APPLIED`
    means that an earlier attempt ran, and that its reply is not kept.
    """
    request_id = request_id or create_request_id()
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            return client.custom_command(["ONCE", command[1], request_id, *command])
        except glide.RequestError as error:
            if DENIAL.search(str(error)):
                raise IndeterminateError(request_id) from error
            if FINAL_REPLY.search(str(error)) and CONNECTION_LIMIT_REPLY not in str(error):
                raise
            if time.monotonic() > deadline:
                raise IndeterminateError(request_id) from error
        time.sleep(random.uniform(0.05, 0.25))

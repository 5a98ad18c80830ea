"""The package's exceptions, and the classification of those from redis-py."""

from collections.abc import Sequence
from typing import Any

from redis import exceptions


class IndeterminateError(exceptions.RedisError):
    """The write applies fully or not at all. Repeat the call with `request_id` to resolve it."""

    def __init__(self, request_id: str) -> None:
        super().__init__(request_id)
        self.request_id = request_id

    def __str__(self) -> str:
        # A caller's own request ID can be personal data, so the message omits it.
        return "the outcome of the write is unknown; repeat it with this error's request_id"

    def __repr__(self) -> str:
        return f"{type(self).__name__}()"


class NotSentError(IndeterminateError):
    """The write was withheld, because an earlier one failed and must be repeated first.

    `request_id` is that of the withheld write.
    """

    def __str__(self) -> str:
        return "the write was not sent, because an earlier one failed; repeat both in their order"


class WriterFailedError(IndeterminateError):
    """A submitted write failed, so later ones may not have run. Replay with a new writer.

    `request_id` is that of the first failed write, and `__cause__` is its error.
    """

    def __str__(self) -> str:
        return (
            "a submitted write failed; replay all since the last successful flush with a new writer"
        )


class ExpiredRequestIdError(IndeterminateError):
    """This call changed nothing, and the cluster cannot tell whether the same write ran earlier."""

    def __str__(self) -> str:
        return "request_id is too old to be repeated, so the write did not run now; check the data"


class UsedRequestIdError(ExpiredRequestIdError):
    """A write with `request_id` ran earlier. Its arguments are erased, so it can be another one."""


class ErasedError(exceptions.ResponseError):
    """The write stored and deleted nothing, because a key of it was erased within `erase_block`."""


class HandshakeError(exceptions.ResponseError):
    """A node refused the setup of a connection, so it has not seen the request."""


class AlreadyAppliedError(exceptions.RedisError):
    """This write ran earlier. Its reply held stored data, as that of a pop does, and is not kept."""


class NotErasedError(exceptions.ResponseError):
    """The key was written again or restored since the receipt. Waiting does not erase it."""


class DeadlineExceededError(exceptions.TimeoutError):
    """The reply of a read did not arrive within the `timeout` of its fetch."""


CLIENT_ERRORS = (exceptions.RedisError, exceptions.RedisClusterException)
_ACCESS_ERRORS = (
    exceptions.AuthenticationError,
    exceptions.AuthorizationError,
    exceptions.NoPermissionError,
    HandshakeError,
)
# Prefixes of `ERR` replies that depend on the state of a connection or node, not on the write.
_NODE_FAULTS = ("Protocol error", "internal error")
# Prefixes of `ERR` replies that depend on a node's release or settings.
_NODE_LIMITS = ("unknown command", "invalid forwarded request", "a write of", "the direct port")
# The codes of the errors that are the result of the write, also in reply to a repeat.
_FINAL_CODES = ("ERR", "WRONGTYPE", "INVALIDOBJ", "CROSSSLOT", "ERASED", "LOSTDELETES")


def has_error_code(error: BaseException, codes: Sequence[str]) -> bool:
    """Return whether `error` is a reply with one of `codes`, for which redis-py has no class."""
    return isinstance(error, exceptions.ResponseError) and str(error).partition(" ")[0] in codes


def _is_access_error(error: BaseException) -> bool:
    """Return whether `error` depends on the connection's user or name, not on the write."""
    return isinstance(error, _ACCESS_ERRORS) or has_error_code(error, ["NOWATCH"])


def is_transient(error: BaseException) -> bool:
    """Return whether a later attempt of the same request can succeed."""
    if isinstance(error, _ACCESS_ERRORS):
        # A reload of the users ends a changed user's sessions, but a new connection can log in.
        return str(error).startswith("This user was changed")
    if has_error_code(error, ["NOWATCH"]):
        # An undeclared connection gets it once, after any client has lost a watch of the key.
        return "is declared" not in str(error)
    if has_error_code(error, ["INDETERMINATE", "UNAVAILABLE"]) or isinstance(
        error,
        exceptions.ConnectionError
        | exceptions.TimeoutError
        | exceptions.ClusterError
        | exceptions.SlotNotCoveredError
        | exceptions.MovedError
        | exceptions.TryAgainError
        | exceptions.OutOfMemoryError
        # As a transaction's first error, it hides the OOM of an owner of an earlier release.
        | exceptions.ExecAbortError,
    ):
        return True
    # redis-py raises this class both for misuse and, with a cause, when no node is reachable.
    return (
        isinstance(error, exceptions.RedisClusterException)
        and error.__cause__ is not None
        and (isinstance(error.__cause__, OSError) or is_transient(error.__cause__))
    )


def _is_expired_id(error: BaseException) -> bool:
    # The `APPLIED` of 0.2.0 does not say that the request ID was used for the same write.
    return has_error_code(error, ["EXPIREDID", "APPLIED"]) and "held stored data" not in str(error)


def is_unknown(error: BaseException) -> bool:
    """Return whether `error` says that the record of an earlier attempt gave no answer."""
    return (
        has_error_code(error, ["CORRUPT"])
        or _is_expired_id(error)
        or str(error).startswith(_NODE_FAULTS)
    )


def is_write_result(error: BaseException) -> bool:
    """Return whether `error` is the result of a write, so that a repeat with its ID changes nothing."""
    return isinstance(error, exceptions.ResponseError | AlreadyAppliedError) and not (
        _is_access_error(error) or is_transient(error) or is_unknown(error)
    )


def _has_final_code(error: BaseException) -> bool:
    # redis-py moves the codes that it knows from the message to `status_code`.
    code = getattr(error, "status_code", None) or str(error).partition(" ")[0]
    is_final = code in _FINAL_CODES or not code.isupper()
    return is_final and not str(error).startswith(_NODE_LIMITS)


def convert_applied_elements(replies: Sequence[Any]) -> list[Any]:
    """Return the `replies` of a transaction, with `AlreadyAppliedError` for each that was not kept."""
    return [
        AlreadyAppliedError(str(reply)) if has_error_code(reply, ["APPLIED"]) else reply
        for reply in replies
    ]


def get_outcome_error(
    error: Exception, request_id: str, *, is_repeat: bool, is_own_id: bool = False
) -> Exception | None:
    """Return the package's exception for a write whose last attempt got `error`, if it has one.

    `is_repeat` says that an earlier attempt may have reached a node. With `is_own_id` an earlier
    call may have, which matters only for the refusals of a node: any other code is a script's own.
    """
    is_repeat |= is_own_id and (
        _is_access_error(error)
        or isinstance(error, exceptions.NoScriptError)
        or str(error).startswith(_NODE_LIMITS)
    )
    outcome: Exception
    is_denied = _is_access_error(error) and not is_transient(error)
    # An error such as NOSCRIPT is that of this attempt only.
    is_denied |= is_write_result(error) and not _has_final_code(error)
    if _is_expired_id(error):
        has_run = has_error_code(error, ["APPLIED"]) or "already ran" in str(error)
        outcome = (UsedRequestIdError if has_run else ExpiredRequestIdError)(request_id)
    elif has_error_code(error, ["APPLIED"]):
        outcome = AlreadyAppliedError(str(error))
    elif has_error_code(error, ["ERASED"]):
        outcome = ErasedError(str(error))
    elif not is_repeat if is_denied else is_write_result(error):
        return None
    else:
        # Even a refusal such as OOM says nothing about earlier attempts.
        outcome = IndeterminateError(request_id)
    outcome.__cause__ = error
    return outcome

"""The package's exceptions, and the classification of those from redis-py."""

from collections.abc import Sequence

from redis import exceptions


class IndeterminateError(exceptions.RedisError):
    """The write applies fully or not at all. Repeat the call with `request_id` to resolve it."""

    def __init__(self, request_id: str) -> None:
        super().__init__(request_id)
        self.request_id = request_id

    def __str__(self) -> str:
        # A caller's own request ID can be personal data, so the message omits it.
        return "the outcome of the write is unknown; repeat it with this error's request_id"


class AlreadyAppliedError(exceptions.RedisError):
    """The request ID ran once, earlier, and the cluster no longer keeps its reply."""


class NotErasedError(exceptions.ResponseError):
    """The key was written again or restored since the receipt. Waiting does not erase it."""


class DeadlineExceededError(exceptions.TimeoutError):
    """The reply of a read did not arrive within the `timeout` of its fetch."""


CLIENT_ERRORS = (exceptions.RedisError, exceptions.RedisClusterException)


def has_error_code(error: BaseException, codes: Sequence[str]) -> bool:
    """Return whether `error` is a reply with one of `codes`, for which redis-py has no class."""
    return isinstance(error, exceptions.ResponseError) and str(error).partition(" ")[0] in codes


def is_transient(error: BaseException) -> bool:
    """Return whether a later attempt of the same request can succeed."""
    if isinstance(error, exceptions.AuthenticationError | exceptions.AuthorizationError):
        return False
    if type(error) is exceptions.RedisClusterException:
        # redis-py raises this both for misuse and, with a cause, when no node is reachable.
        return error.__cause__ is not None and is_transient(error.__cause__)
    return has_error_code(error, ["INDETERMINATE", "UNAVAILABLE"]) or isinstance(
        error,
        exceptions.ConnectionError
        | exceptions.TimeoutError
        | exceptions.ClusterError
        | exceptions.SlotNotCoveredError
        | exceptions.MovedError
        | exceptions.TryAgainError
        | exceptions.OutOfMemoryError,
    )


def is_unknown(error: BaseException) -> bool:
    """Return whether `error` says that the record of an earlier attempt may be unreadable."""
    return has_error_code(error, ["CORRUPT", "EXPIREDID"])


def get_outcome_error(error: Exception, request_id: str) -> Exception | None:
    """Return the package's exception for a write whose last attempt got `error`, if it has one."""
    outcome: Exception
    if has_error_code(error, ["APPLIED"]):
        outcome = AlreadyAppliedError(str(error))
    elif is_transient(error) or is_unknown(error):
        # Even a refusal such as OOM says nothing about earlier attempts.
        outcome = IndeterminateError(request_id)
    else:
        return None
    outcome.__cause__ = error
    return outcome

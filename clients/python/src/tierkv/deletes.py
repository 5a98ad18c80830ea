"""Recognizes the writes that can delete data."""

import time
from typing import Any

from tierkv.requests import Command, get_name

_NON_DELETING_COMMANDS = {
    *("SETNX", "SETEX", "PSETEX", "MSET", "MSETNX", "SETRANGE", "APPEND", "PERSIST"),
    *("INCR", "INCRBY", "DECR", "DECRBY", "INCRBYFLOAT"),
    *("HSET", "HMSET", "HSETNX", "HINCRBY", "HINCRBYFLOAT", "HPERSIST"),
}
# The option of `SET` that has the unit of each command's time.
_EXPIRY_OPTIONS = {
    **dict.fromkeys(["EXPIRE", "HEXPIRE"], "EX"),
    **dict.fromkeys(["PEXPIRE", "HPEXPIRE"], "PX"),
    **dict.fromkeys(["EXPIREAT", "HEXPIREAT"], "EXAT"),
    **dict.fromkeys(["PEXPIREAT", "HPEXPIREAT"], "PXAT"),
}
_FIRST_OPTION_INDEXES = {"SET": 3, "HSETEX": 2}
# An absolute time within this many seconds can be in the past for the node that runs the write.
_EXPIRY_MARGIN = 60


def _decode_argument(argument: Any) -> str:
    is_binary = isinstance(argument, bytes | bytearray | memoryview)
    return (bytes(argument).decode(errors="replace") if is_binary else str(argument)).upper()


def _may_be_past(option: str, argument: Any) -> bool:
    limit = time.time() + _EXPIRY_MARGIN if option.endswith("AT") else 0
    try:
        return int(_decode_argument(argument)) <= limit * (1000 if option[0] == "P" else 1)
    except ValueError:
        return True


def may_delete(command: Command) -> bool:
    """Return True unless `command` is known to delete no key and no field."""
    name = get_name(command)
    if name in _EXPIRY_OPTIONS:
        return len(command) < 3 or _may_be_past(_EXPIRY_OPTIONS[name], command[2])
    if name not in _FIRST_OPTION_INDEXES:
        return name not in _NON_DELETING_COMMANDS
    for index in range(_FIRST_OPTION_INDEXES[name], len(command) - 1):
        option = _decode_argument(command[index])
        if option == "FIELDS":
            break
        if option in _EXPIRY_OPTIONS.values() and _may_be_past(option, command[index + 1]):
            return True
    return False

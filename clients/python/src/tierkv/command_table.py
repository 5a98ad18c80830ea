"""Which commands are reads, and which arguments of a write are keys."""

from typing import Any

from tierkv.requests import Command, get_name

READ_COMMANDS = {
    *("GET", "MGET", "GETRANGE", "SUBSTR", "STRLEN", "EXISTS", "TYPE", "PREFETCH", "ERASURE"),
    *("HGET", "HMGET", "HGETALL", "HKEYS", "HVALS", "HEXISTS", "HLEN", "HSTRLEN", "HSCAN"),
    *("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "HTTL", "HPTTL", "HEXPIRETIME", "HPEXPIRETIME"),
    *("ZCARD", "ZSCORE", "ZMSCORE", "ZRANK", "ZREVRANK", "ZCOUNT", "ZLEXCOUNT", "ZRANDMEMBER"),
    *("ZRANGE", "ZREVRANGE", "ZRANGEBYSCORE", "ZREVRANGEBYSCORE", "ZRANGEBYLEX", "ZREVRANGEBYLEX"),
    *("ZSCAN", "ZUNION", "ZINTER", "ZDIFF", "ZINTERCARD"),
    *("SCARD", "SISMEMBER", "SMISMEMBER", "SMEMBERS", "SRANDMEMBER"),
    *("SSCAN", "SUNION", "SINTER", "SDIFF", "SINTERCARD"),
    *("LLEN", "LINDEX", "LRANGE", "LPOS", "TOUCH"),
    *("GETBIT", "BITCOUNT", "BITPOS", "BITFIELD_RO", "PFCOUNT", "HRANDFIELD"),
    *("EVAL_RO", "EVALSHA_RO"),
}
SCRIPT_COMMANDS = {"EVAL", "EVALSHA", "EVAL_RO", "EVALSHA_RO"}
_KEY_RANGES = {
    **dict.fromkeys(["DEL", "UNLINK", "ERASE"], slice(1, None)),
    **dict.fromkeys(["SUNIONSTORE", "SINTERSTORE", "SDIFFSTORE", "PFMERGE"], slice(1, None)),
    **dict.fromkeys(["MSET", "MSETNX"], slice(1, None, 2)),
    **dict.fromkeys(["SMOVE", "LMOVE", "RPOPLPUSH", "ZRANGESTORE"], slice(1, 3)),
    **dict.fromkeys(["RENAME", "RENAMENX", "COPY"], slice(1, 3)),
    "BITOP": slice(2, None),
}
# The index of the argument that counts the keys behind it. A key or a script may precede it.
_KEY_COUNT_INDEXES = {"LMPOP": 1, "ZMPOP": 1, "ZUNIONSTORE": 2, "ZINTERSTORE": 2, "ZDIFFSTORE": 2}
_KEY_COUNT_INDEXES |= dict.fromkeys(SCRIPT_COMMANDS, 2)


def list_keys(command: Command) -> list[Any]:
    """Check the form of the write `command`, and return the keys that it changes or reads."""
    name = get_name(command)
    if (index := _KEY_COUNT_INDEXES.get(name)) is None:
        return list(command[_KEY_RANGES.get(name, slice(1, 2))])
    counted_keys = command[index + 1 :]
    if not counted_keys or int(command[index]) < 1:
        raise ValueError(f"{name} needs a key count of at least 1, followed by those keys")
    first_keys = () if name.startswith("EVAL") else command[1:index]
    return [*first_keys, *counted_keys[: int(command[index])]]

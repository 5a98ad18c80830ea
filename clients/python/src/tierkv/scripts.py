"""Lua scripts as commands for both clients."""

from collections.abc import Sequence
from dataclasses import dataclass

from redis.typing import EncodableT, KeyT

from tierkv.requests import Command


@dataclass(frozen=True)
class Script:
    """Each call carries `text`, so the cluster stores no script, and no call gets `NOSCRIPT`.

    Return only numbers from a write: a repeat whose reply held a string raises
    `AlreadyAppliedError`.
    """

    text: str

    def create_write(self, keys: Sequence[KeyT], *arguments: EncodableT) -> Command:
        """Return a command for `execute_once`, `write` or `submit`. `keys` must share a slot."""
        return self._create_command("EVAL", keys, arguments)

    def create_read(self, keys: Sequence[KeyT], *arguments: EncodableT) -> Command:
        """Return a command for `fetch`. Unlike other reads, it waits for queued writes of `keys`."""
        return self._create_command("EVAL_RO", keys, arguments)

    def _create_command(
        self, name: str, keys: Sequence[KeyT], arguments: Sequence[EncodableT]
    ) -> Command:
        if isinstance(keys, str | bytes) or not keys:
            raise ValueError("keys must be a sequence of at least one key")
        return (name, self.text, len(keys), *keys, *arguments)

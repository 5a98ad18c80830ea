"""A RESP2 connection that never resends a command, and returns errors as values."""

import socket
from collections.abc import Iterable, Sequence
from typing import Any

import hiredis

from tools.launcher import HOST

Command = Sequence[str | bytes | int | float]


class ErrorReply(str):
    """An error's whole text, with its code."""


def list_errors(replies: Iterable[object]) -> list[ErrorReply]:
    return [reply for reply in replies if isinstance(reply, ErrorReply)]


class Connection:
    def __init__(self, port: int, timeout: float = 60) -> None:
        self.socket = socket.create_connection((HOST, port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._reader = hiredis.Reader(
            replyError=ErrorReply,  # type: ignore[arg-type]
            encoding="utf-8",
            errors="replace",
            notEnoughData=...,
        )

    def close(self) -> None:
        self.socket.close()

    def send_commands(self, commands: Iterable[Command]) -> None:
        requests = (hiredis.pack_command(tuple(each)) for each in commands)  # type: ignore[arg-type]
        self.socket.sendall(b"".join(requests))

    def read_reply(self) -> Any:
        while (reply := self._reader.gets()) is ...:
            if not (chunk := self.socket.recv(1 << 20)):
                raise ConnectionResetError("the server closed the connection without a reply")
            self._reader.feed(chunk)
        return reply

    def run_pipeline(self, commands: Sequence[Command]) -> list[Any]:
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def run_command(self, *command: str | bytes | int | float) -> Any:
        return self.run_pipeline([command])[0]

    def run_transaction(self, commands: Sequence[Command]) -> Any:
        return self.run_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]

    def run_checked(self, *commands: Command) -> list[Any]:
        """Run a pipeline in which an error is a failure of the test."""
        replies = self.run_pipeline(commands)
        assert not list_errors(replies), list_errors(replies)[:3]
        return replies

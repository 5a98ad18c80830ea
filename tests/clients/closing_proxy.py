"""A TCP relay that closes one connection, and so loses a request or a reply."""

import socket
import socketserver
import threading
from contextlib import suppress
from select import select

from tools.launcher import HOST


class ClosingProxy(socketserver.ThreadingTCPServer):
    """Forwards from `port` to `server_port` until its context ends."""

    daemon_threads = True

    def __init__(self, server_port: int) -> None:
        super().__init__((HOST, 0), socketserver.BaseRequestHandler)
        self.port = self.server_address[1]
        self._server_port = server_port
        self._fault: tuple[bytes, bytes | None] | None = None
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    @property
    def has_pending_fault(self) -> bool:
        return self._fault is not None

    def drop_request(self, command_name: bytes) -> None:
        """Close the connection in place of the next request that has `command_name`."""
        self._fault = command_name, None

    def drop_reply(self, command_name: bytes, reply_prefix: bytes = b":") -> None:
        """Forward that request, and its replies only up to `reply_prefix`."""
        self._fault = command_name, reply_prefix

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        reply_prefix = None
        with suppress(OSError), socket.create_connection((HOST, self._server_port)) as server:
            while data := (source := select([request, server], [], [])[0][0]).recv(65536):
                if source is server:
                    if reply_prefix and reply_prefix in data:
                        self._fault = None
                        return request.sendall(data.partition(reply_prefix)[0])
                    request.sendall(data)
                    continue
                if (fault := self._fault) and b"\n%s\r" % fault[0] in data.upper():
                    reply_prefix = fault[1]
                    if reply_prefix is None:
                        self._fault = None
                        return None
                server.sendall(data)

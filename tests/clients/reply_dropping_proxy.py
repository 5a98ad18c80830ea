"""A TCP relay that loses one reply."""

import socket
import socketserver
import threading
from contextlib import suppress
from select import select

from tools.launcher import HOST


class ReplyDroppingProxy(socketserver.ThreadingTCPServer):
    """Forwards to a node. While `is_armed`, it closes a connection in place of an INCRBY reply."""

    daemon_threads = True

    def __init__(self, node_port: int, is_armed: threading.Event) -> None:
        super().__init__((HOST, 0), socketserver.BaseRequestHandler)
        self._node_port, self._is_armed = node_port, is_armed

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        has_increment = False
        with socket.create_connection((HOST, self._node_port)) as node, suppress(OSError):
            while True:
                source = select([request, node], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is request:
                    has_increment = has_increment or b"INCRBY" in data.upper()
                    node.sendall(data)
                elif has_increment and self._is_armed.is_set() and b":" in data:
                    return self._is_armed.clear()
                else:
                    request.sendall(data)

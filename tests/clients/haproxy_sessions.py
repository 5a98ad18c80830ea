"""Prints, as JSON, what happens to connections through the shipped haproxy settings in each situation.

Usage: unshare --net --map-root-user python haproxy_sessions.py OUTPUT_DIRECTORY
"""

import json
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import redis

from balancer_host import (
    BALANCER_HOST,
    HTTP_PORT,
    NODE_HOSTS,
    PORTS,
    SHIPPED_CONFIG,
    BalancerHost,
    start_loopback,
)
from cluster import Cluster

# `balance roundrobin` gives each node two.
CONNECTION_COUNT = 6
RECONNECT_TIMEOUT_SECONDS = 10
# Longer than the drop of a silent peer, and than three failed health checks.
PAUSE_SECONDS = 8
Connections = dict[str, list[socket.socket]]


def send_ping(connection: socket.socket) -> str:
    try:
        connection.sendall(b"PING\r\n")
        return "answered" if connection.recv(100) == b"+PONG\r\n" else "closed"
    except TimeoutError:
        return "hanging"
    except OSError:
        return "closed"


def open_connections() -> Connections:
    def connect(port: int) -> socket.socket:
        connection = socket.create_connection((BALANCER_HOST, port), RECONNECT_TIMEOUT_SECONDS)
        assert send_ping(connection) == "answered"
        return connection

    return {name: [connect(port) for _ in range(CONNECTION_COUNT)] for name, port in PORTS.items()}


def list_nodes_after_imbalance(port: int) -> list[str]:
    """Close the connections of one node, and return the nodes that the next ones reach."""

    def connect() -> tuple[redis.Redis, str]:
        client = redis.Redis(BALANCER_HOST, port)
        info: Any = client.info("server")
        return client, str(info["tierkv_node_id"])

    clients = [connect() for _ in range(3 * CONNECTION_COUNT)]
    for client, node_id in clients:
        if node_id == clients[0][1]:
            client.close()
    time.sleep(0.5)
    later_clients = [connect() for _ in NODE_HOSTS]
    for client, _ in clients + later_clients:
        client.close()
    return sorted({node_id for _, node_id in later_clients})


def list_outcomes(connections: Connections) -> dict[str, list[str]]:
    with ThreadPoolExecutor(len(PORTS) * CONNECTION_COUNT) as executor:
        results = {name: executor.map(send_ping, each) for name, each in connections.items()}
        return {name: sorted(set(outcomes)) for name, outcomes in results.items()}


def probe_without_kernel_settings(port: int) -> list[str]:
    try:
        return [send_ping(socket.create_connection((BALANCER_HOST, port), 5))]
    except ConnectionResetError:
        return ["closed"]


def read_after_pause(port: int) -> list[str]:
    """The client's window stays closed, as while redis-py sends a long pipeline."""
    connection, value = redis.Connection(host=BALANCER_HOST, port=port), b"x" * (1 << 20)
    connection.send_command("SET", f"large:{port}", value)
    connection.read_response()
    connection.send_packed_command(connection.pack_commands([("GET", f"large:{port}")] * 30))
    time.sleep(PAUSE_SECONDS)
    try:
        assert all(connection.read_response() == value for _ in range(30))
    except redis.ConnectionError:
        return ["closed"]
    return ["answered"]


class ReadinessHandler(BaseHTTPRequestHandler):
    status = 200

    def do_GET(self) -> None:
        self.send_response(self.status)
        self.end_headers()


def main() -> None:
    outcomes = {}
    start_loopback()
    with Cluster(Path(sys.argv[1]), ()) as cluster:
        host = BalancerHost(cluster)
        # This server stands in for the first node's `/readyz`.
        del cluster.node_settings[0]["http_listen"]
        server = HTTPServer((NODE_HOSTS[0], HTTP_PORT), ReadinessHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.start_cluster()
        with host.run_haproxy(SHIPPED_CONFIG):
            outcomes["no_sysctl"] = {
                name: probe_without_kernel_settings(port) for name, port in PORTS.items()
            }
        host.apply_kernel_settings()
        with host.run_haproxy(SHIPPED_CONFIG), ThreadPoolExecutor() as executor:
            outcomes["imbalance"] = {
                name: list_nodes_after_imbalance(port) for name, port in PORTS.items()
            }
            connections = open_connections()
            ReadinessHandler.status = 503
            outcomes["slow_reader"] = dict(
                zip(PORTS, executor.map(read_after_pause, PORTS.values()), strict=True)
            )
            outcomes["draining_node"] = list_outcomes(connections)
            host.drop_packets("ip protocol tcp", host=NODE_HOSTS[0])
            outcomes["lost_machine"] = list_outcomes(connections)
            connections = open_connections()
            cluster.nodes[1].send_signal(signal.SIGSTOP)
            outcomes["frozen_node"] = list_outcomes(connections)
    print(json.dumps(outcomes))


if __name__ == "__main__":
    main()

"""Prints, as JSON, the keys that are restored and the calls that time out in faults behind haproxy.

Usage: unshare --net --map-root-user python haproxy_faults.py OUTPUT_DIRECTORY
"""

import json
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from balancer_host import (
    BALANCER_HOST,
    NODE_HOSTS,
    PORTS,
    SHIPPED_CONFIG,
    BalancerHost,
    start_loopback,
)
from cluster import Cluster
from tools.launcher import wait_until

CONNECTION_COUNT = 45
CLIENT_TIMEOUT_SECONDS = 5
# A closed socket retransmits about 6.4 s after its first attempt.
RETRANSMISSION_WAIT_SECONDS = 4
# The shipped keepalives need 3 s.
KEEPALIVE_WAIT_SECONDS = 5


def create_client(host: str, port: int) -> redis.Redis:
    return redis.Redis(
        host, port, socket_timeout=CLIENT_TIMEOUT_SECONDS, retry=Retry(NoBackoff(), 0)
    )


def have_closed_sockets_finished() -> bool:
    fin_wait_1_state = "04"
    sockets = Path("/proc/net/tcp").read_text().splitlines()
    return all(line.split()[3] != fin_wait_1_state for line in sockets)


def abandon_write(key: str, client: redis.Redis) -> None:
    with suppress(redis.TimeoutError):
        client.set(key, "abandoned")
        raise AssertionError("SET succeeded in the partition")


def count_restored_keys(
    host: BalancerHost, case_name: str, is_close_delayed: bool, has_lost_reply: bool = False
) -> dict[str, int]:
    """Each client times out in a partition, which ends after another client has deleted its key."""
    keys = {
        name: [f"{case_name}:{name}:{index}" for index in range(CONNECTION_COUNT)] for name in PORTS
    }
    clients = {
        key: create_client(BALANCER_HOST, PORTS[name]) for name in PORTS for key in keys[name]
    }
    other_client = create_client(NODE_HOSTS[0], PORTS["endpoint"])

    def sum_replies(command: str, port_name: str, *arguments: str) -> int:
        pipeline = other_client.pipeline(transaction=False)
        for key in keys[port_name]:
            pipeline.execute_command(command, key, *arguments)
        return int(sum(pipeline.execute()))

    assert all(sum_replies("SET", name, "initial") == CONNECTION_COUNT for name in PORTS)
    assert all(client.get(key) == b"initial" for key, client in clients.items())
    reply_matches = ["tcp sport { 10000, 11000 }"] if has_lost_reply else []
    if has_lost_reply:
        host.drop_packets(*reply_matches)
        for client in clients.values():
            connection = client.connection_pool.get_connection()
            connection.send_command("PING")
            client.connection_pool.release(connection)
    host.drop_packets("ip protocol tcp")
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(abandon_write, clients, clients.values()))
    assert all(sum_replies("DEL", name) == CONNECTION_COUNT for name in PORTS)
    if is_close_delayed:
        # A reply that reached the closed socket before the write's retransmission would reset it.
        host.drop_packets("tcp flags fin", *reply_matches)
        time.sleep(RETRANSMISSION_WAIT_SECONDS)
    host.drop_packets()
    wait_until(have_closed_sockets_finished, "the last retransmission")
    # By then each write that has arrived is committed or refused.
    time.sleep(CLIENT_TIMEOUT_SECONDS)
    return {name: sum_replies("EXISTS", name) for name in PORTS}


def does_call_time_out(client: redis.Redis) -> bool:
    try:
        client.ping()
    except redis.TimeoutError:
        return True
    return False


def count_timeouts_after_machine_loss(host: BalancerHost) -> dict[str, int]:
    """Each client is idle while the machine of a node disappears, and then makes one call."""
    clients = {
        name: [create_client(BALANCER_HOST, port) for _ in range(CONNECTION_COUNT)]
        for name, port in PORTS.items()
    }
    assert all(client.ping() for name in PORTS for client in clients[name])
    host.drop_packets("ip protocol tcp", host=NODE_HOSTS[-1])
    time.sleep(KEEPALIVE_WAIT_SECONDS)
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        return {name: sum(executor.map(does_call_time_out, clients[name])) for name in PORTS}


def main() -> None:
    default_config = re.sub(r".*(abortonclose|clitcpka|tcp_retries2).*", "", SHIPPED_CONFIG)
    unguarded_config = re.sub(r".*tcp_retries2.*", "", SHIPPED_CONFIG)
    counts = {}
    start_loopback()
    with Cluster(Path(sys.argv[1]), ()) as cluster:
        host = BalancerHost(cluster)
        cluster.start_cluster()
        with host.run_haproxy(default_config):
            counts["default"] = count_restored_keys(host, "default", False)
            counts["default_with_delayed_close"] = count_restored_keys(host, "delayed", True)
        with host.run_haproxy(unguarded_config):
            counts["lost_reply_without_sysctl"] = count_restored_keys(host, "kernel", True, True)
        host.apply_kernel_settings()
        with host.run_haproxy(SHIPPED_CONFIG):
            counts["shipped_with_delayed_close"] = count_restored_keys(host, "shipped", True)
            counts["shipped_with_lost_reply"] = count_restored_keys(host, "reply", True, True)
            counts["timeouts_after_machine_loss"] = count_timeouts_after_machine_loss(host)
    print(json.dumps(counts))


if __name__ == "__main__":
    main()

"""Prints, as JSON, the keys that are restored and the calls that time out in faults behind haproxy.

Usage: unshare --net --map-root-user python haproxy_faults.py OUTPUT_DIRECTORY
"""

import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from cluster import Cluster
from driver import REPOSITORY
from tools.launcher import wait_until

BALANCER_HOST = "127.0.0.10"
NODE_HOSTS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
PORTS = {"endpoint": 10000, "shard": 11000}
CONNECTION_COUNT = 45
CLIENT_TIMEOUT_SECONDS = 5
# A closed socket retransmits about 6.4 s after its first attempt.
RETRANSMISSION_WAIT_SECONDS = 4
# The shipped keepalives need 3 s.
KEEPALIVE_WAIT_SECONDS = 5


def drop_packets(*matches: str, host: str = BALANCER_HOST) -> None:
    """Replace the packet filter. Each of `matches` is an nft expression."""
    rules = "".join(f"ip daddr {host} {match} drop\n" for match in matches)
    rules += rules.replace("daddr", "saddr")
    chain = f"chain input {{\ntype filter hook input priority 0;\n{rules}}}"
    script = f"flush ruleset\ntable inet faults {{\n{chain}\n}}\n"
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


def create_client(host: str, port: int) -> redis.Redis:
    return redis.Redis(
        host, port, socket_timeout=CLIENT_TIMEOUT_SECONDS, retry=Retry(NoBackoff(), 0)
    )


def is_balancer_ready() -> bool:
    with suppress(redis.ConnectionError):
        return all(create_client(BALANCER_HOST, port).ping() for port in PORTS.values())
    return False


def have_closed_sockets_finished() -> bool:
    fin_wait_1_state = "04"
    sockets = Path("/proc/net/tcp").read_text().splitlines()
    return all(line.split()[3] != fin_wait_1_state for line in sockets)


def abandon_write(key: str, client: redis.Redis) -> None:
    with suppress(redis.TimeoutError):
        client.set(key, "abandoned")
        raise AssertionError("SET succeeded in the partition")


def count_restored_keys(case_name: str, is_close_delayed: bool) -> dict[str, int]:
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
    drop_packets("ip protocol tcp")
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(abandon_write, clients, clients.values()))
    assert all(sum_replies("DEL", name) == CONNECTION_COUNT for name in PORTS)
    if is_close_delayed:
        drop_packets("tcp flags fin")
        time.sleep(RETRANSMISSION_WAIT_SECONDS)
    drop_packets()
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


def count_timeouts_after_machine_loss() -> dict[str, int]:
    """Each client is idle while the machine of a node disappears, and then makes one call."""
    clients = {
        name: [create_client(BALANCER_HOST, port) for _ in range(CONNECTION_COUNT)]
        for name, port in PORTS.items()
    }
    assert all(client.ping() for name in PORTS for client in clients[name])
    drop_packets("ip protocol tcp", host=NODE_HOSTS[-1])
    time.sleep(KEEPALIVE_WAIT_SECONDS)
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        return {name: sum(executor.map(does_call_time_out, clients[name])) for name in PORTS}


def main() -> None:
    assert not subprocess.check_output(["ip", "link", "show", "up"]), (
        "this is not a new network namespace"
    )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    shipped_config = (
        (REPOSITORY / "deploy/haproxy/haproxy.cfg").read_text().replace("10.0.0.", "127.0.0.")
    )
    default_config = re.sub(r"tcp-ut \w+|.*(abortonclose|clitcpka).*", "", shipped_config)
    counts = {}
    with Cluster(Path(sys.argv[1]), ()) as cluster:
        for host, settings in zip(NODE_HOSTS, cluster.node_settings, strict=True):
            settings.update(
                proxy_listen=f"{host}:{PORTS['endpoint']}",
                shard_listen=f"{host}:{PORTS['shard']}",
                shard_advertise=f"{BALANCER_HOST}:{PORTS['shard']}",
                http_listen=f"{host}:9000",
            )
        cluster.start_cluster()
        for case_name, config, is_close_delayed in [
            ("default", default_config, False),
            ("default_with_delayed_close", default_config, True),
            ("shipped_with_delayed_close", shipped_config, True),
        ]:
            config_path = cluster.directory / f"{case_name}.cfg"
            config_path.write_text(config)
            balancer = cluster.spawn("haproxy", ["haproxy", "-db", "-f", config_path])
            wait_until(is_balancer_ready, "the start of haproxy")
            counts[case_name] = count_restored_keys(case_name, is_close_delayed)
            if config == shipped_config:
                counts["timeouts_after_machine_loss"] = count_timeouts_after_machine_loss()
            balancer.kill()
            balancer.wait()
    print(json.dumps(counts))


if __name__ == "__main__":
    main()

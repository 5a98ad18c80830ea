"""haproxy in a network namespace of its own, so that its kernel settings affect no client or node."""

import errno
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster
from driver import REPOSITORY
from tools.launcher import wait_until

CLIENT_HOST = "10.0.0.1"
BALANCER_HOST = "10.0.0.10"
NODE_HOSTS = ["10.0.0.11", "10.0.0.12", "10.0.0.13"]
PORTS = {"endpoint": 10000, "shard": 11000}
HTTP_PORT = 9000
SHIPPED_CONFIG = (REPOSITORY / "deploy/haproxy/haproxy.cfg").read_text()


def is_balancer_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((BALANCER_HOST, PORTS["shard"])) != errno.ECONNREFUSED


class BalancerHost:
    """Call `start_loopback` first. The caller's network namespace gets the addresses of the clients and nodes."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        pid = cluster.spawn("balancer-host", ["unshare", "--net", "sleep", "infinity"]).pid
        path = f"/proc/{pid}/ns/net"
        wait_until(lambda: os.readlink(path) != os.readlink("/proc/self/ns/net"), "unshare")
        self._prefix = ["nsenter", f"--net={path}"]
        commands = [f"link add nodes up type veth peer name balancer netns {pid}"]
        commands += [f"address add {CLIENT_HOST}/24 dev nodes"]
        commands += [f"address add {host}/32 dev lo" for host in NODE_HOSTS]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        script = f"address add {BALANCER_HOST}/24 dev balancer\nlink set balancer up"
        subprocess.run([*self._prefix, "ip", "-batch", "-"], input=script, text=True, check=True)
        for host, settings in zip(NODE_HOSTS, cluster.node_settings, strict=True):
            settings.update(
                proxy_listen=f"{host}:{PORTS['endpoint']}",
                shard_listen=f"{host}:{PORTS['shard']}",
                shard_advertise=f"{BALANCER_HOST}:{PORTS['shard']}",
                http_listen=f"{host}:{HTTP_PORT}",
                allow_unauthenticated="true",
            )

    def apply_kernel_settings(self) -> None:
        path = REPOSITORY / "deploy/haproxy/sysctl.conf"
        subprocess.run([*self._prefix, "/sbin/sysctl", "--quiet", "--load", path], check=True)

    @contextmanager
    def run_haproxy(self, config: str) -> Iterator[None]:
        path = self._cluster.directory / "haproxy.cfg"
        path.write_text(config)
        process = self._cluster.spawn("haproxy", [*self._prefix, "haproxy", "-db", "-f", path])
        wait_until(is_balancer_listening, "the start of haproxy")
        yield
        process.kill()
        process.wait()

    def drop_packets(self, *matches: str, host: str = CLIENT_HOST) -> None:
        """Replace the filter of the packets from and to `host`. Each of `matches` is an nft expression."""
        rules = "".join(f"ip daddr {host} {match} drop\n" for match in matches)
        rules += rules.replace("daddr", "saddr")
        chain = f"chain input {{\ntype filter hook input priority 0;\n{rules}}}"
        script = f"flush ruleset\ntable inet faults {{\n{chain}\n}}\n"
        for prefix in ([], self._prefix):
            subprocess.run([*prefix, "nft", "--file", "-"], input=script, text=True, check=True)


def start_loopback() -> None:
    assert not subprocess.check_output(["ip", "link", "show", "up"]), (
        "this is not a new network namespace"
    )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

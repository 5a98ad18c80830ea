"""Connections whose close comes too late, or is not expected."""

import asyncio
import signal
import subprocess
import time
from contextlib import suppress

import pytest
import redis
import redis.asyncio
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from deployment import BugShown, Deployment, check_promise
from tools.launcher import HOST


@pytest.mark.known_bug("0.3/clients2-3")
def test_known_bug_asyncio_pipeline_stops_at_its_timeout(
    deployment: Deployment, has_trigger: bool
) -> None:
    admin, key = deployment.create_cluster(), "row:20000"

    async def abandon_pipeline() -> None:
        port, retry = deployment.proxy_ports[0], Retry(NoBackoff(), 0)
        client = redis.asyncio.Redis(host=HOST, port=port, socket_timeout=1, retry=retry)
        pipeline = client.pipeline(transaction=False)
        for index in range(100_000 if has_trigger else 100):
            pipeline.set(f"row:{index}" if has_trigger else key, "x" * 1000)
        await client.get(key)
        deployment.nodes[0].send_signal(signal.SIGSTOP)
        with pytest.raises(redis.TimeoutError):
            await pipeline.execute()
        await asyncio.sleep(0.1)
        deployment.nodes[0].send_signal(signal.SIGCONT)
        # The library sends nothing while this call blocks its event loop.
        admin.run_checked(("DEL", key))
        for _ in range(150 if has_trigger else 10):
            await asyncio.sleep(0.2)
            check_promise(admin.run_command("EXISTS", key) == 0, "the deleted key returned")

    asyncio.run(abandon_pipeline())


def test_write_to_an_owner_that_fails_in_an_outage_gets_a_reply(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster(3, 3)
    key, client = deployment.list_tags([2])[0], deployment.connect()
    deployment.retry_commands([("SET", key, 0)])
    deployment.set_store_faults({"fault": "timeout"})
    client.send_commands([("INCR", key)])
    time.sleep(0.3)
    if has_trigger:
        deployment.nodes[2].kill()
    reply = None
    with suppress(ConnectionError):
        reply = client.read_reply()
    check_promise(reply is not None, "the node closed the connection")


def check_slow_link(deployment: Deployment, has_trigger: bool, **settings: str) -> None:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    deployment.create_cluster(2, 2, threads=1, **settings)
    [tag] = deployment.list_tags([1])
    deployment.retry_commands([("SET", f"{tag}large", "x" * 10**6)])
    rules = f"""
        add table ip faults
        add chain ip faults input {{ type filter hook input priority 0; }}
        add rule ip faults input tcp sport {deployment.get_peer_port(1)} \
            limit rate over 100 kbytes/second drop
    """
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)
    reader, writer = deployment.connect(), deployment.connect()
    reader.send_commands([("GET", f"{tag}large" if has_trigger else f"{tag}small")])
    time.sleep(0.2)
    start_time = time.monotonic()
    writer.run_command("SET", f"{tag}small", 1)
    seconds = time.monotonic() - start_time
    check_promise(seconds < 5, f"the write took {seconds:.1f} s")


def test_forwarded_write_is_answered_in_time_on_a_slow_link(
    deployment: Deployment, has_trigger: bool
) -> None:
    """The reply is due after 3.2 s."""
    check_slow_link(deployment, has_trigger, write_timeout="2s")


@pytest.mark.xfail(reason="a busy machine exceeds the 0.2 s margin", raises=BugShown, strict=False)
def test_forwarded_write_is_answered_in_time_on_a_slow_link_with_the_default_timeout(
    deployment: Deployment, has_trigger: bool
) -> None:
    check_slow_link(deployment, has_trigger)

"""Stock clients that resend a write."""

import pytest
import redis

from closing_proxy import ClosingProxy
from deployment import Deployment, check_promise
from tools.launcher import HOST


@pytest.mark.known_bug("K10")
def test_known_bug_increment_whose_reply_is_lost_applies_once(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.create_cluster()
    proxy = deployment.enter_context(ClosingProxy(deployment.proxy_ports[0]))
    if has_trigger:
        proxy.drop_reply(b"INCRBY")
    with redis.Redis(HOST, proxy.port) as client:
        count = client.incrby("counter", 1)
    check_promise(count == 1, f"one call made the counter {count}")

"""A partitioned minority must not advise the operator to forget healthy nodes."""

import time

from deployment import Deployment, check_promise, holds_within


def test_node_that_reaches_only_an_entry_node_advises_no_forget(
    deployment: Deployment, has_trigger: bool
) -> None:
    deployment.enable_firewall()
    deployment.configure_nodes([9], entry_only="true")
    deployment.create_cluster(10, namespace_count=18)
    time.sleep(6)
    minority = [0, 9] if has_trigger else [0]
    majority = [index for index in range(10) if index not in minority]
    deployment.drop_packets(minority, map(deployment.get_peer_port, majority))
    deployment.drop_packets(majority, map(deployment.get_peer_port, minority))
    has_advice = holds_within(lambda: "node forget" in deployment.read_log("node-0"), 12)
    check_promise(not has_advice, "the isolated node advises `node forget`")

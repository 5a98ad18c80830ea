"""Measures convergence, idle cost and failover time for several cluster sizes."""

import binascii
import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks.cluster.deployment import Deployment, create_parser, run_deployment
from tools.launcher import execute_command, wait_until

IDLE_SECONDS = 20
FAILOVER_COUNT = 3


def find_key(slots: dict[str, int]) -> str:
    keys = (f"probe{number}" for number in itertools.count())
    return next(
        key
        for key in keys
        if slots["start"] <= binascii.crc_hqx(key.encode(), 0) % 16384 <= slots["end"]
    )


def measure_idle_cost(deployment: Deployment) -> str:
    statistics = deployment.sum_statistics()
    requests, cpu_seconds, start = (
        deployment.count_store_requests(),
        deployment.measure_cpu_seconds(),
        time.monotonic(),
    )
    time.sleep(IDLE_SECONDS)
    node_seconds = (time.monotonic() - start) * len(deployment.indexes)
    cpu_seconds = deployment.measure_cpu_seconds() - cpu_seconds
    request_count = sum(deployment.count_store_requests().values()) - sum(requests.values())
    message_count = (
        deployment.sum_statistics()["messages_sent_total"] - statistics["messages_sent_total"]
    )
    return (
        f"{100 * cpu_seconds / node_seconds:.2f}% of a core, {message_count / node_seconds:.0f} messages/s, "
        f"{request_count / node_seconds:.1f} store requests/s"
    )


def measure_failover(deployment: Deployment, index: int, signal_number: signal.Signals) -> str:
    """Returns the time from the signal until a write and a read of each of the node's namespaces succeed."""
    failed_port = deployment.ports[index]
    namespaces = deployment.fetch_view(index)["namespaces"]
    keys = [
        find_key(namespace["slots"]) for namespace in namespaces if namespace["state"] == "serving"
    ]
    value = str(time.time_ns())

    def is_served(key: str) -> bool:
        port = deployment.ports[(index + 1) % len(deployment.indexes)]
        try:
            reply = execute_command(port, "SET", key, value)
            while (
                reply.startswith(b"-MOVED")
                and (port := int(reply.rsplit(b":", 1)[1])) != failed_port
            ):
                reply = execute_command(port, "SET", key, value)
            return reply == b"+OK" and execute_command(port, "GET", key) == value.encode()
        except OSError:
            return False

    start = time.monotonic()
    deployment.nodes[index].send_signal(signal_number)
    with ThreadPoolExecutor(len(keys)) as pool:
        list(pool.map(lambda key: wait_until(lambda: is_served(key), "the failover"), keys))
    duration = time.monotonic() - start
    if signal_number == signal.SIGKILL:
        deployment.nodes[index].wait()
        deployment.start_node(index)
    else:
        deployment.nodes[index].send_signal(signal.SIGCONT)
    time.sleep(1)
    deployment.wait_until_converged()
    return f"{duration:.2f}"


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[10, 40, 200])
    options = parser.parse_args()
    for node_count in options.nodes:
        with run_deployment(options, node_count) as deployment:
            start, initial_requests = (
                time.monotonic(),
                sum(deployment.count_store_requests().values()),
            )
            for index in deployment.indexes:
                deployment.start_node(index)
            launch_duration = time.monotonic() - start
            deployment.wait_until_converged()
            duration = time.monotonic() - start
            request_count = sum(deployment.count_store_requests().values()) - initial_requests
            print(
                f"{node_count} nodes: launched in {launch_duration:.1f} s, converged in {duration:.1f} s"
            )
            print(f"  start, a node: {request_count // node_count} store requests")
            time.sleep(5)
            print(f"  idle, a node: {measure_idle_cost(deployment)}")
            indexes = itertools.cycle(deployment.indexes)
            for signal_number in (signal.SIGKILL, signal.SIGSTOP):
                durations = [
                    measure_failover(deployment, next(indexes), signal_number)
                    for _ in range(FAILOVER_COUNT)
                ]
                print(
                    f"  failover after {signal_number.name}: {', '.join(durations)} s", flush=True
                )


if __name__ == "__main__":
    main()

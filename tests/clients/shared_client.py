"""Measures fetches of 50 rows while the application's INCR of the previous payment is unanswered.

Run it like fault_matrix.py. Latencies include the round trip to the driver process.
"""

import statistics
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from driver import GO_DRIVER, Driver, start_driver

PAYMENT_COUNT, WARM_UP_COUNT = 300, 30
PAYMENT_INTERVAL_S = 0.02
FETCH_COMMANDS = [["GET", f"row:{index}"] for index in range(50)]


def measure_fetches(reader: Driver, writer: Driver) -> str:
    latencies_ms = []
    for index in range(WARM_UP_COUNT + PAYMENT_COUNT):
        writer.send("background", ["INCR", f"counter:{index}"])
        time.sleep(PAYMENT_INTERVAL_S)
        start_time = time.monotonic()
        assert reader.send("fetch", *FETCH_COMMANDS) == [key for _, key in FETCH_COMMANDS]
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    percentiles = statistics.quantiles(latencies_ms[WARM_UP_COUNT:], n=100)
    return f"p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms"


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), ()) as cluster:
        cluster.start_cluster()
        with start_driver("redis-py-7", [cluster.balancer_port]) as loader:
            loader.send("pipeline", *(["SET", key, key] for _, key in FETCH_COMMANDS))
        names = ["redis-py-8", "ioredis", "node-redis", "glide"] + ["go-redis"] * GO_DRIVER.exists()
        for name in names:
            # The others take a connection from a pool for each call.
            is_multiplexed = name in ("ioredis", "node-redis", "glide")
            for suffix in ["/standalone", ""]:
                library = name + suffix
                ports = cluster.list_ports(library)
                with start_driver(library, ports) as reader, start_driver(library, ports) as writer:
                    print(f"{library}, one client: {measure_fetches(reader, reader)}", flush=True)
                    if is_multiplexed:
                        print(f"{library}, two clients: {measure_fetches(reader, writer)}")


if __name__ == "__main__":
    main()

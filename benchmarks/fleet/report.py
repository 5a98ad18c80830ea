#!/usr/bin/env python3
"""Prints one line for each period between the events of a run. Run it where the metrics were recorded.

Percentiles of several generators cannot be pooled, so each second has the median generator's.
The first period is the baseline. A period has recovered at the first of 10 consecutive seconds whose
fetch p99 is within --factor of the baseline's, and that average at most 0.5 store reads per 100 fetches.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import Any

from inventory import Inventory

Json = dict[str, Any]
RECOVERY_WINDOW_S = 10
MAX_STORE_READ_PERCENT = 0.5


@dataclass
class Second:
    """The generators' intervals, and for each node its gauges and the increases of its counters."""

    intervals: list[Json] = field(default_factory=list)
    nodes: dict[str, dict[str, float]] = field(default_factory=dict)

    def get_latency_ms(self, percentile: str) -> float:
        return float(median(interval["fetch_latency"][percentile] for interval in self.intervals))


def read_seconds(reports: list[Json], metrics_file: Path) -> dict[int, Second]:
    """Returns the seconds in which every generator ran, by their Unix time."""
    seconds: dict[int, Second] = defaultdict(Second)
    for report in reports:
        # The last interval is incomplete.
        for index, interval in enumerate(report["run"]["intervals"][:-1]):
            seconds[math.ceil(report["run"]["start_unix_s"]) + index].intervals.append(interval)
    previous_samples: dict[str, Json] = {}
    for sample in map(json.loads, metrics_file.read_text().splitlines()):
        earlier, later = previous_samples.get(sample["node"], sample)["metrics"], sample["metrics"]
        if later["server_uptime_seconds"] < earlier["server_uptime_seconds"]:
            earlier = {}
        seconds[sample["unix_s"] - 1].nodes[sample["node"]] = {
            name: value - earlier.get(name, 0) if name.endswith("_total") else value
            for name, value in later.items()
        }
        previous_samples[sample["node"]] = sample
    return {
        unix_s: second
        for unix_s, second in sorted(seconds.items())
        if len(second.intervals) == len(reports)
    }


def sum_field(seconds: list[Second], name: str) -> int:
    return sum(interval[name] for second in seconds for interval in second.intervals)


def sum_metric(seconds: list[Second], name: str) -> float:
    return sum(metrics.get(name, 0) for second in seconds for metrics in second.nodes.values())


def compute_percent_of_fetches(seconds: list[Second], count: float) -> float:
    return round(100 * count / max(1, sum_field(seconds, "fetches")), 2)


def compute_store_read_percent(seconds: list[Second]) -> float:
    return compute_percent_of_fetches(seconds, sum_metric(seconds, "tree_read_fetches_total"))


def compute_command_rates(seconds: list[Second]) -> dict[str, float]:
    samples = defaultdict(list)
    for second in seconds:
        for node, metrics in second.nodes.items():
            samples[node].append(metrics["server_commands_total"])
    return {node: median(values) for node, values in samples.items()}


def compute_added_load_percent(seconds: list[Second], baseline: list[Second]) -> int:
    """Returns the largest increase of a node's command rate, relative to the mean rate."""
    before, after = compute_command_rates(baseline), compute_command_rates(seconds)
    increase = max((rate - before.get(node, rate) for node, rate in after.items()), default=0)
    return round(100 * increase * len(before) / sum(before.values()))


def find_recovery_index(seconds: list[Second], limit_ms: float, limit_percent: float) -> int | None:
    for index in range(len(seconds) - RECOVERY_WINDOW_S + 1):
        window = seconds[index : index + RECOVERY_WINDOW_S]
        is_fast = all(second.get_latency_ms("p99_ms") <= limit_ms for second in window)
        if is_fast and compute_store_read_percent(window) <= limit_percent:
            return index
    return None


def summarize_seconds(seconds: list[Second]) -> Json:
    intervals = [interval for second in seconds for interval in second.intervals]
    slow_count = sum_field(seconds, "fetches") - sum_field(seconds, "fetches_within_50ms")
    errors: Counter[str] = Counter()
    for interval in intervals:
        for kind in ("read", "write"):
            errors.update({f"{kind}:{code}": n for code, n in interval[f"{kind}_errors"].items()})
    return {
        "reads_per_s": sum_field(seconds, "reads") // len(seconds),
        "p50_ms": round(median(second.get_latency_ms("p50_ms") for second in seconds), 1),
        "p99_ms": round(median(second.get_latency_ms("p99_ms") for second in seconds), 1),
        "slowest_ms": round(max(interval["slowest_fetch_ms"] for interval in intervals)),
        "over_50ms_percent": compute_percent_of_fetches(seconds, slow_count),
        "store_read_percent": compute_store_read_percent(seconds),
        "takeovers": round(sum_metric(seconds, "cluster_takeovers_total")),
        "slow_nodes": round(max(sum_metric([second], "cluster_is_slow") for second in seconds)),
        "failed_fetches": sum_field(seconds, "failed_fetches"),
        "errors": ",".join(f"{code}={count}" for code, count in errors.items()) or "-",
    }


def summarize_periods(seconds: dict[int, Second], events: list[Json], factor: float) -> list[Json]:
    starts = [math.floor(event["unix_s"]) for event in events]
    rows: list[Json] = []
    baseline: list[Second] = []
    for event, start, end in zip(events, starts, [*starts[1:], math.inf], strict=True):
        period = [second for unix_s, second in seconds.items() if start <= unix_s < end]
        if not period:
            continue
        baseline = baseline or period
        limit_ms = factor * summarize_seconds(baseline)["p99_ms"]
        rows.append(
            {
                "event": event["name"],
                "start_s": start - min(seconds),
                "p99_recovery_s": find_recovery_index(period, limit_ms, math.inf),
                "recovery_s": find_recovery_index(period, limit_ms, MAX_STORE_READ_PERCENT),
                "added_load_percent": compute_added_load_percent(period, baseline),
                **summarize_seconds(period),
            }
        )
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Inventory.read_file)
    parser.add_argument("run", type=int)
    parser.add_argument("--factor", type=float, default=1.5)
    parser.add_argument(
        "--series", type=int, nargs=3, metavar=("START", "END", "STEP"), help="print these seconds"
    )
    parser.add_argument("--metrics", nargs="*", default=[], help="add their sums to the series")
    options = parser.parse_args()
    inventory = options.inventory
    reports = inventory.download_results(f"{options.run}/generators/")
    if len(reports) != len(inventory.generator_hosts):
        raise SystemExit(f"{len(reports)} of {len(inventory.generator_hosts)} generators reported")
    seconds = read_seconds(reports, Path(inventory.directory) / f"metrics-{options.run}.jsonl")
    if options.series:
        start, end, step = options.series
        rows = []
        for index in range(start, min(end, len(seconds)), step):
            window = list(seconds.values())[index : index + step]
            sums = {name: sum_metric(window, name) / len(window) for name in options.metrics}
            means = {name: f"{value:.4g}" for name, value in sums.items()}
            rows.append({"second": index, **means, **summarize_seconds(window)})
    else:
        events = inventory.download_results(f"{options.run}/events/")
        events.sort(key=lambda event: event["unix_s"])
        rows = summarize_periods(seconds, events, options.factor)
    if not rows:
        raise SystemExit(f"run {options.run} has no such seconds, or no event")
    print(*rows[0])
    for row in rows:
        print(*row.values())
    if wrong_count := sum(report["wrong_answers"] for report in reports):
        raise SystemExit(f"{wrong_count} answers were wrong")


if __name__ == "__main__":
    main()

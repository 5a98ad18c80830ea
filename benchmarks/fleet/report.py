#!/usr/bin/env python3
"""Prints one line for each step of a run of measure.py, and fails if an answer was wrong.

Fetch percentiles are pooled over all generators, and a failed fetch counts as taking the whole timeout.
Errors and wrong answers include the warm-up. Cores and packets are the mean and the highest machine's, per second.
"""

import argparse
import math
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, count, takewhile
from statistics import mean, median

from inventory import Inventory, Json
from measure import STEPS_PER_RUN

SLOW_FETCH_US = 100_000


def group_intervals(results: list[Json]) -> dict[int, list[Json]]:
    """Returns the generators' intervals by the second of the measurement that has their middle."""
    seconds = defaultdict(list)
    for result in results:
        run = result["report"]["run"]
        for interval in run["intervals"]:
            middle_s = run["start_unix_s"] + interval["start_s"] + interval["duration_s"] / 2
            seconds[math.floor(middle_s - result["window"][0])].append(interval)
    return seconds


def pool_histograms(intervals: list[Json]) -> Counter[int]:
    histogram = Counter[int]()
    for interval in intervals:
        histogram.update({int(us): n for us, n in interval.get("fetch_histogram_us", {}).items()})
    return histogram


def compute_quantile_ms(histogram: Counter[int], quantile: float) -> float:
    latencies_us, rank = sorted(histogram), quantile * histogram.total()
    sums = accumulate(histogram[latency_us] for latency_us in latencies_us)
    matches = (us for us, total in zip(latencies_us, sums, strict=True) if total >= rank)
    return round(next(matches, math.nan) / 1000, 1)


def summarize_step(results: list[Json], options: argparse.Namespace) -> Json:
    duration_s, seconds = results[0]["window"][1], group_intervals(results)
    intervals = [interval for second in range(duration_s) for interval in seconds[second]]
    histogram = pool_histograms(intervals)
    errors = Counter[str]()
    for result in results:
        for phase, kind in (("run", "read"), ("run", "write"), ("verify", "read")):
            counts = result["report"][phase][f"{kind}_errors"]
            errors.update({f"{phase}-{kind}:{code}": n for code, n in counts.items()})
    summary = {
        **results[0]["step"],
        "reads_per_s": sum(interval["reads"] for interval in intervals) // duration_s,
        "writes_per_s": sum(interval["writes"] for interval in intervals) // duration_s,
        "p50_ms": compute_quantile_ms(histogram, 0.5),
        "p99_ms": compute_quantile_ms(histogram, 0.99),
        "p999_ms": compute_quantile_ms(histogram, 0.999),
        "slowest_ms": round(max(interval["slowest_fetch_ms"] for interval in intervals)),
        "over_100ms": sum(n for latency_us, n in histogram.items() if latency_us >= SLOW_FETCH_US),
        "median_write_p99_ms": round(
            median(interval["write_latency"]["p99_ms"] for interval in intervals)
        ),
        "failed_fetches": sum(interval["failed_fetches"] for interval in intervals),
        "wrong_answers": sum(result["report"]["wrong_answers"] for result in results),
        "errors": ",".join(f"{code}={n}" for code, n in errors.items()) or "-",
    }
    for name in results[0]["rates"]:
        rates = [result["rates"][name] for result in results]
        digit_count = 0 if name == "packets" else 2
        summary[name] = f"{mean(rates):.{digit_count}f}/{max(rates):.{digit_count}f}"
    for name in options.metrics:
        summary[name] = f"{sum(result['metrics'].get(name, 0) for result in results):.4g}"
    if options.series:
        summary["p99_ms_by_second"] = ",".join(
            f"{compute_quantile_ms(pool_histograms(seconds[second]), 0.99):.0f}"
            for second in range(-2, duration_s)
        )
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inventory", type=Inventory.read_file)
    parser.add_argument("run", type=int)
    parser.add_argument("--series", action="store_true", help="add the p99 of each second, from -2")
    parser.add_argument("--metrics", nargs="+", default=[], help="add their sums over the nodes")
    options = parser.parse_args()
    inventory, rows = options.inventory, []
    prefixes = (f"{run_id}/" for run_id in count(options.run * STEPS_PER_RUN))
    with ThreadPoolExecutor(16) as pool:
        steps = list(
            pool.map(inventory.download_results, takewhile(inventory.list_results, prefixes))
        )
    has_missing_reports = not steps
    for index, results in enumerate(steps):
        results = [result for result in results if result["report"]]
        if len(results) < len(inventory.list_hosts()):
            print(f"step {index}: only {len(results)} generators reported")
            has_missing_reports = True
        if results:
            rows.append(summarize_step(results, options))
    if rows:
        print(*rows[0])
    for row in rows:
        print(*row.values())
    if any(row["wrong_answers"] for row in rows):
        raise SystemExit("some answers were wrong")
    if has_missing_reports:
        raise SystemExit(f"run {options.run} is incomplete")


if __name__ == "__main__":
    main()

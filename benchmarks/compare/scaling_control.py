#!/usr/bin/env python3
"""Separates the server's scaling from the machine's: GET at pipeline 16 on one core, on one server
with eight threads, and on eight servers that share nothing. Needs 32 CPUs.
Usage: scaling_control.py BINARY
"""

import itertools
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from processes import SERVER_CPUS, Build, Deployment, Settings
from suites import describe_rows, load_rows, measure_peak_reads, wait_until_idle


def main() -> None:
    binary, directory = Path(sys.argv[1]).resolve(), Path(tempfile.gettempdir())
    ports = itertools.count(11000)
    settings = Settings(binary, directory, directory, directory, ports, 1, 1, 0, None, [])
    rows = describe_rows(settings, "string", 200_000)
    with ExitStack() as stack:

        def start_server(cpus: list[int]) -> Deployment:
            deployment = stack.enter_context(Deployment(settings))
            build = Build("tierkv", str(binary), [])
            deployment.start_cluster(build, [cpus], 3, "none", threads=len(cpus))
            load_rows(deployment, rows)
            wait_until_idle(deployment)
            return deployment

        def measure_case(deployments: list[Deployment], label: str, **options: int) -> None:
            with ThreadPoolExecutor(len(deployments)) as executor:
                runs = [
                    executor.submit(measure_peak_reads, server, 2, pipeline=16, **options | rows)
                    for server in deployments
                ]
            rate, cpu_rate = (
                sum(run.result()[name] for run in runs) for name in ("k_per_s", "k_per_cpu_s")
            )
            label += f", {options['threads']} generator threads for each server"
            print(f"{label}: {rate:.0f}k/s, {cpu_rate / len(runs):.0f}k per CPU second", flush=True)

        threaded = start_server(SERVER_CPUS)
        separate = [start_server([cpu]) for cpu in SERVER_CPUS]
        for _ in range(3):
            for count in (3, 16):
                measure_case(separate[:1], "1 core", threads=count)
            for count in (8, 16):
                measure_case([threaded], "8 threads", threads=count, read_concurrency=512)
            for count in (2, 16):
                measure_case(separate, "8 servers", threads=count)


if __name__ == "__main__":
    main()

"""Counts the takeovers that a busy CPU causes: the nodes share two cores with spinning processes."""

import time

from benchmarks.cluster.deployment import create_parser, run_deployment
from tools.launcher import pin_command

RUN_SECONDS = 20


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1])
    parser.add_argument("--spinners", type=int, nargs="+", default=[16, 128])
    options = parser.parse_args()
    for spinner_count in options.spinners:
        with run_deployment(options, options.nodes, cpus=options.cores) as deployment:
            deployment.start_all_nodes()
            before = deployment.sum_statistics()
            command = pin_command(["sh", "-c", "while :; do :; done"], options.cores)
            spinners = [deployment.spawn("spinner", command) for _ in range(spinner_count)]
            time.sleep(RUN_SECONDS)
            for spinner in spinners:
                spinner.kill()
            after = deployment.sum_statistics()
            failures, takeovers = (
                after[name] - before[name]
                for name in ("failures_declared_total", "takeovers_total")
            )
            print(
                f"{spinner_count} spinners for {RUN_SECONDS} s: {failures} failures declared, {takeovers} takeovers"
            )


if __name__ == "__main__":
    main()

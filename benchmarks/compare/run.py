"""Compares tierkv with RocksDB, SlateDB and fio, in alternating runs.

Needs Linux, cargo and micromamba, and 32 CPUs for undisturbed figures. See docs/performance.md.
"""

import argparse
import itertools
import os
import shlex
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmarks.compare.processes import Build, Settings
from benchmarks.compare.suites import SUITES

SOURCE_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = SOURCE_DIRECTORY.parents[1]
BINARY = REPOSITORY / "target/release/tierkv"
PACKAGES = ["rocksdb=11.8", "fio=3.41"]


def parse_build(text: str) -> Build:
    label, separator, command = text.partition("=")
    if not separator or not command:
        raise argparse.ArgumentTypeError(f"expected LABEL=BINARY, got {text!r}")
    binary, *flags = shlex.split(command)
    return Build(label, str(Path(binary).resolve()), flags)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--suites", nargs="*", choices=SUITES, default=list(SUITES), help="none only installs")
    add(
        "--build",
        action="append",
        type=parse_build,
        metavar="'LABEL=BINARY [--FLAG=VALUE ...]'",
        help="a tierkv binary and flags of `serve`; repeatable (default: this checkout)",
    )
    add("--no-peers", action="store_true", help="measure only tierkv")
    add("--no-install", action="store_true", help="use the programs of an earlier run")
    add("--repeats", type=int, default=3)
    add("--time-scale", type=float, default=1, help="multiplies every duration")
    add("--size-scale", type=float, default=1, help="multiplies every row count")
    add("--cases", type=int, help="stop each suite after this many results")
    add("--profile", type=Path, help="write a perf profile of the servers in the last run")
    add("--generator", type=Path, default=BINARY, help="runs `bench` and `s3sim`")
    add("--tools-directory", type=Path, default=REPOSITORY / ".tools/compare")
    add("--disk-directory", type=Path, default=tempfile.gettempdir(), help="on the SSD to measure")
    add("--store-directory", type=Path, default="/dev/shm", help="holds the stand-in's objects")
    return parser.parse_args()


def install_programs(tools_directory: Path) -> None:
    prefix = tools_directory / "storage"
    if not prefix.exists():
        command = ["micromamba", "create", "-qy", "-p", str(prefix), "-c", "conda-forge"]
        subprocess.run(command + PACKAGES, check=True)
    build = ["cargo", "build", "--quiet", "--release", "--locked"]
    libraries = tools_directory / "storage/lib"
    environment = os.environ | {
        "CARGO_TARGET_DIR": str(tools_directory / "embedded"),
        "RUSTFLAGS": f"-L {libraries} -C link-arg=-Wl,-rpath,{libraries}",
    }
    subprocess.run(build, cwd=SOURCE_DIRECTORY / "embedded", env=environment, check=True)
    subprocess.run([*build, "-p", "tierkv"], cwd=REPOSITORY, check=True)


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def main() -> None:
    options = parse_options()
    settings = Settings(
        generator=options.generator.resolve(),
        tools_directory=options.tools_directory.resolve(),
        disk_directory=options.disk_directory.resolve(),
        store_directory=options.store_directory.resolve(),
        time_scale=options.time_scale,
        size_scale=options.size_scale,
        profile_path=options.profile,
    )
    if not options.no_install:
        install_programs(settings.tools_directory)
    builds = options.build or [Build("tierkv", str(BINARY), [])]
    samples: dict[tuple[str, str, str], list[float]] = defaultdict(list)
    for suite in options.suites:
        for _ in range(options.repeats):
            results = SUITES[suite](settings, builds, not options.no_peers)
            for case, subject, figures in itertools.islice(results, options.cases):
                fields = (f"{name}={format_number(value)}" for name, value in figures.items())
                print(case, subject, *fields, flush=True)
                for name, value in figures.items():
                    samples[case, subject, name].append(value)
            results.close()
    if options.repeats > 1 and samples:
        print("\n| Case | Subject | Figure | Median | Minimum | Maximum |\n" + "|---" * 6 + "|")
        for names, values in samples.items():
            summary = map(format_number, (statistics.median(values), min(values), max(values)))
            print("|", " | ".join([*names, *summary]), "|")


if __name__ == "__main__":
    main()

"""Times `tierkv import` against pipelined HSET from redis-py, alternately, on a running cluster.

Usage: compare.py TIERKV DIRECT_ADDRESS ENDPOINT_ADDRESS [ROW_COUNT]
"""

import csv
import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet
from redis import Redis

FIELD_COUNT = 16
PIPELINE_ROW_COUNT = 20_000


def write_inputs(directory: Path, row_count: int) -> list[Path]:
    paths = [directory / f"rows.{extension}" for extension in ("csv", "jsonl", "parquet")]
    names = ["key", *(f"feature{index}" for index in range(FIELD_COUNT))]
    with paths[0].open("w", newline="") as csv_file, paths[1].open("w") as json_file:
        writer = csv.writer(csv_file)
        writer.writerow(names)
        for key in range(row_count):
            row = [key, *(random.randrange(1, 10**9) for _ in range(FIELD_COUNT))]
            writer.writerow(row)
            json_file.write(json.dumps(dict(zip(names, row, strict=True))) + "\n")
    pyarrow.parquet.write_table(pyarrow.csv.read_csv(paths[0]), paths[2])
    return paths


def load_with_python(client: Redis, path: Path, prefix: str) -> None:
    pipeline = client.pipeline(transaction=False)
    with path.open(newline="") as file:
        for row_count, row in enumerate(csv.DictReader(file), start=1):
            pipeline.hset(prefix + row.pop("key"), mapping=row)
            if row_count % PIPELINE_ROW_COUNT == 0:
                pipeline.execute()
    pipeline.execute()


def load_with_import(binary: str, address: str, path: Path, prefix: str) -> None:
    command = [binary, "import", path.name, "--address", address, "--key-prefix", prefix]
    subprocess.run(command, check=True, cwd=path.parent, stdout=subprocess.DEVNULL)


def check_rows(client: Redis, path: Path, prefix: str) -> None:
    """Compares every thousandth row with the CSV file."""
    with path.open(newline="") as file:
        for index, row in enumerate(csv.DictReader(file)):
            if index % 1000 == 0 and client.hgetall(prefix + row.pop("key")) != row:
                sys.exit(f"row {index} differs")


def main() -> None:
    binary, address = str(Path(sys.argv[1]).resolve()), sys.argv[2]
    row_count = int(sys.argv[4]) if len(sys.argv) > 4 else 1_000_000
    client = Redis.from_url(f"redis://{sys.argv[3]}", decode_responses=True)
    with tempfile.TemporaryDirectory() as directory:
        paths = write_inputs(Path(directory), row_count)
        loaders: dict[str, Callable[[str], None]] = {
            "redis-py": partial(load_with_python, client, paths[0])
        }
        for path in paths:
            loaders[path.name] = partial(load_with_import, binary, address, path)
        for _ in range(3):
            for name, load in loaders.items():
                prefix, start = f"{random.getrandbits(32):x}:", time.monotonic()
                load(prefix)
                print(f"{name:14}{row_count / (time.monotonic() - start):9.0f} rows/s", flush=True)
                check_rows(client, paths[0], prefix)


if __name__ == "__main__":
    main()

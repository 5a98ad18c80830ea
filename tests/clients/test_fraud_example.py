"""examples/fraud-scoring, run as its instructions say."""

import subprocess
import sys
from pathlib import Path

from cluster import run_cluster
from driver import REPOSITORY
from tools.launcher import HOST

EXPECTED_OUTPUT = """\
card 4, payment 1: approve []
card 4, payment 1: approve []
card 5, payment 1: approve ['abroad']
card 5, payment 2: approve ['abroad']
card 5, payment 3: approve ['abroad']
card 5, payment 4: decline ['abroad', 'high velocity']
card 6, payment 1: decline ['large amount', 'abroad']
card 6: 3 of 10 concurrent PIN attempts admitted
card 5 is deleted; erasure is complete
card 5, payment 1: approve ['no profile']
payments of erased cards that are not recorded: 1
"""


def test_example_scores_and_erases(tmp_path: Path) -> None:
    with run_cluster(tmp_path, flags=["--erasure-deadline=20s", "--gc-grace=1s"]) as cluster:
        arguments = [f"--address={HOST}:{cluster.proxy_ports[0]}", "--erasure-wait=120"]
        command = [sys.executable, str(REPOSITORY / "examples/fraud-scoring/main.py"), *arguments]
        for _ in range(2):
            output = subprocess.check_output(command, text=True)
            assert output[output.index("card 4") :] == EXPECTED_OUTPUT

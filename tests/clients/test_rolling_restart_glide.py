"""A rolling restart under GLIDE. Each node waits about a minute for it to reload the topology."""

import pytest

import restart
from load import Load, Step

STEPS: dict[tuple[str, str], Step] = {
    ("glide", "single"): restart.send_single_commands,
    ("glide", "one-slot"): restart.send_one_slot_pipeline,
    ("glide", "new-slot"): restart.send_new_slot_pipeline,
    ("glide", "cluster-wide"): restart.send_cluster_wide_pipeline,
    ("glide", "multi"): restart.send_transaction,
}


@pytest.fixture(scope="module")
def load(tmp_path_factory: pytest.TempPathFactory) -> Load:
    return restart.restart_under_load(tmp_path_factory.mktemp("restart"), STEPS)


@pytest.mark.parametrize(("library", "workload"), STEPS)
def test_rolling_restart_is_invisible(load: Load, library: str, workload: str) -> None:
    load.check_workload(library, workload)

"""In a commit that adds a step, every part means the same step by -1 and by its time."""

import numpy as np
import pytest
from test_steps import add_diagnostic, new_run

import upwell


@pytest.fixture
def run(store, name):
    run = new_run(store, name, [0])
    add_diagnostic(run)
    return run


def commit_parts(store, together, fill):
    if together:
        key = store.new_key()
        ranks = [store.collective(key=key, rank=rank, ranks=2) for rank in range(2)]
    parts = [ranks[rank].part() if together else store.prepare() for rank in range(2)]
    for rank, making in enumerate(parts):
        with making as part:
            fill(part, rank)
    if not together:
        return store.commit([part.ticket for part in parts])
    with ranks[0], ranks[1]:
        return None


@pytest.mark.parametrize("variable", ["sst", "kelvin"])
@pytest.mark.parametrize("together", [False, True], ids=["tickets", "collective"])
def test_no_part_takes_the_step_before_for_the_last(store, run, together, variable):
    def fill(part, rank):
        if rank in resizing:
            part.resize(run, time={"time": [6]})
        part.write(run[variable], np.s_[-1, rank], 6)

    before, resizing = run[variable][:].tolist(), {0}
    with pytest.raises(upwell.InvalidArgument, match="from the end"):
        commit_parts(store, together, fill)
    resizing = {0, 1}
    commit_parts(store, together, fill)
    assert (run[variable][:1].tolist(), run[variable][1, :2].tolist()) == (before, [6, 6])


def test_the_last_step_of_a_late_variable_is_the_one_that_its_run_gains(store, run):
    with store.transaction() as change:
        for last in ("time", "sst"):
            change.resize(run[last], time=2)
        change.write(run["kelvin"], -1, 6)
    assert run["kelvin"][:, 0].tolist() == [273, 6]


def test_a_resize_gives_a_tickets_step_no_other_time(store, run):
    def commit_with(hour):
        with store.transaction() as change:
            change.add_tickets([part.ticket])
            change.resize(run, time={"time": [hour]})

    with store.prepare() as part:
        for last in ("time", "sst"):
            part.resize(run[last], time=2)
            part.write(run[last], 1, 6)
    with pytest.raises(upwell.InvalidArgument, match="labels"):
        commit_with(12)
    commit_with(6)
    assert run["time"][:].tolist() == [0, 6]

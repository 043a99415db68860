"""In a commit that adds a step, every part means the same step by -1 and by its time."""

import numpy as np
import pytest
from plain_runs import add, add_diagnostic, new_run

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
    failures = []
    for rank in ranks:
        try:
            rank.close()
        except upwell.Error as error:
            failures.append(error)
    if failures:
        assert len(failures) == len(ranks)
        # A rank that hears of it from another gets `Unavailable`.
        raise min(failures, key=lambda error: isinstance(error, upwell.Unavailable))
    return None


IN_BOTH_WAYS = pytest.mark.parametrize("together", [False, True], ids=["tickets", "collective"])


@pytest.mark.parametrize("step", [-1, np.s_[1:2], np.s_[1:]], ids=str)
@pytest.mark.parametrize("variable", ["sst", "kelvin"])
@IN_BOTH_WAYS
def test_no_part_takes_the_step_before_for_the_last(store, run, together, variable, step):
    def fill(part, rank):
        if rank in resizing:
            part.resize(run, time={"time": [6]})
        part.write(run[variable], np.s_[step, rank], 6)

    before, resizing = run[variable][:].tolist(), {0}
    with pytest.raises(upwell.InvalidArgument, match="from the end"):
        commit_parts(store, together, fill)
    resizing = {0, 1}
    commit_parts(store, together, fill)
    assert (run[variable][:1].tolist(), run[variable][1, :2].tolist()) == (before, [6, 6])


@pytest.mark.parametrize("step", [-1, np.s_[1:2]], ids=str)
def test_the_last_step_of_a_late_variable_is_the_one_that_its_run_gains(store, run, step):
    with store.transaction() as change:
        for last in ("time", "sst"):
            change.resize(run[last], time=2)
        change.write(run["kelvin"], step, 6)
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


@pytest.fixture
def restarted(store, name):
    run = new_run(store, name)
    run.unpublish(1)
    return run


@pytest.mark.parametrize("hours", [[6, 12, 18, 24], [3, 9, 15, 21]])
def test_the_last_step_after_a_restart_is_the_one_just_added(store, restarted, hours):
    for step, hour in enumerate(hours, 1):
        with store.transaction() as change:
            change.resize(restarted, time={"time": [hour]})
            change.write(restarted["sst"], -1, 200 + hour)
            change.publish(restarted, step)
    assert restarted["sst"][1:, 0].tolist() == [200 + hour for hour in hours]


@IN_BOTH_WAYS
def test_all_parts_mean_the_added_step_after_a_restart(store, restarted, together):
    def fill(part, rank):
        if rank in resizing:
            part.resize(restarted, time={"time": [hour]})
        part.write(restarted["sst"], np.s_[step, rank - 2], 200 + hour)

    resizing, hour, step = {0}, 6, -1
    with pytest.raises(upwell.InvalidArgument, match="from the end"):
        commit_parts(store, together, fill)
    resizing = {0, 1}
    commit_parts(store, together, fill)
    resizing, hour, step = {0}, 12, 2
    commit_parts(store, together, fill)
    assert restarted["sst"][1:3, 2:].tolist() == [[206, 206], [212, 212]]


def test_a_commit_does_not_miss_the_withdrawn_step_that_its_ticket_takes(store, restarted):
    with store.prepare() as part:
        part.resize(restarted, time={"time": [6]})
    change = store.transaction()
    change.add_tickets([part.ticket])
    with pytest.raises(upwell.InvalidArgument, match="from the end"), change:
        change.write(restarted["sst"], -1, 206)


def test_parts_do_not_halve_two_steps_when_another_client_appends(store, run):
    def fill(part, rank):
        if rank == 1:
            add(run, 6)
        part.write(run["sst"], np.s_[-1, rank], 99)

    with pytest.raises(upwell.InvalidArgument, match="from the end"):
        commit_parts(store, False, fill)
    assert 99 not in run["sst"][:]


@IN_BOTH_WAYS
def test_parts_that_add_a_step_each_commit_in_any_order(store, name, together):
    def fill(part, rank):
        part.resize(series, time=2 - rank)
        part.write(series, 1 - rank, 11 - rank)

    series = store.create_array(name, 0, "i4", dims="time")
    commit_parts(store, together, fill)
    assert series[:].tolist() == [10, 11]


def test_a_ticket_for_a_new_step_spares_the_one_that_another_client_added(store, run):
    with store.prepare() as part:
        part.resize(run["sst"], time=2)
        part.write(run["sst"], 1, 99)
    add(run, 6)
    change = store.transaction()
    change.add_tickets([part.ticket])
    with pytest.raises(upwell.InvalidArgument, match="has been added since"), change:
        change.resize(run, time={"time": [12]})
    assert 99 not in run["sst"][:]


@pytest.mark.parametrize("count", [1, 2])
def test_a_part_for_new_steps_spares_the_one_that_another_client_added(store, run, count):
    def fill(part, rank):
        if rank == 0:
            part.resize(run["sst"], time=1 + count)
            part.write(run["sst"], np.s_[1:, 0], 99)
        else:
            add(run, 6)
            part.resize(run, time={"time": [12, 18][:count]})

    with pytest.raises(upwell.InvalidArgument, match="has been added since"):
        commit_parts(store, False, fill)
    assert 99 not in run["sst"][:]


def test_a_ticket_for_a_variable_that_lags_commits_with_the_next_step(store, run):
    with store.prepare() as part:
        part.resize(run["kelvin"], time=1)
        part.write(run["kelvin"], 0, 99)
    with store.transaction() as change:
        change.add_tickets([part.ticket])
        change.resize(run, time={"time": [6]})
    assert (run["kelvin"][0, 0], run["time"][:].tolist()) == (99, [0, 6])


def test_a_slice_of_a_step_that_is_added_after_its_part_is_not_lost(store, run):
    with store.prepare() as part:
        part.write(run["sst"], np.s_[1:2], np.full((1, 4), 6))
    run.resize(time={"time": [6]})
    with pytest.raises(upwell.InvalidArgument, match="make the parts again"):
        store.commit([part.ticket])


def test_all_variables_have_the_same_last_step_after_a_restart(store, restarted):
    new = restarted.create_array("mld", (4, 4), "f4", dims=("time", "x"))
    with store.transaction() as change:
        change.resize(restarted, time={"time": [6]})
        for array in (restarted["sst"], new):
            change.write(array, -1, 206)
            change.write(array, np.s_[:-1], 200)
    assert restarted["sst"][:2, 0].tolist() == new[:2, 0].tolist() == [200, 206]


def test_tickets_that_were_made_ahead_commit_one_by_one(store, run):
    parts = {step: store.prepare() for step in (1, 2, 3)}
    for step, part in parts.items():
        with part:
            part.resize(run["sst"], time=step + 1)
            part.write(run["sst"], step, step)
    for step, part in parts.items():
        with store.transaction() as change:
            change.add_tickets([part.ticket])
            change.resize(run, time={"time": [step]})
    assert run["sst"][1:, 0].tolist() == run["time"][1:].tolist() == [1, 2, 3]


def test_a_last_block_that_passes_the_end_outlasts_an_append(store, run):
    with store.prepare() as part:
        part.write(run["sst"], np.s_[0:10], np.full((1, 4), 99))
    add(run, 6)
    store.commit([part.ticket])
    assert (run["sst"][:, 0] == 99).tolist() == [True, False]


@IN_BOTH_WAYS
def test_one_part_may_set_the_marker_of_anothers_masked_cells(store, name, together):
    def fill(part, rank):
        if rank == 0:
            part.set_attrs(counts, {"missing_value": -999})
        part.write(counts, np.s_[2 * rank : 2 * rank + 2], np.ma.array([1, 2], mask=[0, 1]))

    counts = store.create_array(name, 4, "i2", fill_value=-999)
    commit_parts(store, together, fill)
    assert counts[:].tolist() == [1, -999] * 2

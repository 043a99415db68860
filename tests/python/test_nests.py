"""A call over a group means the same times in each of its members."""

import contextlib

import numpy as np
import pytest
from test_random_nests import store_hours
from test_steps import add, hours_shown, new_run

import upwell


@pytest.fixture
def run(store, name):
    run = new_run(store, name, [0, 6, 12, 18, 24])
    run.set_members("nest")
    return run


NESTS = {
    "finer": ([*range(0, 26, 2)], [0, 2, 4, 6, 8, 10, 12]),
    "coarser": ([0, 12, 24], [0, 12]),
    "later": ([12, 18, 24], [12]),
    "means": ([3, 9, 15, 21, 27], [3, 9, 15]),
    "means that trail": ([3, 9, 15, 21], [3, 9]),
    "later means": ([15, 21, 27, 33, 39], []),
    "one later step": ([13], []),
}


@pytest.mark.parametrize("kind", NESTS)
def test_a_restart_withdraws_the_hours_after_its_checkpoint(run, kind):
    hours, before = NESTS[kind]
    nest = new_run(run, "nest", hours)
    run.unpublish(3)
    assert (hours_shown(run), hours_shown(nest)) == ([0, 6, 12], before)
    add(nest, *hours[len(before) :])
    assert hours_shown(nest) == hours


@pytest.mark.parametrize("kind", NESTS)
def test_a_drop_by_index_frees_the_same_hours(run, kind):
    hours, before = NESTS[kind]
    nest = new_run(run, "nest", hours)
    run.drop(time=slice(0, 3))
    assert (hours_shown(run), hours_shown(nest)) == ([18, 24], hours[len(before) :])


def test_publishing_a_step_publishes_the_nests_hours_up_to_it(run):
    nest = new_run(run, "nest", range(0, 26, 2))
    run.unpublish(1)
    run.publish(1)
    assert hours_shown(nest) == [0, 2, 4, 6]


def test_times_are_compared_as_dates(run):
    times = np.datetime64("2027-01-06", "s") + np.arange(25) * np.timedelta64(1, "h")
    run.create_array("nest/time", 0, times.dtype, dims="time")
    run.create_array("nest/rain", 0, "f4", dims="time")
    run["nest"].append({"time": times, "rain": np.ones(25)})
    run.unpublish(3)
    assert run["nest"].latest() == 12


def test_an_index_is_refused_for_members_at_different_rates(store, name):
    coupled = store.create_group(name)
    air, sea = new_run(coupled, "air", [0, 6, 12]), new_run(coupled, "sea", [0, 24, 48])
    coupled.set_members("*")
    with pytest.raises(upwell.InvalidArgument, match="each member"):
        coupled.unpublish(2)
    with pytest.raises(upwell.InvalidArgument, match="by date"):
        coupled.drop(time=slice(0, 2))
    assert (hours_shown(air), hours_shown(sea)) == ([0, 6, 12], [0, 24, 48])


def test_members_that_start_one_after_another_go_by_index(store, name):
    lagged = store.create_group(name)
    members = [new_run(lagged, f"m{start}", range(start, start + 18, 6)) for start in (0, 6)]
    lagged.set_members("*")
    lagged.unpublish(2)
    assert [*map(hours_shown, members)] == [[0, 6], [6, 12]]


def test_a_nest_of_one_step_goes_by_time(store, name):
    run = new_run(store, name, [0])
    run.set_members("nest")
    nest = new_run(run, "nest", [3])
    run.drop(time=0)
    assert hours_shown(nest) == [3]
    run.unpublish(1)
    assert hours_shown(nest) == []
    run.publish(0)  # Its first means look the same, and must not hold the run up.
    assert run.latest() == 0


@pytest.mark.parametrize("dtype", ["i8", "timedelta64[m]"])
def test_leads_are_compared_whatever_their_units(run, dtype):
    run["time"].attrs["units"] = "hours"
    units = {"units": "minutes"} if dtype == "i8" else {}
    run.create_array("nest/time", 0, dtype, dims="time", attrs=units)
    run.create_array("nest/rain", 0, "f4", dims="time")
    run["nest"].append({"time": (np.arange(25) * 60).astype(dtype), "rain": np.ones(25)})
    run.unpublish(3)
    assert run["nest"].latest() == 12


def test_an_index_is_refused_for_a_finer_nest_that_counts_from_no_date(run):
    nest = new_run(run, "nest", range(0, 26, 2))
    nest["time"].attrs["units"] = "hours"
    with pytest.raises(upwell.InvalidArgument, match="each member"):
        run.drop(time=3)
    assert nest["sst"].dropped == []


def test_a_slice_counts_the_runs_own_steps(run):
    nest = new_run(run, "nest", [0, 24])
    run.drop(time=slice(3, None))
    assert (hours_shown(run), hours_shown(nest)) == ([0, 6, 12], [0])


def test_members_may_differ_in_their_first_time(store, name):
    members = [new_run(store, f"{name}/m{first}", [first, 6, 12, 18, 24]) for first in (0, 3)]
    store[name].set_members("*")
    store[name].unpublish(3)
    assert [*map(hours_shown, members)] == [[0, 6, 12], [3, 6, 12]]


def test_an_index_is_refused_once_a_member_has_slowed_down(store, name):
    ensemble = store.create_group(name)
    new_run(ensemble, "m0", range(12))
    slower = new_run(ensemble, "m1", [*range(10), 11])
    ensemble.set_members("*")
    with pytest.raises(upwell.InvalidArgument, match="by date"):
        ensemble.drop(time=slice(0, 11))
    ensemble.drop(time=slice(0, 10))
    assert hours_shown(slower) == [11]


@pytest.mark.parametrize("ahead", [0, 3])
def test_means_go_by_index_whichever_has_its_times_ahead(store, run, ahead):
    means = new_run(run, "nest", range(3, 30, 6))
    with_room = means if ahead else run
    with store.transaction() as change:
        for array in (with_room["time"], with_room["sst"]):
            change.resize(array, time=7)
    with_room["time"][5:] = [30 + ahead, 36 + ahead]
    run.unpublish(3)
    run.publish(3)
    assert (run.latest(), hours_shown(means)) == (3, [3, 9, 15, 21])


def test_a_nest_with_two_dates_goes_by_the_one_that_moves_on(run):
    nest, hours = run.create_group("nest"), np.arange(25)
    nest.create_array("time", 0, "i8", dims="time")
    for label in ("issued", "valid"):
        nest.create_array(label, 0, "f8", dims="time", attrs=dict(run["time"].attrs))
    sst = nest.create_array("sst", 0, "f4", dims="time", attrs={"coordinates": "issued valid"})
    nest.append({"time": hours, "valid": hours, "issued": 0 * hours, "sst": hours})
    run.drop(time=3)
    assert sst.dropped == [range(13, 19)]


def test_a_runs_new_time_gives_its_nest_no_step(run):
    nest = new_run(run, "nest", range(0, 28, 2))
    run.resize(time={"time": [30]})
    add(nest, 28, 30)
    run.publish(5)
    assert hours_shown(nest) == nest["time"][:].tolist() == [*range(0, 32, 2)]


@pytest.mark.parametrize("way", ["write", "ticket", "parts"])
def test_a_publish_never_leaves_out_the_hours_that_its_commit_adds(store, run, way):
    nest = new_run(run, "nest", range(0, 20, 2))

    def add_hours(part):
        part.resize(nest["time"], time=13)
        part.resize(nest["sst"], time=13)
        part.write(nest["time"], np.s_[10:13], [20, 22, 24])
        part.write(nest["sst"], np.s_[10:13], [[20], [22], [24]])

    if way == "write":
        with store.transaction() as change:
            add_hours(change)
            change.publish(run, 4)
    else:
        with store.prepare() as part, store.prepare() as publishing:
            add_hours(part)
            publishing.publish(run, 4)
        with pytest.raises(upwell.InvalidArgument, match="part"), store.transaction() as change:
            change.add_tickets([part.ticket])
            change.publish(run, 4) if way == "ticket" else change.add_tickets([publishing.ticket])
    assert hours_shown(nest) == nest["time"][:].tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_a_cycle_with_a_coarser_member_finishes(store, name):
    store.create_group(name).set_cycles("run%n", steps=5)
    run = new_run(store, f"{name}/run1", [0, 6, 12, 18, 24])
    new_run(run, "daily", [24])
    run.set_members("daily")
    assert run.finished


@pytest.mark.parametrize("ahead", [0, 5, 6])
def test_a_runs_second_time_gives_its_nest_no_step(store, name, ahead):
    run, hours = new_run(store, name, [0]), range(7)
    nest = new_run(run, "nest", hours[: 1 + ahead])
    run.set_members("nest")
    run.resize(time={"time": [6]})
    for hour in hours[1 + ahead :]:
        add(nest, hour)
    run.publish(1)
    assert nest["time"][:].tolist() == [*hours] == hours_shown(nest)


def test_a_runs_only_step_stands_for_all_of_a_nests_earlier_means(store, name):
    run = new_run(store, name, [6])
    nest = new_run(run, "nest", [1, 3, 5, 7])
    run.set_members("nest")
    run.unpublish(0)
    run.publish(0)
    assert hours_shown(nest) == [1, 3, 5]


@pytest.mark.parametrize(
    "date", ["2027-01-0{} 00:00:00 0:00", "2027-01-0{}_00:00:00", "2027/01/0{}", "0{}-JAN-2027"]
)
def test_a_drop_never_goes_by_index_for_the_spelling_of_a_date(run, date):
    nest = new_run(run, "nest", [0, 6, 12])
    for group, day in ((run, 1), (nest, 2)):
        group["time"].attrs["units"] = "hours since " + date.format(day)
    refusal = pytest.raises(upwell.InvalidArgument, match="cannot be compared")
    with refusal if "JAN" in date else contextlib.nullcontext():
        run.drop(time=slice(0, 4))
    assert nest["sst"].dropped == []


@pytest.mark.parametrize("given", ["time", "nest/time"])
def test_a_resize_after_a_restart_spares_the_runs_that_it_gives_no_time(run, given):
    nest = new_run(run, "nest", range(0, 30, 6))
    run.unpublish(2)
    run.resize(time={given: [12]})
    run.publish(2)
    assert hours_shown(run) == hours_shown(nest) == [0, 6, 12]


@pytest.mark.parametrize("window", [None, 4])
def test_a_rerun_from_a_new_date_goes_by_its_new_times(store, name, window):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
    add(run, *range(0, 60, 6))
    add(nest, *range(0, 56, 2))
    run.set_members("nest")
    run.retain(window)
    run.unpublish(0)
    for group in (run, nest):
        group["time"].attrs["units"] = "hours since 2027-02-01"
    for hour in range(0, 14, 2):
        cells = {"time": hour, "sst": [hour] * 4}
        if hour % 6:
            nest.append(cells)
        else:
            run.append(
                {path + key: value for path in ("", "nest/") for key, value in cells.items()}
            )
    run.unpublish(last := run.latest())
    assert hours_shown(nest) == [0, 2, 4, 6]
    run.unpublish(last - 2)
    run.publish(last - 2)
    assert hours_shown(nest) == [0]


def begin_rerun(run):
    run.unpublish(0)
    for time in (run["time"], run["nest/time"]):
        time.attrs["units"] = "hours since 2027-02-01"


def test_a_rerun_publishes_the_members_step_that_its_commit_labels(store, run):
    nest = new_run(run, "nest", range(0, 30, 6))
    begin_rerun(run)
    with store.transaction() as change:
        change.resize(run, time={"time": [0], "nest/time": [0]})
        change.write(nest["sst"], 0, 0)
        change.publish(run, 0)
    assert hours_shown(nest) == [0]


def test_a_rerun_leaves_a_coarser_members_later_step_withdrawn(run):
    daily = new_run(run, "nest", [0, 24])
    begin_rerun(run)
    run.append({"time": 0, "sst": [0] * 4, "nest/time": 0, "nest/sst": [0] * 4})
    run.resize(time={"time": [6]})
    run.publish(1)
    assert hours_shown(daily) == [0]


@pytest.mark.parametrize("writes_times", [True, False])
def test_a_rerun_by_index_publishes_its_nest(run, writes_times):
    nest = new_run(run, "nest", range(0, 26, 2))
    begin_rerun(run)
    for time in (run["time"], nest["time"]) if writes_times else ():
        time[:] = time[:]
    for step in range(3):
        run.publish(step)
        assert hours_shown(nest) == [*range(0, 6 * step + 1, 2)]


@pytest.mark.parametrize("steps", [2, 5])
def test_no_mean_is_skipped_for_having_been_one_short(store, name, steps):
    run, hours = new_run(store, name, range(0, 24 * steps, 24)), [*range(12, 24 * steps, 24)]
    means = new_run(run, "nest", hours[:-1])
    run.set_members("nest")
    run.unpublish(0)
    for step in range(steps - 1):
        run.publish(step)
    store_hours(store, means, hours[-1:])
    run.publish(steps - 1)
    assert hours_shown(means) == hours


def test_a_publish_does_not_pass_over_a_slow_member(store, name):
    run = new_run(store, name, ())
    member = new_run(run, "nest", ())
    run.set_members("nest")
    for step in range(3):
        store_hours(store, run, [6 * step])
        with pytest.raises(upwell.OutOfRange, match="nest"):
            run.publish(step)
        store_hours(store, member, [6 * step])
        run.publish(step)
    assert hours_shown(member) == [0, 6, 12]


@pytest.mark.xfail(strict=True, raises=upwell.OutOfRange, reason="it looks like a slow member")
@pytest.mark.parametrize("hours", [[], [0]])
def test_a_run_publishes_before_a_later_or_coarser_nest_shows_its_pace(run, hours):
    new_run(run, "nest", hours)
    run.publish(len(hours))


def test_means_between_the_states_are_published_with_the_state_that_ends_them(run):
    means = new_run(run, "nest", [3, 9, 15, 21])
    run.unpublish(0)
    for step in range(5):
        run.publish(step)
        assert hours_shown(means) == [3, 9, 15, 21][:step]


@pytest.mark.parametrize("in_one_commit", [False, True])
@pytest.mark.parametrize("lag", [0, 1])
def test_a_mean_whose_time_is_stored_ahead_waits_for_its_cells(store, name, lag, in_one_commit):
    run, hours = new_run(store, name, ()), [3, 9, 15, 21]
    means = new_run(run, "nest", ())
    run.set_members("nest")
    run.resize(time={"time": [0, 6, 12, 18], "nest/time": hours})

    def compute(step):
        cells = [(run["sst"], step, 6 * step), (means["sst"], step - lag, 6 * (step - lag) + 3)]
        with store.transaction() as change:
            for array, at, hour in cells[: 1 + (step >= lag)]:
                change.write(array, at, hour)
            if in_one_commit:
                change.publish(run, step)
        if not in_one_commit:
            run.publish(step)
        assert hours_shown(means) == hours[: step + 1 - lag]

    for step in range(4):
        compute(step)
    run.unpublish(2)
    assert hours_shown(means) == hours[: 2 - lag]
    compute(2)


def test_a_mean_whose_time_alone_is_stored_ahead_is_not_published_early(store, name):
    run, means = new_run(store, name, []), new_run(store, f"{name}/means", [])
    run.set_members("means")
    means.resize(time={"time": [12, 36, 60]})
    run.resize(time={"time": [0]})
    run["sst"][0] = 0
    run.publish(0)
    assert hours_shown(means) == []


@pytest.mark.parametrize("in_one_commit", [False, True])
@pytest.mark.parametrize(
    ("hours", "again", "shown"),
    [
        ([3, 9, 15, 21, 27], [], [3, 9]),
        ([0, 6, 12, 18, 24], [], [0, 6]),
        ([0, 6, 12, 18, 24], [2], [0, 6, 12]),
        ([*range(0, 27, 3)], [4], [0, 3, 6, 12]),
    ],
)
def test_a_rerun_publishes_none_of_a_members_old_steps(
    store, run, hours, again, shown, in_one_commit
):
    nest = new_run(run, "nest", hours)
    run.unpublish(2)
    with store.transaction() as change:
        change.write(run["sst"], 2, 12)
        for step in again:
            change.write(nest["sst"], step, hours[step])
        if in_one_commit:
            change.publish(run, 2)
    if not in_one_commit:
        run.publish(2)
    assert (hours_shown(run), hours_shown(nest)) == ([0, 6, 12], shown)

"""Retention belongs to a group: what its window covers, and which children are its cycles."""

import numpy as np
import pytest


def new_run(parent, name, *hours, since="2027-01-01"):
    run = parent.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": f"hours since {since}"})
    run.create_array("sst", (0, 2), "f4", dims=("time", "x"))
    for hour in hours:
        run.append({"time": hour, "sst": [hour, hour]})
    return run


@pytest.fixture
def top(store, name):
    return store.create_group(name)


def test_a_window_covers_the_variables_that_join_later(top):
    run = new_run(top, "run", 0)
    run.retain(2)
    made = run.create_array("made", (1, 2), "f4", dims=("time", "x"))
    moved = top.create_array("elsewhere/moved", (1, 2), "f4", dims=("time", "x"))
    top.rename("elsewhere/moved", "run/inner/moved")
    bounds = run.create_array("edges", (1, 2), "i8", dims=("time", "side"))
    run["time"].attrs["bounds"] = "edges"
    mask = run.create_array("mask", (2, 2), "i1", dims=("x", "y"))
    normals = run.create_array("normals/sst", (12, 2), "f4", dims=("time", "x"))
    for hour in range(1, 5):
        cells = dict.fromkeys(["sst", "made", "inner/moved", "edges"], np.full(2, hour))
        run.append({"time": hour} | cells)
    assert run["sst"].dropped == made.dropped == moved.dropped == [range(3)]
    for spared in (run["time"], bounds, mask, normals):
        assert (spared.dropped, spared.retained_steps) == ([], None)
    run.retain(None)
    assert run.create_array("last", (5, 2), "f4", dims=("time", "x")).retained_steps is None


def test_a_window_covers_a_member_from_when_it_is_shown_until_it_leaves(top):
    first = new_run(top, "ensemble/a", 0, 1)
    top["ensemble"].retain(2)
    second = new_run(top, "ensemble/.b", 0, 1, 2)
    assert second["sst"].retained_steps is None
    top.rename("ensemble/.b", "ensemble/b")
    top.rename("ensemble", "renamed")
    first.append({"time": 2, "sst": [2, 2]})
    assert first["sst"].dropped == second["sst"].dropped == [range(1)]
    top.rename("renamed/b", "aside")
    for run in (first, second):
        run.append({"time": 3, "sst": [3, 3]})
    assert (first["sst"].dropped, second["sst"].dropped) == ([range(2)], [range(1)])


def test_a_member_that_keeps_all_keeps_its_later_variables(top):
    members = [new_run(top, name, 0) for name in "ab"]
    top.retain(2)
    members[1].retain(None)
    added = [run.create_array("w", (1, 2), "f4", dims=("time", "x")) for run in members]
    assert [array.retained_steps for array in added] == [2, None]


def test_ending_a_window_ends_it_along_any_dimension(top):
    new_run(top, "run", 0)
    spread = top.create_array("spread", (4, 2), "f4", dims=("member", "x"))
    top.retain(2, dim="member")
    top.retain(None)
    assert spread.retained_steps is None


NAMES = {  # Oldest first.
    "hour_first": ["18z_20270105", "12z_20270106", "00z_20270107"],
    "year_last": ["30-12-2026", "31-12-2026", "01-01-2027"],
    "shorter": ["2027010512", "2027010600", "20270107"],
    "wrapping": ["run98", "run99", "run00"],
    "misleading": ["2027-03-01", "2027-02-01", "2027-01-01"],
}


@pytest.mark.parametrize("names", NAMES.values(), ids=NAMES)
@pytest.mark.parametrize("retain_first", [False, True])
def test_cycles_are_ordered_by_their_dates(top, names, retain_first):
    if retain_first:
        top.retain_cycles(2)
    for day, name in enumerate(names):
        new_run(top, name, 24 * day, 24 * day + 6)
    if not retain_first:
        top.retain_cycles(2)
    assert set(top) == set(names[1:])


def test_cycles_without_times_of_their_own_go_by_the_dates_in_their_names(top):
    top.retain_cycles(2)
    for name in ("gfs.20270105.t18z", "gfs.20270106.t00z", "gfs.20270106.t06z"):
        top.create_array(f"{name}/sst", (0, 2), "f4", dims=("lead", "x")).append([1, 2])
    assert set(top) == {"gfs.20270106.t00z", "gfs.20270106.t06z"}


@pytest.mark.parametrize("pattern", ["mem{:03}", "20270101_{:02}", "2027-01-01_m{}"])
def test_children_with_the_same_dates_are_not_cycles(top, pattern):
    top.retain_cycles(1)
    for number in range(3):
        new_run(top, pattern.format(number), 0, 6)
    with pytest.raises(ValueError, match="same dates"):
        top.retain_cycles(1)
    assert len(set(top)) == 3


@pytest.mark.parametrize("dated", [False, True])
def test_variables_are_not_cycles(top, dated):
    if dated:
        attrs = {"units": "days since 2027-01-01"}
        top.create_array("time", 1, "i8", dims="time", attrs=attrs)[:] = 3
    for name in ("u10", "u100"):
        top.create_array(name, (1, 2), "f4", dims=("time", "x")).publish(0)
    with pytest.raises(ValueError, match="nothing was freed"):
        top.retain_cycles(1)
    assert {"u10", "u100"} <= set(top)


def test_a_cycle_that_has_only_its_times_neither_counts_nor_goes(top):
    top.retain_cycles(1)
    new_run(top, "run1", 24)
    new_run(top, "run2").resize(time={"time": [48]})
    waiting = top.create_group("run4")
    attrs = {"units": "hours since 2027-01-01"}
    waiting.create_array("time", 4, "i8", dims="time", attrs=attrs)  # All zero so far.
    waiting.create_array("sst", (4, 2), "f4", dims=("time", "x"))
    assert set(top) == {"run1", "run2", "run4"}
    new_run(top, "run3", 72)
    assert set(top) == {"run2", "run3", "run4"}


@pytest.mark.parametrize("how", ["ticket", "collective"])
def test_any_kind_of_commit_begins_a_cycle(store, top, how):
    top.retain_cycles(1)
    new_run(top, "run1", 0)
    run = new_run(top, "run2")
    run.resize(time={"time": [24]})
    if how == "ticket":
        with store.prepare() as part:
            part.write(run["sst"], 0, 1)
            part.publish(run, 0)
        store.commit([part.ticket])
    else:
        ranks = [store.collective(key=top.name, rank=rank, ranks=2) for rank in range(2)]
        for rank, steps in enumerate(ranks):
            with steps.part() as part:
                part.write(run["sst"], (0, rank), 1)
                if rank:
                    part.publish(run, 0)
        for steps in ranks:
            steps.wait()
    assert set(top) == {"run2"}


def test_cycles_that_never_publish_expire_when_asked(top):
    for day in (3, 1, 2):
        run = new_run(top, f"run{9 - day}")
        run.resize(time={"time": [24 * day, 24 * day + 6]})
    top.retain_cycles(2)
    assert set(top) == {"run6", "run7"}


def test_a_grid_is_not_a_cycles_first_step(top):
    new_run(top, "2027-01-05", 0, 6)
    top.retain_cycles(1)
    top.create_array("2027-01-06/mask", (3, 4), "f4", dims=("y", "x")).publish(0)
    top.retain_cycles(1)
    assert set(top) == {"2027-01-05", "2027-01-06"}


def test_a_climatology_does_not_date_a_cycle_whose_forecast_has_yet_to_begin(top):
    for day, hours in ((4, [96]), (5, [120]), (6, [])):
        new_run(top, f"run{day}/climatology", 0, 6, since="2000-01-01")
        new_run(top, f"run{day}/ocean", *hours)
    top.retain_cycles(1)
    assert set(top) == {"run5", "run6"}


def test_times_that_are_still_fill_do_not_date_a_cycle(top):
    new_run(top, "2027-01-05", 96, 102)
    today = top.create_group("2027-01-06")
    time = today.create_array("time", 2, "i8", dims="time")
    time.attrs["units"] = "hours since 2027-01-01"
    today.create_array("sst", (2, 2), "f4", dims=("time", "x"))
    today.publish(0)
    top.retain_cycles(1)
    assert set(top) == {"2027-01-06"}

"""Retention belongs to a group: what its window covers, and which children are its cycles."""

import numpy as np
import pytest
import xarray as xr

import upwell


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
    run.create_array("normals/time", 12, "i8", dims="time")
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
    top["ensemble"].set_members("*")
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
    top.set_members("a", "b")
    top.retain(2)
    members[1].retain(None)
    added = [run.create_array("w", (1, 2), "f4", dims=("time", "x")) for run in members]
    assert [array.retained_steps for array in added] == [2, None]


def test_ending_a_window_ends_it_along_any_dimension(top):
    top.create_array("sst", (1, 2), "f4", dims=("time", "x"))
    spread = top.create_array("spread", (4, 2), "f4", dims=("member", "x"))
    top.retain(2, dim="member")
    top.retain(None)
    assert spread.retained_steps is None


@pytest.mark.parametrize("own_first", [False, True])
@pytest.mark.parametrize("own", [None, 4])
def test_a_variables_own_window_overrides_its_groups_and_passes_to_its_copy(
    store, name, tmp_path, own, own_first
):
    def add(hour, dtype="int16", value=1):
        data = {"sst": ("time", [1.0]), "gauge": ("time", np.full(1, value, dtype))}
        xr.Dataset(data, {"time": [hour]}).to_netcdf(tmp_path / f"{hour}.nc")
        return upwell.import_files(tmp_path / f"{hour}.nc", store, name, append=True, workers=1)

    run = add(0)
    calls = [lambda: run.retain(2), lambda: run["gauge"].retain(own)]
    for call in calls[:: -1 if own_first else 1]:
        call()
    for hour in range(1, 4):
        add(hour)
    add(4, "int32", 100_000)  # The stored type cannot hold it, so the variable is copied.
    assert (run["gauge"].dtype, run["gauge"].retained_steps) == ("int32", own)
    assert (run["sst"].dropped, run["gauge"].dropped) == ([range(3)], [range(1)] if own else [])


def test_a_copy_of_a_variable_stays_under_its_groups_window(store, name, tmp_path):
    def add(hour, dtype):
        data = xr.Dataset({"gauge": ("time", np.full(1, np.iinfo(dtype).max - 1, dtype))})
        data.assign_coords(time=[hour]).to_netcdf(tmp_path / f"{hour}.nc")
        return upwell.import_files(tmp_path / f"{hour}.nc", store, name, append=True, workers=1)

    run = add(0, "int16")
    run.retain(2)
    add(1, "int32")
    add(2, "int32")
    run.retain(None)
    add(3, "int32")
    assert run["gauge"].dropped == [range(1)]


NAMES = {  # Oldest first.
    "%Hz_%Y%m%d": ["18z_20270105", "12z_20270106", "00z_20270107"],
    "%d-%m-%Y": ["30-12-2026", "31-12-2026", "01-01-2027"],
    "gfs.%Y%m%d.t%Hz": ["gfs.20270105.t18z", "gfs.20270106.t00z", "gfs.20270106.t06z"],
    "%Y.%j": ["2026.364", "2026.365", "2027.001"],
    "run%n": ["run9", "run10", "run100"],
}


@pytest.mark.parametrize("form", NAMES)
@pytest.mark.parametrize("retain_first", [False, True])
@pytest.mark.parametrize("hours_apart", [24, 0, -24])
def test_cycles_are_ordered_by_their_names_alone(top, form, retain_first, hours_apart):
    top.set_cycles(form, steps=2)
    if retain_first:
        top.retain_cycles(2)
    for day, name in enumerate(NAMES[form]):
        new_run(top, name, hours_apart * day, hours_apart * day + 6)
    if not retain_first:
        assert top.cycles == NAMES[form]
        top.retain_cycles(2)
    assert set(top) == set(NAMES[form][1:])


@pytest.fixture
def daily(top):
    """Keeps one finished cycle of two steps, and has one."""
    top.set_cycles("%Y-%m-%d", steps=2)
    top.retain_cycles(1)
    new_run(top, "2027-01-05", 0, 6)
    return top


OTHERS = ["clim_01", "mem001", "2027-01-01_m1", "2027-01", "2027-13-01", "2027-1-2", ".2027-01-01"]


def test_children_whose_names_do_not_fit_are_no_cycles(daily):
    for name in OTHERS:
        new_run(daily, name, -48, -42)
    new_run(daily, "2027-01-06", 24, 30)
    assert daily.cycles == ["2027-01-06"]
    assert [name for name in OTHERS if name not in daily] == []
    with pytest.raises(upwell.InvalidArgument, match="cycle"):
        daily["clim_01"].finish()


def test_runs_that_die_early_evict_nothing_and_go_once_a_later_one_is_finished(daily):
    for day in (6, 7, 8):
        new_run(daily, f"2027-01-0{day}", 24 * day)
    daily.retain_cycles(1)
    assert [daily[name].finished for name in daily.cycles] == [True, False, False, False]
    daily["2027-01-07"].append({"time": 999, "sst": [1, 1]})
    assert daily.cycles == ["2027-01-07", "2027-01-08"]


def fields(day, dim="time", name="sst"):
    hours = np.arange(4).astype("m8[h]").astype("m8[s]")
    labels = np.datetime64(day, "s") + hours if dim == "time" else hours
    return xr.Dataset({name: ((dim, "x"), np.ones((4, 4)))}, {dim: labels})


INPUTS = {  # Each is where it goes in a cycle, and what.
    "mask": ("", xr.Dataset({"mask": (("y", "x"), np.ones((9, 4)))})),
    "coordinates": ("", fields("2027-01-06").drop_vars("sst")),
    "bias": ("", fields("2027-01-06", "step", "bias")),
    "forcing": ("/inputs", fields("2027-01-06", name="wind")),
    "observations": ("/inputs", fields("2027-01-05", name="seen")),
    "climatology": ("/normals", fields("2000-01-01")),
}


@pytest.mark.parametrize("inputs", INPUTS)
def test_inputs_alone_finish_no_cycle(store, daily, inputs):
    path, data = INPUTS[inputs]
    url = store.url(f"{daily.name}/2027-01-06")
    upwell.to_upwell(data, url + path)
    daily.retain_cycles(1)
    assert daily.cycles == ["2027-01-05", "2027-01-06"]
    upwell.to_upwell(fields("2027-01-06"), url, mode="a")
    assert daily.cycles == ["2027-01-06"]


@pytest.mark.parametrize("inputs", ["forcing", "observations", "climatology"])
def test_a_cycle_whose_forecast_is_an_inner_group_waits_for_that(store, top, inputs):
    def store_in(day, path, data):
        upwell.to_upwell(data, store.url(f"{top.name}/{day}{path}"), order=next(iter(data.dims)))

    top.set_cycles("%Y-%m-%d", steps=4, members="forecast")
    top.retain_cycles(1)
    store_in("2027-01-05", "/forecast", fields("2027-01-05", "step"))
    store_in("2027-01-06", *INPUTS[inputs])
    assert top.cycles == ["2027-01-05", "2027-01-06"]
    store_in("2027-01-06", "/forecast", fields("2027-01-06", "step"))
    assert top.cycles == ["2027-01-06"]


def test_a_frame_is_finished_once_its_steps_are_published(store, daily):
    data, url = fields("2027-01-06"), store.url(f"{daily.name}/2027-01-06")
    pending = upwell.to_upwell(data.chunk(), url, compute=False)
    assert daily.cycles == ["2027-01-05", "2027-01-06"]
    pending.compute()
    assert daily.cycles == ["2027-01-06"]


def test_a_cycle_that_is_an_ensemble_waits_for_its_count_of_members(top):
    top.set_cycles("run%n", steps=2, members=["m*", "control"], count=3)
    top.retain_cycles(1)
    for member in ("m0", "m1", "control"):
        new_run(top, f"run1/{member}", 0, 6)
    for member in ("m0", "control", "forcing"):
        new_run(top, f"run2/{member}", 0, 6)
    cycle = top["run2"]
    assert (cycle.members, cycle.latest(), cycle.finished) == (["control", "m0"], None, False)
    with pytest.raises(upwell.TimedOut):
        cycle.wait(0, timeout=0.05)
    last = new_run(cycle, "m1", 0)
    assert (cycle.latest(), top.cycles) == (0, ["run1", "run2"])
    last.append({"time": 6, "sst": [6, 6]})
    assert (cycle.finished, top.cycles) == (True, ["run2"])


def test_without_steps_only_finish_finishes_a_cycle_and_a_restart_undoes_it(top):
    top.set_cycles("run%n")
    runs = [new_run(top, f"run{number}", 0, 6) for number in range(3)]
    runs[1].finish()
    runs[1].unpublish(1)
    runs[1].publish(1)
    top.retain_cycles(1)
    assert [run.finished for run in runs] == [False] * 3
    runs[1].finish()
    assert (runs[1].finished, top.cycles) == (True, ["run1", "run2"])


def test_a_restart_makes_a_cycle_count_no_longer(top):
    top.set_cycles("run%n", steps=2)
    top.retain_cycles(2)
    new_run(top, "run1", 0, 6)
    new_run(top, "run2", 0, 6).unpublish(1)
    new_run(top, "run3", 0, 6)
    assert top.cycles == ["run1", "run2", "run3"]
    top["run2"].publish(1)
    assert top.cycles == ["run2", "run3"]


def test_an_array_can_be_a_cycle(top):
    top.set_cycles("run%n")
    top.retain_cycles(1)
    arrays = [top.create_array(f"run{n}", (1, 2), "f4", dims=("time", "x")) for n in range(2)]
    arrays[1].finish()
    assert (arrays[1].finished, list(top)) == (True, ["run1"])


def test_a_cycle_that_has_only_its_times_does_not_count(top):
    top.set_cycles("run%n", steps=1)
    top.retain_cycles(1)
    new_run(top, "run1", 24)
    new_run(top, "run2").resize(time={"time": [48]})
    assert top.cycles == ["run1", "run2"]


@pytest.mark.parametrize("how", ["ticket", "collective"])
@pytest.mark.parametrize("steps", [1, None])
def test_any_kind_of_commit_finishes_a_cycle(store, top, how, steps):
    def end(part):
        part.publish(run, 0) if steps else part.finish(run)

    top.set_cycles("run%n", steps=steps)
    top.retain_cycles(1)
    new_run(top, "run1", 0)
    run = new_run(top, "run2")
    run.resize(time={"time": [24]})
    if how == "ticket":
        with store.prepare() as part:
            part.write(run["sst"], 0, 1)
            end(part)
        store.commit([part.ticket])
    else:
        ranks = [store.collective(key=top.name, rank=rank, ranks=2) for rank in range(2)]
        for rank, parts in enumerate(ranks):
            with parts.part() as part:
                part.write(run["sst"], (0, rank), 1)
                if rank:
                    end(part)
        for parts in ranks:
            parts.wait()
    assert set(top) == {"run2"}


@pytest.mark.parametrize("act", ["end the retention", "end the cycles", "delete the new cycle"])
def test_what_expires_is_decided_by_the_commit_and_not_when_it_is_prepared(store, daily, act):
    run = new_run(daily, "2027-01-06", 24)
    run.resize(time={"time": [30]})
    with store.prepare() as part:
        part.write(run["sst"], 1, 30)
        part.publish(run, 1)
    if act == "delete the new cycle":
        daily.delete("2027-01-06")
        with pytest.raises(upwell.NotFound):
            store.commit([part.ticket])
    else:
        daily.retain_cycles(None) if act == "end the retention" else daily.set_cycles(None)
        store.commit([part.ticket])
    assert "2027-01-05" in daily

"""What windows and cycles wait for while a dataset's parts come, go and move."""

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._commit import commit

ROW = np.ones(2)


def variable(group, name, length=0):
    return group.create_array(name, (length, 2), "f4", dims=("time", "x"))


def run(parent, name, steps=0):
    group = parent.create_group(name)
    group.create_array("time", 0, "f8", dims="time")
    variable(group, "sst")
    append(group, steps)
    return group


def append(group, steps, name="sst"):
    for _ in range(steps):
        group.append({"time": len(group["time"]), name: ROW})


def test_a_window_waits_for_a_member_whose_variables_are_all_late(store, name):
    fast, slow = run(store, f"{name}/m0", 1), run(store, f"{name}/m1", 1)
    store[name].set_members("m*")
    store[name].retain(2)
    variable(slow, "temperature", 1)
    slow.delete("sst")
    append(fast, 5)
    append(slow, 2, "temperature")
    assert store[name].latest() == 2
    assert fast["sst"].dropped == slow["temperature"].dropped == [range(1)]


def test_a_cycles_window_waits_until_it_has_all_its_members(store, name):
    store.create_group(name).set_cycles("run%n", steps=9, members="m*", count=2)
    first, cycle = run(store, f"{name}/run1/m0"), store[f"{name}/run1"]
    cycle.retain(2)
    append(first, 4)
    second = cycle.create_group("m1")
    append(first, 1)
    assert (cycle.latest(), first["sst"].dropped) == (None, [])
    cycle.delete("m1")
    second = run(cycle, "m1", 3)
    assert first["sst"].dropped == second["sst"].dropped == [range(1)]


@pytest.mark.parametrize(("old", "new"), [("nest", "coast"), ("nest/sst", "coast")])
def test_a_variable_that_moves_within_its_run_still_holds_up_its_cycle(store, name, old, new):
    (forecast := store.create_group(name)).set_cycles("run%n", steps=1)
    forecast.retain_cycles(1)
    run(forecast, "run1", 1)
    cycle = run(forecast, "run2")
    lagging = variable(cycle, "nest/sst")
    cycle.resize(time=1)
    cycle["sst"].publish(0)
    cycle.rename(old, new)
    assert (cycle.latest(), forecast.cycles) == (None, ["run1", "run2"])
    lagging.publish(0)
    assert (cycle.latest(), forecast.cycles) == (0, ["run2"])


def test_a_group_that_is_set_apart_takes_no_written_steps_from_those_in_it(store, name):
    model, seen = variable(store, f"{name}/model/sst", 3), variable(store, f"{name}/model/obs/t", 3)
    model[:] = seen[:] = 1
    store[f"{name}/model"].retain(1)
    store[name].create_array("time", 3, "f8", dims="time")
    store[f"{name}/model"].publish(2)
    assert (model.dropped, seen.dropped, seen.latest()) == ([range(2)], [], None)


def test_nor_does_it_when_it_gets_an_array_again(store, name):
    model = run(store, name)
    model.delete("time")
    model.delete("sst")
    (seen := variable(model, "obs/t", 3))[:] = 1
    variable(model, "sst", 3)
    model.retain(1)
    model.publish(2)
    assert (seen.dropped, seen.latest()) == ([], None)
    with pytest.raises(upwell.InvalidArgument, match="set_members"):
        model.append({"sst": ROW, "obs/t": ROW})


def test_a_group_that_defines_a_dimension_again_leaves_those_in_it_usable(store, name):
    outer = store.create_group(name)
    outer.create_array("lat", 4, "f8", dims="lat")
    outer.create_array("nest/inner/mask", 4, "i1", dims="lat")
    outer.create_array("nest/mask", 3, "i1", dims="lat")
    outer.create_array("nest/depth", 3, "f4", dims="lat")
    assert outer["nest"].sizes == {"lat": 3}
    assert outer["nest/inner"].sizes == {"lat": 4}


def test_a_copy_keeps_its_own_window_though_that_is_as_long_as_its_groups(store, name):
    (model := run(store, name, 4)).retain(3)
    variable(model, ".copy", 4).retain(3)

    def swap(draft):
        draft.edits.remove(f"{name}/sst")
        draft.edits.rename(f"{name}/.copy", f"{name}/sst")

    commit(store._session, swap)
    model.retain(1)
    append(model, 1)
    assert model["sst"].dropped == [range(2)]


def test_a_cycle_is_finished_once_its_unfinished_nest_has_left_its_run(store, name):
    store.create_group(name).set_cycles("run%n", steps=1)
    cycle = run(store, f"{name}/run1")
    variable(cycle, "nest/sst")
    cycle.resize(time=1)
    cycle["sst"].publish(0)
    assert not cycle.finished
    cycle.create_array("nest/time", 1, "f8", dims="time")
    assert cycle.finished


def hours(count):
    return xr.Dataset({"sst": (("time", "x"), np.ones((count, 2)))}, {"time": np.arange(count)})


def test_a_member_that_shares_the_times_and_starts_later_is_waited_for(store, name):
    ensemble = store.create_group(name)
    ensemble.set_members("m*")
    ensemble.create_array("time", 6, "i8", dims="time")[:] = range(6)
    for member in ("m0", "m1"):
        ensemble.create_array(f"{member}/sst", (6, 4), "f4", dims=("time", "x"))[0] = 1
        ensemble[member].publish(0)
    ensemble.create_array("m1/diagnostic", (6, 4), "f4", dims=("time", "x"))
    ensemble.retain(2)
    for step in range(1, 6):
        ensemble["m0"].publish(step)
    assert (ensemble.latest(), ensemble["m1/sst"].dropped) == (0, [])
    ensemble["m1/sst"].publish(3)
    assert (ensemble.latest(), ensemble["m0/sst"].dropped) == (3, [range(2)])


def test_a_member_that_is_replaced_keeps_what_it_was_told_to(store, name):
    ensemble, members = store.create_group(name), ("m0", "m1", "m2")
    ensemble.set_members("m*")
    for member in members:
        upwell.to_upwell(hours(1), store.url(f"{name}/{member}"))
    ensemble["m0/sst"].retain(None)
    ensemble["m1"].retain(None)
    ensemble.retain(2)
    for member in members:
        upwell.to_upwell(hours(6), store.url(f"{name}/{member}"), mode="w")
    ensemble.publish(5)
    assert [ensemble[f"{member}/sst"].dropped for member in members] == [[], [], [range(4)]]


def test_a_cycle_that_would_be_deleted_as_it_comes_is_refused(store, name):
    cycles = store.create_group(name)
    cycles.set_cycles("run%n", steps=2)
    cycles.retain_cycles(1)
    for child in ("run5", "spare"):
        upwell.to_upwell(hours(2), store.url(f"{name}/{child}"))
    with pytest.raises(upwell.InvalidArgument, match="older"):
        upwell.to_upwell(hours(2), store.url(f"{name}/run4"))
    with pytest.raises(upwell.InvalidArgument, match="older"):
        cycles.rename("spare", "run4")
    assert list(cycles) == ["run5", "spare"]


def test_a_cycle_is_judged_again_when_published_variables_move_in(store, name):
    (forecast := store.create_group(name)).set_cycles("run%n", steps=1, members="m0")
    cycle = forecast.create_group("run1")
    cycle.create_group("m0", steps="step").create_array("sst", 1, "f4", dims="step").publish(0)
    variable(forecast, "inputs/wind", 1).publish(0)
    assert cycle.finished
    forecast.rename("inputs/wind", "run1/wind")  # Its steps now run along time, and m0 has none.
    assert (cycle.latest(), cycle.finished) == (None, False)


def test_a_tree_whose_member_nest_lags_opens_at_the_steps_that_both_have(store, name):
    for path in (name, f"{name}/nest"):
        upwell.to_upwell(hours(2), store.url(path))
    run = store[name]
    run.set_members("nest")
    run["nest"].unpublish(1)
    tree = xr.open_datatree(run, published=True)
    assert (tree.sizes["time"], tree["nest"].sizes["time"], run.latest()) == (1, 1, 0)


def test_an_order_that_is_asked_for_beats_a_files_unlimited_dimension(store, name):
    data = hours(3).expand_dims(member=2)
    data.encoding["unlimited_dims"] = {"member"}
    upwell.to_upwell(data, store.url(name), order="time")
    assert (store[name].steps, store[name].latest()) == ("time", 2)


def test_times_that_the_group_names_later_leave_its_window(store, name):
    run, units = store.create_group(name), {"units": "hours since 2027-01-06"}
    run.create_array("sst", (4, 2), "f4", dims=("time", "x"))
    run.retain(1)
    run.create_array("seen_at", (4, 2), "f8", dims=("time", "x"), attrs=units)
    run.attrs["coordinates"] = "seen_at"
    run.publish(3)
    assert (run["sst"].dropped, run["seen_at"].dropped) == ([range(3)], [])


def test_a_group_does_not_wait_for_members_that_an_inner_cycle_has(store, name):
    (outer := run(store, name, 1)).set_cycles("run%n", members="m0")
    run(outer, "run1/m0")
    variable(outer, "run1/wind", 1)
    assert outer.latest() == 0


def test_a_nest_made_beside_published_steps_shows_older_clients_that_it_is_apart(store, name):
    """Clients of 0.4.0 drop the steps of any inner group that has their length and no mark."""
    run(run(store, name, 3), "nest", 3)
    assert "upwell:own_steps:time" in store._session.list(name).groups[f"{name}/nest"]


@pytest.mark.parametrize("months", [3, 12])
def test_a_file_that_defines_time_stays_out_of_the_run_above(store, name, tmp_path, months):
    normals = xr.Dataset({"normal": (("time", "x"), np.ones((months, 2)))})
    normals.to_netcdf(tmp_path / "normals.nc")
    (outer := run(store, name, 3)).retain(1)
    upwell.import_files(tmp_path / "normals.nc", store, f"{name}/normals", workers=1)
    outer.append({"time": 100, "sst": ROW})
    assert outer["sst"].dropped == [range(3)]
    assert (outer["normals/normal"][:] == normals["normal"].values).all()

"""A published step shows one attempt, whatever a variable's order, and nothing kept is emptied."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from test_reruns import refused
from test_steps import NAN, add, add_diagnostic, new_run, opened

import upwell

ORDERS = ["time", "x"]


@pytest.fixture
def run(store, name):
    return new_run(store, name)


def late(run, path="late", order="time", cells=5):
    array = run.create_array(path, (run.sizes["time"], 4), "f4", dims=("time", "x"), order=order)
    if cells is not None:
        array[:] = cells
    return array


def pair(store, name, order):
    run = new_run(store, name, ())
    run.create_array("salt", (0, 4), "f4", dims=("time", "x"), order=order)
    for hour in (0, 6, 12):
        run.append({"time": hour, "sst": np.ones(4), "salt": np.ones(4)})
    return run


def across(store, name, *variables):
    """No variable of this run is ordered by its steps."""
    run = store.create_group(name, steps="step")
    run.create_array("step", 0, "i8", dims="step")
    for variable in variables:
        run.create_array(variable, (0, 4), "f4", dims=("step", "x"), order="x")
    for step in range(4):
        run.append({"step": step} | dict.fromkeys(variables, np.ones(4)))
    return run


def rerun(run, how, step=2):
    if how == "append":
        add(run, 6 * step)
        return
    if how == "resize":
        run.resize(time={"time": [6 * step]})
    run["sst"][step] = 6 * step
    run.publish(step)


def test_a_correction_spares_a_step_of_another_order_that_came_back(store, name):
    run = across(store, name, "state")
    run.unpublish(2)
    run.publish(2)
    run["state"][2, 0] = 7
    assert run["state"][2].tolist() == [7, 1, 1, 1]


def test_variables_of_another_order_restart_again_and_again(store, name):
    run = across(store, name, "state", "ice")
    for attempt in (2, 3):
        run.unpublish(2)
        run["state"][2, attempt] = attempt
        with refused():
            run.publish(2)
        run["ice"][2] = attempt
        run.publish(2)
    np.testing.assert_array_equal(run["state"][2], [NAN, NAN, NAN, 3])


def test_labels_that_are_stored_ahead_publish_no_step_of_another_order(store, name):
    run = across(store, name, "state")
    run.resize(step={"step": [4, 5]})
    assert run.latest() == 3
    run["state"][4] = 1
    run.publish(4)
    assert run.latest() == 4


def test_cells_of_dask_are_appended_across_the_order(url):
    data = xr.Dataset({"v": (("time", "x"), np.ones((3, 4)))}, {"time": [0, 1, 2]})
    upwell.to_upwell(data.isel(time=[0, 1]), url, order="x")
    upwell.to_upwell(data.isel(time=[2]).chunk(x=2), url, append_dim="time")
    xr.testing.assert_equal(xr.load_dataset(url), data)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("how", ["append", "resize", "index"])
def test_late_forcing_that_is_kept_stays_and_shows(run, order, how):
    wind = late(run, "wind", order)
    run.unpublish(2)
    wind.unpublish(2, keep_cells=True)
    rerun(run, how)
    assert opened(run).wind.values.tolist() == [[5] * 4] * 3
    wind[3, 0] = 7
    assert wind[3].tolist() == [7, 5, 5, 5]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("resizes", [False, True])
def test_an_undone_unpublish_brings_late_variables_back(run, order, resizes):
    array = late(run, order=order)
    run.unpublish(2)
    for step in (2, 3):
        if resizes:
            run.resize(time={"time": [6 * step]})
        run.publish(step)
    array[3, 0] = 7
    assert opened(run).late[2:].values.tolist() == [[5] * 4, [7, 5, 5, 5]]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("made", ["before", "amid", "after the resize"])
@pytest.mark.parametrize("how", ["append", "index"])
def test_what_was_derived_before_the_models_write_is_hidden_and_not_lost(run, order, made, how):
    array = late(run, order=order) if made == "before" else None
    run.unpublish(2)
    if made == "after the resize":
        run.resize(time={"time": [12]})
        how = "index"
    array = array or late(run, order=order, cells=None)
    array[2] = run["sst"][2] - 5 if made == "after the resize" else 7
    rerun(run, how)
    assert opened(run).late[2].isnull().all()
    assert array[2].tolist() == [7] * 4
    array[2, :2] = 8
    assert opened(run).late[2].isnull().all()
    array[2, 2:] = 8
    assert (opened(run).late[2] == 8).all()


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("how", ["append", "resize", "index"])
def test_a_correction_keeps_the_late_variables_too(run, order, how):
    late(run, order=order)
    run.unpublish(2, keep_cells=True)
    rerun(run, how)
    assert (opened(run).late[2] == 5).all()


def test_a_correction_brings_back_no_late_cells_of_an_earlier_run(run):
    add_diagnostic(run)
    run.unpublish(2)
    rerun(run, "index")
    run.unpublish(2, keep_cells=True)
    run.publish(2)
    assert opened(run).kelvin[2].isnull().all()


@pytest.mark.parametrize("order", ORDERS)
def test_another_time_takes_only_its_own_step_from_kept_forcing(run, order):
    wind = late(run, "wind", order)
    run.unpublish(2)
    wind.unpublish(2, keep_cells=True)
    add(run, 12, 15)
    np.testing.assert_array_equal(wind[:, 0], [5, 5, 5, NAN])


def test_a_variable_that_came_back_alone_is_not_published_beside_the_rerun(store, name):
    run = pair(store, name, "time")
    run.unpublish(2)
    run["salt"].publish(2)
    run["sst"][2] = 2
    with refused():
        run["sst"].publish(2)
    assert run["salt"][2].tolist() == [1] * 4
    run["salt"].unpublish(2, keep_cells=True)
    run.publish(2)


def test_keeping_a_doubted_step_vouches_for_no_later_step_of_another_variable(store, name):
    run = pair(store, name, "time")
    for rank in range(2):
        run.unpublish(1)
        run["sst"][1, rank] = 2
    run.unpublish(1, keep_cells=True)
    run.publish(1)
    run["sst"][2] = run["salt"][2, :2] = 2
    with refused():
        run.publish(2)


def test_late_variables_that_lead_mix_no_runs(run):
    late(run, "temp"), late(run, "salt")
    run.delete("sst")
    run.unpublish(2)
    run["temp"][2] = 2
    with refused():
        run.publish(2)


@pytest.mark.parametrize("first", ["m0", "m1"])
def test_each_members_late_variables_go_by_that_member(store, name, first):
    ensemble = store.create_group(name)
    ensemble.create_array("time", 0, "i8", dims="time")
    ensemble.set_members("m*")
    for member in ("m0", "m1"):
        ensemble.create_array(f"{member}/sst", (0, 4), "f4", dims=("time", "x"))
    ensemble.append({"time": 0, "m0/sst": np.ones(4), "m1/sst": np.ones(4)})
    array = late(ensemble, "m0/late")
    ensemble.unpublish(0)
    ensemble[f"{first}/sst"][0] = 2
    array[0] = 7
    ensemble["m1/sst" if first == "m0" else "m0/sst"][0] = 2
    ensemble.publish(0)
    np.testing.assert_array_equal(opened(ensemble["m0"]).late[0, 0], 7 if first == "m0" else NAN)


@pytest.mark.parametrize("order", ORDERS)
def test_an_open_dataset_gives_no_late_cells_that_were_outdated_since(run, order):
    array = late(run, order=order, cells=None)
    data = opened(run)
    array[3] = 7
    run.unpublish(3)
    array[3] = 7
    rerun(run, "index", 3)
    with pytest.raises(upwell.Dropped):
        data.late[3].load()


def test_an_open_dataset_raises_dropped_for_a_step_that_a_revert_took(store, run, name):
    run["sst"][0] = 1
    add(run, 24)
    data = xr.open_dataset(run)
    store.revert(name, at=store.history(name)[0])
    with pytest.raises(upwell.Dropped):
        data.sst.isel(time=4).load()


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("since", ["restart", "another time", "an append"])
def test_a_ticket_lands_only_in_the_step_that_it_was_made_for(store, name, order, since):
    run, step = pair(store, name, order), 3 if since == "an append" else 2
    if since == "another time":
        run.unpublish(2)
    with store.prepare() as earlier:
        earlier.write(run["salt"], 1, 7)
    with store.prepare() as part:
        part.resize(run["salt"], time=step + 1)
        part.write(run["salt"], np.s_[step, :2], 7)
    if since == "restart":
        run.unpublish(2)
    hour = {"restart": 12, "another time": 9, "an append": 30}[since]
    run.append({"time": hour, "sst": np.full(4, 2), "salt": np.full(4, 2)})
    with refused("make the parts again"):
        store.commit([part.ticket])
    store.commit([earlier.ticket])
    assert opened(run).salt[[1, step]].values.tolist() == [[7] * 4, [2] * 4]


@pytest.mark.parametrize("work", ["catch up", "create", "delete"])
def test_no_work_on_a_late_variable_fails_the_ranks(store, run, work):
    array = late(run)
    run.unpublish(2)
    rerun(run, "index")
    with store.prepare() as part:
        part.resize(run, time={"time": [15]})
        part.write(run["sst"], 3, 15)
        part.publish(run, 3)
    if work == "catch up":
        array[2:] = 7
        array.publish(2)
    elif work == "create":
        late(run, "other")
    else:
        run.delete("late")
    store.commit([part.ticket])
    step = opened(run).sel(time=15)
    assert all(step[name].isnull().all() for name in step if name != "sst")


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("how", ["index", "freed"])
def test_a_write_changes_no_cells_that_its_user_may_not_write(store, name, tmp_path, order, how):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    run.create_array("ocean/sst", (0, 4), "f4", dims=("time", "x"))
    run.append({"time": [0, 1], "ocean/sst": np.ones((2, 4))})
    theirs = late(run, "air/profile", order)
    if how == "freed":
        run["ocean/sst"].drop(time=0)
        if order == "time":
            theirs.drop(time=0)
    run.unpublish(0)
    words = ["user", "add", name, "--out", tmp_path / "user", "--write", f"{name}/ocean"]
    command = Path(sys.executable).with_name("upwell")
    subprocess.run([command, *words, "--cluster", store.address], check=True, capture_output=True)
    dropped = theirs.dropped
    own = upwell.connect(store.address, credentials=tmp_path / "user")[f"{name}/ocean/sst"]
    own[:, 0] = 7
    own.publish(0), own.publish(1)
    assert theirs.dropped == dropped and theirs[1].tolist() == [5] * 4
    assert xr.open_groups(run, published=True)["/air"].profile[-1].isnull().all()


def nested(store, name, hours=range(0, 19, 3)):
    run = new_run(store, name)
    nest = new_run(run, "nest", hours)
    run.set_members("nest")
    return run, nest


def test_a_nests_new_step_is_not_published_beside_its_runs_old_one(store, name):
    run, nest = nested(store, name, (0, 6, 12, 18))
    run.unpublish(2)
    nest["sst"][2] = 7
    with refused():
        run.publish(2)


@pytest.mark.parametrize("writes", [("nest/sst", None), ("sst", "nest/sst")])
def test_a_nest_and_its_run_are_of_one_attempt_after_two_crashes(store, name, writes):
    run, _ = nested(store, name, (0, 6, 12, 18))
    for path in writes:
        run.unpublish(2)
        if path:
            run[path][2] = 7
    with refused():
        run.publish(2)


def test_a_step_that_a_nest_left_behind_after_two_crashes_stays_withdrawn(store, name):
    run, nest = nested(store, name)
    run.unpublish(2)
    nest["sst"][3] = 7
    run.unpublish(2)
    nest["sst"][4] = run["sst"][2] = 12
    run.publish(2)
    assert opened(nest).time.values.tolist() == [0, 3, 6, 12]


def test_a_step_stands_for_the_nests_hours_of_those_that_it_has_passed_over(store, name):
    run, nest = nested(store, name)
    run.unpublish(2)
    nest["sst"][3:] = 7
    rerun(run, "resize", 3)
    assert opened(nest).time.values.tolist() == [*range(0, 19, 3)]
    run.unpublish(3)
    assert opened(nest).time.values.tolist() == [0, 3, 6]


def test_a_crash_between_a_state_and_its_mean_withdraws_no_earlier_mean(store, name):
    run = new_run(store, name, (0, 24, 48))
    means = new_run(run, "means", (12, 36, 60))
    run.set_members("means")
    run.resize(time={"time": [72]})
    run["sst"][3] = 72
    run.unpublish(2)
    assert means.latest() == 1
    run["sst"][2] = means["sst"][2] = 7
    run.publish(2)
    assert means.latest() == 2


@pytest.mark.parametrize("by", ["the ensemble", "a rank"])
def test_a_time_that_the_rerun_has_passed_never_comes_back(store, name, by):
    run = new_run(store, f"{name}/m0")
    store[name].set_members("m*")
    run.unpublish(1)
    add(run, 15)
    with refused("has passed"):
        if by == "the ensemble":
            store[name].publish(2)
        else:
            with store.collective() as steps, steps.part() as part:
                part.write(run["sst"], 2, 21)
                part.publish(run, 2)
    assert opened(run).time.values.tolist() == [0, 15]


@pytest.mark.parametrize("keeps", [False, True])
def test_a_variable_of_another_order_unpublishes_along_its_run(store, name, keeps):
    run = pair(store, name, "x")
    run["salt"].unpublish(2, keep_cells=keeps)
    run["salt"][2] = 2
    run.publish(2)
    assert opened(run).salt.values.tolist() == [[1] * 4, [1] * 4, [2] * 4]


def test_a_late_variables_own_restart_ends_when_its_run_goes_on(run):
    array = late(run)
    array.unpublish(3)
    add(run, 24)
    array[3:] = 6
    array.unpublish(4)
    array[4, :2] = 8
    np.testing.assert_array_equal(opened(run).late[4], [8, 8, NAN, NAN])


def test_a_variable_that_restarts_and_comes_back_alone_takes_corrections(store, name):
    group = store.create_group(name)
    own, other = (group.create_array(path, (2, 4), "f4", dims=("time", "x")) for path in "ab")
    own[:] = other[:] = 1
    own.unpublish(0)
    own.publish(0)
    own[0, 0] = 7
    other.unpublish(0)
    other[0] = 2
    own.publish(0), other.publish(0)
    assert own[0].tolist() == [7, 1, 1, 1]


def test_a_variable_that_is_brought_back_amid_a_restart_joins_it(store, name):
    run = pair(store, name, "time")
    run.delete("salt")
    moment = store.history(f"{name}/salt")[0]
    run.unpublish(1)
    run["sst"][1] = 2
    store.revert(f"{name}/salt", at=moment)
    run["sst"][2] = 2
    for step in (1, 2):
        with refused():
            run.publish(step)
        run["salt"][step] = 2
        run.publish(step)


def test_a_step_that_is_too_large_to_empty_is_written_and_not_published_in_part(store, name):
    heat = store.create_array(name, (1, 1100, 1000), "u1", dims=("time", "y", "x"), chunks=(1,) * 3)
    heat[0, 0, 0] = 1
    heat.unpublish(0)
    heat[0, 0, 1] = 2
    with refused("whole step"):
        heat.publish(0)


def test_a_step_that_its_own_commit_would_free_is_refused_beside_another_runs(store, name):
    one, other = (new_run(store, f"{name}/{path}") for path in "ab")
    one.retain(1), one.unpublish(1), add(one, 18), other.unpublish(3)
    with pytest.raises(upwell.Dropped), store.transaction() as change:
        for run, step in ((one, 1), (other, 3)):
            change.write(run["sst"], step, 7)
            change.publish(run, step)


@pytest.mark.parametrize("how", ["append", "upsert"])
def test_no_time_goes_between_those_that_a_window_has_still_to_come(store, name, url, how):
    run = new_run(store, name, [0])
    run.retain(1)
    run.resize(time={"time": [6, 12]})
    time = [np.datetime64("2027-01-06T09", "ns")]
    data = xr.Dataset({"sst": (("time", "x"), np.ones((1, 4), "f4"))}, {"time": time})
    with refused("stay in order"):
        add(run, 9) if how == "append" else upwell.to_upwell(data, url, upsert="time")
    assert not run["sst"].dropped


def test_a_freed_step_comes_back_without_the_cells_that_a_revert_took(store, run, name):
    run.retain(1)
    run.unpublish(1)
    run.attrs["mark"] = 1
    moment = store.history(name)[0]
    run.resize(x=8)
    run["sst"][1] = 51
    store.revert(name, at=moment)
    run.unpublish(1)
    run["sst"][1] = 60
    run.resize(x=8)
    np.testing.assert_array_equal(run["sst"][1], [60] * 4 + [NAN] * 4)


def test_a_nests_new_step_shows_beside_no_old_one_though_an_earlier_one_came_back(store, name):
    run, nest = nested(store, name)
    run.unpublish(2)
    run.publish(2)
    nest["sst"][5:] = 7
    with refused():
        run.publish(3)

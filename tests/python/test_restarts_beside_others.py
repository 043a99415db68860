"""A restart beside slow ranks, other writers' tickets, and analysts' late variables."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from test_attempts import ORDERS, late, pair, rerun
from test_reruns import refused
from test_steps import NAN, add, new_run, opened

import upwell
from upwell import _native


@pytest.fixture
def run(store, name):
    return new_run(store, name)


def another_process(store, number):
    """Other options give it a client of its own."""
    return upwell.connect(store.address, timeout=299 - number)


@pytest.fixture
def analyst(store):
    return another_process(store, 0)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("made", ["before", "amid"])
def test_a_model_that_takes_its_steps_may_write_a_late_variable_first(run, order, made):
    ice = late(run, "ice", order) if made == "before" else None
    run.unpublish(2)
    ice = ice or late(run, "ice", order, cells=None)
    for step in range(2, 6):
        run.resize(time={"time": [6 * step]})
        state = run["sst"][step - 1]
        ice[step, :2] = step
        run["sst"][step] = state + 6
        ice[step, 2] = step
        run.publish(step)
    np.testing.assert_array_equal(opened(run).ice[2:], [[s, s, s, NAN] for s in range(2, 6)])


@pytest.mark.parametrize("read", ["index", "xarray", "reduce", "stream"])
def test_an_analysts_cells_from_a_step_that_was_only_taken_are_hidden(run, name, analyst, read):
    array, sst = late(analyst[name]), analyst[name]["sst"]
    data = opened(analyst[name])
    old = {
        "index": lambda: sst[3],
        "xarray": lambda: data.sst[3].values,
        "reduce": lambda: sst.reduce("mean", index=3),
        "stream": lambda: next(iter(sst.stream([3]))),
    }[read]()
    run.unpublish(3)
    run.resize(time={"time": [18]})
    analyst[name].create_array("job/progress", 1, "i4")[0] = 3
    array[3] = np.squeeze(old)
    rerun(run, "index", 3)
    assert opened(run).late[3].isnull().all()


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("read", ["index", "xarray"])
def test_a_job_that_has_read_a_step_before_its_rerun_must_read_it_again(
    run, name, analyst, order, read
):
    theirs = analyst[name]
    kelvin = late(theirs, "kelvin", order, cells=None)

    def derive():
        return (theirs["sst"][:] if read == "index" else opened(theirs).sst.values) + 273

    stale = derive()
    run.unpublish(3)
    run.append({"time": 18, "sst": np.zeros(4)})
    kelvin[:3] = stale[:3]
    with refused("read the step again"):
        kelvin[3] = stale[3]
    kelvin[3] = derive()[3]
    assert opened(run).kelvin[:, 0].values.tolist() == [273, 279, 285, 273]


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("first", [1, 3])
def test_a_rank_that_unpublishes_after_the_others_have_published_erases_no_tile(
    store, name, order, first
):
    pair(store, name, order)
    for rank in range(4):
        run = another_process(store, rank)[name]
        run.unpublish(first)
        for step in (first, first + 1):
            if step == run.sizes["time"]:
                run.resize(time={"time": [6 * step]})
            run["sst"][step, rank] = run["salt"][step, rank] = 7
            if rank == 0:
                run.publish(step)
    assert (run["sst"][first : first + 2] == 7).all() and (run["salt"][first:][:2] == 7).all()
    with refused("only one rank"):
        run.publish(first)
    run.unpublish(first, keep_cells=True)
    run.publish(first)
    assert (opened(run).salt[first] == 7).all()


@pytest.mark.parametrize("order", ORDERS)
def test_a_model_that_skips_the_land_restarts_again_and_again(store, name, order):
    pair(store, name, order)
    for attempt, tiles in enumerate([(0, 3, 1), (1, 0, 3), (3, 2)]):
        run = another_process(store, attempt)[name]
        run.unpublish(1)
        for step in (1, 2):
            for x in tiles:
                run["sst"][step, x] = run["salt"][step, x] = attempt
            run.publish(step)
    np.testing.assert_array_equal(opened(run).salt[1:], [[NAN, NAN, 2, 2]] * 2)


def test_a_model_that_skips_the_land_may_come_back_with_other_tiles(store, name):
    new_run(store, name)
    for attempt, tile in enumerate([np.s_[:2], np.s_[:3]]):
        run = another_process(store, attempt)[name]
        run.unpublish(3)
        run["sst"][3, tile] = attempt
        run.publish(3)
    np.testing.assert_array_equal(opened(run).sst[3], [1, 1, 1, NAN])


def ticket_for_a_new_step(store, run, tile):
    with store.prepare() as part:
        part.resize(run["sst"], time=5)
        part.write(run["sst"], (4, tile), 24)
    return part.ticket


@pytest.mark.parametrize("theirs", [np.s_[:], np.s_[1:3]])
def test_a_ticket_for_a_new_step_spares_one_that_another_client_is_writing(store, run, theirs):
    ticket = ticket_for_a_new_step(store, run, np.s_[:2])
    run.resize(time={"time": [30]})
    run["sst"][4, theirs] = 30
    with refused("make the parts again"):
        store.commit([ticket])
    assert 24 not in run["sst"][4]


def test_a_jobs_tickets_for_a_new_step_commit_one_by_one(store, run):
    tickets = [ticket_for_a_new_step(store, run, x) for x in (0, 2, 1, 3)]
    run.resize(time={"time": [24]})
    for ticket in tickets:
        store.commit([ticket])
    assert run["sst"][4].tolist() == [24] * 4


def unpublish_around(run, step, work):
    edits = _native.Transaction()
    run._steps(None).unpublish(step, edits, False)
    work()
    run._session.writer().commit(edits)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("path", ["ice", "inner/ice"])
def test_a_late_variable_that_is_made_during_an_unpublish_shows_no_old_step(run, path, order):
    unpublish_around(run, 3, lambda: late(run, path, order))
    add(run, 18)
    groups = xr.open_groups(run, published=True)
    np.testing.assert_array_equal(groups["/" + path[:-4]].ice[:, 0], [5, 5, 5, NAN])


@pytest.mark.parametrize("order", ORDERS)
def test_a_late_variable_that_is_deleted_during_an_unpublish_does_not_fail_it(run, order):
    late(run, "ice", order)
    unpublish_around(run, 3, lambda: run.delete("ice"))
    assert run.latest() == 2


def user(store, folder, *rights):
    words = ["user", "add", folder.parent.name, "--out", folder, *rights]
    command = Path(sys.executable).with_name("upwell")
    subprocess.run([command, *words, "--cluster", store.address], check=True, capture_output=True)
    return upwell.connect(store.address, credentials=folder)


def ocean_run(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    run.create_array("ocean/sst", (0, 4), "f4", dims=("time", "x"))
    run.append({"time": [0, 1], "ocean/sst": np.ones((2, 4))})
    return run


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("reads", ["", "/time"])
def test_a_late_variable_that_the_model_may_not_write_stops_nothing(
    store, name, tmp_path, order, reads
):
    run = ocean_run(store, name)
    theirs = late(run, "air/profile", order)
    rights = ["--write", f"{name}/time", "--write", f"{name}/ocean", "--read", name + reads]
    own = user(store, tmp_path / "user", *rights)[name]
    own.append({"time": 2, "ocean/sst": np.ones(4)})
    own.resize(time={"time": [3]})
    own.publish(3)
    own.resize(time=4)
    own.unpublish(1)
    own.append({"time": 1, "ocean/sst": np.ones(4)})
    np.testing.assert_array_equal(theirs[:, 0], [5, 5, NAN, NAN])
    shown = xr.open_groups(run, published=True)["/air"].profile
    np.testing.assert_array_equal(shown[:, 0], [5, NAN])


def test_only_the_model_withdraws_a_late_variable_that_it_may_not_write(store, name, tmp_path):
    run = ocean_run(store, name)
    late(run, "air/profile")
    own = user(store, tmp_path / "user", "--write", f"{name}/time")[name]
    own.unpublish(1)
    assert (xr.open_groups(run, published=True)["/air"].profile == 5).all()


@pytest.mark.parametrize("how", ["undo", "append", "index"])
def test_a_late_coordinate_keeps_its_cells_until_a_step_gets_another_time(run, how):
    run.create_array("lat", 4, "f4", dims="time")[:] = 7
    run["sst"].attrs["coordinates"] = "lat"
    run.unpublish(2)
    run.publish(2) if how == "undo" else rerun(run, how)
    add(run, 15)
    np.testing.assert_array_equal(opened(run).lat, [7, 7, 7, NAN])
    run.unpublish(2)
    run.publish(2), run.publish(3)
    np.testing.assert_array_equal(opened(run).lat, [7, 7, 7, NAN])


@pytest.mark.parametrize("order", ORDERS)
def test_a_variable_that_joins_a_run_of_another_order_is_late(store, name, order):
    run = new_run(store, name, order="x")
    late(run, "ice", order)
    add(run, 24)
    assert run.latest() == 4
    run.unpublish(3)
    rerun(run, "index", 3)
    np.testing.assert_array_equal(opened(run).ice[:, 0], [5, 5, 5, NAN])


@pytest.mark.parametrize("order", ORDERS)
def test_a_member_that_shares_its_time_restarts_its_inner_groups(store, name, order):
    ensemble, paths = store.create_group(name), {"m0/sst": "time", "m0/ice/area": order}
    ensemble.create_array("time", 0, "i8", dims="time")
    ensemble.set_members("m*")
    for path, own in paths.items():
        ensemble.create_array(path, (0, 4), "f4", dims=("time", "x"), order=own)
    for hour in (0, 6):
        ensemble.append({"time": hour} | dict.fromkeys(paths, np.ones(4)))
    late(ensemble, "m0/diag/k")
    member = ensemble["m0"]
    member.unpublish(1)
    member["sst"][1] = 2
    with refused():
        member.publish(1)
    member["ice/area"][1, :2] = 2
    member.publish(1)
    groups = xr.open_groups(ensemble, published=True)
    np.testing.assert_array_equal(groups["/m0/ice"].area[1], [2, 2, NAN, NAN])
    np.testing.assert_array_equal(groups["/m0/diag"].k[:, 0], [5, NAN])

"""Known issues of restarts, nests and tickets. journal/attempts.md says what was tried.

Only each test's last check may fail as expected, so the set-ups assert nothing.
"""

import contextlib

import numpy as np
import pytest
from test_steps import add, new_run, opened

import upwell
from upwell import _native

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_rank_that_unpublishes_after_the_step_is_published_erases_no_tile(store, name):
    run = new_run(store, name)
    for rank in range(2):
        run.unpublish(3)
        run["sst"][3, rank] = 7
        with contextlib.suppress(ValueError):
            run.publish(3)
    assert run["sst"][3, :2].tolist() == [7, 7]


def test_a_ticket_for_a_new_step_spares_one_that_another_client_is_writing(store, name):
    run = new_run(store, name)
    with store.prepare() as part:
        part.resize(run["sst"], time=5)
        part.write(run["sst"], np.s_[4, :2], 24)
    run.resize(time={"time": [30]})
    run["sst"][4] = 30
    with contextlib.suppress(ValueError):
        store.commit([part.ticket])
    assert run["sst"][4].tolist() == [30] * 4


def test_a_step_of_over_a_million_chunks_is_emptied_by_its_first_write(store, name):
    heat = store.create_array(name, (1, 1100, 1000), "u1", dims=("time", "y", "x"), chunks=(1,) * 3)
    heat[0, 0, 0] = 1
    heat.unpublish(0)
    heat[0, 0, 1] = 2
    assert heat[0, 0, 0] == 0


def test_a_late_variable_that_the_model_writes_first_shows(store, name):
    run = new_run(store, name)
    run.unpublish(3)
    ice = run.create_array("ice", (4, 4), "f4", dims=("time", "x"))
    run.resize(time={"time": [18]})
    ice[3] = run["sst"][3] = 7
    run.publish(3)
    assert (opened(run).ice[3] == 7).all()


def test_a_late_variable_that_is_made_during_an_unpublish_shows_no_old_step(store, name):
    run, edits = new_run(store, name), _native.Transaction()
    run._steps(None).unpublish(3, edits, False)
    run.create_array("ice", (4, 4), "f4", dims=("time", "x"))[:] = 7
    run._session.writer().commit(edits)
    add(run, 18)
    assert opened(run).ice[3].isnull().all()


def test_a_late_variable_that_is_deleted_during_an_unpublish_does_not_fail_it(store, name):
    run, edits = new_run(store, name), _native.Transaction()
    run.create_array("ice", (4, 4), "f4", dims=("time", "x"))
    run._steps(None).unpublish(3, edits, False)
    run.delete("ice")
    with contextlib.suppress(upwell.NotFound):
        run._session.writer().commit(edits)
    assert run.latest() == 2


def test_a_coordinate_that_was_added_late_comes_back_after_a_restart(store, name):
    run = new_run(store, name)
    run.create_array("lat", 4, "f4", dims="time")[:] = 7
    run["sst"].attrs["coordinates"] = "lat"
    run.unpublish(3)
    run.publish(3)
    assert opened(run).lat[3] == 7


def test_a_variable_that_joins_a_run_of_another_order_is_late(store, name):
    run = new_run(store, name, order="x")
    run.create_array("ice", (4, 4), "f4", dims=("time", "x"), order="x")
    with contextlib.suppress(ValueError):
        add(run, 24)
    assert run.latest() == 4


def test_a_member_that_shares_its_time_restarts_its_inner_groups(store, name):
    ensemble, paths = store.create_group(name), ("m0/sst", "m0/ice/area")
    ensemble.create_array("time", 0, "i8", dims="time")
    ensemble.set_members("m*")
    for path in paths:
        ensemble.create_array(path, (0, 4), "f4", dims=("time", "x"))
    for hour in (0, 6):
        ensemble.append({"time": hour} | dict.fromkeys(paths, np.ones(4)))
    ensemble["m0"].unpublish(1)
    ensemble["m0/ice/area"][1, :2] = 2
    assert 1 not in ensemble["m0/ice/area"][1]

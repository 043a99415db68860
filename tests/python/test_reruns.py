"""A rerun that writes by index loses no cell of its own, and publishes none of an earlier run."""

import contextlib

import numpy as np
import pytest
from test_steps import NAN, add, add_diagnostic, new_run, opened


@pytest.fixture
def run(store, name):
    return new_run(store, name)


def pair(store, name, **wind):
    run = store.create_group(name, steps="time")
    run.create_array("sst", (0, 2), "f4", dims=("time", "x"))
    run.create_array("wind", (0, 2), "f4", dims=("time", "x"), fill_value=0, **wind)
    run.append({"sst": np.ones((2, 2)), "wind": np.ones((2, 2))})
    return run


def refused(words="keep_cells"):
    return pytest.raises(ValueError, match=words)


@pytest.mark.parametrize("step", [3, 4])
def test_a_slow_rank_that_also_unpublishes_keeps_the_tile_of_a_quick_one(run, step):
    for rank in range(4):
        run.unpublish(step)
        if run.sizes["time"] == step:
            run.resize(time={"time": [24]})
        run["sst"][step, rank] = 7
    assert run["sst"][step].tolist() == [7] * 4
    with refused("only one rank"):  # A second crash makes the same calls.
        run.publish(step)
    run.unpublish(step, keep_cells=True)
    run.publish(step)
    assert opened(run).sst[step].values.tolist() == [7] * 4


@pytest.mark.parametrize("tiles", [[np.s_[:]], [3, np.s_[:2], 2], [0, 0, np.s_[::2], np.s_[:]]])
def test_a_model_that_crashes_twice_goes_on_by_writing_the_whole_step(run, tiles):
    for crash in range(3):
        run.unpublish(2)
        run["sst"][2:, crash] = -1
    run.unpublish(2)
    for step in (2, 3):
        for tile in tiles:
            with refused():
                run.publish(step)
            run["sst"][step, tile] = 7
        run.publish(step)
    assert (opened(run).sst[2:] == 7).all()


def test_tiles_of_several_dimensions_cover_a_step_only_without_gaps(store, name):
    array = store.create_array(name, (1, 4, 4), "f4", dims=("time", "y", "x"))
    tiles = [np.s_[0, 2:, 1:], np.s_[0, :2, :3], np.s_[0, :2, 3], np.s_[0, 2:, 0]]
    array.unpublish(0)
    array[0] = -1
    array.unpublish(0)
    for tile in [*tiles[:3], tiles[2]]:  # As many cells as it has.
        array[tile] = 1
    with refused():
        array.publish(0)
    array.unpublish(0)
    for tile in tiles:
        array[tile] = 2
    array.publish(0)


@pytest.mark.parametrize("hour", [15, 18])
def test_an_append_follows_a_second_crash(run, hour):
    for _ in range(2):
        run.unpublish(3)
        run["sst"][3, 0] = -1
    add(run, hour)
    assert opened(run).sst[3].values.tolist() == [hour] * 4


def test_a_restart_after_progress_empties_the_step_that_was_under_way(run):
    run.unpublish(2)
    add(run, 12)
    run["sst"][3, 0] = -1
    run.unpublish(3)
    run["sst"][3, 1] = 7
    run.publish(3)
    np.testing.assert_array_equal(opened(run).sst[3], [NAN, 7, NAN, NAN])


def test_a_late_variable_shows_no_step_that_may_mix_two_reruns(run):
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    kelvin[3, :2] = -1
    run.unpublish(3)
    run["sst"][3] = 18
    kelvin[3, 2:] = 7
    run.publish(3)
    assert opened(run).kelvin[3].isnull().all()
    kelvin[3, :2] = 7
    assert (opened(run).kelvin[3] == 7).all()


@pytest.mark.parametrize("alone", ["sst", "wind", "neither"])
def test_a_variable_that_is_published_alone_brings_back_no_old_step(store, name, alone):
    run = pair(store, name)
    run.unpublish(1)
    run["sst"][1] = 2
    if alone == "neither":
        run.unpublish(1)
    else:
        with refused() if alone == "wind" else contextlib.nullcontext():
            run[alone].publish(1)
    with refused():
        run.publish(1)
    run["sst"][1] = run["wind"][1] = 3
    run.publish(1)
    assert run.latest() == 1


@pytest.mark.parametrize("first", ["sst", "wind"])
def test_a_rerun_leaves_no_old_cells_in_a_variable_that_is_ordered_otherwise(store, name, first):
    run = pair(store, name, order="x")
    run.unpublish(0)
    run[first][0, 0] = 2
    with refused():
        run.publish(0)
    run["wind" if first == "sst" else "sst"][0, 0] = 2
    run.publish(0)
    assert run["wind"][:].tolist() == [[2, 0], [1, 1]]


@pytest.mark.parametrize("how", ["group", "array", "keep"])
def test_a_variable_that_is_ordered_otherwise_keeps_a_step_that_came_back(store, name, how):
    run = pair(store, name, order="x")
    run.unpublish(0, keep_cells=how == "keep")
    if how != "keep":
        (run if how == "group" else run["sst"]).publish(0)
        run["sst"].unpublish(0, keep_cells=True)
    run["wind"][0, 0] = 2
    assert run["wind"][0].tolist() == [2, 1]


def test_a_slow_rank_keeps_the_tiles_of_a_variable_that_is_ordered_otherwise(store, name):
    run = pair(store, name, order="x")
    for rank in range(2):
        run.unpublish(1)
        run["wind"][1, rank] = 7
    assert run["wind"][1].tolist() == [7, 7]


def test_a_rerun_empties_a_late_variable_that_is_ordered_otherwise(run):
    series = run.create_array("series", (2, 4), "f4", dims=("site", "time"), order="site")
    series[...] = 1
    run.unpublish(2)
    run["sst"][2] = 12
    run.publish(2)
    np.testing.assert_array_equal(series[0], [1, 1, NAN, 1])


@pytest.mark.parametrize("restarts", [False, True])
def test_a_ticket_from_before_a_jobs_read_ties_its_result_to_that_run(store, run, restarts):
    kelvin = run.create_array("kelvin", (4, 4), "f4", dims=("time", "x"))
    with store.prepare() as claim:
        claim.publish(kelvin, 3)
    derived = opened(run).sst[3].values + 273
    if restarts:
        run.unpublish(3)
        add(run, 18)
    outcome = refused("restarted") if restarts else contextlib.nullcontext()
    with outcome, store.transaction() as change:
        change.add_tickets([claim.ticket])
        change.write(kelvin, 3, derived)
    np.testing.assert_array_equal(opened(run).kelvin[3, 0], NAN if restarts else 291)


def test_a_slow_ranks_resize_keeps_the_tile_of_a_late_variable(run):
    kelvin = add_diagnostic(run)
    for rank in range(2):
        run.unpublish(3)
        run.resize(time={"time": [18]})
        run["sst"][3, rank] = kelvin[3, rank] = 7
    assert kelvin[3, :2].tolist() == [7, 7]


@pytest.mark.parametrize(("path", "order"), [("k", "time"), ("k", "x"), ("ocean/k", "time")])
def test_a_variable_made_between_two_unpublishes_keeps_its_tile(run, path, order):
    run.unpublish(3)
    made = run.create_array(path, (4, 4), "f4", dims=("time", "x"), order=order)
    made[3, 0] = 7
    run.unpublish(3)
    made[3, 1] = 7
    assert made[3, :2].tolist() == [7, 7]


def test_a_restart_after_progress_empties_a_late_variable_that_never_publishes(run):
    kelvin = add_diagnostic(run)
    run.unpublish(2)
    for step in (2, 3):
        run["sst"][step] = 20
        run.publish(step)
        kelvin[step] = 20
    run.unpublish(3)
    run["sst"][3] = 30
    run.publish(3)
    kelvin[3, :2] = 30
    np.testing.assert_array_equal(opened(run).kelvin[3], [30, 30, NAN, NAN])


def test_a_second_rerun_withholds_what_was_derived_from_the_first(run):
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    run["sst"][3] = 20
    run.unpublish(3)
    kelvin[3] = run["sst"][3]
    run["sst"][3] = 30
    run.publish(3)
    assert opened(run).kelvin[3].isnull().all()


def test_a_second_rerun_is_not_published_beside_a_late_variable_of_the_first(run):
    other = run.create_array("other", (4, 4), "f4", dims=("time", "x"), order="x")
    run.unpublish(3)
    run["sst"][3] = other[3] = 20
    run.unpublish(3)
    run["sst"][3] = 30
    run.publish(3)
    assert opened(run).other[3].isnull().all() and (other[3] == 20).all()
    other[3] = 30
    assert (opened(run).other[3] == 30).all()


def test_a_second_rerun_is_not_published_beside_what_the_first_published_alone(store, name):
    run = pair(store, name)
    run.unpublish(1)
    run["sst"][1] = run["wind"][1] = 20
    run["sst"].publish(1)
    run.unpublish(1)
    run["wind"][1] = 30
    with refused():
        run.publish(1)


def test_keeping_a_doubted_step_leaves_later_ones_in_doubt(run):
    for rank in range(2):
        run.unpublish(2)
        run["sst"][2, rank] = 7
    run.unpublish(2, keep_cells=True)
    run.publish(2)
    run["sst"][3, :2] = 7
    assert run["sst"][3].tolist() == [7, 7, 18, 18]
    with refused():
        run.publish(3)
    run.unpublish(3, keep_cells=True)
    run.publish(3)


def test_a_resize_after_a_second_crash_shows_no_late_cells_of_the_first_rerun(run):
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    run["sst"][3] = kelvin[3] = 20
    run.unpublish(3)
    run.resize(time={"time": [18]})
    run["sst"][3] = 30
    run.publish(3)
    assert opened(run).kelvin[3].isnull().all()


def test_an_unwritten_late_variable_holds_up_no_second_rerun(run):
    run.create_array("other", (4, 4), "f4", dims=("time", "x"), order="x")
    run.unpublish(4)
    run.resize(time={"time": [24]})
    run.unpublish(4)
    run["sst"][4] = 30
    run.publish(4)
    assert (opened(run).sst[4] == 30).all()

"""A call over a group means the same times in each of its members."""

import numpy as np
import pytest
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

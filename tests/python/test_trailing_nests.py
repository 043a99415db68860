"""A run's step counts only once its finer nest has published all of its hours up to that time."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from test_steps import add, new_run


def nested(parent, name):
    run = new_run(parent, name, ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    return run, nest


@pytest.fixture
def cycles(store, name):
    cycles = store.create_group(name)
    cycles.set_cycles("run%n", steps=3)
    cycles.retain_cycles(1)
    new_run(cycles, "run0", [0, 6, 12])
    return cycles


def append(store, run, hours):
    for hour in hours:
        add(run, hour)


def by_index(store, run, hours):
    start = run.sizes["time"]
    with store.transaction() as change:
        for array in (run["time"], run["sst"]):
            change.resize(array, time=start + len(hours))
    run["time"][start:] = np.array(hours)
    for step, hour in enumerate(hours, start):
        run["sst"][step] = hour
        run["sst"].publish(step)


def by_tickets(store, run, hours):
    for step, hour in enumerate(hours, run.sizes["time"]):
        with store.prepare() as part:
            for array in (run["time"], run["sst"]):
                part.resize(array, time=step + 1)
                part.write(array, step, hour)
            part.publish(run["sst"], step)
        store.commit([part.ticket])


@pytest.mark.parametrize("nest_is_first", [False, True])
@pytest.mark.parametrize("publish", [append, by_index, by_tickets])
def test_a_cycle_frees_no_other_while_its_nest_is_behind(store, cycles, publish, nest_is_first):
    run, nest = nested(cycles, "run1")
    turns = [(publish, nest, [0, 2, 4]), (by_index, run, [0, 6, 12])]
    for way, group, hours in turns if nest_is_first else turns[::-1]:
        way(store, group, hours)
    for hour, latest in [(6, 0), (8, 1), (10, 1), (12, 1)]:
        assert (run.finished, cycles.cycles, run.latest()) == (False, ["run0", "run1"], latest)
        publish(store, nest, [hour])
    assert (run.finished, cycles.cycles, run.latest()) == (True, ["run1"], 2)


def test_a_nest_whose_times_are_stored_ahead_counts_as_far_as_it_has_published(store, cycles):
    run, nest = nested(cycles, "run1")
    hours = [0, 1, 2, 3, 6, 12, 13]
    nest.resize(time={"time": hours})
    by_index(store, run, [0, 6, 12])
    for step, hour in enumerate(hours):
        nest["sst"][step] = hour
        nest.publish(step)
        assert run.finished == (hour >= 12)


@pytest.mark.parametrize(
    ("dtype", "units", "counts"),
    [
        ("i4", "minutes since 2027-01-05 12:00", lambda hours: 720 + 60 * hours),
        ("f8", "days since 1950-01-01", lambda hours: 28129 + hours / 24),
        ("f4", "days since 1950-01-01", lambda hours: 28129 + hours / 24),
        ("M8[s]", None, lambda hours: np.datetime64("2027-01-06", "s") + 3600 * hours),
    ],
)
def test_a_nests_times_are_compared_as_dates(store, cycles, dtype, units, counts):
    run = new_run(cycles, "run1", ())
    run.create_array("nest/time", 0, dtype, dims="time", attrs={"units": units} if units else {})
    run.create_array("nest/rain", 0, "f4", dims="time")
    run.set_members("nest")
    by_index(store, run, [0, 6, 12])
    for hour in range(13):
        assert not run.finished
        run["nest"].append({"time": counts(np.array([hour])).astype(dtype), "rain": [1]})
    assert run.finished


def test_times_count_by_the_units_that_they_have_now(store, cycles):
    run, nest = nested(cycles, "run1")
    add(nest, 0, 120, 240)
    nest["time"].attrs["units"] = "minutes since 2027-01-06"
    by_index(store, run, [0, 6, 12])
    assert (run.finished, run.latest()) == (False, 0)


def test_a_wait_ends_when_the_nest_has_reached_the_steps_time(store, name):
    run, nest = nested(store, name)
    by_index(store, run, [0, 6, 12])
    add(nest, 0, 2, 4)
    with pytest.raises(TimeoutError, match="nest/sst"):
        run.wait(1, timeout=0)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(run.wait, 2, timeout=120)
        append(store, nest, [6, 8, 10, 12])
        waiting.result()


def test_a_window_keeps_the_steps_that_the_nest_has_yet_to_reach(store, name):
    run, nest = nested(store, name)
    run.retain(steps=1)
    by_index(store, run, [0, 6, 12, 18])
    add(nest, 0, 2, 4, 6)
    assert run["sst"].dropped == [range(1)]
    add(nest, 8, 10, 12)
    assert run["sst"].dropped == [range(2)]


def test_a_restart_of_the_nest_takes_the_runs_steps_back(store, cycles):
    run, nest = nested(cycles, "run1")
    by_index(store, run, [0, 6, 12])
    add(nest, *range(0, 14, 2))
    nest.unpublish(4)
    assert (run.finished, run.latest()) == (False, 1)
    add(nest, 9)
    assert (run.finished, run.latest()) == (False, 1)
    add(nest, 12)
    assert (run.finished, run.latest()) == (True, 2)


def test_a_nest_that_ends_before_its_run_holds_up_nobody_after_a_finish(store, cycles):
    run, nest = nested(cycles, "run1")
    by_index(store, run, [0, 6, 12])
    add(nest, 0, 2, 4, 6)
    run.finish()
    assert (cycles.cycles, run.latest()) == (["run1"], 2)
    run.wait(2, timeout=120)


@pytest.mark.parametrize("hours", [[-18, -12, -6], [-3, 3, 9], [*range(1, 12, 2)]], ids=str)
def test_earlier_members_and_means_between_the_steps_hold_up_nothing(store, cycles, hours):
    run, member = nested(cycles, "run1")
    by_index(store, run, [0, 6, 12])
    add(member, *hours)
    assert (run.finished, run.latest()) == (True, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one that is behind")
def test_a_cycle_finishes_though_its_nest_is_meant_to_end_sooner(store, cycles):
    run, nest = nested(cycles, "run1")
    nest.resize(time={"time": [0, 2, 4, 6]})
    by_index(store, run, [0, 6, 12])
    for step in range(4):
        nest["sst"][step] = 1
        nest.publish(step)
    assert run.finished

"""A cycle frees no other while its finer nest has fewer steps than that one's."""

import pytest
from test_random_nests import store_hours
from test_steps import add, hours_shown, new_run

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log knows no times")


def forecast(store, parent, name, hours, in_nest):
    """Its run and its nest each publish by themselves, the nest last."""
    run = new_run(parent, name, ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    store_hours(store, run, [*hours])
    for step in range(len(hours)):
        run["sst"].publish(step)
    for hour in in_nest:
        add(nest, hour)
    return run, nest


@pytest.fixture
def cycles(store, name):
    cycles = store.create_group(name)
    cycles.set_cycles("run%n", steps=3)
    cycles.retain_cycles(1)
    return cycles


@pytest.mark.parametrize("last", [12, 8], ids=["as long as its run", "meant to end sooner"])
def test_a_cycle_frees_no_other_while_its_nest_is_behind(store, cycles, last):
    forecast(store, cycles, "run1", [0, 6, 12], range(0, last + 2, 2))
    for number in (2, 3):
        run, nest = forecast(store, cycles, f"run{number}", [0, 6, 12], [0, 2, 4])
        for hour in range(6, last + 2, 2):
            assert not run.finished and cycles.cycles == [f"run{number - 1}", f"run{number}"]
            add(nest, hour)
        assert run.finished and cycles.cycles == [f"run{number}"]
        assert run.latest() == 2


def test_a_longer_cycle_asks_only_its_share_of_a_shorter_one(store, cycles):
    forecast(store, cycles, "run1", range(0, 30, 6), range(0, 26, 2))
    run, nest = forecast(store, cycles, "run2", [0, 6, 12], range(0, 12, 2))
    assert not run.finished
    add(nest, 12)
    assert cycles.cycles == ["run2"]


def test_a_cycle_that_was_cut_short_frees_no_whole_one_for_another_such(store, cycles):
    cycles.retain_cycles(2)
    forecast(store, cycles, "run1", [0, 6, 12], range(0, 14, 2))
    forecast(store, cycles, "run2", [0, 6, 12], [0, 2, 4])[0].finish()
    _, nest = forecast(store, cycles, "run3", [0, 6, 12], range(0, 12, 2))
    assert cycles.cycles == ["run1", "run2", "run3"]
    add(nest, 12)
    assert cycles.cycles == ["run2", "run3"]


def test_one_finish_tells_that_a_nest_is_shorter_from_now_on(store, cycles):
    forecast(store, cycles, "run1", [0, 6, 12], range(0, 14, 2))
    forecast(store, cycles, "run2", [0, 6, 12], [0, 2, 4, 6])[0].finish()
    forecast(store, cycles, "run3", [0, 6, 12], [0, 2, 4, 6])
    assert cycles.cycles == ["run3"]


def test_two_cycles_that_agree_tell_that_a_nest_is_shorter_from_now_on(store, cycles):
    for number, last in enumerate([12, 6, 8, 8]):
        forecast(store, cycles, f"run{number}", [0, 6, 12], range(0, last + 2, 2))
    _, nest = forecast(store, cycles, "run4", [0, 6, 12], [0, 2, 4, 6])
    assert len(cycles.cycles) == 5
    add(nest, 8)
    assert cycles.cycles == ["run4"]


def test_the_nests_of_members_are_awaited_too(store, cycles):
    cycles.set_cycles("run%n", steps=3, members="m0", count=1)
    forecast(store, cycles, "run1/m0", [0, 6, 12], range(0, 14, 2))
    _, nest = forecast(store, cycles, "run2/m0", [0, 6, 12], range(0, 12, 2))
    assert cycles.cycles == ["run1", "run2"]
    add(nest, 12)
    assert cycles.cycles == ["run2"]


@OPEN
def test_a_wait_lasts_until_the_nest_has_reached_the_steps_time(store, name):
    run, _ = forecast(store, store, name, [0, 6, 12], [0, 2, 4])
    assert run.latest() == 0


@OPEN
def test_a_window_keeps_the_steps_that_the_nest_has_yet_to_reach(store, name):
    run, _ = forecast(store, store, name, [0, 6, 12, 18], [0, 2, 4, 6])
    run.retain(steps=1)
    assert run["sst"].dropped == [range(1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like means that precede")
def test_means_that_are_one_short_are_published_with_their_own_step(store, name):
    run, means = forecast(store, store, name, [], [])
    store_hours(store, run, [0, 24, 48])
    store_hours(store, means, [12, 36])
    run.publish(0)
    assert hours_shown(means) == [12]

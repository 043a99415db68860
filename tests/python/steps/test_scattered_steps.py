"""The log knows each step of a late variable, however scattered the writes to it are."""

import numpy as np
import pytest

import upwell

STEPS = 400


@pytest.fixture
def run(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", 0, "f4", dims="time", chunks=STEPS)
    add(run, range(STEPS))
    run.create_array("late", STEPS, "f4", dims="time", chunks=STEPS)
    return run


def add(run, hours):
    run.append({"time": list(hours), "sst": list(hours)})


@pytest.mark.parametrize("key", [np.s_[::2], list(range(0, STEPS, 2))], ids=["stride", "points"])
def test_a_restart_keeps_what_was_written_again(run, key):
    run["late"][:] = 1
    run.unpublish(0)
    run["late"][key] = 2
    add(run, range(STEPS))
    np.testing.assert_array_equal(run["late"][:], [2, np.nan] * (STEPS // 2))


@pytest.mark.parametrize("key", [np.s_[::2], list(range(0, STEPS, 2))], ids=["stride", "points"])
def test_unwritten_steps_are_not_published(store, run, key):
    run["late"][key] = 2
    with store.transaction() as change:
        for step in range(STEPS):
            change.publish(run, step)
    published = run["late"]._native.refresh().published
    assert [(r.start, r.stop) for r in published] == [(i, i + 1) for i in range(0, STEPS, 2)]


def test_a_write_that_is_too_scattered_to_note_changes_nothing(store, name):
    steps = 140_000
    array = store.create_array(name, steps, "u1", chunks=steps)
    array[:] = 1
    array.unpublish(0)
    with pytest.raises(upwell.LimitExceeded, match="separate runs"):
        array[::2] = 2
    array[: steps // 2 : 2] = 3
    array[1 : steps // 2 : 2] = 3
    array[steps // 2 :: 2] = 3
    assert upwell._native.undone_steps(array._native.refresh()).start == steps // 2 + 1


def test_a_drop_spares_the_unwritten_end_after_scattered_writes(store, name):
    array = store.create_array(name, 0, "u1", chunks=STEPS)
    array.resize(STEPS)
    array[8 : STEPS - 1 : 10] = 1
    array.drop(**{array.order: slice(0, STEPS)})
    assert array.dropped == [range(STEPS - 1)]

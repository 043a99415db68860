"""Handles that have seen an array's shape go on working after a revert has shrunk it."""

import itertools

import numpy as np
import pytest

import upwell


@pytest.fixture
def shrink(store, name):
    """Takes the array from eight steps back to four. Each step holds its index."""
    array = store.create_array(name, (0, 2), "i4", dims=("time", "x"))
    cells = np.arange(8).repeat(2).reshape(8, 2)
    array.append(cells[:4])
    array[0] = 0
    array.append(cells[4:])
    return lambda: store.revert(name, store.history(name)[0])


@pytest.fixture
def seen(store, name, shrink):
    """Another timeout gives it a view of its own."""
    return upwell.connect(store.address, timeout=21)[name]


KEYS = [np.s_[-1, 0], np.s_[:, 0], np.s_[:6, 0], np.s_[5::-1, 0], np.s_[[-1, 1], 0]]


@pytest.mark.parametrize("key", KEYS, ids=str)
@pytest.mark.parametrize("streams", [False, True])
def test_a_read_goes_by_the_new_shape(seen, shrink, key, streams):
    keys = itertools.repeat(key, 12)
    blocks = seen.stream(keys) if streams else map(seen.__getitem__, keys)
    for _ in range(8):
        next(blocks)
    shrink()
    assert [block.tolist() for block in blocks] == [np.arange(4)[key[0]].tolist()] * 4


@pytest.mark.parametrize("value", [9, np.full(4, 9, "i4")], ids=["scalar", "cells"])
def test_a_write_goes_by_the_new_shape(seen, shrink, value):
    shrink()
    seen[:6, 0] = value
    assert seen[:, 0].tolist() == [9] * 4


def test_a_step_that_is_gone_is_out_of_range(seen, shrink):
    blocks = seen.stream([6])
    shrink()
    with pytest.raises(IndexError):
        next(blocks)
    with pytest.raises(IndexError):
        seen[6] = np.ones(2, "i4")


def test_a_stream_follows_the_newest_step_past_its_window(store, name, seen):
    store[name].retain(1)
    blocks = seen.stream(itertools.repeat(np.s_[-1, 0], 3))
    for step in (8, 9, 10):
        store[name].append([step, step])
        assert next(blocks) == step


def test_a_part_from_before_a_revert_is_refused_though_its_array_is_as_it_was(store, name):
    wind, waves = (store.create_array(f"{name}/{last}", 3, "i4") for last in ("wind", "waves"))
    wind[:], waves[:] = 10, 1
    wind[0] = 990
    with store.prepare() as part:
        part.write(waves, 0, 99)
    store.revert(name, store.history(name)[-1])
    with pytest.raises(upwell.InvalidArgument, match="make the parts again"):
        store.commit([part.ticket])
    with store.prepare() as part:
        part.write(waves, 1, 2)
    store.commit([part.ticket])
    assert waves[:].tolist() == [1, 2, 1]

"""A revert touches what was written, and little of what lies between."""

import numpy as np
import pytest

import upwell


@pytest.fixture
def vast(store, name):
    """No revert could copy or clear a tenth of it."""
    dims = ("time", "depth", "lat", "lon")
    shape, chunks = (3000, 50, 4000, 5000), (1, 1, 100, 100)
    array = store.create_array(name, shape, "int8", dims=dims, chunks=chunks)
    for value in (1, 2):
        array[0, 0, 0, 0] = value
    return array


def test_series_at_a_few_points_are_taken_away(store, name, vast):
    points = [(slice(1, 30), 5 * i, 400 * i, 4999 - 500 * i) for i in range(10)]
    for point in points:
        vast[point] = 3
    store.revert(name, at=store.history(name)[0])
    assert vast[0, 0, 0, 0] == 1 and not any(vast[point].any() for point in points)


def test_strided_and_scattered_cells_are_put_back(store, name, vast):
    corners = np.s_[::2999, ::49, ::3999, ::4999]
    vast[corners] = 3
    vast[corners] = 4
    moment = store.history(name)[0]
    points = np.random.default_rng(0).integers(0, (1, 50, 4000, 5000), (100, 4))
    for point in points:
        vast[tuple(point)] = 5
    store.revert(name, at=moment)
    assert (vast[corners] == 3).all() and not any(vast[tuple(point)] for point in points)


@pytest.mark.parametrize("seed", range(3))
def test_any_boxes_are_undone_back_to_any_moment(store, name, seed):
    random, shape = np.random.default_rng(seed), (12, 300, 40)
    array = store.create_array(name, shape, "int16", chunks=(4, 150, 40), dims=("time", "y", "x"))

    def some_slice(length):
        start, step = random.integers(length), random.choice([1, 1, 2, 7])
        return slice(start, start + random.choice([1, 1, 3, length]) * step, step)

    held = {}
    for turn in range(1, 40):
        before = array[...]
        if held and random.random() < 0.2:
            moment = list(held)[random.integers(len(held))]
            store.revert(name, at=moment)
            np.testing.assert_array_equal(array, held[moment])
        else:
            steps = some_slice(shape[0])
            with store.transaction() as commit:
                for _ in range(random.choice([1, 1, 1, 30])):
                    commit.write(array, (steps, *map(some_slice, shape[1:])), turn)
        for moment in store.history(name):
            if all(moment.version != known.version for known in held):
                held[moment] = before
    for moment, cells in reversed(held.items()):
        store.revert(name, at=moment)
        np.testing.assert_array_equal(array, cells)


@pytest.mark.parametrize("then", ["nothing", "flush", "delete", "drop"])
@pytest.mark.parametrize("overwrites", [False, True])
def test_hundreds_of_scattered_writes_are_undone(store, name, vast, overwrites, then):
    points = [tuple(p) for p in np.random.default_rng(0).integers(1, vast.shape, (1000, 4))]

    def scatter(value):
        with store.transaction() as commit:
            for point in points:
                commit.write(vast, point, value)

    scatter(3)
    if overwrites:
        scatter(4)
    moment = store.history(name)[0]
    expected = 3 if overwrites else 0
    assert store.open(name, at=moment)[points[0]] == expected
    if then == "delete":
        store.delete(name)
    elif then == "drop":
        vast.drop(time=slice(0, 2000))
    if then != "nothing":
        store.flush()
    if then in ("delete", "drop"):
        store.revert(name, at=store.history(name)[0])
    store.revert(name, at=moment)
    assert all(vast[point] == expected for point in points)
    assert vast[0, 0, 0, 0] == (2 if overwrites else 1)


@pytest.mark.xfail(strict=True, raises=upwell.LimitExceeded, reason="regions are joined into hulls")
def test_one_revert_undoes_scattered_writes_and_the_delete_after_them(store, name, vast):
    with store.transaction() as commit:
        for point in np.random.default_rng(0).integers(1, vast.shape, (1000, 4)):
            commit.write(vast, tuple(point), 3)
    moment = store.history(name)[0]
    store.delete(name)
    store.revert(name, at=moment)

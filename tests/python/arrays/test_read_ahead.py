"""Reads whose cells are in the process before it asks."""

import itertools
import os
import time

import numpy as np
import pytest
import xarray as xr

import upwell

STEPS = 40


@pytest.fixture(scope="module")
def store():
    """Its own, so that other tests' reads teach its nodes nothing."""
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


@pytest.fixture
def steps(store, name):
    array = store.create_array(
        name, (STEPS, 32, 32), "int32", chunks=(1, 16, 32), dims=("time", "y", "x")
    )
    array[...] = np.arange(1, STEPS + 1).reshape(-1, 1, 1)
    return array


def hold_next(array, key=lambda step: step):
    """Sweeps until a read was already there, and gives the step that is then on its way."""
    for step in range(STEPS - 1):
        before = array.stats().already_there
        assert (array[key(step)] == step + 1).all()
        time.sleep(0.05)
        if array.stats().already_there > before:
            return step + 1
    pytest.fail("no read was already there")


def test_a_sweep_finds_its_cells_and_may_change_them(steps):
    step = hold_next(steps, lambda step: np.s_[step, :, 3:9])
    cells = steps[step, :, 3:9]
    cells += 1
    assert (steps[step, :, 3:9] == step + 1).all()
    assert steps.stats().ahead_bytes >= cells.nbytes
    assert "already there" in str(steps.stats())


@pytest.mark.parametrize("move", [(0, -1, 0), (0, 2, 0), (0, 3, 0), (1, 0, 0), (0, 0, 4)])
def test_a_second_read_is_there_whichever_way_the_sweep_goes(store, name, move):
    cells = np.arange(2 * 8 * 8 * 8, dtype="int32").reshape(2, 8, 8, 8)
    dims = ("variable", "time", "y", "x")
    store.create_array(name, cells.shape, "int32", dims=dims, order="time")[...] = cells
    store[name].publish(7)
    second = np.s_[move[0], 4 + move[1], move[2] : move[2] + 4]
    for _ in range(60):  # Wrong guesses first, so that the process has to win its trust back.
        array = upwell.connect(store.address, timeout=99)[name]
        array[0, 4, :4], array[1, 0, 4:]
    for patience in (0.05, 0.1, 0.2, 0.4, 0.8, 1.6) * 2:
        array = upwell.connect(store.address, timeout=100 + patience)[name]
        array[0, 4, :4]
        time.sleep(patience)
        np.testing.assert_array_equal(array[second], cells[second])
        if array.stats().already_there:
            return
    pytest.fail(f"the second read was never there: {array.stats()}")


def test_a_box_that_wanders_is_cut_from_a_larger_guess(store, name):
    cells = np.arange(400 * 64 * 8, dtype="int32").reshape(400, 64, 8)
    array = store.create_array(name, cells.shape, "int32", chunks=(4, 16, 8))
    array[...] = cells
    writer, random = store[name], np.random.default_rng(1)
    for step in range(400):
        y = int(random.integers(10, 20))
        key = np.s_[step, y : y + int(random.integers(3, 9)), 1::2]
        if step % 7 == 6:
            cells[step, y] = writer[step, y] = -step
        np.testing.assert_array_equal(array[key], cells[key], strict=True)
        time.sleep(0.02)
        if step > 30 and array.stats().already_there >= 8 and array.stats().vain_bytes > 0:
            return
    pytest.fail(f"few reads were already there: {array.stats()}")


def test_xarray_reads_ahead(steps, url):
    field = next(iter(xr.open_dataset(url, engine="upwell", chunks=None).values()))
    for step in range(STEPS):
        cells = field.isel(time=step).values
        assert (cells == step + 1).all()
        if not cells.flags.owndata and type(cells.base).__name__ == "PyCapsule":
            return
        time.sleep(0.05)
    pytest.fail("no read was handed its cells")


def test_held_cells_give_way_to_writes_growth_and_drops(steps, other):
    step = hold_next(steps)
    other()[step] = -1
    assert (steps[step] == -1).all()
    other()[step] = step + 1

    step = hold_next(reader := other())
    steps.resize(x=40)
    assert reader[step].shape == (32, 40)

    step = hold_next(reader := other(), lambda step: np.s_[step, :, :32])
    steps.drop(time=step)
    with pytest.raises(upwell.Dropped):
        reader[step, :, :32]


def test_the_last_step_is_asked_for(steps, other):
    for _ in range(6):
        assert (steps[-1] == STEPS).all()
        time.sleep(0.02)
    other().append(np.full((32, 32), -1, "int32"))
    assert (steps[-1] == -1).all()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_does_not_use_its_parents_cells(steps):
    step = hold_next(steps)
    written, tell = os.pipe()
    if not (child := os.fork()):
        os.read(written, 1)
        os._exit(int((steps[step] != -1).any()))
    steps[step] = -1
    os.write(tell, b"!")
    assert os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("size", [0, "0", "1KiB"])
def test_nothing_is_fetched_past_the_budget(store, name, steps, size):
    array = upwell.connect(store.address, read_ahead=size)[name]
    for step, block in enumerate(array.stream(range(6))):
        assert (block == step + 1).all() and (array[step] == step + 1).all()
        time.sleep(0.01)
    assert array.stats().ahead_bytes == 0


@pytest.mark.parametrize("size", [-1, "lots", None])
def test_a_bad_size_is_refused(store, size):
    with pytest.raises(ValueError, match="size"):
        upwell.connect(store.address, read_ahead=size)


def test_cells_that_come_early_give_way_to_a_write_before_each_read(store, name, other):
    array = store.create_array(name, (40, 64), "int32", chunks=(1, 16))
    array[...] = 1
    writer = other()
    deadline = time.monotonic() + 60
    for sweep in itertools.count():
        for step in range(40):
            writer[step, 0] = value = -step - 40 * sweep
            assert array[step].tolist() == [value] + [1] * 63
            time.sleep(0.01)
        if array.stats().ahead_bytes > 0:
            break
        assert time.monotonic() < deadline, "nothing was read ahead"

"""Reads that a handle answers from cells which it has read before."""

import contextlib
import os
from random import Random

import numpy as np
import pytest

import upwell

SHAPE, CHUNKS, DIMS = (64, 8, 8), (2, 4, 4), ("time", "y", "x")
CELLS = np.arange(np.prod(SHAPE), dtype="int32").reshape(SHAPE)


@pytest.fixture(scope="module")
def store():
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


@pytest.fixture
def array(store, name):
    made = store.create_array(name, SHAPE, "int32", chunks=CHUNKS, dims=DIMS)
    made[...] = CELLS
    return store[name]


def keep(array, key):
    """Reads until three reads in a row ask no node for their cells, and fetch none ahead."""
    in_a_row = 0
    for _ in range(5000):
        before = array.stats()
        array[key]
        after = array.stats()
        is_kept = after.already_there > before.already_there
        in_a_row = in_a_row + 1 if is_kept and after.ahead_bytes == before.ahead_bytes else 0
        if in_a_row == 3:
            return
    pytest.fail(f"{key} was never kept: {array.stats()}")


@pytest.mark.parametrize("key", [np.s_[3, 2, 1], np.s_[5], np.s_[:, 6, 7], np.s_[-1, ::3]], ids=str)
def test_kept_cells_are_the_callers_own_and_give_way_to_writes(store, name, array, key):
    keep(array, key)
    if np.ndim(cells := array[key]):
        cells += 1
    np.testing.assert_array_equal(array[key], CELLS[key])
    store[name][key] = -1
    assert np.all(array[key] == -1)


def test_a_series_from_a_layout_is_kept_and_grows(store, name, array):
    array.add_layout({"time": 64, "y": 2, "x": 2})
    keep(array, np.s_[:, 1, 1])
    upwell.connect(store.address, timeout=31)[name].append(np.full(SHAPE[1:], -1, "int32"))
    assert array[:, 1, 1].tolist() == [*CELLS[:, 1, 1], -1]


def test_a_write_that_empties_a_withdrawn_step_reaches_its_other_chunks(store, name, array):
    writer = store[name]
    writer.publish(63)
    writer.unpublish(63)
    keep(array, np.s_[63, 0, 0])
    writer[63, 7, 7] = 1
    assert array[63, 0, 0] == store[name][63, 0, 0] != CELLS[63, 0, 0]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_sees_writes_to_what_its_parent_kept(array):
    keep(array, 5)
    written, tell = os.pipe()
    if not (child := os.fork()):
        os.read(written, 1)
        os._exit(int((array[5] != -1).any()))
    array[5] = -1
    os.write(tell, b"!")
    assert os.waitpid(child, 0)[1] == 0


def test_nothing_is_kept_without_read_ahead(store, name, array):
    plain = upwell.connect(store.address, read_ahead=0)[name]
    for _ in range(10):
        assert plain[3, 2, 1] == CELLS[3, 2, 1]
    assert plain.stats().already_there == 0


def outcome(array, key):
    try:
        return np.asarray(array[key]).tolist()
    except (upwell.Dropped, upwell.NotFound, IndexError) as error:
        return type(error)


class Changes:
    """All that can happen to an array, by a connection of its own. Some changes are refused."""

    def __init__(self, cluster, name, random):
        self.cluster, self.name, self.random = cluster, name, random
        self.names = iter(range(10**6))
        self.create()

    def create(self):
        self.array = self.cluster.create_array(
            self.name, (4, 4, 4), "int32", chunks=(2, 2, 2), dims=DIMS
        )
        self.array[...] = self.value()
        self.array.publish(3)

    def value(self):
        return self.random.randrange(1, 2**31)

    def step(self):
        return self.random.randrange(len(self.array))

    def overwrite(self):
        self.array[self.step(), self.random.randrange(4), self.random.randrange(4)] = self.value()

    def rewrite(self):
        self.array[self.step()] = self.value()

    def append(self):
        self.array.append(np.full(self.array.shape[1:], self.value(), "int32"))

    def lengthen(self):
        self.array.resize(time=len(self.array) + 1)

    def widen(self):
        self.array.resize(x=self.array.shape[2] + 1)

    def publish(self):
        self.array.publish(self.step())

    def unpublish(self):
        self.array.unpublish(self.step(), keep_cells=self.random.random() < 0.3)

    def drop(self):
        self.array.drop(time=self.step())

    def window(self):
        self.array.retain(self.random.choice([None, None, 4]))

    def revert(self):
        if moments := self.cluster.history(self.name):
            self.cluster.revert(self.name, self.random.choice(moments))
            self.array = self.cluster[self.name]

    def rename(self):
        self.cluster.rename(self.name, new := f"{self.name}-{next(self.names)}")
        self.name = new

    def recreate(self):
        self.cluster.delete(self.name)
        self.create()


WEIGHTS = {
    **dict.fromkeys([Changes.overwrite, Changes.rewrite], 6),
    **dict.fromkeys([Changes.append, Changes.publish, Changes.unpublish, Changes.revert], 3),
    **dict.fromkeys([Changes.lengthen, Changes.widen, Changes.drop, Changes.window], 1),
    **dict.fromkeys([Changes.rename, Changes.recreate], 1),
}


@pytest.mark.parametrize("seeds", [range(3), range(3, 6)], ids=str)
def test_a_handle_that_keeps_cells_agrees_with_one_that_does_not(store, name, seeds):
    keeping, plain = (upwell.connect(store.address, read_ahead=size) for size in ("64MiB", 0))
    kept_reads = 0
    for random in map(Random, seeds):
        changes = Changes(
            upwell.connect(store.address, timeout=32), f"{name}{random.random()}", random
        )
        keys = [tuple(random.randrange(n) for n in (6, 4, 4)) for _ in range(8)]
        keys += [0, 2, 3, 4, -1, np.s_[:, 1, 2], np.s_[1:4, 3], np.s_[3, :, -1]]
        pairs, story = {}, []
        for change in random.choices([*WEIGHTS], WEIGHTS.values(), k=30):
            array = changes.array._native.info().id
            if array not in pairs:
                pairs[array] = keeping[changes.name], plain[changes.name]
            for ours, theirs in list(pairs.values())[-2:]:
                wanted = [(key, outcome(theirs, key)) for key in keys]
                for key, cells in random.sample(wanted * 3, 3 * len(keys)):
                    assert outcome(ours, key) == cells, (key, story)
            with contextlib.suppress(upwell.InvalidArgument, upwell.Dropped):
                change(changes)
                story.append(change.__name__)
        kept_reads += sum(ours.stats().already_there for ours, _ in pairs.values())
    assert kept_reads > 0

"""Following a model, declared reads and snapshots."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import upwell
from upwell import _streams


def test_a_reader_waits_for_a_published_step(ocean, other):
    reader = other()
    assert reader.latest() is None
    with pytest.raises(TimeoutError):
        reader.wait(3, timeout=0.1)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(reader.wait, 3, timeout=60)
        ocean.publish(3)
        waiting.result()
    assert reader.latest() == 3
    with pytest.raises(IndexError):
        ocean.publish(6)


def test_a_sweep_gives_steps_and_blocks(ocean):
    model = ocean[:]
    swept = list(ocean.sweep(time=range(5, 0, -2), y=2, x=slice(1, 8)))
    assert [t for t, _ in swept] == [5, 3, 1]
    assert_array_equal([block for _, block in swept], model[5:0:-2, 2, 1:8])
    assert [t for t, _ in ocean.sweep(y=0)] == list(range(6))
    assert dict(ocean.sweep(time=[0, 1], y=[3], x=0)) == {(0, 3): 27, (1, 3): 90}
    with pytest.raises(ValueError, match="depth"):
        ocean.sweep(depth=0)


def test_a_stream_takes_any_index_and_fails_in_turn(ocean):
    keys = [0, np.s_[1, ::-1], np.s_[[4, 2], 1], np.s_[2:2], np.s_[-1, 2, 3]]
    model, blocks = ocean[:], ocean.stream([*keys, 6])
    for key in keys:
        assert_array_equal(next(blocks), model[key], strict=True)
    with pytest.raises(IndexError):
        next(blocks)


def test_an_endless_stream_is_taken_a_little_at_a_time(ocean):
    blocks = ocean.stream((t % 6, 0, 0) for t in itertools.count())
    assert list(itertools.islice(blocks, 1200)) == [t % 6 * 63 for t in range(1200)]


def test_a_stream_of_scattered_points_keeps_few_of_them(store, name):
    array = store.create_array(name, (3, 2000, 2000), "i4", chunks=(1, 1000, 1000))
    y, x = np.divmod(np.random.default_rng(0).choice(2000**2, 2000, replace=False), 2000)
    array[1, y, x] = np.arange(2000)
    taken = itertools.count()
    blocks = array.stream((next(taken) % 3, y, x) for _ in range(300))
    first = list(itertools.islice(blocks, 60))
    assert_array_equal(first[1::3], [np.arange(2000)] * 20)
    assert not array.stats().ahead_bytes
    assert next(taken) <= 60 + _streams.MAX_DECLARED_BOXES // 2000 + 1
    assert len(list(blocks)) == 240


def test_an_announcement_names_each_chunk_once(store, name):
    array = store.create_array(name, (8, 8), "i4", chunks=(4, 4))
    cells = [(5, 1), (0, 0), (3, 3), (7, 0), (0, 4)]
    boxes = np.array([[(y, y + 1, 1), (x, x + 1, 1)] for y, x in cells] + [[(0, 1, 1), (3, 5, 1)]])
    assert_array_equal(_streams.one_for_each_chunk(array._native, boxes), boxes[[0, 1, 4, 5]])


def test_a_block_fetched_early_is_never_stale(ocean, other):
    blocks = other().stream([0, 1, -1, 6])
    next(blocks)
    ocean[1] = -1
    assert (next(blocks) == -1).all()
    ocean.append(np.full((7, 9), -2))
    assert (next(blocks) == -2).all()
    assert (next(blocks) == -2).all()


def test_a_snapshots_stream_keeps_its_order_and_shapes_across_batches(ocean):
    kinds = [0, np.s_[1, 2:5], np.s_[[4, 2], 1], np.s_[-1, 2, 3], np.s_[2:4, :, ::2], 5, 3]
    model, keys = ocean[:], kinds * 100
    with ocean.snapshot() as frozen:
        blocks = frozen.stream(keys)
        ocean[...] = 0
        for key, block in zip(keys, blocks, strict=True):
            assert_array_equal(block, model[key], strict=True)
        assert sum(frozen.stats().reads.values()) == len(keys)


def test_a_snapshot_keeps_one_version(ocean):
    before = ocean[:]
    with ocean.snapshot() as frozen:
        ocean[...] = 0
        ocean.append(before[0])
        ocean.drop(time=slice(0, 2))
        assert_array_equal(frozen[:], before)
        assert_array_equal(list(frozen), before)
        with pytest.raises(upwell.PermissionDenied):
            frozen[0] = 1
    with pytest.raises(upwell.NotFound):
        frozen[0]


def test_a_named_snapshot_survives_a_restart(tmp_path):
    with upwell.local_cluster(nodes=2, directory=tmp_path) as cluster:
        array = cluster.create_array("run/sst", 4, "int8", fill_value=1)
        array[0] = 2
        cluster["run"].snapshot("forecast")
        array[:] = 3
    with upwell.local_cluster(nodes=2, directory=tmp_path) as cluster:
        assert cluster.snapshots() == ["forecast"]
        assert cluster.open("run/sst", snapshot="forecast")[:].tolist() == [2, 1, 1, 1]
        assert cluster["run/sst"][:].tolist() == [3, 3, 3, 3]
        cluster.delete_snapshot("forecast")
        assert cluster.snapshots() == []


def test_stats_tell_which_tier_a_handle_waited_on(store, ocean, other):
    store.flush()
    store.evict("disk")
    reader = other()
    for t in range(6):
        reader[t]
    stats = reader.stats()
    assert sum(stats.reads.values()) == 6
    assert stats.reads["archive"] >= 1
    assert stats.waited_s["archive"] > 0
    assert stats.read_bytes == 6 * 63 * 4
    assert "6 reads" in str(stats)

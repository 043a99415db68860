"""Chunks that are long in time are stored in short slices, which changes no cell."""

import json
import subprocess

import numpy as np
import pytest

import upwell
from upwell._command import NATIVE_COMMAND


def totals(store):
    line = [NATIVE_COMMAND, "status", "--json", "--cluster", store.address]
    return json.loads(subprocess.run(line, capture_output=True).stdout)["totals"]


@pytest.fixture(scope="module")
def store():
    """On the shared one, work that other tests have left would count too."""
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


@pytest.mark.parametrize("side", [50, 128])
def test_a_step_goes_to_the_archive_about_once(store, name, side):
    cells = np.random.default_rng(side).integers(2**32, size=(35, 256, 256), dtype="u4")
    chunks = (32, side, side)
    array = store.create_array(name, (0, 256, 256), "u4", chunks=chunks, dims=("time", "y", "x"))
    store.flush()
    before = totals(store)
    for step in cells:
        array.append(step)
        store.flush()
    after = totals(store)
    parity = after["archive_parity_bytes"] - before["archive_parity_bytes"]
    others = after["archive_written_bytes"] - before["archive_written_bytes"] - parity
    # Slices of four steps are uploaded 2.5 times, and the index adds a little.
    assert others < (3.3 if side == 50 else 1.3) * cells.nbytes
    # A flush gives each shard one small pack, whose parity is as large. Joining adds a seventh.
    assert parity < others * 8 / 7
    assert array.chunks == chunks

    store.evict("disk")
    before = totals(store)["loaded_bytes"]
    np.testing.assert_array_equal(array[-1], cells[-1])
    assert totals(store)["loaded_bytes"] - before < 12 * cells[-1].nbytes


@pytest.mark.parametrize("partition", [("time",), ("y", "x"), ("time", "x")])
def test_slices_keep_every_cell(store, name, partition):
    cells = np.random.default_rng(1).random((70, 100, 90))
    dims = ("time", "y", "x")
    array = store.create_array(
        name, cells.shape, "f8", chunks=(29, 40, 40), dims=dims, partition=partition
    )
    array[...] = cells
    array[3:69:7, 30:50] = cells[3:69:7, 30:50] = -1
    array.drop(time=slice(0, 4))
    for _ in ("from the journal", "from the archive"):
        for key in (np.s_[4:], np.s_[5::3, 39, 41], np.s_[29, :, ::2]):
            np.testing.assert_array_equal(array[key], cells[key])
        store.flush()
        store.evict("disk")

"""Chunks that are long in time are stored in short slices, which changes no cell."""

import json
import subprocess

import numpy as np
import pytest

from upwell._command import NATIVE_COMMAND


def total(store, counter):
    line = [NATIVE_COMMAND, "status", "--json", "--cluster", store.address]
    return json.loads(subprocess.run(line, capture_output=True).stdout)["totals"][counter]


@pytest.mark.parametrize("side", [50, 128])
def test_a_step_goes_to_the_archive_about_once(store, name, side):
    cells = np.random.default_rng(side).integers(2**32, size=(35, 256, 256), dtype="u4")
    chunks = (32, side, side)
    array = store.create_array(name, (0, 256, 256), "u4", chunks=chunks, dims=("time", "y", "x"))
    store.flush()

    def uploaded():
        return total(store, "archive_written_bytes") - total(store, "archive_parity_bytes")

    before = uploaded()
    for step in cells:
        array.append(step)
        store.flush()
    # Slices of four steps are uploaded 2.5 times, and the index adds a little.
    assert uploaded() - before < (3.3 if side == 50 else 1.3) * cells.nbytes
    assert array.chunks == chunks

    store.evict("disk")
    before = total(store, "loaded_bytes")
    np.testing.assert_array_equal(array[-1], cells[-1])
    assert total(store, "loaded_bytes") - before < 12 * cells[-1].nbytes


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

"""Land takes neither memory nor the network, and changes no answer."""

import numpy as np
import pytest

SHAPE, CHUNKS = (2, 4, 300, 500), (1, 4, 128, 256)
KEYS = [
    np.s_[...],
    np.s_[0, :, :128, :256],
    np.s_[1, 1:3, 37:211, 90:433],
    np.s_[:, :, ::3, 5::7],
    np.s_[:, 2, :, 77],
]


def ocean(dtype, land):
    """Has a coast, and some chunks of nothing but land."""
    y, x = np.ogrid[: SHAPE[2], : SHAPE[3]]
    cells = np.random.default_rng(1).integers(1, 30_000, SHAPE).astype(dtype)
    cells[..., (np.sin(x / 40) + np.cos(y / 30) > 0.3) | ((y >= 256) & (x < 256))] = land
    return cells


def total(cluster, counter):
    return cluster.status()["totals"][counter]


@pytest.mark.parametrize(
    ("dtype", "land"), [("float32", np.nan), ("float32", 1e20), ("float64", -0.0), ("int16", 0)]
)
def test_land_changes_no_answer(cluster, dtype, land):
    client, cells = cluster.connect(), ocean(dtype, land)
    array = client.create_array("a", SHAPE, dtype, chunks=CHUNKS, dims=("t", "z", "y", "x"))
    points = tuple(np.random.default_rng(2).integers(0, length, 500) for length in SHAPE)

    def check():
        for key in KEYS:
            assert array[key].tobytes() == cells[key].tobytes()
        assert array.vindex[points].tobytes() == cells[points].tobytes()
        sums = np.nansum(cells[1, :, 30:, 9:], axis=(1, 2), dtype="float64")
        assert np.allclose(array.reduce("sum", ("y", "x"), index=np.s_[1, :, 30:, 9:]), sums)

    array[:] = cells
    check()
    array[:, 1, 100:140, 200:300] = cells[:, 1, 100:140, 200:300] = 5
    array[0, :, 10:20] = cells[0, :, 10:20] = land
    check()
    client.flush()
    client.evict("disk")
    check()


def test_memory_and_answers_leave_land_out(cluster):
    client, cells = cluster.connect(), ocean("float32", np.nan)[..., :256, :256]
    array = client.create_array("a", cells.shape, "float32", chunks=CHUNKS)
    array[:] = cells
    client.flush()
    client.evict("memory")
    for key in np.s_[...], np.s_[..., 10:, 10:]:
        before = total(cluster, "sent_bytes")
        assert array[key].tobytes() == cells[key].tobytes()
        assert total(cluster, "sent_bytes") - before < 0.9 * cells[key].nbytes
    assert (
        total(cluster, "memory_image_bytes_now") < (np.isfinite(cells).mean() + 0.06) * cells.nbytes
    )

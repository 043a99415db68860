"""Smooth cells stay packed from the writer to the reader, and every bit comes back."""

import numpy as np
import pytest

SHAPE, CHUNKS = (2, 4, 200, 600), (1, 4, 128, 512)
KEYS = [
    np.s_[...],
    np.s_[0, :, :128, :512],
    np.s_[1, 1:3, 37:190, 9:533],
    np.s_[1, :, 5:150, 250:290],
    np.s_[:, :, ::3, 5::7],
    np.s_[:, 2, :, 77],
    np.s_[:, :, 100, 300],
]
TYPES = ["bool", "i1", "u2", "f2", "i4", "f4", "u8", "f8", "c8", "c16", "M8[s]", "S3", "S4"]


def smooth(dtype):
    """Its bits wander through zero, where floats are subnormal or NaN, and it has a coast."""
    if dtype == "bool":
        return smooth("i1") > 0
    size = np.gcd(np.dtype(dtype).itemsize, 8)
    shape = (*SHAPE, np.dtype(dtype).itemsize // size)
    bits = np.random.default_rng(1).integers(-(4**size), 4**size, shape).cumsum(axis=3)
    y, x = np.ogrid[: SHAPE[2], : SHAPE[3]]
    bits[:, :, np.sin(x / 40) + np.cos(y / 30) > 0.8] = 77
    return bits.astype(f"u{size}").view(dtype).reshape(SHAPE)


def total(cluster, counter):
    return cluster.status()["totals"][counter]


def test_every_type_comes_back_from_every_tier(cluster):
    client = cluster.connect()
    arrays = [(client.create_array(t, SHAPE, t, chunks=CHUNKS), smooth(t)) for t in TYPES]

    def check():
        for array, cells in arrays:
            for key in KEYS:
                assert array[key].tobytes() == cells[key].tobytes(), (array.dtype, key)
            for count in (5, 50_000):
                points = tuple(np.random.default_rng(2).integers(0, SHAPE, (count, 4)).T)
                assert array.vindex[points].tobytes() == cells[points].tobytes(), array.dtype

    for array, cells in arrays:
        array[:] = cells
    check()
    client.flush()
    for tier in ("memory", "disk"):
        client.evict(tier)
        check()
    for array, cells in arrays:
        array[:, 1, 100:140, 200:550] = cells[:, 1, 100:140, 200:550] = cells[:, 0, :40, :350]
    check()


@pytest.mark.parametrize(("codec", "packs"), [(None, True), ("zstd", False), ("none", False)])
def test_only_a_packed_array_spares_the_network_and_the_memory(cluster, codec, packs):
    client, cells = cluster.connect(), smooth("f4")[..., :128, :512]
    array = client.create_array("a", cells.shape, "f4", chunks=CHUNKS, codec=codec)
    assert array.codec == (codec or "packed")
    array[:] = cells
    assert (total(cluster, "received_bytes") < 1.4 * cells.nbytes) == packs
    client.flush()
    client.evict("disk")
    key = np.s_[:, :, 10:, 10:]
    before = total(cluster, "sent_bytes")
    assert array[key].tobytes() == cells[key].tobytes()
    assert (total(cluster, "sent_bytes") - before < 0.7 * cells[key].nbytes) == packs
    assert (total(cluster, "memory_image_bytes_now") < 0.7 * cells.nbytes) == packs

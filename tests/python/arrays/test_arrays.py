"""Creating, listing, growing and deleting arrays, and what bad input does."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import upwell

DTYPES = [
    "bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64", "float16",
    "float32", "float64", "complex64", "complex128", "S5", "U3", "datetime64[ns]", "timedelta64[s]",
    ">i4", ">f8",
]  # fmt: skip


@pytest.mark.parametrize("dtype", DTYPES)
def test_every_type_keeps_its_values(store, name, dtype):
    values = np.arange(35).reshape(5, 7).astype(dtype)
    array = store.create_array(name, (5, 7), dtype, chunks=(2, 3))
    array[...] = values
    assert array.dtype == np.dtype(dtype).newbyteorder("=")
    assert_array_equal(array[:], values)
    assert type(array[1, 2]) is type(values[1, 2])


@pytest.mark.parametrize(
    "key",
    [
        np.s_[:, :, :, 100:612],
        np.s_[:, :, 3:, 1:],
        np.s_[:, ::2],
        np.s_[:, :, ::2],
        np.s_[:, :, 20:100],
        np.s_[:, :, :, ::2],
    ],
    ids=str,
)
def test_most_of_a_large_chunk_is_read_as_numpy_would(store, name, key):
    values = np.arange(3 * 4 * 128 * 1024, dtype="uint32").reshape(3, 4, 128, 1024)
    values[1] = 0
    array = store.create_array(name, values.shape, "uint32", chunks=(1, -1, -1, -1), fill_value=0)
    array[::2] = values[::2]
    assert_array_equal(array[key], values[key])


def test_only_name_shape_and_type_are_needed(store, name):
    array = store.create_array(name, (100, 3000, 4000), "float32")
    assert 1 << 20 <= np.prod(array.chunks) * 4 <= 4 << 20
    assert array.order == array.dims[0]
    assert array.partition != (array.order,)
    assert np.isnan(array[7, 100:103, -2:]).all()


@pytest.mark.parametrize("chunks", [(1, -1), {"t": 1}])
def test_chunks_can_be_named_or_whole(store, name, chunks):
    assert store.create_array(name, (4, 5), "int8", dims=("t", "x"), chunks=chunks).chunks == (1, 5)


def test_unwritten_cells_read_as_fill(store, name):
    array = store.create_array(name, 5, "int16", fill_value=-99)
    array[1] = 4
    assert array[:].tolist() == [-99, 4, -99, -99, -99]


def test_scalars_have_no_dimensions(store, name):
    array = store.create_array(name, (), "float64")
    array[()] = 2.5
    assert (array.shape, array.dims, array[()], array[...].shape) == ((), (), 2.5, ())
    with pytest.raises(IndexError):
        array[0]


def test_list_open_rename_and_delete(store, name, ocean):
    assert name in store.list()
    with pytest.raises(upwell.AlreadyExists):
        store.create_array(name, 3, "int8")
    store.rename(name, f"{name}-moved")
    assert store[f"{name}-moved"][0, 0, 5] == 5
    del store[f"{name}-moved"]
    assert name not in store
    with pytest.raises(KeyError, match=name):
        store[name]
    with pytest.raises(upwell.NotFound):
        ocean[0, 0, 0]


@pytest.mark.parametrize(
    ("settings", "error"),
    [
        ({"shape": (-1,)}, ValueError),
        ({"shape": (1.5,)}, TypeError),
        ({"shape": (2,) * 9}, upwell.LimitExceeded),
        ({"dtype": object}, TypeError),
        ({"dtype": "nonsense"}, TypeError),
        ({"chunks": (0, 1)}, ValueError),
        ({"dims": ("x", "x")}, ValueError),
        ({"order": "depth"}, ValueError),
        ({"fill_value": float("nan")}, ValueError),
        ({"fill_value": 1000}, OverflowError),
        ({"attrs": {"open": open}}, TypeError),
    ],
)
def test_a_bad_description_creates_nothing(store, name, settings, error):
    with pytest.raises(error):
        store.create_array(name, **{"shape": (2, 2), "dtype": "int8", **settings})
    assert name not in store


def test_an_unreachable_cluster_is_named():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed.getsockname()[1]}"
        with pytest.raises(upwell.Unavailable, match=address):
            upwell.connect(address, timeout=1)


def test_a_write_past_the_limit_is_refused_at_once(store, name):
    array = store.create_array(name, (10**5, 10**4, 10**4), "float32")
    with pytest.raises(upwell.LimitExceeded):
        array[...] = 0


def test_any_layout_and_byte_order_can_be_written(ocean):
    values = np.random.default_rng(1).random((9, 14, 6)).astype(">f4").T[:, ::2]
    ocean[...] = values
    assert_array_equal(np.asarray(ocean), values)


def test_reads_into_a_given_array(ocean):
    for out in (np.empty((7, 9), "f4"), np.empty((9, 7), ">f8").T):
        assert ocean.read(2, out=out) is out
        assert_array_equal(out, ocean[2])
    with pytest.raises(ValueError, match="shape"):
        ocean.read(2, out=np.empty((9, 7), "f4"))


def test_async_reads_and_writes(ocean):
    async def run():
        await asyncio.gather(*(ocean.write_async(t, t) for t in range(6)))
        return await asyncio.gather(*(ocean.read_async((t, 3, 3)) for t in range(6)))

    assert asyncio.run(run()) == list(range(6))


@pytest.mark.parametrize(
    "key", [-1, slice(None), slice(4, 100), slice(6, None), 7, [-1, 0], slice(None, None, -3)]
)
def test_open_handles_read_and_write_at_the_new_shape(ocean, other, key):
    reader, writer = other(), other()
    expected = np.concatenate([ocean[:], np.ones((2, 7, 9), "f4")])
    assert ocean.append(np.ones((2, 7, 9))) == range(6, 8)
    assert_array_equal(reader[key], expected[key])
    writer[key] = expected[key] = expected[key] + 1
    assert_array_equal(ocean[:], expected)


def test_shapes_only_grow(ocean, other):
    earlier = other()
    ocean.resize(time=8, x=10)
    assert earlier.shape == (8, 7, 10)
    assert np.isnan(earlier[0, 0, 9])
    with pytest.raises(ValueError, match="grow"):
        ocean.resize(time=7)
    with pytest.raises(ValueError, match="depth"):
        ocean.resize(depth=7)


def test_appends_from_many_clients_each_get_their_own_steps(store, name, other):
    array = store.create_array(name, (0, 5), "int32", chunks=(3, 2))

    def append(client):
        handle = other()
        return [(handle.append(np.full((2, 5), n)), n) for n in range(client * 5, client * 5 + 5)]

    with ThreadPoolExecutor(8) as pool:
        appended = [step for steps in pool.map(append, range(8)) for step in steps]
    assert (array.shape, array.latest()) == ((80, 5), 79)
    for steps, value in appended:
        assert (array[steps.start : steps.stop] == value).all()


@pytest.mark.parametrize(
    ("dtype", "value"),
    [("U2", "long"), ("int8", 300), ("int32", 0.5), ("M8[D]", np.datetime64("2020-01-01T06"))],
)
def test_an_append_never_changes_a_label(store, name, dtype, value):
    array = store.create_array(name, 0, dtype)
    with pytest.raises(ValueError, match="exactly"):
        array.append(value)
    assert array.shape == (0,)


def test_dropped_steps_are_errors_and_others_keep_their_indices(ocean, other):
    earlier, before = other(), ocean[:]
    ocean.drop(time=slice(1, 3))
    assert earlier.oindex[[0, 3, 5], 0, 0].tolist() == before[[0, 3, 5], 0, 0].tolist()
    assert earlier.dropped == [range(1, 3)]
    for access in (lambda: earlier[2], lambda: earlier[:], lambda: earlier.__setitem__(1, 0)):
        with pytest.raises(upwell.Dropped):
            access()
    with pytest.raises(ValueError, match="ordering"):
        ocean.drop(x=slice(0, 2))
    with pytest.raises(TypeError, match="names no step"):
        ocean.drop(time=True)


def test_a_read_only_handle_changes_nothing(ocean, other):
    guest = other(read_only=True)
    changes = [
        lambda: guest.__setitem__(0, 1),
        lambda: guest.resize(time=9),
        lambda: guest.append(ocean[0]),
        lambda: guest.drop(time=0),
        lambda: guest.publish(0),
        lambda: guest.attrs.update(a=1),
        lambda: guest.snapshot("kept"),
    ]
    for change in changes:
        with pytest.raises(upwell.PermissionDenied):
            change()
    assert guest[0, 0, 3] == 3


def test_attributes_keep_their_exact_types(ocean, other):
    values = {
        "text": 'é "<b>\n',
        "numbers": [1, 2.5, None, True, 10**30, float("inf"), 1 + 2j],
        "single": np.float32(1e20),
        "missing": np.float32("nan"),
        "range": np.array([-3, 3], "int16"),
        "empty": np.zeros((0, 2)),
        "when": np.datetime64("2020-01-01T06"),
        "nested": {"$type": (b"\xff", {1: "one"}), "deep": {"a": np.uint64(2**64 - 1)}},
    }
    earlier = other()
    ocean.attrs.update(values)
    assert repr(sorted(earlier.attrs.items())) == repr(sorted(values.items()))
    del ocean.attrs["text"]
    assert "text" not in earlier.attrs

"""Every kind of index, read and written beside a plain NumPy array."""

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as hnp
from numpy.testing import assert_array_equal

import upwell
from upwell import _indexing

SHAPE = (6, 7, 9)


def lists(extent, shapes):
    return hnp.arrays(np.int64, shapes, elements=st.integers(-extent, extent - 1))


def masks(shape):
    return hnp.arrays(bool, shape, fill=st.nothing())


def keys_of(item):
    return st.tuples(*map(item, SHAPE))


def plain(extent):
    return st.integers(-extent, extent - 1) | st.slices(extent)


bounds = st.none() | st.integers(-12, 12) | st.just(10**30)
any_item = st.one_of(
    st.integers(-10, 10),
    st.integers(0, 5).map(np.uint8),
    st.builds(slice, bounds, bounds, bounds),
    st.sampled_from([None, ..., True, False, 1.5, "time", [], [0.5], slice(0.5), np.array(2)]),
    st.lists(st.integers(-8, 8), max_size=3),
    st.sampled_from([(6,), (7,), (7, 9), SHAPE]).flatmap(masks),
)
point_shapes = st.sampled_from([(3,), (1,), (2, 1), (2, 3), (0, 1)])
points = keys_of(lambda n: plain(n) | lists(n, point_shapes))
outer = keys_of(lambda n: plain(n) | lists(n, st.integers(0, 6)) | masks(n))
basic = hnp.basic_indices(SHAPE, allow_newaxis=True)
anything = st.lists(any_item, max_size=4).map(tuple) | any_item


@pytest.fixture(params=[0, 10**6], ids=["box by box", "by bounding box"])
def _either_plan(request, monkeypatch):
    monkeypatch.setattr("upwell._indexing.BOX_COST_BYTES", request.param)


def assert_same(got, expected):
    assert type(got) is type(expected)
    assert_array_equal(got, expected, strict=True)


def outcome(access):
    try:
        return access()
    except (IndexError, TypeError, ValueError) as error:
        return type(error)


@pytest.mark.usefixtures("_either_plan")
@settings(max_examples=700)
@given(key=basic | points | anything)
def test_reads_as_numpy(ocean, key):
    model = np.arange(378, dtype="f4").reshape(SHAPE)
    expected, got = outcome(lambda: model[key]), outcome(lambda: ocean[key])
    if isinstance(expected, type):
        assert isinstance(got, type)
    else:
        assert_same(got, expected)


@pytest.mark.parametrize(
    "key",
    [6, -7, 10**30, (0, 0, 0, 0), (..., ...), 1.0, "a", slice(0, 2, 0), slice(0.5), [6], [True]],
)
def test_bad_indices_raise_what_numpy_would(ocean, key):
    error = outcome(lambda: np.zeros(SHAPE)[key])
    assert outcome(lambda: ocean[key]) is error
    assert outcome(lambda: ocean.__setitem__(key, 0)) is error


@pytest.mark.parametrize("value", [np.zeros((7, 8)), np.zeros((2, 7, 9)), "x", [[1], [2, 3]], {}])
def test_bad_values_raise_what_numpy_would_and_change_nothing(ocean, value):
    before = ocean[:]
    with pytest.raises(outcome(lambda: np.zeros(SHAPE, "f4").__setitem__(0, value))):
        ocean[0] = value
    assert_same(ocean[:], before)


def values_for(data, shape):
    """Distinct values, of a shape that broadcasts to `shape`."""
    shape = [data.draw(st.sampled_from([n, n, 1])) for n in shape]
    shape = shape[data.draw(st.integers(0, len(shape))) :] if data.draw(st.booleans()) else shape
    start = data.draw(st.integers(0, 999)) * 1000
    return np.arange(start, start + np.prod(shape, dtype=int), dtype="f4").reshape(shape)


@settings(max_examples=200)
@example(key=(0, np.zeros((2, 1), int), np.zeros((0, 1), int)), data=None)
@given(key=basic | points | masks(SHAPE) | masks(SHAPE[:2]), data=st.data())
def test_writes_as_numpy(ocean, key, data):
    model = ocean[:]
    if outcome(lambda: model[key]) is IndexError:  # Lists of points that do not broadcast.
        assert outcome(lambda: ocean.__setitem__(key, 0)) is IndexError
    else:
        ocean[key] = model[key] = values_for(data, np.shape(model[key]))
    assert_same(ocean[:], model)


@pytest.mark.usefixtures("_either_plan")
@settings(max_examples=100)
@given(key=outer, data=st.data())
def test_outer_indexing_takes_each_dimension_alone(ocean, key, data):
    model = ocean[:]
    taken = [np.arange(n)[item] for n, item in zip(SHAPE, key, strict=True)]
    mesh = np.ix_(*map(np.atleast_1d, taken))
    shape = [len(at) for at in taken if at.ndim]
    assert_array_equal(ocean.oindex[key], model[mesh].reshape(shape), strict=True)
    ocean.oindex[key] = values = values_for(data, shape)
    model[mesh] = np.broadcast_to(values, shape).reshape(model[mesh].shape)
    assert_same(ocean[:], model)


def test_pointwise_indexing_puts_the_points_first(ocean):
    model = ocean[:]
    assert_same(ocean.vindex[:, [1, 5], [2, 0]], model[:, [1, 5], [2, 0]].T)
    ocean.vindex[:2, [1, 5], [2, 0]] = [[1, 2], [3, 4]]
    assert ocean[:2, 5, 0].tolist() == [3, 4]


@pytest.mark.parametrize("kind", ["write", "outer write", "read", "outer read", "read over steps"])
def test_too_many_points_are_refused_before_they_become_boxes(store, name, kind, monkeypatch):
    array = store.create_array(name, (1000, 10**5, 10**5), "int8", chunks=(1, 64, 64))
    y, x = np.random.default_rng(1).integers(0, 10**5, (2, 200_000))
    monkeypatch.setattr(_indexing, "_boxes", None)
    with pytest.raises(upwell.LimitExceeded):
        {
            "write": lambda: array.__setitem__((0, y, x), 1),
            "outer write": lambda: array.oindex.__setitem__((0, y, x), 1),
            "read": lambda: array[:, y, x],
            "outer read": lambda: array[:, y[:2000, None], x[:2000]],
            "read over steps": lambda: array[y % 1000, :, x],
        }[kind]()


def test_many_points_in_few_runs_are_written(store, name):
    array = store.create_array(name, (600, 600), "int8", fill_value=0)
    y, x = np.random.default_rng(1).permutation(np.indices((500, 500)).reshape(2, -1), axis=1)
    array[y, x] = 1
    assert_array_equal(array[:], np.pad(np.ones((500, 500)), (0, 100)))

"""Reductions and gathers, against NumPy and xarray."""

import threading
import warnings

import numpy as np
import pytest
import xarray as xr

import upwell

STATISTICS = ["sum", "mean", "min", "max", "count", "std"]
DIMS = ("time", "lat", "lon")


def written(store, name, cells, **options):
    array = store.create_array(name, cells.shape, cells.dtype, dims=DIMS[: cells.ndim], **options)
    array[...] = cells
    return array


def expected(statistic, cells, axes, weights=1.0):
    weights = np.broadcast_to(weights, cells.shape) * ~np.isnan(cells)
    cells = np.where(weights != 0, cells.astype(float), np.nan)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        total = np.nansum(cells * weights, axes, keepdims=True)
        mean = total / weights.sum(axes, keepdims=True)
        return {
            "sum": lambda: total.squeeze(axes),
            "mean": lambda: mean.squeeze(axes),
            "min": lambda: np.nanmin(cells, axes),
            "max": lambda: np.nanmax(cells, axes),
            "count": lambda: np.count_nonzero(weights, axes),
            "std": lambda: np.sqrt(
                np.nansum(weights * (cells - mean) ** 2, axes) / weights.sum(axes)
            ),
        }[statistic]()


def field(rng, shape, dtype="float32"):
    cells = rng.normal(280, 5, shape).astype(dtype)
    if cells.dtype.kind == "f":
        cells[rng.random(shape) < 0.3] = np.nan
    return cells


@pytest.mark.parametrize("seed", range(12))
def test_any_reduction_of_any_slice_equals_numpy(store, name, seed):
    rng = np.random.default_rng(seed)
    shape = tuple(rng.integers(1, [90, 30, 700]))
    cells = field(
        rng, shape, ["float32", "float64", "int16", "uint32", "float16", "int64"][seed % 6]
    )
    chunks = tuple(int(rng.integers(1 + n // 40, n + 3)) for n in shape)
    array = written(store, name, cells, chunks=chunks, partition=[DIMS[seed % 3]])
    for statistic in STATISTICS * 3:
        index = tuple(
            int(rng.integers(-n, n))
            if rng.random() < 0.2
            else slice(int(rng.integers(n)), None, int(rng.choice([1, 1, 3, -2])))
            for n in shape
        )
        selected = np.asarray(cells[index])
        axes = tuple(axis for axis in range(selected.ndim) if rng.random() < 0.6)
        weights = None
        if rng.random() < 0.5:
            varying = [n if rng.random() < 0.6 else 1 for n in selected.shape]
            weights = rng.random(varying) * (rng.random(varying) < 0.9)
        got = array.reduce(statistic, axes, index=index, weights=weights)
        want = expected(statistic, selected, axes, 1.0 if weights is None else weights)
        assert np.shape(got) == np.shape(want)
        np.testing.assert_allclose(got, want, rtol=1e-11, atol=1e-9, err_msg=f"{statistic} {index}")


def test_the_bits_do_not_depend_on_where_chunks_lie(store, name):
    rng = np.random.default_rng(1)
    cells, area = field(rng, (150, 20, 30), "float64"), rng.random((20, 30))
    arrays = [
        written(store, f"{name}-{i}", cells, chunks=(1, 7, 16), partition=partition)
        for i, partition in enumerate([["lat", "lon"], ["time"], ["lon"]])
    ]
    for statistic in ("mean", "std"):
        for over in ("time", ("lat", "lon"), None):
            assert len({a.reduce(statistic, over, weights=area).tobytes() for a in arrays}) == 1


def test_missing_cells_are_left_out_and_packed_ones_unpacked(store, name):
    attrs = {"scale_factor": -0.5, "add_offset": 10.0, "_FillValue": -999, "missing_value": -1}
    packed = written(store, name, np.array([[2, -999, 6], [-1, -999, -999]], "i2"), attrs=attrs)
    want = {"sum": 16, "mean": 8, "min": 7, "max": 9, "count": 2, "std": 1}
    for statistic, value in want.items():
        nothing = 0 if statistic in ("sum", "count") else np.nan
        np.testing.assert_array_equal(packed.reduce(statistic, "lat"), [value, nothing])
    for fill, mean in [(1e20, 10), (0, 2.5)]:
        partly = store.create_array(f"{name}-{fill}", (4,), "f4", chunks=(2,), fill_value=fill)
        partly[0] = 10
        assert partly.reduce("mean") == mean


def test_integers_and_dates_stay_exact(store, name):
    large = written(store, name, np.array([2**62 + 1, 3, 2**60 + 1]), chunks=(2,))
    assert large.reduce("sum") == 2**62 + 2**60 + 5
    assert large.reduce("max") == 2**62 + 1
    dates = np.array(["2027-01-05T00:00:00.000000001", "NaT", "1960"], "M8[ns]")
    stored = written(store, f"{name}-dates", dates)
    assert (stored.reduce("max"), stored.reduce("min")) == (dates[0], dates[2])


def test_weights_may_be_whole_named_or_stored(store, name):
    rng = np.random.default_rng(2)
    cells, area = field(rng, (5, 12, 12)), rng.random((12, 12))
    array = written(store, name, cells, chunks=(1, 5, 5))
    stored = store.create_array(f"{name}-area", (12, 12), "f8", dims=("lon", "lat"))
    stored[...] = area.T
    want = expected("mean", cells[:, 2:9], (1, 2), area[2:9])
    for weights in (area, area[2:9], stored, xr.DataArray(area.T, dims=("lon", "lat"))):
        got = array.reduce("mean", ("lat", "lon"), index=np.s_[:, 2:9], weights=weights)
        np.testing.assert_allclose(got, want, rtol=1e-12)
    zonal = array.reduce("sum", "lat", weights=area[0])
    np.testing.assert_allclose(zonal, expected("sum", cells, (1,), area[0][:, None]), rtol=1e-12)


@pytest.mark.parametrize("through", ["handles", "xarray", "both"])
def test_stored_weights_are_of_the_same_version_as_the_cells(store, name, monkeypatch, through):
    group = store.create_group(name)
    cells, area = (group.create_array(n, (4,), "f8", dims="x") for n in ("cells", "area"))
    cells[...], area[...] = 2, 3
    reduce = upwell._reducing.reduce

    def overtaken(*arguments):
        with store.transaction() as both:
            both.write(cells, ..., 5)
            both.write(area, ..., 7)
        return reduce(*arguments)

    monkeypatch.setattr(upwell._reducing, "reduce", overtaken)
    ds = xr.open_dataset(store.url(name))
    for want in (4 * 2 * 3, 4 * 5 * 7):
        if through == "xarray":
            assert ds.cells.upwell.sum(weights=ds.area) == want
        else:
            assert cells.reduce("sum", weights=area if through == "handles" else ds.area) == want


def test_a_reduction_whose_snapshot_is_in_doubt_says_to_try_again(store, name, monkeypatch):
    cells, area = (store.create_array(f"{name}/{n}", (4,), "f8", dims="x") for n in "ab")

    def in_doubt(*arguments):
        raise upwell.OutcomeUnknown("the change may or may not have committed")

    monkeypatch.setattr(upwell._session.Session, "frozen", in_doubt)
    with pytest.raises(upwell.Unavailable):
        cells.reduce("sum", weights=area)


def test_stored_weights_may_be_unsigned(store, name):
    cells = store.create_array(name, (2,), "f8", dims="x")
    area = store.create_array(f"{name}-area", (2,), "i1", dims="x", attrs={"_Unsigned": "true"})
    area[...] = [1, -1]
    cells[...] = 2
    assert cells.reduce("sum", weights=area) == 2 * (1 + 255)


def test_what_cannot_be_reduced_is_refused(store, name):
    huge = store.create_array(name, (10**4, 10**4, 10**4), "f4", dims=DIMS)
    with pytest.raises(upwell.LimitExceeded, match="result may have"):
        huge.reduce("mean", "time")
    for arguments, message in [
        ({"statistic": "median"}, "no statistic"),
        ({"statistic": "sum", "over": "depth"}, "no dimension"),
        ({"statistic": "sum", "over": ("lat", "lat")}, "repeated"),
        ({"statistic": "sum", "weights": np.ones(7)}, "fit neither"),
        ({"statistic": "std", "weights": -np.ones(3)}, "not negative"),
    ]:
        with pytest.raises(ValueError, match=message):
            huge.reduce(index=np.s_[:3, :3, :3], **arguments)
    with pytest.raises(ValueError, match="only integers"):
        store.create_array(f"{name}-text", (3,), "U2").reduce("max")
    assert huge.reduce("sum", "time", index=np.s_[:0, 0, :2]).tolist() == [0, 0]


@pytest.mark.parametrize("shape", [(40, 8, 8), (130_000, 2, 1)], ids=["one read", "in a snapshot"])
def test_a_reduction_sees_one_version(store, name, shape):
    array = store.create_array(name, shape, "f4", dims=DIMS, chunks=(1, 1, 4))
    ends = np.s_[:: shape[0] - 1]
    array[ends] = 0
    done = threading.Event()

    def overwrite():
        for value in range(1, 10**6):
            array[ends] = value
            if done.is_set():
                return

    writer = threading.Thread(target=overwrite)
    writer.start()
    try:
        spreads = [array.reduce("std") for _ in range(max(2, 4000 // shape[0]))]
    finally:
        done.set()
        writer.join()
    assert set(spreads) == {0}


def test_xarray_reduces_its_selection_on_the_nodes(store, name):
    rng = np.random.default_rng(3)
    coords = {"time": np.arange(20), "lat": np.linspace(-60, 60, 50), "lon": np.arange(60)}
    source = xr.Dataset({"sst": (DIMS, field(rng, (20, 50, 60), "f8"))}, coords)
    packing = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280.0, "_FillValue": -32768}
    upwell.to_upwell(source, store.url(name), encoding={"sst": packing})
    lazy, loaded = xr.open_dataset(store.url(name)), xr.load_dataset(store.url(name))
    area = np.cos(np.deg2rad(lazy.lat))
    for select in (
        lambda ds: (
            ds.sel(lat=slice(-30, 45)).isel(time=slice(None, None, -2)).isel(time=slice(1, 5))
        ),
        lambda ds: ds.isel(time=3),
        lambda ds: ds.isel(lon=[4, 1, 9]),
        lambda ds: ds.transpose("lon", "lat", "time"),
    ):
        got, want = select(lazy), select(loaded)
        weighted = want.weighted(area).mean(["lat", "lon"])
        xr.testing.assert_allclose(
            got.upwell.mean(["lat", "lon"], weights=area), weighted, rtol=1e-12
        )
        xr.testing.assert_allclose(got.sst.upwell.std("lon"), want.sst.std("lon"), rtol=1e-9)
    fresh = xr.open_dataset(store.url(name)).sst.sel(lat=slice(0, 60))
    assert fresh.upwell.count() == loaded.sst.sel(lat=slice(0, 60)).count()
    assert not fresh._in_memory


@pytest.mark.parametrize("dtype", ["float32", "int8", "U3"])
def test_scattered_points_come_right_and_alone(store, name, dtype):
    rng = np.random.default_rng(4)
    cells = rng.integers(0, 100, (9, 700, 900)).astype(dtype)
    array = store.create_array(name, (12, 700, 900), dtype, dims=DIMS, chunks=(2, 128, 200))
    array[:9] = cells
    cells = np.concatenate([cells, np.full((3, 700, 900), array.fill_value, dtype)])
    lat, lon = rng.integers(0, 700, 300), rng.integers(0, 900, 300)
    for time in (3, slice(None), slice(1, None, 3)):
        np.testing.assert_array_equal(array[time, lat, lon], cells[time, lat, lon])
        outer = cells[time][..., lat[:9], :][..., lon[:7]]
        np.testing.assert_array_equal(array.oindex[time, lat[:9], lon[:7]], outer)


@pytest.mark.parametrize("dtype", ["float32", "int8", "U3"])
def test_observations_at_scattered_steps_come_right(store, name, dtype):
    rng = np.random.default_rng(5)
    cells = rng.integers(0, 100, (19, 70, 90)).astype(dtype)
    array = store.create_array(name, cells.shape, dtype, dims=DIMS, chunks=(8, 32, 50))
    array[...] = cells
    for count in (2, 30, 500):
        time, lat, lon = (rng.integers(0, length, count) for length in cells.shape)
        for key in [(time, lat, lon), (time, 3, lon), (time, lat), (time, np.s_[::9], lon)]:
            np.testing.assert_array_equal(array[key], cells[key])


def test_observations_may_lie_around_a_dropped_step_but_not_in_it(store, name):
    cells = np.arange(8 * 300 * 300).reshape(8, 300, 300)
    array = store.create_array(name, cells.shape, cells.dtype, dims=DIMS, chunks=cells.shape)
    array[...] = cells
    around = ([0, 1, 1, 6, 6, 7], [0, 299, 5, 7, 200, 100], [299, 0, 9, 150, 3, 3])
    reader = upwell.connect(store.address)[name]
    array.drop(time=slice(3, 5))
    for _ in ("before it knows of the drop", "after"):
        np.testing.assert_array_equal(reader[around], cells[around])
    with pytest.raises(upwell.Dropped):
        reader[[0, 1, 1, 4, 6, 7], *around[1:]]


ENCODINGS = [
    ("f4", {}),
    ("f4", {"_FillValue": np.float32(1e20)}),
    ("f4", {"missing_value": np.float32([3, np.inf])}),
    ("f4", {"missing_value": 0.1}),  # No float32 equals it.
    ("f8", {"_FillValue": -999.0, "missing_value": 7.0}),
    ("i2", {}),
    ("i2", {"_FillValue": np.int16(-32767), "scale_factor": 0.01, "add_offset": 273.15}),
    ("i2", {"scale_factor": np.float32(-0.5), "add_offset": np.float32(3)}),
    ("i1", {"_Unsigned": "true", "_FillValue": np.int8(-1)}),
    ("u1", {"_Unsigned": "false", "missing_value": np.int8(-3)}),
    ("u2", {"_FillValue": np.uint16(0)}),
    ("i4", {"missing_value": np.int32(5), "scale_factor": np.float64(2)}),
    ("i8", {"_FillValue": -1}),
    ("i8", {"units": "days since 2000-01-01", "_FillValue": -1}),
    ("u8", {}),
    ("?", {}),
]


def random_variable(rng, dims, sizes, dtype, attrs):
    cells = rng.integers(-9, 120, [sizes[dim] for dim in dims])
    cells = (abs(cells) if dtype == "u8" else cells).astype(dtype)
    marks = [m for key in ("_FillValue", "missing_value") for m in np.ravel(attrs.get(key, []))]
    for mark in marks + [np.nan] * (cells.dtype.kind == "f"):
        cells[rng.random(cells.shape) < 0.15] = np.array(mark).astype(dtype)
    return xr.Variable(dims, cells, attrs | {"long_name": "a field"})


def random_selection(rng, sizes):
    def one(n):
        start, step = int(rng.integers(n)), int(rng.choice([1, 2, -1, -3]))
        kinds = [slice(None), slice(None, None, -1), slice(start, None, step), start, [start, 0]]
        return kinds[rng.choice(5, p=[0.35, 0.2, 0.3, 0.1, 0.05])]

    return {dim: one(n) for dim, n in sizes.items()}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("seed", range(len(ENCODINGS)))
def test_the_accessor_equals_xarray_on_the_same_object(store, name, seed):
    rng = np.random.default_rng(seed)
    sizes = dict(zip(DIMS, map(int, rng.integers(2, 9, 3)), strict=True))
    other = ENCODINGS[rng.integers(len(ENCODINGS))]
    raw = xr.Dataset(
        {
            "text": ("lat", np.array(["a", "bc"] * 5)[: sizes["lat"]]),
            "field": random_variable(rng, DIMS, sizes, *ENCODINGS[seed]),
            "series": random_variable(rng, DIMS[:1], sizes, *other),
            "area": random_variable(rng, DIMS[1:], sizes, *ENCODINGS[6]),
        },
        {dim: np.arange(n)[:: rng.choice([1, -1])] for dim, n in sizes.items()},
        {"title": "a dataset"},
    )
    upwell.to_upwell(raw, store.url(name), chunks={"time": 2, "lat": 3})
    changes = [
        lambda ds: ds,
        lambda ds: ds.drop_encoding(),
        lambda ds: xr.decode_cf(ds.assign(field=ds.field.assign_attrs(add_offset=100.0))),
        lambda ds: ds.rename(lat="lon", lon="lat"),
    ]
    for _ in range(25):
        statistic, change = rng.choice(STATISTICS), rng.integers(len(changes))
        decoded, selection = change != 2 and rng.random() < 0.8, random_selection(rng, sizes)
        part, weighing, flip = rng.integers(3), rng.integers(5), rng.choice([1, -1])
        dims = [dim for dim in DIMS if not isinstance(selection[dim], int) and rng.random() < 0.6]
        dims = None if change == 3 or not dims else dims
        results = []
        for on_nodes in (False, True):
            whole = changes[change](xr.open_dataset(store.url(name), mask_and_scale=decoded))
            ds = whole.isel({dim: selection[dim] for dim in DIMS} if change != 3 else {})
            data = [ds, ds[["field", "area"]], ds.field][part]
            zonal = (whole.lat % 3 / 2)[::flip]
            weights = [None, None, ds.area, zonal, zonal[1:]][weighing]
            try:
                if on_nodes:
                    results.append(data.upwell.reduce(statistic, dims, weights=weights))
                elif weights is None:
                    results.append(getattr(data, statistic)(dims))
                elif statistic in ("sum", "mean", "std"):
                    results.append(getattr(data.weighted(weights.fillna(0)), statistic)(dims))
                else:
                    results.append(getattr(data.where(weights.fillna(0) != 0), statistic)(dims))
            except (TypeError, ValueError) as error:
                results.append(type(error))
        want, got = results
        if isinstance(want, type):
            assert got is want
            continue
        xr.testing.assert_allclose(got, want, rtol=1e-4, atol=1e-3)
        for ours, theirs in [(got, want)] if part == 2 else [(got[n], want[n]) for n in want]:
            assert (ours.dtype, ours.dims, ours.name) == (theirs.dtype, theirs.dims, theirs.name)
            assert ours.attrs.keys() == theirs.attrs.keys()
        assert got.attrs.keys() == want.attrs.keys()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("hand_made", [False, True])
@pytest.mark.parametrize(("dtype", "attrs"), ENCODINGS)
def test_every_language_decodes_as_xarray_does(store, name, dtype, attrs, hand_made):
    raw = random_variable(np.random.default_rng(0), DIMS[:1], {"time": 60}, dtype, attrs)
    if hand_made:
        array = store.create_array(name, 70, dtype, dims="time", attrs=attrs, fill_value=1)
        array[:60] = raw.values
    else:
        upwell.to_upwell(xr.Dataset({"v": raw}), store.url(name))
        array = store[f"{name}/v"]
    (want,) = xr.load_dataset(array, decode_times=False).values()
    (lazy,) = xr.open_dataset(array, decode_times=False).values()
    for statistic in STATISTICS:
        value = getattr(want, statistic)()
        np.testing.assert_allclose(array.reduce(statistic), value, rtol=1e-5)
        np.testing.assert_allclose(lazy.upwell.reduce(statistic), value, rtol=1e-5)
    assert not lazy._in_memory or dtype in ("i8", "u8", "?")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("marker", "count"), [(1e20, 3), (np.array([1e20, 0.1]), 2), (1e300, 4), (np.inf, 3)]
)
def test_a_wider_marker_marks_the_nearest_cells(store, name, tmp_path, marker, count):
    cells = np.float32([280, 1e20, 0.1, np.inf])
    upwell.to_upwell(xr.Dataset({"v": ("x", cells, {"missing_value": marker})}), store.url(name))
    upwell.export_files(store[name], tmp_path / "out.zarr")
    assert store[f"{name}/v"].reduce("count") == count
    assert xr.open_dataset(store.url(name)).v.upwell.count() == count
    for place in (store.url(name), tmp_path / "out.zarr"):
        assert xr.load_dataset(place).v.count() == count
    upwell.export_files(store[name], tmp_path / "out.nc")
    kept = xr.load_dataset(tmp_path / "out.nc", decode_cf=False).v.missing_value
    np.testing.assert_array_equal(kept, marker, strict=True)


def test_missing_times_are_not_counted(store, name):
    times = np.array(["2027", "NaT", "2028"], "M8[ns]")
    upwell.to_upwell(xr.Dataset({"seen": ("x", times)}), store.url(name))
    assert store[f"{name}/seen"].reduce("count") == 2
    assert xr.open_dataset(store.url(name)).seen.upwell.count() == 2


@pytest.mark.parametrize(("dtype", "cell"), [("i8", 2**62), ("i8", -(2**62)), ("u8", 2**63)])
def test_a_sum_that_does_not_fit_is_refused(store, name, dtype, cell):
    array = written(store, name, np.full(8, cell, dtype), chunks=(3,))
    with pytest.raises(OverflowError):
        array.reduce("sum")
    assert array.reduce("sum", weights=1) == 8.0 * cell
    assert array.reduce("sum", index=np.s_[:1]) == cell


def test_weights_stay_with_their_cells(store, name):
    lat, cells = np.array([85.0, 60, 30, 0]), np.array([240.0, 270, 290, 300])
    area = xr.DataArray(np.cos(np.deg2rad(lat)), {"lat": lat}, name="area")
    upwell.to_upwell(area.to_dataset().assign(t=("lat", cells)), store.url(f"{name}/a"))
    upwell.to_upwell(area[::-1], store.url(f"{name}/b"))
    array, lazy = store[f"{name}/a/t"], xr.open_dataset(store.url(f"{name}/b")).area
    for index in np.s_[:, ::-1, 3:0:-1, 1::2]:
        want = np.average(cells[index], weights=area[index])
        for weights in (store[f"{name}/a/area"], store[f"{name}/b/area"], area, area[::-1], lazy):
            assert np.isclose(array.reduce("mean", index=index, weights=weights), want)
        assert np.isclose(array.reduce("mean", index=index, weights=area[index][::-1]), want)
    with pytest.raises(ValueError, match="lack some of the selected labels"):
        array.reduce("mean", index=np.s_[:3], weights=area[1:])

"""Arrays with `keep_bits` round their cells as netCDF does, by whichever way they are written."""

import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
from commands import command

import upwell

BIT_ROUND = {"quantize_mode": "BitRound", "significant_digits": 12}


def by_netcdf(cells, bits, fill=None):
    with netCDF4.Dataset("rounded", "w", memory=0) as file:
        file.createDimension("cell", cells.size)
        variable = file.createVariable(
            "v", cells.dtype, "cell", fill_value=fill, quantize_mode="BitRound",
            significant_digits=bits,
        )  # fmt: skip
        variable.set_auto_mask(False)
        variable[:] = cells.ravel()
        return variable[:].reshape(cells.shape)


def field(shape, dtype="float32"):
    return np.random.default_rng(1).normal(15, 9, shape).astype(dtype)


@pytest.mark.parametrize(
    ("dtype", "bits"), [("f4", 1), ("f4", 12), ("f4", 22), ("f8", 12), ("f8", 51)]
)
def test_any_cells_round_as_in_netcdf(store, name, dtype, bits):
    cells = np.frombuffer(np.random.default_rng(bits).bytes(8 * 60_000), dtype).copy()
    cells[np.isnan(cells)] = np.nan
    tie = 1 + 2.0 ** -(bits + 1)
    cells[:8] = [1e20, tie, -tie, 0.0, -0.0, np.inf, -np.inf, np.finfo(dtype).max]
    cells = cells.reshape(-1, 300)
    array = store.create_array(name, cells.shape, dtype, chunks=70, fill_value=1e20, keep_bits=bits)
    given = cells.copy()
    array[...] = given
    assert array[...].tobytes() == by_netcdf(cells, bits, 1e20).tobytes()
    assert given.tobytes() == cells.tobytes()
    assert store[name].keep_bits == bits


def test_float16_rounds_as_in_numcodecs_but_for_ties(store, name):
    cells = np.arange(2**16, dtype="u2")
    cells = cells[cells % 32 != 16].view("f2")
    array = store.create_array(name, cells.shape, "f2", keep_bits=5)
    array[:] = cells
    wanted = np.where(np.isnan(cells), cells, numcodecs.BitRound(5).encode(cells).view("f2"))
    assert array[:].tobytes() == wanted.tobytes()


def test_no_cell_is_rounded_into_or_out_of_being_missing(store, name):
    array = store.create_array(name, 5, "f4", fill_value=-999, keep_bits=12)
    with upwell.connect(store.address) as other:
        other[name].attrs["missing_value"] = 1e20
    cells = np.array([-999, -999.01, 1e20, 0, 0.1], "f4")
    cells.view("u4")[3] = 0x7F80_0001  # A NaN that rounding would make infinite.
    array[:] = cells
    assert array[:].tobytes() == np.append(cells[:4], by_netcdf(cells[4:], 12)).tobytes()


def test_all_bits_are_kept_unless_asked(store, name):
    cells = field(1000)
    for path, options in {"default": {}, "all": {"keep_bits": 23}}.items():
        array = store.create_array(f"{name}/{path}", 1000, "f4", **options)
        array[:] = cells
        assert array[:].tobytes() == cells.tobytes()
    assert store[f"{name}/default"].keep_bits is None


@pytest.mark.parametrize(
    ("dtype", "bits"), [("f4", 0), ("f4", -1), ("f4", 24), ("f4", 1.5), ("f4", True), ("i4", 5)]
)
def test_a_bad_setting_is_refused(store, name, dtype, bits):
    with pytest.raises((ValueError, TypeError)):
        store.create_array(name, 4, dtype, keep_bits=bits)
    assert name not in store


def test_the_cells_and_the_setting_survive_a_layout_and_a_backup(store, name, tmp_path):
    y, x = np.ogrid[:300, :400]
    cells = (15 + 10 * np.sin(x / 50) * np.cos(y / 70)).astype("f4")
    array = store.create_array(f"{name}/a", cells.shape, "f4", chunks=200, keep_bits=12)
    array[...] = cells
    array.add_layout({"dim_0": 300, "dim_1": 10})
    assert array[:, 7].tobytes() == by_netcdf(cells[:, 7], 12).tobytes()
    command(store, "backup", tmp_path / "backup")
    command(store, "restore", tmp_path / "backup", f"{name}/a", "--as", f"{name}/b")
    assert store[f"{name}/b"].keep_bits == 12
    assert store[f"{name}/b"][...].tobytes() == by_netcdf(cells, 12).tobytes()
    assert "12 bits" in command(store, "info", f"{name}/b")


@pytest.mark.parametrize("lazy", [False, True])
def test_a_dataset_rounds_what_is_written_and_appended(store, name, lazy):
    whole = xr.Dataset(
        {"sst": (("time", "x"), field((4, 50))), "depth": ("x", field(50))},
        {"time": [0, 1, 2, 3], "x": field(50)},
    )
    whole = whole.chunk(time=1) if lazy else whole
    url, encoding = store.url(name), {"sst": BIT_ROUND, "depth": BIT_ROUND}
    upwell.to_upwell(whole.isel(time=[0, 1]), url, encoding=encoding)
    upwell.to_upwell(whole.isel(time=[2, 3]), url, append_dim="time")
    with xr.open_dataset(url) as stored:
        for variable in encoding:
            np.testing.assert_array_equal(stored[variable], by_netcdf(whole[variable].values, 12))
        np.testing.assert_array_equal(stored.x, whole.x)


@pytest.mark.parametrize(
    "encoding",
    [
        {"sst": {"significant_digits": 3}},  # netCDF4 would take these as decimal digits.
        {"sst": BIT_ROUND | {"quantize_mode": "BitGroom"}},
        {"sst": BIT_ROUND | {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -32768}},
        {"x": BIT_ROUND},
    ],
)
def test_other_rounding_is_refused(store, name, encoding):
    dataset = xr.Dataset({"sst": ("x", field(5))}, {"x": field(5)})
    with pytest.raises(ValueError, match=r"BitRound|rounded"):
        upwell.to_upwell(dataset, store.url(name), encoding=encoding)
    assert name not in store


def test_a_marker_that_the_same_commit_declares_is_not_rounded(store, name):
    array = store.create_array(name, 2, "float32", keep_bits=8)
    with store.transaction() as change:
        change.set_attrs(array, {"missing_value": np.float32(-9999)})
        change.write(array, np.s_[:], [-9999, -9998])
    assert array[:].tolist() == [-9999, -9984]


def day_with(number, depth, is_label=False):
    day = xr.Dataset({"sst": (("time", "y", "x"), field((1, 3, 4))), "depth": depth})
    day = day.assign_coords(time=xr.date_range(f"2030-01-{number:02}", periods=1))
    return day.set_coords("depth") if is_label else day


NARROWINGS = [
    BIT_ROUND,
    BIT_ROUND | {"dtype": "float32", "_FillValue": 1e20},
    {"dtype": "float32"},
    {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -9999},
]


@pytest.mark.parametrize("encoding", NARROWINGS)
@pytest.mark.parametrize("form", ["field", "label", "scalar", "transposed"])
def test_a_file_with_the_field_that_was_rounded_leaves_it_alone(
    store, name, tmp_path, encoding, form
):
    depth = xr.Variable(("y", "x"), field((3, 4), "f8"))
    depth[1, 1] = np.nan
    depth = depth[0, 0] if form == "scalar" else depth
    upwell.to_upwell(
        day_with(1, depth, form == "label"), store.url(name), encoding={"depth": encoding}
    )
    before = store[f"{name}/depth"][...]
    given = depth.T if form == "transposed" else depth
    day_with(2, given, form == "label").to_netcdf(tmp_path / "next.nc")
    upwell.import_files(tmp_path / "next.nc", store, name, append=True, workers=1)
    assert store[f"{name}/sst"].shape == (2, 3, 4)
    np.testing.assert_array_equal(store[f"{name}/depth"][...], before, strict=True)


@pytest.mark.parametrize("encoding", NARROWINGS)
def test_a_file_with_another_field_than_the_rounded_one_is_joined(store, name, tmp_path, encoding):
    depth = xr.Variable(("y", "x"), field((3, 4), "f8"))
    upwell.to_upwell(day_with(1, depth), store.url(name), encoding={"depth": encoding})
    other = depth.copy()
    other[2, 3] += 1
    day_with(2, other).to_netcdf(tmp_path / "next.nc")
    upwell.import_files(tmp_path / "next.nc", store, name, append=True, workers=1)
    np.testing.assert_allclose(xr.load_dataset(store.url(name)).depth, [depth, other], atol=0.01)


@pytest.mark.parametrize("origin", ["0.4.0", "nc", "zarr"])
def test_a_packed_field_without_a_note_was_rounded_unless_imported(
    store, name, tmp_path, monkeypatch, origin
):
    depth, packing = xr.Variable(("y", "x"), field((3, 4), "f8")), {"depth": NARROWINGS[-1]}
    first, path = day_with(1, depth), tmp_path / f"first.{origin}"
    if origin == "0.4.0":
        monkeypatch.setattr("upwell._xarray.encoding._is_narrowed", lambda *_: False)
        upwell.to_upwell(first, store.url(name), encoding=packing)
    else:
        write = first.to_netcdf if origin == "nc" else first.to_zarr
        write(path, encoding=packing, **({} if origin == "nc" else {"consolidated": False}))
        upwell.import_files(path, store, name, workers=1)
    day_with(2, depth).to_netcdf(tmp_path / "next.nc")
    group = upwell.import_files(tmp_path / "next.nc", store, name, append=True, workers=1)
    assert ("time" in group["depth"].dims) == (origin != "0.4.0")


LIMITS = [
    {"valid_min": np.float32(-1.8)},
    {"valid_max": np.float32(35.1)},
    {"valid_range": np.float32([-1.8, 35.1])},
    {"valid_range": [-1.8, 35.1]},
    {"valid_min": 2, "valid_max": 40},
]


@pytest.mark.parametrize("attrs", LIMITS)
@pytest.mark.parametrize("dtype", ["f2", "f4", "f8"])
def test_no_cell_is_rounded_across_a_limit_of_valid_values(store, name, dtype, attrs):
    limits = np.concatenate([np.ravel(value) for value in attrs.values()])
    cells = np.append(np.outer(limits, 1 + np.linspace(-0.05, 0.05, 401)), limits).astype(dtype)
    array = store.create_array(name, cells.size, dtype, keep_bits=6, attrs=attrs)
    array[:] = cells
    for limit in (*limits.astype("f8"), *limits.astype(dtype)):
        np.testing.assert_array_equal(np.sign(array[:] - limit), np.sign(cells - limit))
    assert (array[:] != cells).mean() > 0.5


LATE_ATTRS = [
    {"missing_value": np.float32(1e20)},
    {"_FillValue": -9984.0},  # Rounding leaves it alone, but moves others to it.
    {"valid_min": -1.8},
    {"valid_range": [-1.8, 40]},
]


@pytest.mark.parametrize("attrs", LATE_ATTRS)
def test_what_is_missing_cannot_be_declared_once_cells_are_rounded(store, name, attrs):
    array = store.create_array(name, (2, 3), "f4", keep_bits=8)
    array[0] = [1e20, -9999, -1.8]
    with pytest.raises(ValueError, match="before the first write"):
        array.attrs.update(attrs)
    assert not array.attrs


@pytest.mark.parametrize("attrs", LATE_ATTRS)
@pytest.mark.parametrize("by", ["its commit", "another ticket", "an earlier commit"])
def test_a_ticket_that_was_rounded_without_a_marker_is_refused(store, name, attrs, by):
    array = store.create_array(name, (2, 3), "f4", keep_bits=8)
    with store.prepare() as part:
        part.write(array, 0, [1e20, -9999, -1.8])
    with store.prepare() as other:
        other.set_attrs(array, attrs)
    if by == "an earlier commit":
        array.attrs.update(attrs)
    with pytest.raises(ValueError, match="rounded without"), store.transaction() as change:
        change.add_tickets([part.ticket, other.ticket] if by == "another ticket" else [part.ticket])
        if by == "its commit":
            change.set_attrs(array, attrs)
    assert np.isnan(array[:]).all()


def test_attributes_that_hide_no_other_cells_may_come_late(store, name):
    attrs = {"missing_value": 1e20, "valid_max": 35.1}
    array = store.create_array(name, (2, 2), "f4", fill_value=-999, keep_bits=8, attrs=attrs)
    array[0] = [1e20, -999]
    with store.prepare() as part:
        part.write(array, 1, [35.1, 1e20])
    array.attrs.update({"_FillValue": -999, "missing_value": np.float32(1e20), "units": "K"})
    del array.attrs["valid_max"]
    with store.transaction() as change:
        change.add_tickets([part.ticket])
    np.testing.assert_array_equal(array[:], np.float32([[1e20, -999], [35.1, 1e20]]))


DAYS = {"units": "days since 1850-01-01"}


@pytest.mark.parametrize("key", ["bounds", "climatology"])
@pytest.mark.parametrize("rounded", ["edges", "launch"])
def test_times_and_bounds_that_are_plain_numbers_are_not_rounded(store, name, url, key, rounded):
    dataset = xr.Dataset(
        {"edges": (("time", "nv"), [[65001.0, 65002]]), "launch": ("time", [65001.1], DAYS)},
        {"time": ("time", [65001.5], DAYS | {key: "edges"})},
    )
    with pytest.raises(ValueError, match="cannot be rounded"):
        upwell.to_upwell(dataset, url, encoding={rounded: BIT_ROUND})
    assert name not in store
    upwell.to_upwell(dataset.drop_vars(rounded), url)
    with pytest.raises(ValueError, match="cannot be rounded"):
        added = dataset[[rounded]].drop_vars("time")
        upwell.to_upwell(added, url, mode="a", encoding={rounded: BIT_ROUND})
    assert rounded not in store[name]


def test_no_edit_makes_times_labels_or_bounds_of_a_rounded_array(store, name):
    def create(path, **options):
        return store.create_array(f"{name}/{path}", 2, "f8", dims="x", **options)

    rounded, other = create("rounded", keep_bits=8), create("other", attrs={"bounds": "edges"})
    for edit in [
        lambda: create("dates", keep_bits=8, attrs=DAYS),
        lambda: create("edges", keep_bits=8),
        lambda: create("third", attrs={"bounds": "rounded"}),
        lambda: rounded.attrs.update(DAYS),
        lambda: other.attrs.update(climatology="rounded"),
        lambda: store.rename(f"{name}/rounded", f"{name}/edges"),
        lambda: store.rename(f"{name}/rounded", f"{name}/x"),
    ]:
        with pytest.raises(ValueError, match="cannot be rounded"):
            edit()
    assert sorted(store[name].list()) == ["other", "rounded"]


def test_an_overwrite_of_rounded_cells_with_a_valid_range_can_be_undone(store, name):
    sst = store.create_array(f"{name}/sst", (2, 4), "f4", keep_bits=10, attrs={"valid_min": -2.0})
    sst[:] = 15
    sst[:] = 0
    store.revert(name, store.history(name)[0])
    assert (sst[:] == 15).all()

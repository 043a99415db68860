"""Import and export, of public samples and of files as users save them."""

import os
import subprocess
import sys
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from file_contents import NETCDF_SAMPLES, ZARR_SAMPLES, needs_samples, of_netcdf, of_zarr
from xarray.testing import assert_equal, assert_identical

import upwell
from upwell._files import importing, netcdf_target, outgoing

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


@pytest.fixture
def load(store, name):
    return lambda files, **options: upwell.import_files(files, store, name, workers=2, **options)


@pytest.fixture
def command(store):
    def run(*words):
        program = Path(sys.executable).with_name("upwell")
        environment = os.environ | {"UPWELL_CLUSTER": store.address}
        return subprocess.run([program, *words], env=environment, capture_output=True, text=True)

    return run


def month(number, steps=3):
    sst = np.random.default_rng(number).uniform(0, 10 * number, (steps, 4, 5)).astype("f4")
    sst[:, 0, 0] = np.nan
    time = xr.date_range(f"2020-{number:02}-01", periods=steps, freq="6h")
    return xr.Dataset(
        {"sst": (("time", "y", "x"), sst, {"units": "K"})}, {"time": time, "y": range(4)}
    )


def save(folder, datasets, **options):
    for number, dataset in enumerate(datasets, 9):
        dataset.to_netcdf(folder / f"{number}.nc", **options)
    return sorted(folder.glob("*.nc"))


@needs_samples
@pytest.mark.parametrize("path", NETCDF_SAMPLES, ids=lambda path: path.name)
def test_public_netcdf_files_round_trip_bit_for_bit(load, path, tmp_path):
    group = load(path)
    upwell.export_files(group, tmp_path / "out.nc")
    upwell.export_files(group, tmp_path / "out.zarr")
    assert of_netcdf(tmp_path / "out.nc") == of_netcdf(path)
    assert_identical(xr.open_dataset(group), xr.open_dataset(path))
    assert_equal(xr.open_zarr(tmp_path / "out.zarr", consolidated=False), xr.open_dataset(path))


@needs_samples
@pytest.mark.parametrize("path", ZARR_SAMPLES, ids=lambda path: f"{path.parent.name}/{path.name}")
def test_public_zarr_stores_round_trip_bit_for_bit(load, path, tmp_path):
    upwell.export_files(load(path), tmp_path / "out.zarr")
    inner = "group" if (path / "group").is_dir() else ""
    copy, original = (zarr.open(p, path=inner, mode="r") for p in (tmp_path / "out.zarr", path))
    assert of_zarr(copy) == of_zarr(original)
    assert copy.metadata.zarr_format == 3


@needs_samples
def test_the_nemo_series_is_sorted_by_its_real_times(load):
    files = [path for path in NETCDF_SAMPLES if "nemo" in path.name]
    result = xr.open_dataset(load(files[::-1]))
    assert_equal(result.tos, xr.concat([xr.open_dataset(f).tos for f in files], "time_counter"))


def test_all_of_netcdf_round_trips(load, tmp_path):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        for dim, length in {"t": None, "none": None, "x": 3, "chars": 4, "unused": 9}.items():
            file.createDimension(dim, length)
        file.setncatts({"é": "ü", "empty": "", "one": np.uint8(1), "many": np.float32([1, np.nan])})
        file.setncattr_string("names", ["a", "bc"])
        file.createVariable("big", ">f8", ("t", "x"), endian="big")[:] = np.eye(3)
        file.createVariable("square", "u8", ("x", "x"), zlib=True)[:] = 2**64 - 3
        file.createVariable("packed", "i2", ("x",), fill_value=-1).scale_factor = np.float32(0.1)
        file.createVariable("text", str, ("x",))[:] = np.array(["", "é" * 70, "b"], object)
        file.createVariable("word", str, ())[...] = "scalar"
        file.createVariable("chars", "S1", ("x", "chars"), fill_value=b" ")[0] = list("ab\0d")
        file.createVariable("nothing", "f4", ("none", "x"))
        sky = file.createEnumType("u1", "sky_type", {"clear": 0, "cloudy": 1})
        file.createVariable("sky", sky, ("x",), fill_value=0)[:] = np.uint8([1, 0, 1])
        inner = file.createGroup("deep/er")
        inner.createDimension("x", 2)
        inner.createVariable("v", "i1", ("t", "x"))[:] = np.ones((3, 2))
    group = load(tmp_path / "in.nc")
    upwell.export_files(group, tmp_path / "out.nc")
    assert of_netcdf(tmp_path / "out.nc") == of_netcdf(tmp_path / "in.nc")
    upwell.export_files(group, tmp_path / "out.zarr")
    assert zarr.open(tmp_path / "out.zarr")["text"][1] == "é" * 70


@pytest.mark.parametrize("version", [2, 3])
def test_stores_from_xarray_keep_their_masks_and_labels(load, version, tmp_path):
    dataset = month(1).assign(site=("y", np.array(["a", "bb", "", "é"], object)))
    dataset.to_zarr(tmp_path / "in.zarr", zarr_format=version, encoding={"sst": {"_FillValue": -9}})
    group = load(tmp_path / "in.zarr")
    assert_identical(xr.open_dataset(group), dataset)
    upwell.export_files(group, tmp_path / "out.zarr")
    assert_equal(xr.open_zarr(tmp_path / "out.zarr", consolidated=False), dataset)


@pytest.mark.parametrize("dtype", ["bool", "float16", "complex64", "S3", "U3", "M8[h]", "m8[s]"])
def test_types_that_netcdf_lacks_keep_their_values(store, name, dtype, tmp_path):
    array = store.create_array(name, 3, dtype, attrs={"odd": {"a": None}, "yes": True})
    array[:] = values = np.arange(3).astype(dtype)
    upwell.export_files(array, tmp_path / "out.nc")
    result = xr.open_dataarray(tmp_path / "out.nc", auto_complex=True, decode_timedelta=True)
    assert (result.values == values).all()


def test_a_missing_value_that_no_cell_can_equal_hides_nothing(store, name, tmp_path):
    array = store.create_array(name, 2, "int16", attrs={"_FillValue": np.nan})
    upwell.export_files(array, tmp_path / "out.nc")
    assert xr.open_dataarray(tmp_path / "out.nc").values.tolist() == [0, 0]


def test_a_series_is_joined_by_time_whatever_its_names_and_units(load, tmp_path):
    months = [month(1), month(2, steps=1), month(3)]
    result = xr.open_dataset(load(save(tmp_path, months, format="NETCDF3_64BIT")))
    assert_identical(result, xr.concat(months, "time"))


def test_hourly_files_that_each_count_days_from_their_own_time_stay_exact(load, tmp_path):
    hours = month(1).assign_coords(time=xr.date_range("2020-01-01T05", periods=3, freq="h"))
    files = save(tmp_path, [hours.isel(time=[step]) for step in range(3)])
    assert_identical(xr.open_dataset(load(files)), hours)


def test_files_that_are_each_packed_their_own_way_keep_their_values(load, tmp_path):
    months = [month(1), month(2)]
    for number, dataset in enumerate(months, 1):
        dataset.sst.encoding = {"dtype": "i2", "scale_factor": number / 900, "_FillValue": -number}
    files = save(tmp_path, months)
    expected = xr.concat(map(xr.open_dataset, files[::-1]), "time")
    assert_equal(xr.open_dataset(load(files)), expected)


def test_files_of_one_step_each_are_stacked(load, tmp_path):
    steps = [month(1).isel(time=step) for step in range(3)]
    save(tmp_path, steps)
    assert_identical(xr.open_dataset(load(tmp_path)), month(1))


def test_files_of_one_variable_each_are_merged(load, tmp_path):
    parts = [month(n).rename(sst=variable) for variable in ("u", "v") for n in (1, 2)]
    assert_identical(xr.open_dataset(load(save(tmp_path, parts))), xr.combine_by_coords(parts))


@pytest.mark.parametrize(
    ("second", "complaint"),
    [
        (month(1, steps=4), "overlap"),
        (month(2).assign_coords(y=[3, 2, 1, 0]), "differs"),
        (month(2).isel(x=slice(1, None)), "shape"),
        (month(2).convert_calendar("noleap"), "calendar"),
        (month(2).assign(sst=month(2).sst.assign_attrs(units="degC")), "units"),
        (month(2).rename(sst="ssh"), "different variables"),
    ],
)
def test_files_that_do_not_fit_are_refused(store, name, load, second, complaint, tmp_path):
    with pytest.raises(ValueError, match=complaint):
        load(save(tmp_path, [month(1), second]))
    assert name not in store


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_a_file_that_is_cut_short_is_refused(load, format, tmp_path):
    (file,) = save(tmp_path, [month(1, steps=100)], format=format)
    os.truncate(file, file.stat().st_size - 8)
    with pytest.raises(ValueError, match=file.name):
        load(file)


@pytest.fixture
def stopped_import(store, name, load, tmp_path, monkeypatch):
    """An import of eight blocks, which failed at the sixth."""
    monkeypatch.setattr(importing, "BLOCK_BYTES", 80)
    monkeypatch.setattr(importing, "SAVE_EVERY_S", 0)
    monkeypatch.setattr(importing, "BLOCKS_PER_TASK", 2)
    source = zarr.create_array(tmp_path / "in.zarr", data=np.ones((8, 10)), chunks=(1, 10))
    copy = importing._write

    def logged(attempt, array, box, cells):
        if box[0].start == 5 and not (tmp_path / "mended").exists():
            raise upwell.Unavailable("a failure")
        (tmp_path / f"copied-{box[0].start}").touch()
        return copy(attempt, array, box, cells)

    def again():
        for mark in tmp_path.glob("copied-*"):
            mark.unlink()
        array = load(tmp_path / "in.zarr", chunks={"dim_0": 1})
        return array, sorted(int(mark.name[-1]) for mark in tmp_path.glob("copied-*"))

    monkeypatch.setattr(importing, "_write", logged)
    with pytest.raises(upwell.Unavailable):
        again()
    assert name not in store
    (tmp_path / "mended").touch()
    return source, again


def test_a_failed_import_goes_on_where_it_stopped(store, stopped_import):
    array, copied = stopped_import[1]()
    assert (copied, array[:].sum()) == ([4, 5, 6, 7], 80)
    assert store.list(hidden=True) == store.list()


def test_an_import_starts_again_if_its_source_changed(store, stopped_import):
    source, again = stopped_import
    source[0] = 2
    array, copied = again()
    assert (copied, array[:].sum()) == (list(range(8)), 90)
    assert store.list(hidden=True) == store.list()


@pytest.mark.parametrize("other", ["release", "arrays"])
def test_an_import_starts_again_under_another_plan(stopped_import, monkeypatch, other):
    def wider(*arguments, real=importing.array_specs):
        (specs := real(*arguments))[""].attributes |= {"units": '"K"'}
        return specs

    if other == "release":
        monkeypatch.setattr(importing, "version", lambda _: "9.9.9")
    else:
        monkeypatch.setattr(importing, "array_specs", wider)
    array, copied = stopped_import[1]()
    assert (copied, array[:].sum()) == (list(range(8)), 80)


def test_a_failed_export_keeps_the_blocks_that_have_not_changed(ocean, tmp_path, monkeypatch):
    monkeypatch.setattr(outgoing, "BLOCK_BYTES", 2 * 63 * 4)
    read, target = outgoing.Outgoing.read, tmp_path / "out.zarr"
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(
            outgoing.Outgoing, "read", lambda a, box: read(a, box) * (4 // (4 - box[0].start) > 0)
        )
        upwell.export_files(ocean, target, workers=1)
    assert not target.exists()
    (kept,) = tmp_path.glob(".*/**/c/1/0/0")
    written = kept.stat().st_mtime_ns
    ocean[0] = -1
    upwell.export_files(ocean, target)
    assert (zarr.open(target)[:] == ocean[:]).all()
    assert (target / "c/1/0/0").stat().st_mtime_ns == written
    assert list(tmp_path.iterdir()) == [target]


def test_a_failed_netcdf_export_writes_only_what_is_missing_or_changed(
    ocean, tmp_path, monkeypatch
):
    monkeypatch.setattr(outgoing, "BLOCK_BYTES", 2 * 63 * 4)
    read, storable, target = outgoing.Outgoing.read, netcdf_target.storable, tmp_path / "out.nc"
    stored = []
    monkeypatch.setattr(netcdf_target, "storable", lambda c: stored.append(c) or storable(c))
    upwell.export_files(ocean, tmp_path / "whole.nc")
    blocks = sum(cells.ndim == ocean.ndim for cells in stored)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(
            outgoing.Outgoing, "read", lambda a, box: read(a, box) * (4 // (4 - box[0].start) > 0)
        )
        upwell.export_files(ocean, target, workers=1)
    ocean[0] = -1
    stored.clear()
    upwell.export_files(ocean, target)
    assert len(stored) == blocks // 3 * 2  # Steps 0:2 changed, 2:4 were kept, 4:6 were missing.
    with netCDF4.Dataset(target) as file:
        (variable,) = file.variables.values()
        assert (variable[:] == ocean[:]).all()


def test_the_commands_replace_nothing_unless_told(store, name, command, tmp_path):
    files, target = save(tmp_path, [month(1), month(2)]), tmp_path / "out.zarr"
    assert command("import", *files, "--name", name).returncode == 0
    refused = command("import", files[0], "--name", name)
    assert (refused.returncode, "--replace" in refused.stderr) == (1, True)
    store[name].drop(time=slice(0, 3))
    assert "--select time=3:" in command("export", name, target).stderr
    done = command("export", name, target, "--select", "time=3:", "--progress")
    assert (done.returncode, "100%" in done.stderr) == (0, True)
    assert command("import", files[1], "--name", name, "--replace").returncode == 0
    assert command("export", name, target).returncode == 1
    assert_equal(xr.open_zarr(target, consolidated=False), month(2))
    assert command("export", name, target, "--replace").returncode == 0
    assert_equal(xr.open_zarr(target, consolidated=False), month(1))
    assert command("import", files[0], "--name", name, "--append").returncode == 0
    assert store[name].sizes["time"] == 6
    assert command("status").returncode == 0

"""What real clients read from `upwell serve` is what they would read from an export."""

import json
import threading
from pathlib import Path
from urllib.parse import quote

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from file_contents import bits, of_netcdf, of_zarr
from served import needs, serving, tool
from served_cluster import _running, server, store  # noqa: F401
from xarray.testing import assert_equal, assert_identical

import upwell

# ruff: noqa: F811

SAMPLES = sorted((Path(__file__).resolve().parents[4] / "shared/data/netcdf").glob("*.nc"))
TEXT = 'say "hi" \\ ; } {\n%41 <b>é😀'

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.UnstableSpecificationWarning")


@pytest.fixture
def forecast(store, name, tmp_path):
    """Imported from a file as a model would write it."""
    rng = np.random.default_rng(1)
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.setncatts({"title": TEXT, "numbers": np.float32([0.1, np.inf]), "count": np.int64(7)})
        for dim, length in {"time": None, "lat": 5, "lon": 7}.items():
            file.createDimension(dim, length)
        for dim, kind, length, units in [
            ("time", "i8", 4, "hours since 2027-01-05"),
            ("lat", "f4", 5, "degrees_north"),
            ("lon", "f8", 7, "degrees_east"),
        ]:
            file.createVariable(dim, kind, [dim]).units = units
            file[dim][:] = np.arange(length) * 6
        packing = {"scale_factor": np.float32(0.01), "add_offset": np.float32(273.15)}
        for variable, kind, fill, attrs in [
            ("sst", "i2", -32768, packing),
            ("ice", "u2", 65535, packing),
            ("cloud", "i1", -1, packing | {"_Unsigned": "true"}),
            ("wind", "f4", 1e20, {"comment": TEXT}),
            ("tas_global", "i2", -99, {"scale_factor": 0.5}),
        ]:
            made = file.createVariable(variable, kind, ["time", "lat", "lon"], fill_value=fill)
            made.setncatts(attrs)
            made.set_auto_maskandscale(False)
            cells = rng.integers(0, 60000, (4, 5, 7)).astype(kind)
            made[:] = np.where(rng.random(cells.shape) < 0.2, np.array(fill, kind), cells)
        file.createVariable("depth", "f8")[...] = 2.5
    upwell.import_files([tmp_path / "in.nc"], store, name, chunks={"time": 3, "lat": 2, "lon": 4})
    return store[name]


@pytest.fixture
def all_types(store, name):
    group = store.create_group(name)
    values = {
        kind: np.array([np.iinfo(kind).min, 1, np.iinfo(kind).max - 1], kind)
        for kind in ("i1", "u1", "i2", "u2", "i4", "u4")
    } | {
        "i8": np.array([-(2**53), 0, 2**60]),
        "u8": np.array([0, 2**53, 2**63], "u8"),
        "f2": np.array([0.1, -np.inf, np.nan], "f2"),
        "f4": np.array([0.1, -0.0, np.nan], "f4"),
        "flag": np.array([True, False, True]),
        "when": np.array(["2027-01-05T06:00:01", "NaT", "1960"], "M8[ns]"),
        "span": np.array([1, -2, 3], "m8[s]"),
        "text": np.array(["", TEXT, "é" * 90]),
        "bytes": np.array([b"a", b"", b"\xff" * 70]),
        "wave": np.array([1j, 2, 3], "c8"),
    }
    group.create_array("tiny", (), "i1")[...] = 33
    for key, cells in values.items():
        group.create_array(key, 3, cells.dtype, dims="n", chunks=(2,))[...] = cells
    return group


def assert_served_as_exported(server, group, folder):
    for target in ("out.zarr", "out.nc"):
        upwell.export_files(group, folder / target)
    path = f"/zarr/{group.name}"
    exported = xr.open_zarr(folder / "out.zarr", consolidated=False).load()
    if not any("scale_factor" in variable.encoding for variable in exported.values()):
        assert of_zarr(server.zarr(path)) == of_zarr(zarr.open(folder / "out.zarr", mode="r"))
    for version in (2, 3):
        got = xr.open_zarr(server.store(path), zarr_format=version, consolidated=True)
        assert_identical(got.load(), exported)

    exported = xr.load_dataset(folder / "out.nc", auto_complex=True)
    exported = exported.drop_vars([n for n, v in exported.items() if v.dtype.kind == "c"])
    exported = exported.rename({n: f"{n}_" for n in exported if n.endswith("global")})
    got = xr.load_dataset(server.with_password(f"/dap/{group.name}"))
    assert_equal(got, exported)
    for ours, theirs in [(got, exported), *((got[n], exported[n]) for n in exported.variables)]:
        for key, value in theirs.attrs.items():
            np.testing.assert_array_equal(ours.attrs[key], value)


def test_a_forecast_is_served_as_it_is_exported(server, forecast, tmp_path):
    assert_served_as_exported(server, forecast, tmp_path)
    with server.netcdf(f"/dap/{forecast.name}") as got, netCDF4.Dataset(tmp_path / "in.nc") as want:
        assert got.dimensions["time"].isunlimited()
        for variable in ("sst", "ice", "cloud", "wind"):
            for key in (np.s_[...], np.s_[1::2, 3, 1:6:2]):
                assert got[variable][key].tolist() == want[variable][key].tolist()


def test_every_type_is_served_as_it_is_exported(server, all_types, tmp_path):
    assert_served_as_exported(server, all_types, tmp_path)


def test_characters_and_repeated_dimensions_are_served_as_exported(server, store, name, tmp_path):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        for dim, length in {"n": 2, "width": 70}.items():
            file.createDimension(dim, length)
        names = np.array([b"Brest", b"x" * 70]).view("S1").reshape(2, 70)
        file.createVariable("station", "S1", ["n", "width"])[:] = names
        file.createVariable("notes", str, ["n"])[:] = np.array(["a", TEXT], object)
        file.createVariable("crs", "S1").grid_mapping_name = "latitude_longitude"
        file.createVariable("count", "u4", ["n"], fill_value=2**32 - 1)[0] = 2**31
        file.createVariable("twice", "f4", ["n", "n"])[:] = [[1, 2], [3, 4]]
    upwell.import_files([tmp_path / "in.nc"], store, name)
    with pytest.warns(UserWarning, match="Duplicate dimension"):
        assert_served_as_exported(server, store[name], tmp_path)


def test_a_dataset_without_steps_opens_and_grows(server, store, name):
    array = store.create_group(name).create_array("a", (0, 2), "f4", dims=("time", "x"))
    store[name].create_array("x", 2, "f4", dims="x")[...] = [5, 6]
    assert server.get(f"/dap/{name}.dods?a")[1].endswith(b"Data:\n" + bytes(8))
    assert server.zarr(f"/zarr/{name}")["a"].shape == (0, 2)
    with server.netcdf(f"/dap/{name}") as file:
        assert file["x"][:].tolist() == [5, 6]
    array.append(np.float32([1, 2]))
    with server.netcdf(f"/dap/{name}") as file:
        assert file["a"][:].tolist() == server.zarr(f"/zarr/{name}/a")[:].tolist() == [[1, 2]]


@pytest.mark.skipif(not SAMPLES, reason="the public samples are absent")
@pytest.mark.parametrize("sample", SAMPLES[-2:], ids=lambda path: path.name)
def test_public_samples_are_served_as_they_are_exported(server, store, name, sample, tmp_path):
    upwell.import_files([sample], store, name)
    assert_served_as_exported(server, store[name], tmp_path)


@pytest.mark.parametrize("version", [2, 3])
def test_tensorstore_reads_an_array(server, ocean, version):
    got = server.tensorstore(f"/zarr/{ocean.name}", version).read().result()
    assert bits(got) == bits(ocean[...])


@pytest.mark.parametrize("key", ["c/0", "0", "zarr.json"])
def test_a_range_of_bytes_is_served(server, store, name, key):
    store.create_array(name, 16, "i4")[:] = np.arange(16)
    _, whole = server.get(path := f"/zarr/{name}/{key}")
    spans = {"8-15": np.s_[8:16], "0-0": np.s_[:1], "60-": np.s_[60:], "-4": np.s_[-4:]}
    for text, span in (spans | {"3-99999": np.s_[3:], "-99999": np.s_[:]}).items():
        assert server.get(path, Range=f"bytes={text}") == (206, whole[span])
    assert server.get(path, Range=f"bytes={len(whole)}-")[0] == 416
    for odd in ("bytes=0-1,4-5", "bytes=5-1", "cells=0-1"):
        assert server.get(path, Range=odd) == (200, whole)


def test_a_failure_does_not_pass_for_a_range_of_one_byte(server, store, name):
    array = store.create_array(name, (2, 4), "i1", dims=("time", "x"), chunks=(1, 4))
    array[...] = 1
    array.drop(time=slice(0, 1))
    assert server.get(f"/zarr/{name}/c/0/0", Accept="*/*") == (200, b"!")
    assert server.get(f"/zarr/{name}/c/0/0", Accept="*/*", Range="bytes=0-0")[0] == 410


@needs("ncdump", "ncks", "cdo")
def test_the_netcdf_tools_read_a_forecast(server, forecast, tmp_path):
    url, file = server.with_password(f"/dap/{forecast.name}"), tmp_path / "in.nc"

    def alike(*words, cut=str):
        return cut(tool(*words, url).stdout) == cut(tool(*words, file).stdout) != ""

    assert alike("ncdump", "-t", "-v", "time,wind", cut=lambda text: text.split("data:")[1])
    table = "cdo", "-s", "outputtab,date,time,lat,lon,value", "-setmisstoc,-1"
    assert alike(*table, "-selname,wind")
    assert alike(*table, "-nint", "-mulc,100", "-selname,sst")  # CDO itself unpacks to float64.
    (tmp_path / "netrc").write_text(f"machine 127.0.0.1 login me password {server.token}\n")
    (tmp_path / ".ncrc").write_text(f"HTTP.NETRC={tmp_path / 'netrc'}\n")
    assert (
        "wind"
        in tool("ncdump", "-h", f"{server.url}/dap/{forecast.name}", HOME=str(tmp_path)).stdout
    )
    for source, target in ((url, "got.nc"), (file, "want.nc")):
        tool(
            "ncks", "-v", "sst,wind", "-d", "time,1,3,2", "-d", "lon,2,5", source, tmp_path / target
        )
    got, want = (of_netcdf(tmp_path / target)["variables"] for target in ("got.nc", "want.nc"))
    assert all(got[variable] == want[variable] for variable in ("wind", "lat", "lon"))
    assert_equal(*(xr.load_dataset(tmp_path / target).sst for target in ("got.nc", "want.nc")))


@needs("gdal_translate")
@pytest.mark.parametrize(
    "path", ["/gdal/{}/a%20b%23.json", "/gdal/{}.json:/a b%23", "/zarr/{}/a%20b%23"]
)
def test_gdal_reads_an_array(server, store, name, tmp_path, path):
    cells = np.random.default_rng(0).random((700, 900), "f4")
    store.create_array(f"{name}/a b#", cells.shape, "f4", chunks=(512, 512))[...] = cells
    assert server.gdal(path.format(name), tmp_path / "raw").returncode == 0
    assert (tmp_path / "raw").read_bytes() == cells.tobytes()


def test_what_dap_cannot_hold_is_refused_by_name(server, store, name):
    group = store.create_group(name, {"big": 2**63 - 1})
    group.create_array("wave", 2, "c8", dims="n")
    group.create_array("id", 2, "i8", dims="n")[...] = [5, 2**53 + 1]
    group.create_array("text", 2, "S3", dims="n")[...] = [b"a", b"a\0b"]
    group.create_array("gaps", 2, "i8", dims="n", fill_value=-(2**63) + 2)[0] = 4
    group.create_group("inner").create_array("a", 2, "f4", dims="n")
    for variable, reason in {"wave": "complex", "id": str(2**53 + 1), "text": "NUL"}.items():
        status, body = server.get(f"/dap/{name}.dods?{variable}")
        assert status == 400 and variable.encode() in body and reason.encode() in body
    with server.netcdf(f"/dap/{name}#noprefetch") as file:
        assert file.big == str(2**63 - 1)
        assert "wave" in file.upwell_not_served and "inner" in file.upwell_not_served
        assert file["gaps"][:].tolist() == [4, None]
        assert file["id"][0] == 5
        with pytest.raises(RuntimeError):
            file["id"][:]


def test_an_inner_group_or_an_array_comes_with_its_coordinates(server, forecast):
    forecast.create_array("inner/mask", (5,), "i2", dims="lat")[...] = 3
    for path in ("inner", "inner/mask"):
        got = xr.load_dataset(server.with_password(f"/dap/{forecast.name}/{path}"))
        assert got.mask.sel(lat=12) == 3
    tree = xr.open_datatree(server.store(f"/zarr/{forecast.name}"), engine="zarr", zarr_format=3)
    assert tree["inner"].mask.sel(lat=12) == 3


@pytest.mark.parametrize("odd", ["a b", "a.b", "é", "50%", "x,y[0]&z", 'q"; }', "c", "7", "Data:"])
def test_names_stay_text(server, store, name, odd):
    group = store.create_group(f"{name}/{odd}")
    group.create_array(odd, 5000, "i4", dims=odd + "_", attrs={odd: odd})[...] = np.arange(5000)
    path = quote(group.name)
    for version in (2, 3):
        assert server.tensorstore(f"/zarr/{path}/{quote(odd)}", version)[7].read().result() == 7
    assert (
        odd
        in json.loads(server.get(f"/zarr/{path}/zarr.json")[1])["consolidated_metadata"]["metadata"]
    )
    store.rename(group.name, f"{name}/plain")
    with server.netcdf(f"/dap/{name}/plain") as file:
        (variable,) = file.variables.values()
        assert variable[7] == 7
        assert [variable.getncattr(key) for key in variable.ncattrs()] == [odd]


def test_one_dap_request_is_one_version(server, store, name):
    group = store.create_group(name)
    arrays = [group.create_array(key, 64, "i4", dims="n", chunks=(8,)) for key in "abc"]
    done, asked = threading.Event(), threading.Event()

    def write():
        for value in range(2**31):
            with store.transaction() as all_three:
                for array in arrays:
                    all_three.write(array, ..., value)
            if value % 2:  # So some requests are overtaken, and others are not.
                for _ in range(2):
                    asked.clear()
                    while not (asked.wait(0.1) or done.is_set()):
                        pass
            if done.is_set():
                return

    writer, seen = threading.Thread(target=write), set()
    writer.start()
    try:
        tries = iter(range(1000))
        while len(seen) < 20:
            assert next(tries, None) is not None, "nearly every request was refused"
            status, body = server.get(server.current(f"/dap/{name}") + ".dods")
            asked.set()
            if status == 410:
                continue
            data = body.split(b"Data:\n")[1]
            (value,) = np.unique(np.frombuffer(data, ">i4").reshape(3, 66)[:, 2:])
            seen.add(value)
    finally:
        done.set()
        writer.join()


def test_a_write_ends_an_address_but_not_a_snapshots(server, store, ocean):
    name, before = ocean.name, ocean[...]
    ocean.snapshot(f"{name}/before")
    frozen = f"/snapshots/{name}/before"
    live, kept = server.zarr(f"/zarr/{name}"), server.zarr(f"{frozen}/zarr/{name}")
    assert bits(live[...]) == bits(before)
    ocean[...] = -1
    ocean.resize(time=7, x=13)
    with pytest.raises(Exception, match="410"):
        live[...]
    live = server.zarr(server.current(f"/zarr/{name}"))
    assert bits(live[...]) == bits(ocean[...])
    assert bits(kept[...]) == bits(before)
    with server.netcdf(f"{frozen}/dap/{name}") as file:
        assert bits(file[name][...]) == bits(before)

    store.delete_snapshot(f"{name}/before")
    store.delete(name)
    for gone in (kept, live):
        with pytest.raises(Exception, match="410"):
            gone[...]
    store.create_array(name, 2, "i2", fill_value=9).snapshot(f"{name}/before")
    for path in (f"/zarr/{name}", f"{frozen}/zarr/{name}"):
        assert server.get(f"{path}/zarr.json")[0] == 410
        assert server.zarr(server.current(path))[...].tolist() == [9, 9]
    store.delete_snapshot(f"{name}/before")


def test_a_name_that_passes_to_another_array_gets_another_address(server, store, name):
    group, former = store.create_group(name), []
    for value in range(10):
        group.create_array("next", 2, "i4", chunks=(2,))[...] = value
        if value:
            group.rename("now", f"old{value}")
        group.rename("next", "now")
        assert all(server.get(path)[0] == 410 for path in former)
        chunk = server.current(f"/zarr/{name}/now") + "/c/0"
        cells = server.current(f"/dap/{name}") + ".dods?now"
        assert server.get(chunk)[1] == np.int32([value] * 2).tobytes()
        assert server.get(cells)[1].endswith(value.to_bytes(4))
        former += [chunk, cells]


def open_in_each_client(server, name):
    url = server.with_password(f"/dap/{name}")
    return [
        *(xr.open_dataset(url, engine=engine, cache=False) for engine in ("netcdf4", "pydap")),
        xr.open_zarr(server.store(f"/zarr/{name}"), zarr_format=3, chunks=None),
    ]


def readers_in_each_client(server, name):
    """Functions that read the first two cells. The last opens its address again to do so."""
    dap, path = (server.current(f"/{protocol}/{name}") for protocol in ("dap", "zarr"))
    key, url = np.s_[0, :2], server.with_password(dap)
    datasets = [xr.open_dataset(url, engine="pydap", cache=False)]
    for version in (2, 3):
        datasets.append(xr.open_zarr(server.store(path), zarr_format=version, chunks=None))
    with xr.open_dataset(url, engine="netcdf4", cache=False) as closed:
        datasets.append(closed)
    file, array = server.netcdf(dap), server.tensorstore(f"{path}/t")
    return [
        lambda: np.ma.filled(file["t"][key].astype(float), np.nan),
        lambda: array[key].read().result(),
        *(lambda ds=ds: ds.t[key].values for ds in datasets),
    ]


def assert_all_fail(readers):
    for read in readers:
        with pytest.raises(Exception, match=r"410|NetCDF"):
            read()


def replace_with(store, name, value, **coding):
    data = xr.Dataset({"t": (("y", "x"), np.where(np.eye(100), np.nan, value))})
    upwell.to_upwell(data, store.url(name), mode="w", encoding={"t": coding})


PACKED = {"dtype": "i2", "scale_factor": 0.25, "add_offset": 275.0, "_FillValue": -32767}


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
@pytest.mark.parametrize(
    "coding",
    [
        PACKED,
        {"dtype": "i2", "scale_factor": 0.5, "add_offset": 271.0, "_FillValue": 9},
        {"dtype": "f8", "_FillValue": -999.0},
        {"dtype": "i8", "_FillValue": -999},
    ],
)
def test_an_open_client_never_decodes_another_arrays_cells(server, store, name, coding):
    replace_with(store, name, 280, **PACKED)
    opened = readers_in_each_client(server, name)
    replace_with(store, name, 281, **coding)
    for read in readers_in_each_client(server, name):
        assert read()[1] == 281
    assert_all_fail(opened)


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
def test_a_server_keeps_nothing_and_so_another_misleads_no_client(
    _running, store, name, tmp_path, monkeypatch
):
    credentials = _running[2]
    for variable in ("HOME", "XDG_CACHE_HOME"):
        monkeypatch.setenv(variable, str(tmp_path))
    for own in (name, f"{name}-same"):
        replace_with(store, own, 280, **PACKED)
    with serving(store.address, credentials) as server:
        opened, same = (readers_in_each_client(server, own) for own in (name, f"{name}-same"))
    assert not list(tmp_path.iterdir())
    replace_with(store, name, 281, dtype="i8", _FillValue=-999)
    with serving(store.address, credentials, f"--listen={server.url.removeprefix('http://')}"):
        assert_all_fail(opened)
        for read in same:
            np.testing.assert_array_equal(read(), [np.nan, 280])


def new_run(store, name, hours=(0, 6, 12, 18), steps_in_chunk=1):
    """Its cells equal their hour."""
    run = store.create_group(name)
    run.create_array("time", 0, "i4", dims="time", attrs={"units": "hours since 2030-01-01"})
    run.create_array("t", (0, 3000), "f4", dims=("time", "x"), chunks=(steps_in_chunk, 3000))
    for hour in hours:
        run.append({"time": hour, "t": np.full(3000, hour)})
    return run


def recreate(store, run):
    store.delete(name := run.name)
    new_run(store, name, [1, 2])


def swap(store, run):
    new_run(store, f"{(name := run.name)}-next", [1, 2])
    store.rename(name, f"{name}-old")
    store.rename(f"{name}-next", name)


def recreate_above(store, run):
    store.delete((name := run.name).rpartition("/")[0])
    new_run(store, name, [1, 2])


def recreate_times(store, run):
    run.delete("time")
    run.create_array("time", 4, "i4", dims="time")[:] = [1, 2, 3, 4]


def change_units(store, run):
    run["time"].attrs["units"] = "hours since 2030-02-01"


def pack(store, run):
    run["t"].attrs["scale_factor"] = 2.0


def restart_at_other_times(store, run):
    run.unpublish(0)
    run.append({"time": -3, "t": np.full(3000, -3)})


def overwrite_in_place(store, run):
    with store.transaction() as change:
        change.write(run["time"], 0, -3)
        change.write(run["t"], 0, -3)


def overwrite_one_by_one(store, run):
    run["time"][:] = [1, 2, 3, 4]
    run["t"][0] = 1


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
@pytest.mark.parametrize(
    "change",
    [
        recreate,
        swap,
        recreate_above,
        recreate_times,
        change_units,
        pack,
        restart_at_other_times,
        overwrite_in_place,
        overwrite_one_by_one,
    ],
)
def test_an_address_never_shows_cells_under_other_labels(server, store, name, change):
    run = new_run(store, name := f"{name}/run")
    opened = readers_in_each_client(server, name)
    change(store, run)
    for read in readers_in_each_client(server, name):
        assert read()[0] == store[name]["t"][0, 0] * (1 + (change is pack))
    assert_all_fail(opened)
    with pytest.raises(Exception, match=f"open {server.current(f'/zarr/{name}')}"):
        server.zarr(f"/zarr/{name}")


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
def test_an_address_outlasts_ordinary_work(server, store, name):
    run = new_run(store, name)
    opened = readers_in_each_client(server, name)
    run["t"].attrs.update(units="K", long_name="temperature")
    run["t"].attrs.update(long_name="Temperature")
    run.create_array("mask", 3000, "i2", dims="x", fill_value=-1).attrs["scale_factor"] = 2.0
    run.delete("mask")
    for hour in range(24, 48, 6):
        run.append({"time": hour, "t": np.full(3000, hour + 0.5)})
    assert server.current(f"/dap/{name}") == f"/dap/{name}"
    assert all(read()[0] == 0 for read in opened)


def curved(shift=0.0):
    lat = ("y", "x"), np.arange(6.0).reshape(2, 3) + shift
    variables = {"t": (("y", "x"), lat[1]), "edges": (("x", "side"), np.ones((3, 2)))}
    coords = {"lat": lat, "x": ("x", [1, 2, 3], {"bounds": "edges"}), "height": 2.0}
    return xr.Dataset(variables, coords)


@pytest.mark.parametrize(
    "change",
    [
        lambda run: run["lat"].__setitem__((0, 0), 7),
        lambda run: run["edges"].__setitem__(..., 7),
        lambda run: run["height"].__setitem__(..., 10),
        lambda run: upwell.to_upwell(curved(1), run, mode="r+"),
        lambda run: upwell.to_upwell(curved(1).chunk(y=1), run, mode="r+"),
    ],
)
def test_a_write_that_changes_any_coordinate_ends_the_address(server, store, name, change):
    upwell.to_upwell(curved(), store.url(name))
    upwell.to_upwell(curved(), store.url(name), mode="r+")
    store[name]["t"][...] = 5
    cells = f"/dap/{name}.dods?t"
    assert server.get(cells)[0] == 200
    change(store[name])
    status, body = server.get(cells)
    assert status == 410 and b"another dataset" in body
    assert server.get(server.current(f"/zarr/{name}") + "/t/c/0/0")[0] == 200


@pytest.mark.parametrize("dtype", ["f4", "i4"])
def test_a_coordinate_that_is_written_in_tiles_and_named_later(server, store, name, dtype):
    run = store.create_group(name)
    lat = run.create_array("lat", (2, 2), dtype, dims=("y", "x"))
    lat[0, 0], lat[0, 1] = 1, 2
    run.create_array("t", (2, 2), "f4", dims=("y", "x")).attrs["coordinates"] = "lat"
    lat[1, 0], lat[1, 1] = 3, 4
    assert server.get(f"/dap/{name}.dods?t")[0] == 200
    lat[0, 1] = 5
    assert server.get(f"/dap/{name}.dods?t")[0] == 410


@pytest.mark.parametrize("steps_in_chunk", [1, 3])
def test_withdrawn_steps_are_left_out(server, store, name, steps_in_chunk):
    run = new_run(store, name, steps_in_chunk=steps_in_chunk)
    with server.netcdf(f"/dap/{name}") as file:
        array = server.zarr(f"/zarr/{name}/t")
        run.unpublish(2)
        for opened in (file["t"], array):
            assert opened[:2, 0].tolist() == [0, 6]
            with pytest.raises(Exception, match=r"400|NetCDF"):
                opened[3]
        assert steps_in_chunk == 1 or array[2, 0] == 12  # Never fill.

    def datasets():
        dap, path = (server.current(f"/{protocol}/{name}") for protocol in ("dap", "zarr"))
        yield xr.open_dataset(server.with_password(dap), decode_times=False)
        for version in (2, 3):
            yield xr.open_zarr(server.store(path), zarr_format=version, decode_times=False)

    for data in datasets():
        assert data.time.values.tolist() == data.t[:, 0].values.tolist() == [0, 6]
    run.append({"time": 18, "t": np.full(3000, 18.5)})  # It passes over a withdrawn step.
    for data in datasets():
        assert data.t.sel(time=18)[0] == 18.5
        with pytest.raises(Exception, match=r"400|NetCDF"):
            data.t.sel(time=12).load()


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_an_address_outlasts_xarrays_additions_but_not_its_overwrites(
    server, store, name, calendar
):
    time = xr.date_range("2030-01-01", periods=6, calendar=calendar)
    data = xr.Dataset({"v": (("time", "x"), np.ones((6, 2)))}, {"time": time, "x": [1, 2]})
    url = store.url(name)
    upwell.to_upwell(data.isel(time=slice(0)), url)
    upwell.to_upwell(data, url, append_dim="time")
    upwell.to_upwell(data.rename(v="w"), url, mode="a")
    assert xr.load_dataset(server.with_password(f"/dap/{name}")).w[2, 0] == 1
    upwell.to_upwell(data + 1, url, mode="r+")
    upwell.to_upwell(data.isel(time=[2]) + 2, url, region="auto")
    status, body = server.get(f"/dap/{name}.dods?v")
    assert status == 410 and b"two versions" in body
    assert xr.load_dataset(server.with_password(server.current(f"/dap/{name}"))).v[2, 0] == 3


def test_hidden_names_are_not_served(server, store, name):
    new_run(store, f".{name}")
    assert server.get(f"/dap/.{name}.dds")[0] == 404
    store.delete(f".{name}")


@pytest.mark.parametrize("kind", ["i2", "u2", "u4", "i8", "u8", "f4"])
def test_the_default_fill_stays_masked(server, store, name, tmp_path, kind):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        file.createDimension("n", 2)
        file.createVariable("plain", kind, ["n"])[0] = 4
        file.createVariable("packed", kind, ["n"]).scale_factor = 2.0
        file["packed"][0] = 4
    upwell.import_files([tmp_path / "in.nc"], store, name)
    with server.netcdf(f"/dap/{name}") as file:
        assert file["plain"][:].tolist() == file["packed"][:].tolist() == [4, None]


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
def test_pydap_reads_accented_text(server, store, name):
    data = xr.Dataset({"note": ("city", ["a", TEXT])}, {"city": ["Bergen", "Tromsø"]})
    upwell.to_upwell(data.assign_attrs(title="é"), store.url(name))
    for client in open_in_each_client(server, name):
        assert_equal(client.load(), data)


def test_published_steps_keep_their_indices(server, forecast):
    name, wind = forecast.name, forecast["wind"][...]

    forecast.unpublish(0)
    assert server.zarr(f"/published/zarr/{name}/wind").shape == (0, 5, 7)
    for step in (0, 2):
        forecast.publish(step)
    assert xr.open_zarr(server.store(f"/published/zarr/{name}"), zarr_format=3).sizes["time"] == 3
    with server.netcdf(f"/published/dap/{name}#noprefetch") as file:
        for served in (file["wind"], server.zarr(f"/published/zarr/{name}/wind")):
            assert served.shape == (3, 5, 7)
            assert bits(served[2]) == bits(wind[2])
            with pytest.raises(Exception, match=r"400|NetCDF"):
                served[1]
    opened = server.zarr(f"/published/zarr/{name}/wind")
    forecast.unpublish(2)
    with pytest.raises(Exception, match="400"):
        opened[2]
    assert server.zarr(f"/zarr/{name}/wind").shape == (1, 5, 7)


@pytest.fixture
def rolling(store, name):
    group = store.create_group(name, steps="t")
    group.create_array("t", 0, "i4", dims="t", attrs={"units": "days since 2030-01-01"})
    group.create_array("sst", (0, 3000), "f4", dims=("t", "x"))
    group.retain(4)
    for step in range(7):
        group.append({"t": step, "sst": np.full(3000, step)})
    return group


def test_a_window_stays_where_its_address_says(server, rolling):
    plain = f"/window/dap/{rolling.name}"
    with server.netcdf(address := server.current(plain)) as first:
        rolling.append({"t": 7, "sst": np.full(3000, 7)})
        with server.netcdf(server.current(plain)) as second:
            assert second["t"][:].tolist() == second["sst"][:, 0].tolist() == [4, 5, 6, 7]
        with server.netcdf(address) as again:
            for file in (first, again):
                assert file["t"][1:4].tolist() == file["sst"][1:4, 0].tolist() == [4, 5, 6]
                with pytest.raises(RuntimeError):
                    file["sst"][0]
    status, body = server.get(f"{plain}.dods?sst[0][0]")
    assert status == 410 and f"/window/4/dap/{rolling.name}".encode() in body


@needs("cdo", "ncra")
def test_cdo_and_nco_average_a_models_output(server, rolling, tmp_path):
    url = server.with_password(server.current(f"/window/dap/{rolling.name}"))
    upwell.export_files(rolling, tmp_path / "out.nc", select={"t": slice(3, None)})
    commands = [("cdo", "-s", "timmean", url), ("ncra", url), ("ncra", tmp_path / "out.nc")]
    for number, words in enumerate(commands):
        tool(*words, tmp_path / f"{number}.nc")
        assert (xr.load_dataset(tmp_path / f"{number}.nc").sst == 4.5).all()


def test_a_time_that_grows_is_unlimited_and_listed(server, rolling):
    with server.netcdf(f"/dap/{rolling.name}#noprefetch") as file:
        assert [dim.isunlimited() for dim in file.dimensions.values()] == [True, False]
    assert f"/index/{rolling.name}\n".encode() in server.get("/")[1]
    assert f"/dap/{rolling.name}/sst ".encode() in server.get(f"/index/{rolling.name}")[1]


def test_a_large_reply_is_streamed_and_a_huge_one_refused(server, store, name):
    huge = store.create_array(name, (10**5, 3000, 4000), "f4", chunks=(1, 1000, 1000))
    huge[7] = cells = np.arange(12e6, dtype="f4").reshape(3000, 4000)
    with server.netcdf(f"/dap/{name}") as file:
        assert bits(file[name][7]) == bits(cells)
    status, body = server.get(f"/dap/{name}.dods")
    assert status == 400 and b"ask for less" in body


def test_a_reply_that_fails_halfway_is_an_error(server, store, name):
    array = store.create_array(name, 2**23, "i8")
    array[-1] = 2**53 + 1
    with server.netcdf(f"/dap/{name}") as file:
        assert file[name][0] == 0
        with pytest.raises(RuntimeError):
            file[name][:]


def test_a_stride_may_end_on_the_last_cell(server, store, name):
    cells = np.arange(48.0)
    store.create_array(name, cells.shape, "f8")[...] = cells
    _, body = server.get(f"/dap/{name}.dods?{name}[1:2:47]")
    assert body.endswith(cells[1::2].astype(">f8").tobytes())


def test_bad_requests_get_messages(server, ocean):
    name = ocean.name
    for constraint in (
        "[6]",
        "[2:1]",
        "[0:0:1]",
        "[0][0][0][0]",
        "[-1]",
        "&x>1",
        "[",
        "x",
        f"[0],{name}[1]",
    ):
        status, body = server.get(f"/dap/{name}.dods?{name}{constraint}")
        assert status == 400 and body.startswith(b"Error {")
    for key in ("c/3/0/0", "c/0/0", "0.0.0.0", "c"):
        assert server.get(f"/zarr/{name}/{key}")[0] == 400
    for path in (
        "/none",
        "/zarr/",
        f"/zarr/{name}/.zgroup",
        "/zarr/none/zarr.json",
        "/dap/none.dds",
    ):
        assert server.get(path)[0] == 404
    assert server.get(f"/zarr/{name}/c/0/0/0", "PUT")[0] == 405


def test_a_group_that_has_declared_nothing_serves_no_unpublished_step(server, store, name):
    def shape():
        return server.zarr(f"/published/zarr/{name}")["run/sst"].shape

    sst = store.create_array(f"{name}/run/sst", (3, 4), "f4", dims=("step", "x"))
    assert shape() == (0, 4)
    sst.publish(0)
    assert shape() == (1, 4)
    store.create_array(f"{name}/run/mask", (5, 4), "i1", dims=("y", "x"))
    status, body = server.get(f"/published/zarr/{name}/zarr.json")
    assert status == 400 and b"set_steps" in body
    store[f"{name}/run"].set_steps("step")
    assert shape() == (1, 4)


def test_steps_that_are_withdrawn_along_two_dimensions_are_not_served(server, store, name):
    for dim in ("time", "day"):
        array = store.create_array(f"{name}/by_{dim}", 0, "f4", dims=dim)
        array.append([1, 2])
        array.unpublish(1)
    for path in (f"/zarr/{name}/zarr.json", f"/published/dap/{name}.dds"):
        status, body = server.get(path)
        assert status == 400 and b"'day', 'time'" in body


def test_each_run_is_served_with_its_own_steps_and_without_declarations(server, store, name):
    top = store.create_group(name, steps="time")
    top.set_members("m*")
    top.set_cycles("m%n")
    for path in ("", "m0/", "normals/"):
        top.create_array(f"{path}time", 3, "i4", dims="time")[:] = range(3)
    published = {"sst": 3, "nest/sst": 2, "m0/sst": 1, "normals/sst": 3}
    for path in published:
        top.create_array(path, 3, "f4", dims="time")[:] = 1
    for path, steps in published.items():
        for step in range(steps):
            top[path].publish(step)
    tree = server.zarr(f"/published/zarr/{name}")
    assert [tree[f"{at}sst"].shape[0] for at in ("", "nest/", "m0/", "normals/")] == [2, 2, 1, 3]
    for path in (f"/zarr/{name}/zarr.json", f"/dap/{name}.das"):
        status, body = server.get(path)
        assert status == 200 and b"upwell:" not in body

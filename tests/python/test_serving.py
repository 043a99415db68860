"""What real clients read from `upwell serve` is what they would read from an export."""

import json
import os
import threading
from pathlib import Path
from unittest import mock
from urllib.parse import quote

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from file_contents import bits, of_netcdf, of_zarr
from served import needs, serving, tool
from xarray.testing import assert_equal, assert_identical

import upwell

SAMPLES = sorted((Path(__file__).resolve().parents[3] / "shared/data/netcdf").glob("*.nc"))
TEXT = 'say "hi" \\ ; } {\n%41 <b>é😀'

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.UnstableSpecificationWarning")


@pytest.fixture(scope="module")
def _running(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with (
        mock.patch.dict(os.environ, XDG_CACHE_HOME=str(directory.parent)),
        upwell.local_cluster(2, directory=directory, memory="256MiB", disk="1GiB") as cluster,
        serving(cluster.address, directory / "credentials/reader") as server,
    ):
        yield cluster, server, directory / "credentials/reader"


@pytest.fixture
def store(_running):
    return _running[0]


@pytest.fixture
def server(_running):
    return _running[1]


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
def test_gdal_reads_an_array(server, store, name, tmp_path):
    cells = np.random.default_rng(0).random((700, 900), "f4")
    store.create_array(name, cells.shape, "f4", chunks=(512, 512))[...] = cells
    assert server.gdal(f"/zarr/{name}", tmp_path / "raw").returncode == 0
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
    done = threading.Event()

    def write():
        for value in range(2**31):
            with store.transaction() as all_three:
                for array in arrays:
                    all_three.write(array, ..., value)
            if done.is_set():
                return

    writer, seen = threading.Thread(target=write), set()
    writer.start()
    try:
        while len(seen) < 20:
            data = server.get(f"/dap/{name}.dods")[1].split(b"Data:\n")[1]
            (value,) = np.unique(np.frombuffer(data, ">i4").reshape(3, 66)[:, 2:])
            seen.add(value)
    finally:
        done.set()
        writer.join()


def test_zarr_is_fresh_and_a_snapshot_is_not(server, store, ocean):
    name, before = ocean.name, ocean[...]
    ocean.snapshot(f"{name}/before")
    frozen = f"/snapshots/{name}/before"
    live, kept = server.zarr(f"/zarr/{name}"), server.zarr(f"{frozen}/zarr/{name}")
    assert bits(live[...]) == bits(before)
    ocean[...] = -1
    ocean.resize(time=7, x=13)
    assert (live[...] == -1).all()
    assert bits(server.zarr(f"/zarr/{name}")[...]) == bits(ocean[...])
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
        assert server.zarr(path)[...].tolist() == [9, 9]
    store.delete_snapshot(f"{name}/before")


def test_a_name_that_passes_to_another_array_shows_that_one(server, store, name):
    group = store.create_group(name)
    for value in range(10):
        group.create_array("next", 2, "i4", chunks=(2,))[...] = value
        if value:
            group.rename("now", f"old{value}")
        group.rename("next", "now")
        assert server.get(f"/zarr/{name}/now/c/0")[1] == np.int32([value] * 2).tobytes()
        assert server.get(f"/dap/{name}.dods?now")[1].endswith(value.to_bytes(4))


def open_in_each_client(server, name):
    url = server.with_password(f"/dap/{name}")
    return [
        *(xr.open_dataset(url, engine=engine, cache=False) for engine in ("netcdf4", "pydap")),
        xr.open_zarr(server.store(f"/zarr/{name}"), zarr_format=3, chunks=None),
    ]


def readers_in_each_client(server, name):
    """Functions that read the first two cells."""
    key, url = np.s_[0, :2], server.with_password(f"/dap/{name}")
    datasets = [xr.open_dataset(url, engine="pydap", cache=False)]
    for version in (2, 3):
        store = server.store(f"/zarr/{name}")
        datasets.append(xr.open_zarr(store, zarr_format=version, chunks=None))
    file, array = server.netcdf(f"/dap/{name}"), server.tensorstore(f"/zarr/{name}/t")
    return [
        lambda: np.ma.filled(file["t"][key].astype(float), np.nan),
        *(lambda ds=ds: ds.t[key].values for ds in datasets),
        lambda: array[key].read().result(),
    ]


def replace_with(store, name, value, **coding):
    data = xr.Dataset({"t": (("y", "x"), np.where(np.eye(100), np.nan, value))})
    upwell.to_upwell(data, store.url(name), mode="w", encoding={"t": coding})


PACKED = {"dtype": "i2", "scale_factor": 0.25, "add_offset": 275.0, "_FillValue": -32767}


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
@pytest.mark.parametrize(
    "coding",
    [
        {"dtype": "i2", "scale_factor": 0.5, "add_offset": 271.0, "_FillValue": 9},
        {"dtype": "f8", "_FillValue": -999.0},
        {"dtype": "i8", "_FillValue": -999},
    ],
)
def test_an_open_client_never_decodes_another_arrays_cells(server, store, name, coding):
    replace_with(store, name, 280, **PACKED)
    opened = readers_in_each_client(server, name)
    replace_with(store, name, 281, **coding)
    for read in opened:
        with pytest.raises(Exception, match=r"410|NetCDF"):
            read()
    for read in readers_in_each_client(server, name):
        assert read()[1] == 281
    # pydap has no way to say that it is the older client.
    for read in opened[1:] if "scale_factor" in coding else []:  # It is served just as before.
        np.testing.assert_array_equal(read(), [np.nan, 281])
    for read in opened[:1] + opened[2:] * ("scale_factor" not in coding):
        with pytest.raises(Exception, match=r"410|NetCDF"):
            read()


@pytest.mark.filterwarnings("ignore:PyDAP was unable")
@pytest.mark.parametrize("forgets", [False, True])
def test_a_restart_of_the_server_misleads_no_client(
    _running, store, name, forgets, tmp_path, monkeypatch
):
    credentials = _running[2]
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    for own in (name, f"{name}-same"):
        replace_with(store, own, 280, **PACKED)
    with serving(store.address, credentials) as server:
        opened, same = (readers_in_each_client(server, own) for own in (name, f"{name}-same"))
    replace_with(store, name, 281, dtype="i8", _FillValue=-999)
    if forgets:
        monkeypatch.setenv("XDG_CACHE_HOME", "/proc/unwritable")
        del opened[1]  # pydap cannot be told from a tool that has read no metadata.
    with serving(store.address, credentials, f"--listen={server.url.removeprefix('http://')}"):
        for read in opened:
            with pytest.raises(Exception, match=r"410|NetCDF"):
                read()
        for read in same[:2] if forgets else same:
            np.testing.assert_array_equal(read(), [np.nan, 280])


def test_every_spelling_of_a_chunks_key_is_read(server, store, name):
    for dtype in ("i4", "f4", "u4", "i8", "f8"):
        array = store.create_array(f"{name}/7", (3, 4), dtype, chunks=(2, 2))
        array[...] = cells = np.arange(12).reshape(3, 4)
        for version in (2, 3):
            np.testing.assert_array_equal(server.zarr(f"/zarr/{name}/7", version)[...], cells)
            np.testing.assert_array_equal(server.tensorstore(f"/zarr/{name}/7", version), cells)
        store.delete(f"{name}/7")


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
    assert server.zarr(f"/zarr/{name}/wind").shape == (4, 5, 7)


@pytest.fixture
def rolling(store, name):
    group = store.create_group(name)
    group.create_array("t", 0, "i4", dims="t", attrs={"units": "days since 2030-01-01"})
    group.create_array("sst", (0, 3000), "f4", dims=("t", "x"))
    group.retain(4)
    for step in range(7):
        group.append({"t": step, "sst": np.full(3000, step)})
    return group


def test_a_window_stays_where_its_client_opened_it(server, rolling):
    with server.netcdf(f"/window/dap/{rolling.name}") as first:
        rolling.append({"t": 7, "sst": np.full(3000, 7)})
        with server.netcdf(f"/window/dap/{rolling.name}") as second:
            assert second["t"][:].tolist() == second["sst"][:, 0].tolist() == [4, 5, 6, 7]
        assert first["sst"][1:, 0].tolist() == [4, 5, 6]
        with pytest.raises(RuntimeError):
            first["sst"][0]
    assert server.get(f"/window/dap/{rolling.name}.dods?sst")[0] == 400


@needs("cdo", "ncra")
def test_cdo_and_nco_average_a_models_output(server, rolling, tmp_path):
    url = server.with_password(f"/window/dap/{rolling.name}")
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
    with server.netcdf(f"/dap/{name}") as file, pytest.raises(RuntimeError):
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

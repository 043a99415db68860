"""Single files, directories and exports whose values are easily changed on the way."""

import gc
import json
import os
import signal
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from file_contents import of_netcdf
from xarray.testing import assert_equal, assert_identical

import upwell
from upwell._files import netcdf_source, outgoing, placing, workers
from upwell._files.outgoing import Outgoing

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def day(number):
    return xr.Dataset({"v": ("time", [1.0 * number])}, {"time": [np.datetime64(number, "D")]})


def exported(source, target, **options):
    upwell.export_files(source, target, **options)
    return xr.load_dataset(target)


def test_a_directory_gives_every_netcdf_file_whatever_its_name(load):
    os.makedirs("run/2020")
    for number, file in enumerate(["a.nc", "b.nc4", "c.NC", "wrfout_d01", ".e.nc"]):
        day(number).to_netcdf(f"run/2020/{file}", engine="netcdf4")
    for other in ("README", "._a.nc", "a.nc.md5"):
        Path("run/2020", other).write_text("no data")
    assert load("run")["v"][:].tolist() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("other", ["b.nc.gz", "empty.nc", "more/b.nc"])
def test_a_directory_is_refused_rather_than_imported_in_part(load, other):
    os.makedirs("run/more")
    day(1).to_netcdf("run/a.nc")
    Path("run", other).touch()
    with pytest.raises(ValueError, match=other):
        load("run")


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_arrays_whose_names_start_with_a_dot_come_along(load, version):
    dataset = day(1).assign({".mask": ("time", [3.0])})
    dataset.to_zarr("in.zarr", zarr_format=version)
    group = load("in.zarr")
    assert_identical(xr.load_dataset(group), dataset)
    assert_equal(exported(group, "out.zarr"), dataset)
    with pytest.raises(ValueError, match=r"\.mask"):
        upwell.export_files(group, "out.nc")
    assert sorted(os.listdir()) == ["in.zarr", "out.zarr"]


@pytest.mark.parametrize("dim", ["c", "r", "comp", "ri", "complex"])
def test_real_pairs_stay_real_beside_complex_numbers(load, dim):
    dataset = xr.Dataset({"wind": (("x", dim), np.eye(2)), "wave": ("x", [1j, 2])})
    dataset.wave.encoding["_FillValue"] = None
    dataset[["wind"]].to_netcdf("in.nc")
    group = load("in.nc")
    group.create_array("wave", 2, "complex128", dims="x")[:] = dataset.wave
    upwell.export_files(group, "out.nc")
    assert_identical(xr.load_dataset(load("out.nc", replace=True)), dataset)


@pytest.mark.parametrize("seed", range(5))
def test_variables_shorter_than_their_unlimited_dimensions_keep_their_places(load, seed):
    rng, expected = np.random.default_rng(seed), {}
    with netCDF4.Dataset("in.nc", "w") as file:
        for dim, length in {"t": None, "u": None, "x": 4}.items():
            file.createDimension(dim, length)
        file.createVariable("t", "i4", "t")[:] = file.createVariable("whole", "i4", "u")[:] = range(
            4
        )
        for name, kind, fill in [("u", "f4", -1), ("g/b", "i2", -2), ("text", str, "")]:
            dims = [
                dim
                for dim in rng.permutation(["t", "u", "x"]).tolist()[: 2 + seed % 2]
                if dim != name
            ]
            box = tuple(slice(rng.integers(1, 5)) for _ in dims)
            cells = expected[name] = np.full(
                (4,) * len(dims), fill, object if kind is str else kind
            )
            cells[box] = rng.integers(0, 99, cells[box].shape).astype(kind)
            file.createVariable(name, kind, dims, fill_value=fill or None)[box] = cells[box]
    group = load("in.nc")
    for name, cells in expected.items():
        assert group[name][...].tolist() == cells.tolist()


@pytest.mark.parametrize("format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("history", [0, 1000, 9000])
def test_a_small_classic_file_is_taken_only_if_whole(format, history):
    with netCDF4.Dataset("in.nc", "w", format=format) as file:
        file.createDimension("time", None if history else 2)
        file.history = "h" * history
        file.createVariable("v", "f8", "time")[:] = [1 / 3, 0]
    assert netcdf_source.scan("in.nc", ()).schema.variables["v"].shape == (2,)
    end = Path("in.nc").read_bytes().index(np.array(1 / 3, ">f8").tobytes()) + 16
    for size in range(end - 1, -1, -(1 + history // 100)):
        os.truncate("in.nc", size)
        with pytest.raises(ValueError, match=r"in\.nc"):
            netcdf_source.scan("in.nc", ())


def test_latin1_attributes_are_read_as_such_and_keep_their_bytes(load):
    day(1).to_netcdf("in.nc")
    with netCDF4.Dataset("in.nc", "a") as file:
        file["v"].units, file.author, file.marked = b"\xb0C", b"M\xfcller", "\ufffd°"
    group = load("in.nc")
    assert group["v"].attrs["units"] == exported(group, "out.zarr").v.units == "°C"
    assert dict(group.attrs) == {"author": "Müller", "marked": "\ufffd°"}
    upwell.export_files(group, "out.nc")
    assert of_netcdf("out.nc") == of_netcdf("in.nc")
    assert netCDF4.Dataset("out.nc")["v"].getncattr("units", encoding="latin-1") == "°C"


def test_a_variable_may_be_named_after_its_second_dimension(load):
    with netCDF4.Dataset("in.nc", "w", format="NETCDF3_CLASSIC") as file:
        for dim, length in {"time": None, "time_bnds": 2, "x": 1000}.items():
            file.createDimension(dim, length)
        for number in range(20):
            file.createVariable(f"v{number}", "f4", ("time", "x"))[:2] = number
        file.createVariable("time_bnds", "f8", ("time", "time_bnds"))[:] = [[0, 1], [1, 2]]
        file.createVariable("x", "f4", ())[...] = 1
    upwell.export_files(load("in.nc"), "out.nc")
    assert of_netcdf("out.nc") == of_netcdf("in.nc")


def test_an_enumeration_may_have_cells_that_were_never_written(load):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("x", 2)
        file.createVariable("sky", file.createEnumType("u1", "sky_t", {"clear": 0}), "x")[0] = 0
    upwell.export_files(load("in.nc"), "out.nc")
    assert of_netcdf("out.nc") == of_netcdf("in.nc")
    assert netCDF4.Dataset("out.nc")["sky"].datatype.enum_dict == {"clear": 0}


def test_a_store_that_netcdf_c_wrote_goes_back_out_as_netcdf(load, tmp_path):
    with netCDF4.Dataset(f"file://{tmp_path}/in.zarr#mode=nczarr,file", "w") as file:
        file.createDimension("x", 2)
        file.createVariable("v", "f4", "x", fill_value=-9.0)[:1] = 1
    assert_identical(exported(load("in.zarr"), "out.nc"), xr.Dataset({"v": ("x", [1, np.nan])}))


def test_attribute_names_that_netcdf4_forbids_are_changed_with_a_warning(store, name):
    attrs = {"NAME": "a", "NAME_": "b", "m/s": 1, "mixed": [1, "a"], "rows": [[1], [2, 3]]}
    array = store.create_array(name, 1, "f4", attrs=attrs)
    with pytest.warns(UserWarning, match="NAME__"):
        result = exported(array, "out.nc")[name].attrs
    assert result == {
        "NAME__": "a",
        "NAME_": "b",
        "m_s_": 1,
        "mixed": '[1, "a"]',
        "rows": "[[1], [2, 3]]",
    }


def test_zarr_metadata_is_json_and_infinite_marks_still_mask(store, name, load):
    group = store.create_group(name, {"range": np.float32([-np.inf, np.nan]), "z": complex(np.inf)})
    attrs = {"missing_value": np.inf, "valid_min": -np.inf, "deep": {"a": [np.nan]}}
    group.create_array("v", 2, "f4", attrs=attrs)[:] = [1, np.inf]
    result = exported(group, "out.zarr")
    np.testing.assert_array_equal(result.v, [1, np.nan])
    assert result.attrs["range"] == ["-Infinity", "NaN"]
    for file in Path("out.zarr").rglob("zarr.json"):
        json.loads(file.read_text(), parse_constant=pytest.fail)
    assert load("out.zarr", replace=True)["v"].attrs["valid_min"] == -np.inf


def test_unwritten_complex_cells_stay_missing_in_netcdf(store, name):
    array = store.create_array(name, 2, "complex64", fill_value=1e20)
    array[0] = 1j
    upwell.export_files(array, "out.nc")
    np.testing.assert_array_equal(xr.load_dataarray("out.nc", auto_complex=True), [1j, np.nan])


def test_a_dimension_keeps_its_length_though_an_inner_group_has_its_own(load):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("x", 2)
        file.createGroup("g").createDimension("x", 3)
        for path in ("g/v", "h/v"):
            file.createVariable(path, "f4", "x")[:] = 1
    upwell.export_files(load("in.nc"), "out.nc")
    assert of_netcdf("out.nc") == of_netcdf("in.nc")


def test_text_with_a_fill_value_opens_in_xarray_from_zarr(load):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("x", 2)
        file.createDimension("chars", 2)
        file.createVariable("ship", str, "x", fill_value="NA")[0] = "Fram"
        file.createVariable("flag", "S1", ("x", "chars"), fill_value=b"-")[0] = list("ab")
    assert_equal(exported(load("in.nc"), "out.zarr"), xr.load_dataset("in.nc"))


@pytest.mark.parametrize("target", ["out.nc", "out.zarr"])
@pytest.mark.parametrize(
    "coding",
    [{"dtype": "i2", "_FillValue": -9}, {"dtype": "i1", "_Unsigned": "true", "_FillValue": -1}],
)
def test_float32_packing_unpacks_to_the_same_float32(load, target, coding):
    dataset = xr.Dataset({"v": ("x", [np.nan, *np.linspace(271, 290, 50)])})
    scaling = {"scale_factor": np.float32(0.1), "add_offset": np.float32(270.15)}
    dataset.to_netcdf("in.nc", encoding={"v": coding | scaling})
    result = exported(load("in.nc"), target)
    assert_identical(result, xr.load_dataset("in.nc"))
    assert result.v.dtype == np.float32


@pytest.mark.parametrize("target", ["out.nc", "out.zarr"])
def test_one_array_brings_its_coordinates(store, name, load, target):
    dataset = xr.Dataset(
        {
            "sst": (("time", "x"), np.eye(3), {"grid_mapping": "crs"}),
            "other": ("depth", [1.0]),
            "crs": 0,
            "edges": (("time", "nv"), np.ones((3, 2))),
        },
        {"time": ("time", [1, 2, 3], {"bounds": "edges"}), "lat": ("x", [7, 8, 9]), "depth": [5]},
    )
    dataset.to_netcdf("in.nc")
    group, expected = load("in.nc"), dataset.drop_vars(["other", "depth"])
    group.snapshot(name)
    group["lat"][:] = 0
    source = store.open(f"{name}/sst", snapshot=name)
    result = exported(source, target, select={"time": slice(1, None)})
    store.delete_snapshot(name)
    assert_identical(result, expected.isel(time=slice(1, None)))
    assert exported(group["sst"], target, replace=True).lat.values.tolist() == [0, 0, 0]
    with group["sst"].snapshot() as alone:
        assert list(exported(alone, "alone.nc").variables) == ["sst"]


def test_a_group_brings_the_coordinates_that_it_inherits(load):
    tree = xr.DataTree.from_dict({"/": day(1).drop_vars("v"), "/sea": day(1).drop_vars("time")})
    tree.to_netcdf("in.nc")
    assert_identical(exported(load("in.nc")["sea"], "out.nc"), day(1))


def test_a_selection_cuts_a_dimension_wherever_it_stands(load):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("x", 3)
        file.createVariable("square", "f4", ("x", "x"))[:] = np.eye(3)
    upwell.export_files(load("in.nc"), "out.nc", select={"x": slice(1, 3)})
    square = netCDF4.Dataset("out.nc")["square"]
    assert (square.dimensions, square[:].tolist()) == (("x", "x"), [[1, 0], [0, 1]])


def stop_export(source, target, monkeypatch):
    """Writes steps 0:4 of `ocean`, and fails."""
    monkeypatch.setattr(outgoing, "BLOCK_BYTES", 2 * 63 * 4)
    read = outgoing.Outgoing.read
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(
            outgoing.Outgoing, "read", lambda a, box: read(a, box) * (4 // (4 - box[0].start) > 0)
        )
        upwell.export_files(source, target, workers=1)


@pytest.mark.parametrize(
    "attribute", ["least_significant_digit", "_QuantizeBitGroomNumberOfSignificantDigits"]
)
def test_a_resumed_netcdf_export_rounds_nothing(ocean, name, attribute, monkeypatch):
    ocean[...] = np.random.default_rng(0).random(ocean.shape)
    ocean.attrs[attribute] = np.int32(1)
    stop_export(ocean, "out.nc", monkeypatch)
    assert (exported(ocean, "out.nc")[name].values == ocean[...]).all()
    assert netCDF4.Dataset("out.nc")[name].getncattr(attribute) == 1


def test_a_resumed_zarr_export_mends_what_a_power_loss_undid(ocean, monkeypatch):
    stop_export(ocean, "out.zarr", monkeypatch)
    next(Path().glob(".*/**/c/0/2/2")).write_bytes(b"")
    next(Path().glob(".*/**/c/1/0/0")).unlink()
    upwell.export_files(ocean, "out.zarr")
    assert (zarr.open("out.zarr")[...] == ocean[...]).all()


def test_a_resumed_zarr_export_does_not_take_the_page_cache_for_the_disk(ocean, monkeypatch):
    stop_export(ocean, "out.zarr", monkeypatch)
    chunk = next(Path().glob(".*/**/c/1/0/0"))
    unwritten = {chunk.stat().st_ino}

    def drop_cached_pages(descriptor, offset, size, advice):
        if advice == os.POSIX_FADV_DONTNEED and os.fstat(descriptor).st_ino in unwritten:
            unwritten.clear()
            file = Path(f"/proc/self/fd/{descriptor}")
            file.write_bytes(bytes(file.stat().st_size))

    monkeypatch.setattr(os, "posix_fadvise", drop_cached_pages)
    upwell.export_files(ocean, "out.zarr")
    assert not unwritten
    assert (zarr.open("out.zarr")[...] == ocean[...]).all()


@pytest.mark.parametrize("target", ["out.nc", "out.zarr"])
def test_an_export_is_durable_before_it_replaces_another(ocean, target, monkeypatch):
    upwell.export_files(ocean, target)
    old, synced, fsync = os.stat(target).st_ino, {}, os.fsync

    def logged(descriptor):
        fsync(descriptor)
        synced[os.fstat(descriptor).st_ino] = os.stat(target).st_ino == old

    monkeypatch.setattr(os, "fsync", logged)
    upwell.export_files(ocean, target, replace=True)
    assert all(synced[path.stat().st_ino] for path in [Path(target), *Path(target).rglob("*")])
    assert synced[os.stat(".").st_ino] is False


def test_a_replacement_that_fails_halfway_leaves_the_old_store(ocean, monkeypatch):
    upwell.export_files(ocean, "out.zarr")
    old, rename = ocean[...], Path.rename
    ocean[...] = 1
    monkeypatch.setattr(placing, "exchange", lambda *names: False)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Path, "rename", lambda a, b: 1 / (a.name != "new") and rename(a, b))
        upwell.export_files(ocean, "out.zarr", replace=True)
    assert (zarr.open("out.zarr")[...] == old).all()
    upwell.export_files(ocean, "out.zarr", replace=True)
    assert (os.listdir(), zarr.open("out.zarr")[...].mean()) == (["out.zarr"], 1)


def test_no_other_thread_collects_garbage_during_a_netcdf_export(ocean, monkeypatch):
    """It could close a forgotten netCDF file beside the write, which crashes HDF5."""
    enabled, read = [], Outgoing.read
    monkeypatch.setattr(Outgoing, "read", lambda *a: enabled.append(gc.isenabled()) or read(*a))
    upwell.export_files(ocean, "out.nc")
    assert enabled and not any(enabled)
    assert gc.isenabled()


@pytest.mark.parametrize("fill", [b" ", b"\xe9", b"\0"])
def test_missing_characters_stay_missing_in_zarr(load, fill):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("level", 3)
        file.createVariable("depth", "f4", "level")[:] = 1
        file.createVariable("flag", "S1", "level", fill_value=fill)[:2] = [b"1", b"\xff"]
    with pytest.warns(UserWarning, match="flag"):
        flag = exported(load("in.nc"), "out.zarr").flag
    assert flag.isnull().values.tolist() == [False, False, True]
    assert flag.values[:2].tolist() == ["1", "ÿ"]
    assert zarr.open("out.zarr/flag")[:].tobytes() == b"1\xff" + fill


def test_a_missing_word_stays_missing_in_zarr(load):
    with netCDF4.Dataset("in.nc", "w") as file:
        file.createDimension("x", 2)
        file.createDimension("letter", 2)
        file.createVariable("word", "S1", ("x", "letter"), fill_value=b"\0")[0] = [b"a", b"b"]
    for dataset in (xr.load_dataset("in.nc"), exported(load("in.nc"), "out.zarr")):
        assert dataset.word.isnull().values.tolist() == [False, True]


def test_both_markers_of_text_are_exported_to_zarr(store, name):
    attrs = {"_FillValue": "NA", "missing_value": "?"}
    words = store.create_array(f"{name}/words", 3, "U2", dims="x", attrs=attrs)
    words[:] = ["NA", "a", "?"]
    assert exported(store[name], "out.zarr").words.isnull().values.tolist() == [True, False, True]


def random_variable(rng, sizes):
    def pick(choices):
        return choices[rng.integers(len(choices))]

    dims = rng.permutation(list(sizes)).tolist()[: pick([0, 1, 1, 2, 3])]
    shape = [sizes[dim] for dim in dims]
    kind = pick(
        ["?", "i1", "u1", "i2", "u4", "i8", "u8", "f4", "f8", "M8[ns]", "m8[s]", "S", "U", "O"]
    )
    cells, coding = rng.integers(0, 100, shape), {}
    gaps = rng.random(shape) < 0.3
    if kind in "SUO":
        words = np.array(["", "a", "a b ", "x" * 70, "e" if kind == "S" else "é°"], kind)
        cells = np.asarray(words[cells % len(words)], words.dtype)
    elif kind[0] in "iu":
        cells = np.where(gaps, np.iinfo(kind).max, cells.astype(kind))
    elif kind[0] in "Mm":
        cells = np.where(gaps, np.array("NaT", kind), (cells * 10**9).astype(kind))
    elif kind[0] == "f":
        cells = np.where(gaps, np.nan, cells / 7).astype(kind)
        scale = pick([np.float32, float])(0.3)
        coding = pick(
            [
                {},
                {"_FillValue": 1e20},
                {"_FillValue": 0},
                {"missing_value": -9, "_FillValue": None},
                {"dtype": "i2", "scale_factor": scale, "_FillValue": -9},
                {"dtype": "u1", "scale_factor": scale, "add_offset": scale, "_FillValue": 255},
                {"dtype": "i4", "_FillValue": -1},
            ]
        )
    attrs = pick([{}, {"long_name": "é"}, {"flags": [1, 2], "size": 2.5}])
    return xr.Variable(dims, cells.astype(bool) if kind == "?" else cells, attrs, coding)


@pytest.mark.parametrize("seed", range(40))
def test_any_tree_reads_as_its_source_does_after_import_and_export(load, seed):
    rng = np.random.default_rng(seed)
    sizes = {"time": rng.integers(0, 4), "comp": 2, "x": rng.integers(0, 4)}
    groups = {
        path: xr.Dataset({f"v{n}": random_variable(rng, sizes) for n in range(4)})
        for path in ("/", "/a", "/a/b")
    }
    tree, source = xr.DataTree.from_dict(groups), "in.zarr" if seed % 2 else "in.nc"
    if seed % 2:
        tree.to_zarr(source, zarr_format=2 + seed // 2 % 2)
    else:
        tree.to_netcdf(source)
    group, expected = load(source), xr.open_datatree(source).load()
    assert_identical(xr.open_datatree(group), expected)
    for target in ("out.nc", "out.zarr"):
        upwell.export_files(group, target)
        result = xr.open_datatree(target).load()
        assert_identical(result, expected)


@pytest.mark.parametrize(
    ("head", "format"),
    [
        (b"GRIB\0\0\0\x02", "GRIB"),
        (b"\x01\r\r\n042\r\r\nHTXA85 EGRR 010000\r\r\nGRIB", "GRIB"),
        (b"\x0e\x03\x13\x01", "HDF4"),
        (b"\x1f\x8b\x08", "a compressed file"),
    ],
)
def test_another_format_is_named(load, head, format):
    Path("in.nc").write_bytes(head + bytes(999))
    with pytest.raises(ValueError, match=rf"in\.nc is not netCDF but {format}"):
        load("in.nc")


class Unreachable:
    def __reduce__(self):
        return self.reopen, ()

    @staticmethod
    def reopen():
        raise upwell.Unavailable("no node answers")


def test_a_worker_that_cannot_reach_the_cluster_blames_no_file():
    with pytest.raises(upwell.Unavailable, match="no node"), workers.processes(1) as pool:
        list(pool.map(id, [Unreachable()]))


def test_a_file_that_crashes_the_library_is_named(load, monkeypatch):
    for number in range(1, 9):
        day(number).to_netcdf(f"{number}.nc")
    library = netcdf_source._open

    def crash(file):
        return os.kill(os.getpid(), signal.SIGKILL) if file.endswith("5.nc") else library(file)

    monkeypatch.setattr(netcdf_source, "_open", crash)
    with pytest.raises(OSError, match=r"worker died .*/5\.nc"):
        load("*.nc")

"""Attaching gives what importing gives, bit for bit, or is refused and changes nothing."""

import ctypes
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from file_contents import NETCDF_SAMPLES, SHARED, ZARR_SAMPLES, needs_samples, of_upwell
from random_files import (
    picker,
    random_cells,
    random_hdf5,
    random_netcdf_series,
    random_series,
    random_zarr,
)

import upwell
from upwell._files import netcdf_stored, scans, sparse_copy
from upwell._files.source import Part

SEEDS = range(int(os.environ.get("UPWELL_ATTACH_SEEDS", "20")))

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    sources = [tmp_path_factory.getbasetemp(), *SHARED.resolve().glob("data")]
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB", sources=sources) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def cache(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(folder := tmp_path_factory.mktemp("cache")))
    return folder


@pytest.fixture
def attach(store, name):
    def run(files, **options):
        return upwell.attach_files(files, store, f"{name}/attached", workers=2, **options)

    store.create_group(name)
    return run


@pytest.fixture
def both(store, name, attach):
    """Attaches and imports, compares the two, and gives the attached one."""

    def run(files, **options):
        attached = attach(files, **options)
        copied = upwell.import_files(files, store, f"{name}/copied", workers=2, **options)
        contents = of_upwell(store, attached.name)
        for entry in contents.values():
            if isinstance(entry, dict):  # A group's attributes.
                entry.pop("upwell:attached", None)
        assert contents == of_upwell(store, copied.name)
        return attached

    return run


def in_place(group):
    """The arrays that the nodes read from the sources."""
    infos = group._session.list(group.name).arrays
    return {info.spec.name.removeprefix(f"{group.name}/") for info in infos if info.source}


def day(path, number, cells=None, encoding=None, **options):
    cells = np.full((2, 3, 4), number, "f4") if cells is None else cells
    time = "time", np.arange(len(cells)) / len(cells), {"units": f"days since 2000-01-{number:02}"}
    dataset = xr.Dataset({"v": (("time", "y", "x"), cells)}, {"time": time})
    dataset.to_netcdf(path, encoding={"v": encoding or {}}, **options)
    return path


@needs_samples
@pytest.mark.parametrize(
    "path", [*NETCDF_SAMPLES, *ZARR_SAMPLES], ids=lambda path: f"{path.parent.name}/{path.name}"
)
def test_public_samples(both, path):
    assert in_place(both(path))


@needs_samples
def test_a_public_series_at_once_and_file_by_file(both):
    files = [path for path in NETCDF_SAMPLES if "nemo" in path.name]
    for file in files:
        both(file, append=True)
    assert in_place(both(files, replace=True)) >= {"tos", "nav_lat", "bounds_lon"}


@pytest.mark.parametrize("seed", SEEDS)
def test_random_zarr_stores(both, seed, tmp_path):
    group = both(random_zarr(np.random.default_rng(seed), tmp_path / "in.zarr"))
    assert in_place(group) == {name for name in group.list() if group[name].shape}


@pytest.mark.parametrize("seed", SEEDS)
def test_random_netcdf_series(both, seed, tmp_path):
    random_netcdf_series(np.random.default_rng(seed), tmp_path)
    group = both(tmp_path)
    maps = {name for name in group.list() if group[name].ndim > 1 and group[name].dtype != "S1"}
    assert in_place(group) >= maps


@pytest.mark.parametrize("seed", SEEDS)
def test_random_netcdf_files_appended_one_by_one(both, seed, tmp_path):
    files = random_netcdf_series(np.random.default_rng([seed, 1]), tmp_path)
    with xr.open_datatree(files[0]) as tree:
        fixed = [
            f"{node.path}/{name}".lstrip("/")
            for node in tree.subtree
            for name, variable in node.data_vars.items()
            if "time" not in variable.dims and name != "map"
        ]
    for file in files:
        both(file, append=True, skip=fixed)


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_random_hdf5_files(both, seed, tmp_path):
    assert len(in_place(both(random_hdf5(np.random.default_rng(seed), tmp_path / "in.nc")))) == 5


@pytest.mark.parametrize("seed", SEEDS)
def test_series_whose_files_each_have_their_own_encoding(both, seed, tmp_path):
    random_series(np.random.default_rng(seed), tmp_path)
    assert in_place(both(tmp_path)) >= {"sst", "count", "wet"}


@pytest.mark.parametrize("seed", SEEDS)
def test_any_cells_of_any_packing_are_unpacked_to_the_same_bits(both, seed, tmp_path):
    pick = picker(rng := np.random.default_rng(seed))
    for number in range(3):
        with netCDF4.Dataset(tmp_path / f"{number}.nc", "w") as file:
            file.createDimension("time", 500)
            for name in "abcdef":
                dtype = np.dtype(pick(["i1", "u1", "i2", "i2", "u2", "i4", "f4", "f8"]))
                cells = np.frombuffer(rng.bytes(500 * dtype.itemsize), dtype).copy()
                cells[:4] = 1, 5, 99, netCDF4.default_fillvals[dtype.str[1:]]
                attrs = {
                    "scale_factor": pick([np.float32, np.float64])(rng.random()),
                    "add_offset": pick([np.float32, np.float64])(rng.normal() * 99),
                    "missing_value": pick([dtype.type(1), np.array([1, 99], dtype)]),
                    pick(["valid_min", "valid_max"]): dtype.type(50),
                    "_Unsigned": "true" if dtype.kind == "i" else None,
                }
                variable = file.createVariable(name, dtype, "time", fill_value=pick([None, 5]))
                variable[:] = cells
                variable.setncatts(
                    {k: v for k, v in attrs.items() if v is not None and pick([0, 1])}
                )
    assert in_place(both(tmp_path)) == set("abcdef")


@pytest.fixture
def out_of_reach(monkeypatch):
    """Files are scanned through the nodes, and even small ones are fetched only in part."""
    monkeypatch.setattr(netcdf_stored, "_is_at_hand", lambda file: False)
    for limit in ("PAGE_BYTES", "HEAD_BYTES", "MAX_HELD_BYTES"):
        monkeypatch.setattr(sparse_copy, limit, 128)
    monkeypatch.setattr(netcdf_stored, "MAX_HELD_BYTES", 128)


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_steps_that_complete_a_chunk_are_copied_through_the_nodes(
    both, out_of_reach, format, tmp_path
):
    cells = np.random.default_rng(0).random((15, 9, 40))
    both(day(tmp_path / "1.nc", 1, cells[:4], {"chunksizes": (3, 4, 9)}))
    both(day(tmp_path / "2.nc", 2, cells[4:9], format=format), append=True)
    both(day(tmp_path / "3.nc", 3, cells[9:13], format=format, unlimited_dims="time"), append=True)
    both(day(tmp_path / "4.nc", 4, cells[13:], {"chunksizes": (1, 4, 9)}), append=True)


@pytest.mark.parametrize("seed", SEEDS[::4])
def test_files_that_only_the_nodes_can_reach(both, out_of_reach, seed, tmp_path):
    random_netcdf_series(np.random.default_rng([seed, 2]), tmp_path)
    both(tmp_path)


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_stores_are_joined_stacked_and_appended(both, version, tmp_path):
    days = xr.date_range("2020-01-01", periods=9, freq="18h")
    cells = np.random.default_rng(0).random((9, 4, 5))
    whole = xr.Dataset({"v": (("time", "y", "x"), cells)}, {"time": days, "x": list("abcde")})
    whole.v.encoding = {"chunks": (2, 3, 2)}
    for number, steps in enumerate([slice(0, 3), slice(3, 7), slice(7, 9)]):
        part = whole.isel(time=steps).transpose(*(["x", ...] if number == 1 else [...]))
        part.to_zarr(tmp_path / f"{number}.zarr", zarr_format=version)
        both(tmp_path / f"{number}.zarr", append=True)
    assert "v" in in_place(both(f"{tmp_path}/*.zarr", replace=True))
    for step in range(3):
        single = whole.isel(time=step).drop_encoding()
        single.to_zarr(tmp_path / f"{step}.step", zarr_format=version)
    assert "v" in in_place(both(f"{tmp_path}/*.step", replace=True))


def test_files_of_one_step_and_one_variable_each(both, tmp_path):
    days = xr.date_range("2020-01-01", periods=3, freq="6h")
    whole = xr.Dataset({name: (("time", "x"), np.eye(3)) for name in "uv"}, {"time": days})
    for step in range(3):
        for name in "uv":
            format = ["NETCDF4", "NETCDF3_CLASSIC"][step % 2]
            whole[[name]].isel(time=step).to_netcdf(tmp_path / f"{name}{step}.nc", format=format)
    both(f"{tmp_path}/?[01].nc")
    assert in_place(both(f"{tmp_path}/?2.nc", append=True)) == {"u", "v"}


def test_complex_numbers_enumerations_and_files_without_steps(both, tmp_path):
    for number, steps in enumerate([0, 2, 0, 3]):
        with netCDF4.Dataset(tmp_path / f"{number}.nc", "w", auto_complex=True) as file:
            file.createDimension("time", None)
            kind = file.createEnumType("u1", "kind", {"dry": 0, "wet": 1})
            file.createVariable("e", kind, "time", fill_value=0)[:steps] = [0, 1, 1][:steps]
            file.createVariable("z", "c8", "time")[:steps] = np.arange(steps) * (1 + 2j)
        both(tmp_path / f"{number}.nc", append=True)
    assert in_place(both(tmp_path, replace=True)) == {"e", "z"}


def test_a_packed_file_is_appended_to_a_series_that_was_unpacked(both, tmp_path):
    rng = np.random.default_rng(0)
    files = [
        day(tmp_path / f"{n}.nc", n, rng.random((2, 3, 4)), packing)
        for n in range(1, 4)
        for packing in [{"dtype": "i2", "scale_factor": 1e-4 * n, "_FillValue": -1}]
    ]
    both(files[:2])
    assert both(files[2], append=True)["v"].dtype == "f8"


def test_a_chunk_that_skipped_a_filter(both, tmp_path):
    with h5py.File(tmp_path / "in.nc", "w") as file:
        v = file.create_dataset("v", data=np.arange(8), chunks=4, compression="gzip")
        v.id.write_direct_chunk((4,), np.full(4, 9).tobytes(), filter_mask=1)
    assert both(tmp_path / "in.nc")["v"][:].tolist() == [0, 1, 2, 3, 9, 9, 9, 9]


def test_chunks_are_those_of_the_source_unless_they_are_many_and_tiny(attach, tmp_path):
    with netCDF4.Dataset(tmp_path / "in.nc", "w") as file:
        for dim, length in {"time": 5000, "y": 600, "x": 1000, "two": 2}.items():
            file.createDimension(dim, length)
        file.createVariable("own", "f4", ("time", "y", "x"), chunksizes=(24, 50, 60))
        file.createVariable("tiny", "f8", ("time", "two"), chunksizes=(1, 2))
        file.createVariable("flat", "f8", ("y", "x"))[:] = 1
    group = attach(tmp_path / "in.nc")
    assert [group[name].chunks for name in group] == [(24, 50, 60), (4096, 2), (262, 1000)]


def zarr_with(**options):
    def make(path):
        zarr.create_group(path, zarr_format=2).create_array("v", data=np.ones(9), **options)
        return path

    return make


def unknown_to_zarr(path):
    metadata = zarr_with(compressors=numcodecs.Zlib())(path) / "v/.zarray"
    metadata.write_text(metadata.read_text().replace("zlib", "homemade"))
    return path


def hdf5_with(**options):
    def make(path):
        with h5py.File(path, "w") as file:
            file.create_dataset("v", data=np.ones((64, 64), "i4"), **options)
        return path

    return make


def hdf5_of(cell=h5py.h5t.STD_I32LE, retype=None, lay_out=None):
    def make(path):
        own, creation = cell.copy(), h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        retype and retype(own)
        lay_out and lay_out(creation, path)
        with h5py.File(path, "w", libver="v110") as file:
            v = h5py.h5d.create(file.id, b"v", own, h5py.h5s.create_simple((7,)), creation)
            h5py.Dataset(v)[:] = np.arange(-3, 4)
        return path

    return make


def unfiltered_edges(creation, path):
    creation.set_chunk((5,))
    creation.set_shuffle()
    assert ctypes.PyDLL(h5py.h5p.__file__).H5Pset_chunk_opts(ctypes.c_int64(creation.id), 2) == 0


def virtual(path):
    with h5py.File(path, "w") as file:
        layout = h5py.VirtualLayout((64, 64), "i4")
        layout[:] = h5py.VirtualSource(hdf5_with()(f"{path}.h5"), "v", (64, 64))
        file.create_virtual_dataset("v", layout)
    return path


def huge_chunks(path):
    zarr.create_array(path, shape=(9000, 9000), chunks=(9000, 9000), dtype="u1")
    return path


@pytest.mark.parametrize(
    ("make", "complaint"),
    [
        (zarr_with(compressors=numcodecs.BZ2()), "'bz2'"),
        (zarr_with(filters=[numcodecs.FixedScaleOffset(0, 10, "f8", "u1")]), "'fixedscaleoffset'"),
        (unknown_to_zarr, "homemade"),
        (hdf5_with(compression="szip"), "'szip'"),
        (hdf5_with(scaleoffset=0), "'scaleoffset'"),
        (hdf5_with(compression="lzf"), "'lzf'"),
        (hdf5_of(retype=lambda cell: cell.set_precision(12)), "rare design"),
        (hdf5_of(retype=lambda cell: (cell.set_precision(24), cell.set_offset(8))), "rare design"),
        (hdf5_of(h5py.h5t.IEEE_F32LE, lambda cell: cell.set_ebias(120)), "rare design"),
        (hdf5_of(h5py.h5t.IEEE_F32BE, lambda cell: cell.set_fields(0, 1, 8, 9, 23)), "rare design"),
        (hdf5_of(lay_out=unfiltered_edges), "edges unfiltered"),
        (hdf5_of(lay_out=lambda how, _: how.set_layout(h5py.h5d.COMPACT)), "metadata"),
        (hdf5_of(lay_out=lambda how, path: how.set_external(bytes(path) + b"0", 0, 28)), "other"),
        (virtual, "other files"),
        (huge_chunks, "64 MiB"),
        (lambda path: shutil.make_archive(path, "zip", zarr_with()(path)), "zip"),
    ],
)
def test_what_the_nodes_cannot_read_is_refused(store, attach, make, complaint, tmp_path):
    group = attach(day(tmp_path / "good.nc", 1))
    before, file = of_upwell(store, group.name), make(tmp_path / "odd")
    with pytest.raises(ValueError, match=f"{re.escape(str(file))}.*{complaint}.*import it"):
        attach(file, replace=True)
    assert of_upwell(store, group.name) == before


def test_files_with_a_wider_marker_can_be_appended(store, attach, tmp_path):
    for number in (1, 2):
        cells = ("time", "x"), np.float32([[number, 1e20]]), {"missing_value": 1e20}
        step = xr.Dataset({"v": cells}, {"time": [np.datetime64(number, "D")]})
        step.to_netcdf(tmp_path / f"{number}.nc", encoding={"v": {"_FillValue": None}})
        group = attach(tmp_path / f"{number}.nc", append=True)
    assert group["v"].reduce("sum") == 3


@pytest.mark.skipif(not hasattr(zarr.Array, "read_chunk_sizes"), reason="zarr is too old")
@pytest.mark.parametrize(
    "grid", [{"chunks": [[31, 28], [3]]}, {"chunks": (1, 3), "shards": [[31, 28], [3]]}]
)
def test_uneven_chunks_are_imported_but_not_attached(store, name, attach, tmp_path, grid):
    cells, path = np.arange(177.0).reshape(59, 3), tmp_path / "uneven.zarr"
    with zarr.config.set({"array.rectilinear_chunks": True}):
        zarr.create_array(path, shape=cells.shape, dtype="f8", **grid)[:] = cells
        with pytest.raises(ValueError, match=r"varying lengths.*import it"):
            attach(path)
    with pytest.raises(ValueError, match="import it"):
        attach(path)
    np.testing.assert_array_equal(upwell.import_files(path, store, f"{name}/copy")[:], cells)
    assert not zarr.config.get("array.rectilinear_chunks")


def test_one_odd_file_of_a_series_is_named_and_its_variable_can_be_skipped(attach, tmp_path):
    for number in (1, 2, 3):
        day(
            tmp_path / f"{number}.nc",
            number,
            encoding={"compression": "bzip2"} if number == 2 else {},
        )
    with pytest.raises(ValueError, match=r"/2\.nc: 'v' uses the filter 'bzip2.*import it"):
        attach(tmp_path)
    assert attach(tmp_path, skip="v").list() == ["time"]


@pytest.mark.parametrize(
    ("number", "encoding", "complaint"),
    [
        (2, {}, "overlap"),
        (1, {}, "comes before"),
        (3, {"compression": "bzip2"}, r"b\.nc.*bzip2.*import it"),
        (3, {"dtype": "i2", "scale_factor": 0.1, "_FillValue": 1}, r"b\.nc.*packing.*import it"),
    ],
)
def test_an_append_that_does_not_fit_changes_nothing(
    store, attach, number, encoding, complaint, tmp_path
):
    group = attach(day(tmp_path / "a.nc", 2))
    before = of_upwell(store, group.name)
    with pytest.raises(ValueError, match=complaint):
        attach(day(tmp_path / "b.nc", number, encoding=encoding), append=True)
    assert of_upwell(store, group.name) == before


def test_attached_imported_and_written_steps_follow_each_other(store, attach, tmp_path):
    files = [day(tmp_path / f"{n}.nc", n, encoding={"chunksizes": (2, 2, 2)}) for n in range(1, 6)]
    group = attach(files[0])
    upwell.import_files(files[1], store, group.name, append=True, workers=1)
    group.append({"time": [1.75], "v": np.full((1, 3, 4), 9, "f4")})
    attach(files[2:], append=True)
    assert group["v"][:, 2, 3].tolist() == [1, 1, 2, 2, 9, 3, 3, 4, 4, 5, 5]
    assert group.latest() == 10


def test_a_second_run_scans_only_what_is_left_or_has_changed(
    both, attach, cache, tmp_path, monkeypatch
):
    files = [day(tmp_path / f"{n}.nc", n) for n in range(1, 10)]
    (marks := tmp_path / "marks").mkdir()
    scan = scans._scan

    def marking(file, *settings):
        if file.name == "7.nc" and not (tmp_path / "mended").exists():
            raise upwell.Unavailable("a failure")
        (marks / file.name).touch()
        return scan(file, *settings)

    monkeypatch.setattr(scans, "_scan", marking)
    monkeypatch.setattr(scans, "SAVE_AFTER_S", 0)
    with pytest.raises(upwell.Unavailable):
        attach(files)
    (saved,) = cache.glob("upwell/scans/*")
    os.truncate(saved, saved.stat().st_size - 9)  # As a crash would, so that 6.nc is lost.
    (tmp_path / "mended").touch()
    for mark in marks.iterdir():
        mark.unlink()
    day(files[1], 2, random_cells(np.random.default_rng(0), (3, 3, 4), "f4"))
    both(files)
    assert sorted(int(mark.stem) for mark in marks.iterdir()) == [2, 6, 7, 8, 9]
    assert not saved.exists()


def test_a_file_that_changes_during_the_scan_is_noticed(store, name, attach, tmp_path, monkeypatch):
    scan = scans._scan

    def then_change(file, *settings):
        source = scan(file, *settings)
        day(file.path, 2, np.zeros((3, 3, 4), "f4"))
        return source

    monkeypatch.setattr(scans, "_scan", then_change)
    with pytest.raises((OSError, upwell.DataLoss), match=r"in\.nc"):
        attach(day(tmp_path / "in.nc", 1))
    assert not store[name].list()


def test_the_command_shows_progress_and_appends(store, name, tmp_path):
    def run(*words):
        program = [Path(sys.executable).with_name("upwell"), "attach", "--cluster", store.address]
        return subprocess.run(
            [*program, *words, "--name", name], capture_output=True, text=True, cwd=tmp_path
        )

    files = [day(tmp_path / f"{n}.nc", n).name for n in (1, 2, 3)]
    first = run(*files[:2], "--progress")
    assert (first.returncode, first.stdout) == (0, "") and "2/2" in first.stderr
    again = run(files[2])
    assert again.returncode == 1 and "--append" in again.stderr
    assert run(files[2], "--append").returncode == 0
    assert store[name]["v"][:, 0, 0].tolist() == [1, 1, 2, 2, 3, 3]


def test_one_zarr_store_is_attached_without_the_slow_libraries(store, name, tmp_path):
    xr.load_dataset(day(tmp_path / "in.nc", 1)).to_zarr(tmp_path / "in.zarr")
    program = f"""
import sys, upwell
upwell.attach_files({str(tmp_path / "in.zarr")!r}, upwell.connect({store.address!r}), {name!r})
print(sys.modules.keys() & {{"xarray", "pandas", "dask", "netCDF4", "h5py"}})"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "set()\n"


def test_a_cluster_that_is_away_is_not_blamed_on_the_file():
    def away(box):
        raise upwell.Unavailable("no node answers")

    with pytest.raises(upwell.Unavailable):
        Part(away, "a.nc", "sst").read((slice(0, 1),))


def at_hours(path, hours, base, steps_in_chunk=1):
    cells = base + np.array(hours, float)[:, None] + np.zeros(2)
    time = "time", np.array(hours, float), {"units": "hours since 2030-01-01"}
    data = xr.Dataset({"a": (("time", "x"), cells)}, {"time": time})
    if path.suffix == ".zarr":
        data.to_zarr(path, encoding={"a": {"chunks": (steps_in_chunk, 2)}})
    else:
        encoding = {"a": {"chunksizes": (steps_in_chunk, 2)}}
        data.to_netcdf(path, unlimited_dims="time", encoding=encoding)
    return path


@pytest.mark.parametrize(("kind", "steps_in_chunk"), [("nc", 1), ("nc", 3), ("zarr", 2)])
@pytest.mark.parametrize("hours", [[12], [12, 18], [9, 15, 21, 27, 33], [18, 24, 30, 36], [24]])
def test_the_files_of_a_restarted_run_take_its_withdrawn_steps(
    store, name, both, hours, kind, steps_in_chunk, tmp_path
):
    run = both(at_hours(tmp_path / f"first.{kind}", [0, 6, 12, 18], 0, steps_in_chunk))
    for group in (run, store[name]["copied"]):
        group.unpublish(2)
    with pytest.raises(ValueError, match="overlap"):
        both(at_hours(tmp_path / f"early.{kind}", [6, 12], 100), append=True)
    for file, added in (("again", hours), ("next", [48, 54, 60])):
        path = at_hours(tmp_path / f"{file}.{kind}", added, 100, steps_in_chunk)
        for add, target in ((upwell.attach_files, "attached"), (upwell.import_files, "copied")):
            add(path, store, f"{name}/{target}", append=True, workers=1)
    for group in (run, store[name]["copied"]):
        data = xr.open_dataset(group, published=True, decode_times=False)
        assert data.time.values.tolist() == [0, 6, *hours, 48, 54, 60]
        assert (data.a[:, 1] - data.time).values.tolist() == [0, 0] + [100] * (len(hours) + 3)


def test_times_that_only_some_variables_have_withdrawn_are_not_free(attach, tmp_path):
    data = xr.load_dataset(at_hours(tmp_path / "a.nc", [0, 6, 12], 0), decode_times=False)
    (data := data.assign(b=data.a)).to_netcdf(tmp_path / "first.nc")
    data.isel(time=[2]).to_netcdf(tmp_path / "again.nc")
    attach(tmp_path / "first.nc")["a"].unpublish(2)
    with pytest.raises(ValueError, match="overlap"):
        attach(tmp_path / "again.nc", append=True)


@pytest.mark.parametrize(
    ("restart", "hours", "fits"), [(4, [24, 30], True), (3, [18], False), (3, [18, 24, 30], True)]
)
def test_a_file_that_the_restart_wrote_again_spoils_no_other_steps(
    store, attach, restart, hours, fits, tmp_path
):
    first = at_hours(tmp_path / "first.nc", range(0, 6 * restart, 6), 0, 3)
    last = at_hours(tmp_path / "last.nc", range(6 * restart, 36, 6), 0, 3)
    run = attach([first, last])
    assert run["a"].chunks[0] == 3
    run.unpublish(restart)
    at_hours(last, hours, 100, 3)
    if fits:
        attach(last, append=True)
        for settle in (lambda: None, store.flush):
            settle()
            store.evict("disk")
            assert run["a"][:, 0].tolist() == [*range(0, 6 * restart, 6), *np.add(hours, 100)]
    else:
        with pytest.raises(ValueError, match=r"last.nc.*--replace"):
            attach(last, append=True)
        assert run.latest() == restart - 1


def test_a_store_that_the_restart_wrote_again_takes_its_withdrawn_steps(store, attach, tmp_path):
    last = at_hours(tmp_path / "last.zarr", [12, 18], 0)
    attach([at_hours(tmp_path / "first.zarr", [0, 6], 0), last]).unpublish(2)
    assert attach([], append=True, finished=True).latest() == 1
    shutil.rmtree(last)
    run = attach(at_hours(last, [12, 18], 100), append=True, finished=True)
    store.flush()
    store.evict("disk")
    assert run["a"][:, 0].tolist() == [0, 6, 112, 118]
    assert run["time"][:].tolist() == [0, 6, 12, 18]


@pytest.mark.xfail(strict=True, raises=upwell.DataLoss, reason="its old files are still listed")
def test_a_store_that_the_restart_wrote_again_is_followed(attach, tmp_path):
    last = at_hours(tmp_path / "last.zarr", [12, 18], 0)
    attach([at_hours(tmp_path / "first.zarr", [0, 6], 0), last]).unpublish(2)
    shutil.rmtree(last)
    attach(at_hours(last, [12, 18], 100), append=True, finished=True)
    shutil.rmtree(last)
    at_hours(last, [12, 18, 24], 100)
    assert attach([], append=True, finished=True)["a"][:, 0].tolist() == [0, 6, 112, 118, 124]


def test_what_a_store_has_gained_never_takes_withdrawn_steps(attach, tmp_path):
    data = xr.Dataset({"a": (("time", "x"), np.ones((4, 2)))})
    data.to_zarr(path := tmp_path / "in.zarr", encoding={"a": {"chunks": (1, 2)}})
    (run := attach(path)).unpublish(2)
    (2 * data).to_zarr(path, append_dim="time")
    with pytest.raises(ValueError, match="withdrawn"):
        attach([], append=True)
    run.publish(2)
    run.publish(3)
    assert attach([], append=True)["a"][:, 0].tolist() == [1] * 4 + [2] * 4

"""Files that are joined, appended or exported mean what each file meant, or are refused."""

import itertools
import os
import shutil
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from xarray.testing import assert_equal

import upwell
from upwell import _native
from upwell._files import command
from upwell._staging import Staging

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    sources = [tmp_path_factory.getbasetemp()]
    with upwell.local_cluster(nodes=2, memory="128MiB", disk="1GiB", sources=sources) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def _in_own_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def attach(store, name):
    return lambda files, **options: upwell.attach_files(files, store, name, workers=2, **options)


@pytest.fixture(params=["import", "attach", "import --append", "attach --append"])
def join(request, load, attach):
    def run(files):
        add = attach if request.param.startswith("attach") else load
        if "--append" not in request.param:
            return add(files)
        return [add(file, append=True) for file in files][-1]

    return run


def packed(path, days, scale, values=15):
    cells = np.broadcast_to(np.reshape(values, (-1, 1)), (len(days), 2)).astype(float)
    time = "time", np.array(days, float), {"units": "days since 2030-01-01"}
    coding = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
    xr.Dataset({"sst": (("time", "x"), cells)}, {"time": time}).to_netcdf(
        path, encoding={"sst": coding}
    )
    return path


def test_an_import_that_was_overtaken_writes_no_more(store, name, load, monkeypatch):
    packed("in.nc", [0, 1], 0.5)
    resume, arrays, sources = Staging.resume, Staging.arrays, []

    def overtaken(staging, paths):
        monkeypatch.setattr(Staging, "arrays", arrays)
        opened = staging.arrays(paths)
        staging.save(sources[0], (0, 0))
        load("in.nc")["sst"][...] = 7
        return opened

    monkeypatch.setattr(
        Staging, "resume", lambda s, given: sources.append(given) or resume(s, given)
    )
    monkeypatch.setattr(Staging, "arrays", overtaken)
    with pytest.raises(upwell.AlreadyExists):
        load("in.nc")
    assert (store[name]["sst"][...] == 7).all()


@pytest.mark.parametrize("how", ["repacked", "attached after an import", "all copied"])
def test_replacing_keeps_writes_when_no_array_has_a_source_any_more(load, attach, how):
    if how == "all copied":
        xr.Dataset({"sst": ("x", [1, 2])}).set_coords("sst").to_netcdf("a.nc")
    else:
        packed("a.nc", [0], 0.5)
    group = (load if how == "attached after an import" else attach)("a.nc")
    if how == "attached after an import":
        attach(packed("b.nc", [1], 0.5, 16), append=True)
        attach(packed("c.nc", np.arange(2, 300_000), 0.5), append=True)
    group["sst"][0] = 70
    if how != "all copied":
        load(packed("d.nc", [400_000], 0.25, 15.25), append=True)
    with pytest.raises(ValueError, match="--discard-writes"):
        attach("a.nc", replace=True)


def test_an_array_that_an_append_copies_keeps_all_its_state(load):
    def state(group):
        info = group["sst"]._native.refresh()
        asked = (_native.standing_steps, _native.undone_steps, _native.written_steps)
        return [
            _native.RangeSet.of(info.published),
            *(ask(info) for ask in asked),
        ], xr.load_dataset(group)

    states = []
    for scale in (0.5, 0.25):
        group = load(packed("run.nc", range(6), 0.5, [1, 2, 3, 99, 99, 99]), replace=True)
        group["sst"].add_layout({"time": 64, "x": 1})
        group.resize(time={"time": [6.0]})
        group.unpublish(3)
        group["sst"][5] = 8
        load(packed("rerun.nc", [3], scale, 4 + scale), append=True, keep_order=True)
        assert [layout.chunks for layout in group["sst"].layouts] == [{"time": 64, "x": 1}]
        runs, dataset = state(group)
        assert dataset.sst.values[:4, 0].tolist() == [1, 2, 3, 4 + scale]
        states.append((runs, dataset.sizes))
    assert group["sst"].dtype.kind == "f"
    assert states[0] == states[1]


def test_an_array_that_an_append_copies_keeps_its_settings(store, name, load):
    group = store.create_group(name)
    group.create_array("time", 1, "f8", dims="time", attrs={"units": "days since 2030-01-01"})[
        0
    ] = 0
    settings = {"order": "x", "partition": ["time"], "codec": "lz4", "keep_bits": 12}
    group.create_array("v", (1, 2), "f4", dims=("time", "x"), **settings)[...] = 1
    time = "time", [1.0], {"units": "days since 2030-01-01"}
    xr.Dataset({"v": (("time", "x"), [[0.1, 1e300]])}, {"time": time}).to_netcdf("b.nc")
    spec = load("b.nc", append=True, dim="time")["v"]._native.refresh().spec
    assert spec.dtype == "float64"
    assert {key: getattr(spec, key) for key in settings} == settings


def month(path, number, time_type, bounds_type, key="bounds", **attrs):
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", None)
        file.createDimension("nv", 2)
        time = file.createVariable("time", time_type, "time")
        time.setncatts({"units": "days since 2001-01-01", key: "edges"} | attrs)
        time[:] = [30 * number + 15 + (time_type == "f8") / 2]
        edges = file.createVariable("edges", bounds_type, ("time", "nv"))
        edges[:] = [[30 * number, 30 * number + 30 + (bounds_type == "f8") / 4]]
        file.createVariable("v", "f4", "time")[:] = number
    return path


def dates(path):
    """As CF has it: the bounds count as their time does."""
    with netCDF4.Dataset(path) as file:
        units = file["time"].units
        assert getattr(file["edges"], "units", units) == units
        return [netCDF4.num2date(file[key][:], units).tolist() for key in ("time", "edges")]


@pytest.mark.parametrize(
    "second",
    [("f8", "i4"), ("i4", "f8"), ("f8", "i4", "climatology")],
    ids=["time", "bounds", "climatology"],
)
def test_a_time_and_its_bounds_are_converted_together(join, second):
    files = [month("0.nc", 0, "i4", "i4", *second[2:]), month("1.nc", 1, *second)]
    files.append(month("2.nc", 2, "i4", "i4", *second[2:], valid_min=60))
    upwell.export_files(join(files), "out.nc")
    times, edges = zip(*map(dates, files), strict=True)
    assert dates("out.nc") == [[*itertools.chain(*times)], [*itertools.chain(*edges)]]


def test_bounds_keep_their_meaning_beside_another_files_time(load):
    time = "time", [372.0], {"units": "hours since 2001-01-01"}
    xr.Dataset({"w": ("time", [1])}, {"time": time}).to_netcdf("a.nc")
    group = load(["a.nc", month("b.nc", 0, "f8", "i4")])
    assert_equal(xr.load_dataset(group).edges, xr.load_dataset("b.nc").edges)


def test_the_bounds_of_a_duration_are_converted_with_it(load):
    for number, (units, count) in enumerate([("days", 1), ("hours", 48)]):
        lead = "lead", [count], {"units": units, "bounds": "edges"}
        made = xr.Dataset({"edges": (("lead", "nv"), [[0, count]])}, {"lead": lead})
        made.to_netcdf(f"{number}.nc")
    group = load(["0.nc", "1.nc"], dim="lead")
    assert group["edges"][:, 1].tolist() == group["lead"][:].tolist() == [24, 48]


def tile(path, day, variable="snow", **mapping):
    mapping = {"grid_mapping_name": "transverse_mercator", "false_easting": 0.1} | mapping
    cells = ("time", "x"), np.ones((1, 2)), {"grid_mapping": "crs"}
    time = "time", [day], {"units": "days since 2030-01-01"}
    xr.Dataset({variable: cells, "crs": ((), 0, mapping)}, {"time": time}).to_netcdf(path)
    return path


@pytest.mark.parametrize("other", [{"false_easting": 5.0}, {"false_northing": 1e7}])
def test_files_of_other_projections_are_not_joined(join, other):
    with pytest.raises(ValueError, match="'crs' has the false_"):
        join([tile("a.nc", 0), tile("b.nc", 1, **other)])


def test_files_of_other_projections_are_not_put_side_by_side(load):
    with pytest.raises(ValueError, match="'crs' has the false_"):
        load([tile("a.nc", 0), tile("b.nc", 0, "ice", false_easting=5.0)])


def test_one_projection_may_be_described_in_two_ways(join):
    same = {"false_easting": np.float32(0.1), "comment": "new", "crs_wkt": "PROJCS[]"}
    assert join([tile("a.nc", 0, comment="old"), tile("b.nc", 1, **same)]).sizes["time"] == 2


def with_groups(path, **hours):
    with netCDF4.Dataset(path, "w") as file:
        for key, values in hours.items():
            group = file if key == "top" else file.createGroup(key)
            group.createDimension("time", None)
            time = group.createVariable("time", "f8", "time")
            time.units, time[:] = "hours since 2030-01-01", values
            group.createVariable("v", "f4", "time")[:] = values
    return path


@pytest.mark.parametrize("later", [[24, 25], [-2, -1]])
def test_the_times_of_every_group_must_follow_each_other(load, later):
    files = [with_groups("0.nc", a=[0], b=[0, 24]), with_groups("1.nc", a=[24], b=later)]
    with pytest.raises(ValueError, match="'b/time'"):
        load(files)


@pytest.mark.parametrize("form", ["2030-01-0{}_00:00:00", "2030010{}06"])
def test_dates_in_text_label_steps(load, form):
    for day in (1, 2, 3):
        times = "Time", np.array([form.format(day)], "S")
        xr.Dataset({"Times": times, "v": ("Time", [day])}).to_netcdf(f"{9 - day}.nc")
    assert load(["7.nc", "8.nc"])["v"][:].tolist() == [1, 2]
    with pytest.raises(ValueError, match="overlap in 'Times'"):
        load("7.nc", append=True)
    assert load("6.nc", append=True)["v"][:].tolist() == [1, 2, 3]


def with_texts(dim, texts, numbers):
    for step, (text, number) in enumerate(zip(texts, numbers, strict=True)):
        made = xr.Dataset({"v": (dim, [step]), "written": (dim, [text])})
        made.to_netcdf(f"{number}.nc", unlimited_dims=[dim])
    return [f"{number}.nc" for number in sorted(numbers)]


@pytest.mark.parametrize("days", [(3, 1, 2), (1, 1, 1)])
def test_dates_in_text_do_not_label_what_is_no_time(load, days):
    files = with_texts("member", [f"2030-01-0{day}" for day in days], range(3))
    assert load(files, dim="member")["v"][:].tolist() == [0, 1, 2]


@pytest.mark.parametrize(
    "texts",
    [
        ("2030-01-06 0:00", "2030-01-06 6:00", "2030-01-06 12:00"),
        ("2030-9-9", "2030-9-10", "2030-10-10"),
        ("20300106_000", "20300106_600", "20300106_1200"),
        ("2030-01-06 6:0:9.25", "2030-01-06 6:0:9.5", "2030-01-06 6:0:10"),
    ],
)
def test_dates_in_text_need_no_leading_zeros(load, texts):
    assert load(with_texts("time", texts, (2, 1, 0)))["v"][:].tolist() == [0, 1, 2]


def test_text_labels_no_file_unless_all_of_it_is_dates(load):
    files = with_texts("time", ["start", "2030-01-06", "2030-01-07"], range(3))
    assert load(files)["v"][:].tolist() == [0, 1, 2]


def test_an_unpacked_series_is_exported_with_a_marker(load):
    files = [packed("a.nc", [0, 1], 0.5, [np.nan, 3]), packed("b.nc", [2], 0.25)]
    upwell.export_files(group := load(files), "out.nc")
    with netCDF4.Dataset("out.nc") as file:
        assert file["sst"][:, 0].tolist() == [None, 3, 15]
        assert np.isfinite(file["sst"]._FillValue)
    assert_equal(xr.load_dataset("out.nc"), xr.load_dataset(group))


@pytest.mark.parametrize("cells", [np.int32([451234567, 451234571]), np.array([0.1, 1e300])])
def test_an_export_to_zarr_rounds_no_cell(store, name, cells):
    attrs = {"scale_factor": np.float32(0.5)}
    store.create_array(name, 2, cells.dtype, attrs=attrs)[:] = cells
    upwell.export_files(store[name], "out.zarr")
    assert zarr.open("out.zarr")[:].tolist() == cells.tolist()


@pytest.mark.parametrize("outer", ["top", "daily"])
def test_each_group_is_selected_by_its_own_dates(load, outer):
    group = load(with_groups("in.nc", **{outer: [0, 24, 48], "hourly": np.arange(72)}))
    upwell.export_files(group, "out.nc", select={"time": slice("2030-01-02", "2030-01-02")})
    with netCDF4.Dataset("out.nc") as file:
        assert file["v" if outer == "top" else "daily/v"][:].tolist() == [24]
        assert file["hourly/v"][:].tolist() == [*range(24, 48)]


def test_selections_add_up_and_an_empty_one_is_refused(store, name, load):
    def export(*selections):
        words = [f"--select={one}" for one in selections]
        return command.main(["export", name, "out.nc", "--cluster", store.address, *words])

    load(packed("in.nc", range(4), 0.5))
    assert export("time=2030:2031") == export("time=3:1") == 1
    with pytest.raises(SystemExit):
        export("time=0:1", "time=1:2")
    assert not Path("out.nc").exists()
    assert export("time=1:9", "x=:1") == 0
    assert xr.load_dataset("out.nc").sst.shape == (3, 1)


@pytest.mark.parametrize(
    ("version", "consolidated", "lost"),
    [
        (2, True, "sst/.zarray"),
        (2, True, "sst/.zattrs"),
        (2, True, "sst"),
        (2, False, "sst/.zarray"),
        (3, True, "sst"),
        (3, False, "sst/zarr.json"),
    ],
)
def test_a_store_that_lacks_an_arrays_metadata_is_refused(
    load, attach, version, consolidated, lost
):
    cells = ("y", "x"), np.ones((3, 4))
    dataset = xr.Dataset({"sst": cells, "salt": cells})
    dataset.to_zarr("in.zarr", zarr_format=version, consolidated=consolidated)
    (shutil.rmtree if lost == "sst" else os.remove)(f"in.zarr/{lost}")
    for add in (load, attach):
        with pytest.raises(ValueError, match="--skip sst"):
            add("in.zarr")
    assert list(load("in.zarr", skip="sst")) == ["salt"]


@pytest.mark.parametrize("text", [b"a\0", "a\0"])
def test_text_that_ends_with_a_zero_is_refused(load, text):
    kind = str if isinstance(text, str) else zarr.dtype.VariableLengthBytes()
    zarr.create_array("in.zarr", name="v", shape=(1,), dtype=kind)[:] = np.array([text], object)
    with pytest.raises(ValueError, match="ends with a zero"):
        load("in.zarr")


@pytest.mark.parametrize("lost", ["file", "dataset"])
def test_a_virtual_dataset_needs_all_its_sources(load, lost):
    Path("data").mkdir()
    layout = h5py.VirtualLayout((2, 3), "f8")
    for row in range(2):
        with h5py.File(f"data/{row}.h5", "w") as file:
            file["a"] = np.full(3, row + 1.0)
        layout[row] = h5py.VirtualSource(f"{row}.h5", "a", (3,))
    with h5py.File("data/all.h5", "w") as file:
        file.create_virtual_dataset("v", layout)
    assert load("data/all.h5")["v"][:, 0].tolist() == [1, 2]
    os.remove("data/1.h5")
    if lost == "dataset":
        h5py.File("data/1.h5", "w").close()
    with pytest.raises(ValueError, match=r"1\.h5"):
        load("data/all.h5", replace=True)


def test_an_append_that_cannot_read_the_dataset_says_why(load, monkeypatch):
    def __getitem__(*_):
        raise upwell.DataLoss("lost")

    load(packed("a.nc", [0], 0.5))
    monkeypatch.setattr(upwell.Array, "__getitem__", __getitem__)
    with pytest.raises(upwell.DataLoss):
        load(packed("b.nc", [1], 0.5), append=True)


def scaled_by(scales, dtype="i2", **encoding):
    for day, scale in enumerate(scales):
        with netCDF4.Dataset(f"{day}.nc", "w") as file:
            file.createDimension("time", None), file.createDimension("x", 3)
            file.createVariable("time", "i4", "time")[:] = [day]
            cells = file.createVariable("v", dtype, ("time", "x"), **encoding)
            cells[:] = [[1, 2, 5000]]
            cells.scale_factor = scale
    return [f"{day}.nc" for day in range(len(scales))]


@pytest.mark.parametrize("marker", [None, 2])
@pytest.mark.parametrize("scales", [np.int16([2, 10]), (np.float32(0.5), np.int16(10))])
@pytest.mark.parametrize("how", ["load", "attach"])
def test_each_file_is_unpacked_by_its_own_integer_scale(request, how, scales, marker):
    joined = request.getfixturevalue(how)(scaled_by(scales, fill_value=marker))
    counts = [1, np.nan if marker else 2, 5000]
    np.testing.assert_array_equal(xr.load_dataset(joined).v, np.outer(scales, counts))


def test_wide_counts_with_integer_scales_are_not_attached_unscaled(attach):
    with pytest.raises(ValueError, match="import it instead"):
        attach(scaled_by(np.int64([2, 10]), "i8"))


@pytest.mark.parametrize("append", [False, True])
@pytest.mark.parametrize(
    ("usual", "second", "days"),
    [
        ([1, 3, 5, 9], [5, 1, 9, 3], [0, 1, 2]),
        ([1, 3, 5, 9], [9, 5, 3, 1], [0, 1, 2]),
        ([5, 1, 9, 3], [5, 1, 9, 3], [0, 1, 2]),
        ([9, 5, 3, 1], [9, 5, 5, 1], [2, 1, 0]),
    ],
)
def test_a_series_runs_backwards_only_if_most_of_its_files_do(
    store, name, tmp_path, usual, second, days, append
):
    files = [tmp_path / f"{day}.nc" for day in range(3)]
    for day, hours in enumerate([usual, second, usual]):
        time = np.datetime64("2020-01-01", "ns") + (np.array(hours) + 24 * day).astype("m8[h]")
        reports = xr.Dataset({"day": ("obs", np.full(4, day))}, {"time": ("obs", time)})
        reports.to_netcdf(files[day], unlimited_dims="obs")
    for batch in [[files[day]] for day in days] if append else [files]:
        group = upwell.import_files(batch, store, name, workers=2, append=append)
    assert group["day"][::4].tolist() == days


def test_one_unsorted_file_does_not_turn_a_falling_series_round(store, name, tmp_path):
    ages = [[29, 25, 23, 21], [19, 13, 15, 11], [9, 5, 3, 1]]
    for number, own in enumerate(ages):
        xr.Dataset({"v": ("age", own)}, {"age": own}).to_netcdf(tmp_path / f"{number}.nc")
    group = upwell.import_files(tmp_path, store, name, workers=2, dim="age")
    assert group["v"][:].reshape(3, 4).tolist() == ages

"""A dataset or view that is open never gives cells under other labels, units or packing."""

import pickle

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell import _guarding
from upwell._xarray import cells

OPENINGS = {
    "dataset": lambda top: xr.open_dataset(top["2027-01-05"], cache=False),
    "published": lambda top: xr.open_dataset(top["2027-01-05"], published=True, chunks={}),
    "tree": lambda top: xr.open_datatree(top, cache=False)["2027-01-05"].to_dataset(),
    "best": lambda top: xr.open_dataset(top, view="best", cache=False),
    "cube": lambda top: pickle.loads(pickle.dumps(xr.open_dataset(top, view="cube", chunks={}))),
}


@pytest.fixture(params=OPENINGS)
def opening(request):
    return OPENINGS[request.param]


@pytest.fixture
def forecast(store, name):
    top = store.create_group(name)
    top.set_cycles("%Y-%m-%d")
    run = top.create_group("2027-01-05")
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-05"})
    run.create_array("x", 2, "f4", dims="x")[:] = [0, 1]
    run.create_array("lat", 2, "f4", dims="x")[:] = [50, 51]
    run.create_array("height", (), "f4")[...] = 2
    run.create_array("crs", (), "i4", attrs={"grid_mapping_name": "mercator", "false_easting": 0})
    attrs = {"scale_factor": 0.5, "units": "K", "coordinates": "lat height", "grid_mapping": "crs"}
    run.create_array("sst", (0, 2), "i2", dims=("time", "x"), chunks=(1, 2), attrs=attrs)
    run.append({"time": [0, 6, 12], "sst": np.full((3, 2), 2)})
    return top


def replace_x(store, run):
    store.delete(run["x"].name)
    run.create_array("x", 2, "f4", dims="x")[:] = [7, 8]


def rerun_next_day(store, run):
    run.unpublish(0)
    run["time"].attrs["units"] = "hours since 2027-01-06"
    run.append({"time": [0, 6, 12], "sst": np.full((3, 2), 4)})


def map_otherwise(store, run):
    run.create_array("polar", (), "i4", attrs={"grid_mapping_name": "polar_stereographic"})
    run["sst"].attrs["grid_mapping"] = "polar"


def place_otherwise(store, run):
    run.create_array("lat2", 2, "f4", dims="x")[:] = [-50, -51]
    run["sst"].attrs["coordinates"] = "lat2 height"


CHANGES = {
    "coordinates": place_otherwise,
    "mapping": map_otherwise,
    "times": lambda _, run: run["time"].__setitem__(..., [6, 12, 18]),
    "places": lambda _, run: run["x"].__setitem__(..., [30, 31]),
    "latitudes": lambda _, run: run["lat"].__setitem__(0, 40),
    "scalar": lambda _, run: run["height"].__setitem__(..., 10),
    "projection": lambda _, run: run["crs"].attrs.update(false_easting=5),
    "calendar": lambda _, run: run["time"].attrs.update(calendar="360_day"),
    "packing": lambda _, run: run["sst"].attrs.update(scale_factor=0.1),
    "offset": lambda _, run: run["sst"].attrs.update(add_offset=273.0),
    "units": lambda _, run: run["sst"].attrs.update(units="degC"),
    "replaced": replace_x,
    "rerun": rerun_next_day,
}


@pytest.mark.parametrize("change", CHANGES)
def test_cells_that_have_come_to_mean_something_else_are_refused(store, forecast, opening, change):
    data, run = opening(forecast), forecast["2027-01-05"]
    assert (data.sst == 1).all()
    CHANGES[change](store, run)
    for read in (data.sst.compute, data.compute, data.sst.upwell.mean):
        with pytest.raises(upwell.Dropped, match="open it again"):
            read().compute()
    assert opening(forecast).sst.notnull().all()


def test_a_projection_that_is_only_a_text_is_guarded(forecast, opening):
    run = forecast["2027-01-05"]
    run.create_array("utm", (), "i4", attrs={"proj4": "+proj=utm +zone=32"})
    run["sst"].attrs["grid_mapping"] = "utm"
    data = opening(forecast)
    run["utm"].attrs["proj4"] = "+proj=utm +zone=33"
    with pytest.raises(upwell.Dropped, match="proj4"):
        data.sst.compute()


@pytest.mark.parametrize(
    ("old", "new"), [("2027-01-05", "2027-01-06"), ("2027-01-05/m0", "2027-01-05/m1")]
)
def test_a_view_refuses_a_part_that_has_got_another_name(store, name, old, new):
    (top := store.create_group(f"{name}/forecast")).set_cycles("%Y-%m-%d", members="m*")
    run = top.create_group("2027-01-05/m0")
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours"})
    run.create_array("sst", 0, "f4", dims="time")
    run.append({"time": [0, 6], "sst": [1, 1]})
    best = xr.open_dataset(top, view="best", cache=False)
    store[name].rename("forecast", "moved")
    assert (best.sst == 1).all()
    top.rename(old, new)
    run["sst"][:] = 2
    with pytest.raises(upwell.Dropped, match="another name"):
        best.sst.compute()


def test_changes_that_leave_the_meaning_alone_refuse_nothing(forecast, opening):
    data, run = opening(forecast), forecast["2027-01-05"]
    for label in ("time", "x", "lat", "height"):
        run[label][...] = run[label][...]
    run["sst"].attrs["comment"] = run["x"].attrs["units"] = "m"
    run["sst"].attrs["coordinates"] = "height lat lon"
    run.append({"time": 18, "sst": [2, 2]})
    run["sst"][:] = 8
    assert data.sst.values.ravel().tolist() == [4] * 6


def test_only_the_cells_whose_labels_changed_are_refused(store, forecast, opening, name):
    data = opening(forecast)
    store.rename(f"{name}/2027-01-05", f"{name}/attic")
    forecast["attic/x"][1] = 9
    assert (data.sst.isel(x=0) == 1).all()
    with pytest.raises(upwell.Dropped):
        data.sst.isel(x=-1).compute()
    forecast["attic/x"][1] = 1
    assert (data.sst == 1).all()


def test_a_grid_that_moves_with_the_steps_is_guarded_step_by_step(forecast, opening):
    run = forecast["2027-01-05"]
    run.create_array("lon", (3, 2), "f4", dims=("time", "x"))[:] = 10
    run["sst"].attrs["coordinates"] = "lat lon"
    rows = opening(forecast).sst.variable.squeeze()
    run.unpublish(2)
    run.append({"time": 12, "sst": [4, 4], "lon": [40, 40]})
    assert (rows[:2] == 1).all()
    with pytest.raises(upwell.Dropped, match="lon"):
        rows[2].compute()


@pytest.mark.parametrize("kind", ["tree", "best"])
def test_a_label_in_a_group_above_is_guarded_through_a_revert(store, forecast, name, kind):
    store.rename(f"{name}/2027-01-05/x", f"{name}/x")
    forecast["x"][:] = [5, 6]
    data = OPENINGS[kind](forecast)
    store.revert(f"{name}/x", store.history(f"{name}/x")[0])
    with pytest.raises(upwell.Dropped, match="/x'"):
        data.sst.compute()


def test_cells_that_were_fetched_ahead_are_refused_too(forecast):
    samples = OPENINGS["dataset"](forecast).sst.upwell.stream([{"time": 1}] * 40)
    assert all((next(samples) == 1).all() for _ in range(20))
    forecast["2027-01-05/x"][:] = [3, 4]
    with pytest.raises(upwell.Dropped):
        next(samples)


def test_a_revert_between_the_cells_and_their_labels_is_noticed(store, forecast, monkeypatch):
    data, run, read = OPENINGS["dataset"](forecast), forecast["2027-01-05"], cells.LazyCells._read
    run.unpublish(2)
    before = store.history(run.name)[0]
    run.append({"time": 9, "sst": [18, 18]})

    def overtaken(self, key):
        monkeypatch.undo()
        found = read(self, key)
        store.revert(run.name, before)
        return found

    monkeypatch.setattr(cells.LazyCells, "_read", overtaken)
    assert data.sst.variable[2].values.tolist() == [1, 1]


def test_a_read_ends_though_its_labels_are_written_again_and_again(forecast, opening, monkeypatch):
    data, x, holds = opening(forecast), forecast["2027-01-05/x"], _guarding.Guard.holds

    def overtaken(*arguments):
        verdict = holds(*arguments)
        x[:] = [0, 1]
        return verdict

    x[:] = [0, 1]
    monkeypatch.setattr(_guarding.Guard, "holds", overtaken)
    assert data.sst.values.ravel().tolist() == [1] * 6


def test_the_restart_of_a_nest_leaves_its_runs_times_open_to_correction(forecast, url):
    run = forecast["2027-01-05"]
    upwell.to_upwell(xr.Dataset({"rain": ("time", [1.0])}, {"time": [0]}), f"{url}/2027-01-05/nest")
    run.set_members("nest")
    run["nest"].unpublish(0)
    run["time"][0] = 3
    assert run["time"][0] == 3
    with pytest.raises(upwell.InvalidArgument, match="withdrawn step"):
        run["nest/time"][0] = 3


SIZES = pytest.mark.parametrize("size", [2, 150_000])


def nest_steps(size, value, times=(0, 1)):
    cells = ("time", "x"), np.full((len(times), size), float(value))
    places = {"x": np.arange(size), "lon": ("x", np.arange(size) / 2)}
    return xr.Dataset({"sst": cells}, {"lat": cells, "time": [*times], **places})


@SIZES
@pytest.mark.parametrize("restarts", [False, True])
def test_a_label_along_the_steps_is_guarded_at_any_size(store, name, url, size, restarts):
    upwell.to_upwell(nest_steps(size, 0), url, chunks={"time": 2})
    data = xr.open_dataset(url)
    data.lat.load()
    if restarts:
        store[name].unpublish(1)
        upwell.to_upwell(nest_steps(size, 1, [1]), url, append_dim="time")
    else:
        store[name]["lat"][1] = store[name]["sst"][1] = 1
    store.flush()
    with pytest.raises(upwell.Dropped):
        data.sst[1].load()
    assert not data.sst[0].values.any()


@SIZES
@pytest.mark.parametrize("label", ["x", "lon", "lat"])
def test_only_the_labels_that_a_write_changes_count(store, name, url, size, label):
    upwell.to_upwell(nest_steps(size, 0), url)
    data, stored = xr.open_dataset(url, cache=False), store[name][label]
    stored[...] = values = stored[...]
    assert not data.sst.values.any()
    values[..., -1] = -1
    stored[...] = values
    assert not data.sst[:, :-1].values.any()
    with pytest.raises(upwell.Dropped, match=label):
        data.sst[:, -1].load()


@SIZES
def test_a_restart_that_brings_the_same_labels_refuses_nothing(store, name, url, size):
    upwell.to_upwell(nest_steps(size, 0), url)
    data = xr.open_dataset(url, cache=False)
    store[name].unpublish(1)
    again = nest_steps(size, 0, [1, 2])
    upwell.to_upwell(again.assign(sst=again.sst + 7), url, append_dim="time")
    assert data.sst[:, 0].values.tolist() == [0, 7]


def test_ranks_that_write_the_same_tiles_of_a_label_refuse_nothing(store, name, url):
    upwell.to_upwell(nest_steps(4, 0), url)
    data, lon = xr.open_dataset(url, cache=False), store[name]["lon"]
    clusters = [upwell.connect(store.address) for _ in range(2)]
    ranks = [own.collective(key=name, rank=at, ranks=2) for at, own in enumerate(clusters)]
    for own, rank, tile in zip(clusters, ranks, np.s_[:2, 2:], strict=True):
        with rank.part() as part:
            part.write(own[lon.name], tile, lon[tile])
    for rank in ranks:
        rank.close()
    assert not data.sst.values.any()


def test_a_guard_holds_no_cells_of_its_labels(store, name, url):
    upwell.to_upwell(nest_steps(5000, 0), url)
    assert len(pickle.dumps(xr.open_dataset(url).sst.variable)) < 5000


@pytest.mark.parametrize("label", ["x", "station"])
def test_cells_are_not_given_under_the_fill_of_a_label_that_has_come(store, name, label):
    run = store.create_group(name)
    run.create_array(label, 3, "i8", dims="x")[0] = 10
    sst = run.create_array("sst", 3, "i8", dims="x", attrs={"coordinates": label})
    data = xr.open_dataset(run, cache=False)
    run[label][1] = sst[1] = 20
    assert data.sst[::2].values.tolist() == [0, 0]
    with pytest.raises(upwell.Dropped, match="first values"):
        data.sst[1].load()


def test_old_readers_stay_guarded_after_many_corrections(store, name, url):
    upwell.to_upwell(nest_steps(300, 0), url)
    data, lon = xr.open_dataset(url, cache=False), store[name]["lon"]
    for at in (0, *range(100, 300, 2)):
        lon[at] = -1
    assert not data.sst[:, 1:100].values.any()
    for at in (0, 100, 200, 298):
        with pytest.raises(upwell.Dropped):
            data.sst[:, at].load()


def test_a_clock_that_nothing_declares_is_guarded(store, name):
    run = store.create_group(f"{name}/m0")
    run.create_array("Times", 0, "S19", dims="time")
    run.create_array("day", 0, "f4", dims="time")
    run.append({"Times": [f"2027-01-0{day}_00:00:00" for day in (1, 3)], "day": [1, 3]})
    store[name].set_members("m*")
    opened = xr.open_dataset(run, cache=False), xr.open_dataset(store[name], view="cube")
    run["Times"][:] = run["Times"][:]
    assert opened[0].day.values.tolist() == [1, 3]
    run["Times"][1], run["day"][1] = "2027-01-04_00:00:00", 4
    for data in opened:
        assert data.day[..., 0] == 1
        with pytest.raises(upwell.Dropped, match="Times"):
            data.day[..., 1].load()


def test_dask_overwrites_a_clock_that_nothing_declares(url):
    def days(first):
        dates = xr.date_range(f"2027-01-0{first}", periods=4).values
        return xr.Dataset({"seen": ("time", dates), "day": ("time", first + np.arange(4.0))})

    upwell.to_upwell(days(1), url, order="time")
    before = xr.open_dataset(url, cache=False)
    upwell.to_upwell(days(2).chunk(time=1), url, mode="r+")
    xr.testing.assert_equal(xr.load_dataset(url), days(2))
    with pytest.raises(upwell.Dropped, match="seen"):
        before.day.load()

"""The files of a restarted run are appended, though they are not as plain as a CF series."""

import itertools

import numpy as np
import pytest
import xarray as xr

import upwell

CLOCKS = {
    "time": lambda days: (np.float64(days), {"units": "days since 2026-12-31"}),
    "Times": lambda days: (np.array([f"2027-1-{day}_00:00:00" for day in days], "S19"),),
    "scrum_time": lambda days: (np.float64(days) * 86400, {"units": "second"}),
    "XTIME": lambda days: (np.float64(days), {"units": "days since 2026-12-31"}),
}
UNDECLARED = [*CLOCKS][1:]


@pytest.fixture
def append(store, name, tmp_path):
    """Gives the days that the run shows afterwards."""
    numbers = itertools.count()

    def append(*days, clock="time", **more):
        cells = np.float32(days)[:, None] * np.ones(3, "f4")
        data = xr.Dataset({"day": (("time", "x"), cells), clock: ("time", *CLOCKS[clock](days))})
        path = tmp_path / f"{next(numbers)}.nc"
        data.assign(more).to_netcdf(path, unlimited_dims=["time"])
        run = upwell.import_files(path, store, name, workers=1, append=True)
        return xr.load_dataset(run, published=True).day[:, 0].values.tolist()

    return append


@pytest.mark.parametrize("clock", UNDECLARED)
def test_a_restart_from_before_the_window_stores_all_its_files(store, name, append, clock):
    append(*range(1, 7), clock=clock)
    store[name].retain(steps=3)
    assert append(7, clock=clock) == [5, 6, 7]
    store[name].unpublish(2)
    assert append(3, clock=clock) == [3]
    assert append(4, 5, clock=clock) == [3, 4, 5]
    assert store[name].latest() == 4
    store[name].unpublish(0)
    assert append(10, clock=clock) == [10]


@pytest.mark.parametrize("clock", UNDECLARED)
def test_an_open_dataset_gives_no_cells_of_another_date(store, name, append, clock):
    append(1, 3, 5, 7, clock=clock)
    opened = xr.open_dataset(store[name], published=True)
    store[name].unpublish(1)
    append(3, 4, clock=clock)
    assert opened.day[:2, 0].values.tolist() == [1, 3]
    with pytest.raises(upwell.Dropped):
        opened.day[2].load()


def test_an_open_view_gives_no_cells_of_another_date(store, name, tmp_path):
    def append(*days):
        times = "time", *CLOCKS["Times"](days)
        xr.Dataset({"day": ("time", np.float32(days)), "Times": times}).to_netcdf(tmp_path / "a.nc")
        return upwell.import_files(tmp_path / "a.nc", store, f"{name}/m0", workers=1, append=True)

    member = append(1, 3, 5)
    store[name].set_members("m*")
    opened = xr.open_dataset(store[name], view="cube")
    member.unpublish(2)
    append(4)
    assert opened.day[0, :2].values.tolist() == [1, 3]
    with pytest.raises(upwell.Dropped):
        opened.day[0, 2].load()
    member.retain(steps=2)
    assert xr.load_dataset(store[name], view="cube").day[0, -2:].values.tolist() == [3, 4]


@pytest.mark.parametrize("window", [None, 4])
def test_a_restart_may_change_a_scalar(store, name, append, window):
    append(1, 2, 3, 4, 5, dt=60.0)
    store[name].retain(steps=window)
    store[name].unpublish(2)
    for day in 3, 4, 5:
        assert append(day, dt=30.0) == [*range(2 if window else 1, day + 1)]
    assert store[name]["dt"][1:].tolist() == [60, 30, 30, 30]


def test_a_static_field_that_changes_leaves_the_run_published(store, name, append):
    append(1, 2, 3)
    store[name].create_array("depth", shape=(3,), dims=["x"], dtype="f8")[:] = 60
    assert append(4, depth=("x", [61.0] * 3)) == [1, 2, 3, 4]


@pytest.mark.xfail(
    strict=True,
    raises=upwell.InvalidArgument,
    reason="journal/bugs/gained-steps-ignored-their-run.md",
)
def test_a_view_joins_a_variable_that_has_steps_in_one_member(store, name):
    data = xr.Dataset({"day": ("time", [1.0, 2.0])}, {"time": [1, 2]})
    for member, dt in enumerate([60, ("time", [60, 30])]):
        upwell.to_upwell(data.assign(dt=dt), store.url(f"{name}/m{member}"))
    store[name].set_members("m*")
    assert xr.load_dataset(store[name], view="cube").dt.values.tolist() == [[60, 60], [60, 30]]


def test_a_wall_clock_does_not_move_a_restart(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "f8", dims="time", attrs={"units": "s"})
    run.create_array("timestamp", 0, "U20", dims="time")
    run.create_array("u", (0, 2), "f4", dims=("time", "x"))
    for step in range(8):
        run.append({"time": step, "timestamp": f"2027-01-06 10:0{step}", "u": [0, 0]})
    run.retain(steps=3)
    run.unpublish(1)
    for step in range(1, 9):
        run.append({"time": step, "timestamp": f"2027-01-06 11:0{step}", "u": [step] * 2})
    assert run["time"][:].tolist() == [*range(9)]
    assert run["u"][6:, 0].tolist() == [6, 7, 8]


def test_a_restart_before_the_window_may_change_a_scalar(store, name, append):
    append(*range(1, 7), clock="Times", dt=60.0)
    store[name].retain(steps=3)
    store[name].unpublish(1)
    for day in 2, 3, 4:
        append(day, clock="Times", dt=30.0)
    assert store[name].latest() == 3

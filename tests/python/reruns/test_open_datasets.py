"""What a dataset that is open gives after a restart."""

import numpy as np
import pytest
import xarray as xr
from plain_runs import new_run, opened

import upwell
from upwell._xarray import backend, cells


def by_member(store, name):
    """No variable is ordered by time."""
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", (2, 0), "f4", dims=("member", "time"), order="member")
    for hour in (0, 6, 12, 18):
        run.append({"time": hour, "sst": [hour, hour]}, dim="time")
    return run


def with_late_variable(store, name):
    """The model has done its last two steps again, by index."""
    run = new_run(store, name)
    upwell.to_upwell((opened(run).sst * 2).to_dataset(name="diag"), run, mode="a")
    run.unpublish(2)
    for step in (2, 3):
        run["sst"][step] = 20 + step
        run.publish(step)
    return run


@pytest.mark.parametrize("lone", [False, True])
@pytest.mark.parametrize("options", [{"cache": False}, {"chunks": {"time": 1}}])
def test_published_steps_that_were_withdrawn_since_are_refused(store, name, options, lone):
    run = new_run(store, name, chunks=(1, 4))
    before = opened(run["sst"] if lone else run, **options)
    run.unpublish(2)
    for _ in ("withdrawn", "half written again"):
        assert before.sst[:2, 0].values.tolist() == [0, 6]
        for read in (before.sst[2].compute, before.sst.compute, before.sst.upwell.mean):
            with pytest.raises(upwell.Dropped, match="withdrawn"):
                read().compute()
        run["sst"][2, :2] = 20
    run["sst"][2] = 20
    run.publish(2)
    assert before.sst[2].values.tolist() == [20] * 4


def test_a_withdrawn_step_is_refused_in_a_variable_of_another_order(store, name):
    run = new_run(store, name)
    run.create_array("wind", (2, 4), "f4", dims=("member", "time"), order="member")
    before = opened(run)
    run.unpublish(2, dim="time")
    before.wind[:, :2].load()
    with pytest.raises(upwell.Dropped, match="withdrawn"):
        before.wind.load()


def test_a_step_that_is_published_again_during_a_read_is_not_torn(store, name, monkeypatch):
    run, read = new_run(store, name), cells.LazyCells._read
    before = opened(run)
    run.unpublish(2)
    run["sst"][2, :2] = 20

    def overtaken(self, key):
        monkeypatch.undo()
        found = read(self, key)
        run["sst"][2] = 20
        run.publish(2)
        self.handle._native.refresh()  # As another thread's read would.
        return found

    monkeypatch.setattr(cells.LazyCells, "_read", overtaken)
    assert before.sst[2].values.tolist() == [20] * 4


def test_a_restart_while_a_dataset_opens_fails_only_its_reads(store, name, monkeypatch):
    run, decode = new_run(store, name), backend._decode
    run.create_array("valid", 4, "i8", dims="time", attrs={"units": "days since 2027-01-01"})

    def overtaken(*arguments, **options):
        run.unpublish(2)
        return decode(*arguments, **options)

    monkeypatch.setattr(backend, "_decode", overtaken)
    data = xr.open_dataset(run, published=True, chunks={})
    with pytest.raises(upwell.Dropped, match="withdrawn"):
        data.sst.load()


def test_another_time_is_noticed_though_no_variable_is_ordered_by_it(store, name):
    run = by_member(store, name)
    before = opened(run, published=False)
    run.unpublish(2, dim="time")
    run.append({"time": 9, "sst": [9, 9]}, dim="time")
    assert before.sst.sel(time=6).values.tolist() == [6, 6]
    with pytest.raises(upwell.Dropped):
        before.sst.sel(time=12).load()


def test_a_late_variable_that_is_written_again_shows(store, name, tmp_path):
    run = with_late_variable(store, name)
    upwell.to_upwell((opened(run).sst[:3] * 2).to_dataset(name="diag"), run, region="auto")
    upwell.export_files(run, tmp_path / "out.nc", progress=False)
    for data in (opened(run), xr.load_dataset(tmp_path / "out.nc")):
        np.testing.assert_array_equal(data.diag[:, 0], [0, 12, 44, np.nan])


def with_own_steps(store, name):
    """A run, and in it a group with other dates and as many steps."""
    run = new_run(store, name, ())
    run.resize(time={"time": range(4)})
    daily = run.create_group("daily")
    units = {"units": "days since 2000-01-01"}
    daily.create_array("time", 4, "i8", dims="time", attrs=units)[:] = range(4)
    daily.create_array("sst", (4, 4), "f4", dims=("time", "x"))
    write_steps(run, [0])
    write_steps(daily, range(3))
    return run, daily


def write_steps(group, steps):
    for step in steps:
        group["sst"][step] = step
        group.publish(step)


def test_an_inner_group_with_its_own_steps_shows_those_that_it_published(store, name):
    def shown():
        return xr.open_groups(run, published=True)["/daily"].sst[:, 0].values.tolist()

    run, daily = with_own_steps(store, name)
    assert shown() == [0, 1, 2]
    write_steps(run, range(1, 4))
    daily.unpublish(1)
    assert shown() == [0]


def test_an_inner_group_with_its_own_steps_takes_no_labels_of_its_run(store, name, tmp_path):
    run, daily = with_own_steps(store, name)
    daily.delete("time")
    before = xr.open_groups(run, cache=False)["/daily"]
    upwell.export_files(daily, tmp_path / "daily.nc")
    assert "time" not in xr.load_dataset(tmp_path / "daily.nc").variables
    run["time"][0] = -1
    daily.unpublish(2)
    assert before.sst[0, 0] == 0


@pytest.mark.parametrize(
    ("stored", "declared", "added", "order"),
    [
        (("y", "x"), None, ("time", "y", "x"), "time"),
        (("y", "x"), None, ("y", "x", "time"), "time"),
        (("y", "x"), None, ("valid_time", "y", "x"), "valid_time"),
        (("y", "x"), None, ("y", "x", "valid_time"), "valid_time"),
        (("y", "x"), None, ("t", "y", "x"), "t"),
        (("latitude", "longitude"), None, ("number", "latitude", "longitude"), "number"),
        (("y", "x"), "order", ("y", "x", "time"), "time"),
        (("cycle", "x"), "order", ("x", "cycle"), "cycle"),
        (("step", "x"), "order", ("member", "step", "x"), "step"),
        (("step", "x"), "order", ("step", "lead_time", "x"), "step"),
        (("member", "time"), "append_dim", ("time", "member"), "member"),
        (("init_time", "x"), "append_dim", ("time", "init_time"), "init_time"),
    ],
)
def test_an_added_variable_is_ordered_by_its_groups_steps(
    store, name, stored, declared, added, order
):
    def ones(variable, dims):
        return xr.Dataset({variable: (dims, np.ones([2] * len(dims)))})

    options = {declared: stored[0]} if declared else {}
    upwell.to_upwell(ones("old", stored), store.url(name), **options)
    upwell.to_upwell(ones("new", added), store.url(name), mode="a")
    assert store[name]["new"].order == order


@pytest.mark.parametrize(
    ("old", "new"), [("a", "b"), ("year", "lead"), ("i", "member"), ("obs", "depth")]
)
def test_an_added_variable_names_the_steps_only_by_its_order(store, name, url, old, new):
    upwell.to_upwell(xr.Dataset({"old": ((old, "x"), np.ones((3, 2)))}), url)
    added = xr.Dataset({"new": ((new, old, "x"), np.ones((2, 3, 2)))})
    upwell.to_upwell(added.rename(new="first"), url, mode="a")
    with pytest.raises(ValueError, match="steps="):
        store[name].retain(1)
    upwell.to_upwell(added, url, mode="a", order=old)
    upwell.to_upwell(added.rename({"new": "newer", new: "c"}), url, mode="a")
    assert store[name].steps == store[name]["new"].order == store[name]["newer"].order == old

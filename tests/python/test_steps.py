"""What appends and restarts do to a step: cells stay under the time that they were written with."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._steps import withdrawn_steps

NAN = float("nan")


def new_run(parent, name, hours=(0, 6, 12, 18), **sst):
    run = parent.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", (0, 4), "f4", dims=("time", "x"), **sst)
    for hour in hours:
        add(run, hour)
    return run


@pytest.fixture
def run(store, name):
    return new_run(store, name)


def add(run, *hours):
    return run.append({"time": list(hours), "sst": np.outer(hours, np.ones(4))})


def opened(run, **options):
    return xr.open_dataset(run, decode_times=False, **{"published": True} | options)


def hours_shown(run):
    data = opened(run)
    assert data.sst.values.tolist() == np.outer(data.time, np.ones(4)).tolist()
    return data.time.values.tolist()


def add_diagnostic(run, name="kelvin"):
    steps = run.sizes["time"]
    array = run.create_array(name, (steps, 4), "f4", dims=("time", "x"))
    array[...] = run["sst"][...] + 273
    for step in range(steps):
        array.publish(step)
    return array


def runs(ranges):
    return [range(each.start, each.stop) for each in ranges]


@pytest.mark.parametrize(
    ("hour", "step", "withdrawn"),
    [(12, 2, [range(3, 4)]), (18, 3, [range(2, 3)]), (24, 4, [range(2, 4)]), (9, 2, [range(3, 4)])],
)
def test_which_withdrawn_step_an_append_takes(run, hour, step, withdrawn):
    run.unpublish(2)
    assert add(run, hour) == range(step, step + 1)
    assert hours_shown(run) == [0, 6, hour]
    assert withdrawn_steps(run["sst"]._native.refresh()).spans == withdrawn


def test_a_step_that_was_passed_over_is_taken_by_its_own_time(run):
    run.unpublish(2)
    add(run, 18)
    assert add(run, 12) == range(2, 3)
    assert hours_shown(run) == [0, 6, 12, 18]


def test_a_restart_with_other_times_leaves_no_time_twice_and_refuses_retries(store, name):
    run = new_run(store, name, range(0, 36, 6))
    run.unpublish(2)
    add(run, 15, 24)
    for hour in (33, 40):
        add(run, hour)
        with pytest.raises(ValueError, match="twice"):
            add(run, hour)
    assert run["time"][:].tolist() == hours_shown(run) == [0, 6, 15, 24, 33, 40]


@pytest.mark.parametrize("how", ["transaction", "tickets", "collective"])
@pytest.mark.parametrize(
    ("hour", "keeps", "rest"), [(9, True, NAN), (12, False, NAN), (12, True, 12)]
)
def test_a_withdrawn_steps_cells_stay_only_if_asked_and_under_their_time(
    store, run, how, hour, keeps, rest
):
    run.unpublish(2, keep_cells=keeps)

    def write(change):
        change.write(run["sst"], np.s_[2, :2], -1)

    def label(change):
        change.resize(run, time={"time": [hour]})
        change.publish(run, 2)

    if how == "collective":
        ranks = [store.collective(key=run.name, rank=rank, ranks=2) for rank in range(2)]
        for rank, work in zip(ranks, (write, label), strict=True):
            with rank.part() as part:
                work(part)
        [rank.wait() for rank in ranks]
    else:
        with store.prepare() as part:
            write(part)
        with store.transaction() as change:
            change.add_tickets([part.ticket]) if how == "tickets" else write(change)
            label(change)
    np.testing.assert_array_equal(opened(run).sst.sel(time=hour), [-1, -1, rest, rest])


def test_a_resize_to_the_same_times_leaves_the_cells_withdrawn(run):
    run.unpublish(2)
    run.resize(time={"time": [12]})
    run.resize(time={"time": [15]})
    assert run["time"][:].tolist() == [0, 6, 12, 15]
    assert withdrawn_steps(run["sst"]._native.refresh()).spans == [range(2, 3)]
    run.publish(2)
    assert hours_shown(run) == [0, 6, 12]


def test_a_step_that_kept_its_cells_beside_an_emptied_one_loses_them_later(run):
    run.unpublish(2)
    run.resize(time={"time": [12, 15]})
    np.testing.assert_array_equal(run["sst"][:, 0], [0, 6, 12, NAN])
    run.unpublish(2)
    run.resize(time={"time": [9]})
    np.testing.assert_array_equal(run["sst"][:, 0], [0, 6, NAN, NAN])


def test_a_variable_that_is_ordered_otherwise_is_emptied_too(store, name):
    run = new_run(store, name, ())
    series = run.create_array("series", (3, 0), "f4", dims=("site", "time"), order="site")
    run.append({"time": [0, 6], "sst": np.ones((2, 4)), "series": np.ones((3, 2))}, "time")
    before = opened(run)
    run.unpublish(1)
    run.resize(time={"time": [3]})
    np.testing.assert_array_equal(series[0], [1, NAN])
    with pytest.raises(upwell.Dropped):
        before.series.sel(time=6).load()


def test_a_variable_that_is_ordered_otherwise_is_emptied_by_a_second_try(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "f8", dims="time")
    run.create_array("sst", (0, 4), "f4", dims=("time", "x"))
    series = run.create_array("series", (3, 0), "f4", dims=("site", "time"), order="site")
    run.append({"time": [0, 6], "sst": np.ones((2, 4)), "series": np.ones((3, 2))}, "time")
    before = opened(run)
    run.unpublish(1)
    with pytest.raises(IndexError), store.transaction() as change:
        change.resize(run, time={"time": [3]})
        change.publish(run["sst"], 99)
    assert (run["time"][1], run["sst"][1, 0], series[0, 1]) == (6, 1, 1)
    run.resize(time={"time": [3]})
    np.testing.assert_array_equal(series[0], [1, NAN])
    with pytest.raises(upwell.Dropped):
        before.series.sel(time=6).load()


def test_a_transaction_that_is_refused_at_once_empties_nothing(store, run):
    run.unpublish(2)
    with pytest.raises(IndexError), store.transaction() as change:
        change.resize(run, time={"time": [9]})
        change.write(run["sst"], 7, 1)
    assert (run["time"][2], run["sst"][2, 0]) == (12, 12)


def test_two_labelled_resizes_of_one_transaction_follow_each_other(store, run):
    run.unpublish(3)
    with store.transaction() as change:
        change.resize(run, time={"time": [15]})
        change.resize(run, time={"time": [21]})
    assert run["time"][:].tolist() == [0, 6, 12, 15, 21]


def test_an_append_that_was_prepared_cannot_land_on_a_step_published_since(store, run):
    with store.prepare() as part:
        part.resize(run, time={"time": [30]})
    add(run, 24)
    with pytest.raises(ValueError, match="have changed since"):
        store.commit([part.ticket])
    assert hours_shown(run) == [0, 6, 12, 18, 24]


READS = {
    "plain": lambda sst: sst.sel(time=12).values,
    "list": lambda sst: sst.sel(time=[0, 12]).values[1],
    "points": lambda sst: sst.isel(time=xr.DataArray([2] * 4), x=xr.DataArray([0, 1, 2, 3])).values,
    "dask": lambda sst: sst.chunk(time=1).sel(time=12).values,
    "pickled": lambda sst: pickle.loads(pickle.dumps(sst)).sel(time=12).values,
    "stream": lambda sst: list(sst.upwell.stream([{"time": 1}, {"time": 2}]))[1].values,
    "reduction": lambda sst: sst.isel(time=slice(2, 3)).upwell.max("time").values,
}


@pytest.mark.parametrize("read", READS.values(), ids=READS)
@pytest.mark.parametrize("opened_first", [True, False])
def test_an_open_dataset_never_gets_another_hours_cells(store, run, read, opened_first):
    if not opened_first:
        run.unpublish(2)
    # Another connection, which learns of the restart only through its reads.
    sst = opened(
        upwell.connect(store.address, timeout=41)[run.name], published=False, cache=False
    ).sst
    run.unpublish(2)
    add(run, 12)
    assert read(sst).tolist() == [12] * 4
    run.unpublish(2)
    add(run, 9)
    with pytest.raises(upwell.Dropped, match="open it again"):
        read(sst)
    assert sst.sel(time=6).values.tolist() == [6] * 4


def test_an_open_tree_notices_a_new_time_in_the_group_above(store, run):
    run.create_array("inner/ice", (4, 4), "f4", dims=("time", "x"))[...] = 1
    tree = xr.open_datatree(run, decode_times=False, cache=False)
    run.unpublish(2)
    assert tree["inner"].ice[2, 0] == 1
    run.resize(time={"time": [9]})
    with pytest.raises(upwell.Dropped):
        tree["inner"].ice[2].load()


def test_only_the_group_can_give_a_withdrawn_step_another_time(store, run):
    run.unpublish(2)
    run["time"][1:] = [5, 12, 18]
    with pytest.raises(ValueError, match="withdrawn"):
        run["time"][2] = 9
    with pytest.raises(ValueError, match="withdrawn"):
        run["time"].append(9)
    with pytest.raises(ValueError, match="withdrawn"), store.prepare() as part:
        part.write(run["time"], np.s_[1::2], [5, 19])
    assert run["time"][:].tolist() == [0, 5, 12, 18]


@pytest.mark.parametrize("chunk_steps", [1, 4])
@pytest.mark.parametrize("at_once", [True, False])
def test_a_model_restarts_from_before_its_window(store, name, chunk_steps, at_once):
    run = new_run(store, name, range(10), chunks=(chunk_steps, 2))
    run.retain(steps=3)
    store.flush()
    run.unpublish(4)
    add(run, 4)
    run["sst"][5] = 5
    run.publish(5)
    assert (run.latest(), hours_shown(run)) == (5, [4, 5])
    add(run, 6, 7, 8) if at_once else [add(run, hour) for hour in (6, 7, 8)]
    assert hours_shown(run) == [6, 7, 8]
    add(run, 9, 10)
    assert (hours_shown(run), run["time"][:].tolist()) == ([8, 9, 10], list(range(11)))
    with pytest.raises(upwell.Dropped):
        run["sst"][5] = 5


def test_an_append_takes_withdrawn_steps_that_were_dropped_by_hand(run):
    run.unpublish(0)
    run.drop(time=slice(0, 3))
    assert add(run, 1, 2) == range(2)
    assert hours_shown(run) == [1, 2]


@pytest.mark.parametrize("path", ["kelvin", "diagnostics/kelvin"])
def test_a_late_variable_stops_neither_the_model_nor_its_followers(store, run, path):
    kelvin = run.create_array(path, (4, 4), "f4", dims=("time", "x"))
    assert run.latest() == 3
    add(run, 24)
    run.resize(time={"time": [30, 36]})
    run["sst"][5:] = [[30], [36]]
    kelvin[6] = 1
    run.publish(5)
    run.publish(6)
    run.wait(5, timeout=5)
    assert hours_shown(run) == [0, 6, 12, 18, 24, 30, 36]
    assert runs(kelvin._native.refresh().published) == [range(6, 7)]
    with pytest.raises(ValueError, match="sst"):
        run.append({"time": 42, path: np.ones(4)})


def test_a_late_variable_does_not_hold_the_window(run):
    run.retain(2)
    run.create_array("kelvin", (4, 4), "f4", dims=("time", "x"))
    run.create_array("series", (3, 4), "f4", dims=("site", "time"), order="site")
    add(run, 24, 30)
    assert (hours_shown(run), run["series"].shape) == ([24, 30], (3, 6))


@pytest.mark.parametrize("from_file", [False, True])
def test_a_feed_goes_on_after_a_variable_was_added(store, name, tmp_path, from_file):
    days = xr.Dataset({"sst": ("time", [1.0, 2, 3])}, {"time": xr.date_range("2027", periods=3)})
    url, first, last = store.url(name), days.isel(time=[0, 1]), days.isel(time=[2])
    upwell.to_upwell(first, url)
    upwell.to_upwell((first.sst + 273).to_dataset(name="kelvin"), url, mode="a")
    if from_file:
        last.to_netcdf(tmp_path / "last.nc")
        upwell.import_files([tmp_path / "last.nc"], store, name, append=True)
    else:
        upwell.to_upwell(last, url, append_dim="time")
    np.testing.assert_array_equal(xr.open_dataset(url, published=True).kelvin, [274, 275, NAN])
    assert store[name]["kelvin"].latest() == 1


def test_a_late_variable_grows_with_a_step_that_was_planned_without_it(store, run):
    with store.prepare() as part:
        part.resize(run, time={"time": [24]})
        part.write(run["sst"], 4, 24)
        part.publish(run, 4)
    kelvin = add_diagnostic(run)
    store.commit([part.ticket])
    assert (run.latest(), kelvin.shape, kelvin.latest()) == (4, (5, 4), 3)


def test_a_late_variable_is_published_with_a_commit_that_writes_it(store, run):
    kelvin = add_diagnostic(run)
    with store.transaction() as change:
        change.resize(run, time={"time": [24]})
        change.write(kelvin, 4, 297)
        change.publish(run, 4)
    assert kelvin.latest() == 4


@pytest.mark.parametrize("hour", [9, 12])
def test_a_restart_empties_what_a_late_variable_had_derived(run, hour):
    kelvin = add_diagnostic(run)
    run.unpublish(2)
    add(run, hour)
    run.publish(2)
    np.testing.assert_array_equal(opened(run).kelvin[:, 0], [273, 279, NAN])
    assert kelvin.latest() == 1


def test_an_append_withholds_what_may_have_been_derived_from_the_withdrawn_step(run):
    kelvin = add_diagnostic(run)
    run.unpublish(2)
    kelvin[...] = run["sst"][...] + 273
    add(run, 12)
    run.publish(2)
    np.testing.assert_array_equal(opened(run).kelvin[:, 0], [273, 279, NAN])
    kelvin.publish(2)
    assert opened(run).kelvin[2, 0] == 285


def test_a_restart_before_the_window_publishes_nothing_for_a_late_variable(run):
    kelvin = add_diagnostic(run)
    run.retain(1)
    run.unpublish(2)
    add(run, 12)
    run.publish(2)
    assert kelvin.latest() == 1


def test_variables_stay_what_they_were_through_renames(store, run, name):
    add_diagnostic(run)
    run.rename("sst", "temperature")
    store.rename(name, f"{name}-moved")
    moved = store[f"{name}-moved"]
    with pytest.raises(ValueError, match="temperature"):
        moved.append({"time": 24, "kelvin": np.ones(4)})
    assert moved.append({"time": 24, "temperature": np.ones(4)}) == range(4, 5)


def test_racing_appends_after_a_restart_each_get_a_step(run):
    add_diagnostic(run)
    run.unpublish(1)
    steps = [{"time": hour, "sst": np.full(4, hour)} for hour in (1, 2, 3, 4)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda values: run.append(values, repeat_labels=True), steps))
    assert sorted(hours_shown(run)) == [0, 1, 2, 3, 4]


def test_a_dropped_first_cell_of_text_is_refused_like_any_other(store, name):
    flags = xr.Dataset({"flag": ("time", np.array(["bad", "good"], object))}, {"time": [0, 1]})
    upwell.to_upwell(flags, store.url(name))
    store[name].drop(time=0)
    flag = xr.open_dataset(store.url(name)).flag
    assert flag[1].values == flag.chunk(time=1)[1].values == "good"
    with pytest.raises(upwell.Dropped):
        flag[0].load()
    assert xr.open_dataset(store.url(name), chunks={}).flag.chunks == ((2,),)


def test_a_snapshot_keeps_a_late_variables_withdrawn_step_after_a_later_write(run, tmp_path):
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    run["sst"][3] = 18
    run.publish(3)
    with run.snapshot() as issued:
        kelvin[3] = 1
        upwell.export_files(issued, tmp_path / "issued.nc")
        for data in (opened(issued), xr.load_dataset(tmp_path / "issued.nc")):
            np.testing.assert_array_equal(data.kelvin[:, 0], [273, 279, 285, NAN])
    assert opened(run).kelvin[3, 0] == 1

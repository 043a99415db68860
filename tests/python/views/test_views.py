"""A forecast's cycles and members as one dataset."""

import multiprocessing
import pickle
import threading

import distributed
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from forecasts import add_cycle, add_steps, cells, day, new_forecast, new_run
from numpy.testing import assert_array_equal
from xarray.testing import assert_allclose, assert_equal, assert_identical

import upwell
from upwell._views import grids, reducing

HOUR = np.timedelta64(1, "h")


@pytest.fixture
def forecast(store, name):
    return new_forecast(store, name)


def cube(group, **options):
    return xr.open_dataset(group, view="cube", cache=False, **options)


def best(group, **options):
    return xr.open_dataset(group, view="best", cache=False, **options)


def ensemble_of(store, name, *members, **options):
    for number, member in enumerate(members):
        upwell.to_upwell(member, store.url(f"{name}/m{number}"), **options)
    store[name].set_members("m*")
    return store[name]


def steps(count=2, **variables):
    times = pd.date_range("2027-01-01", periods=count)
    return xr.Dataset({name: ("time", own) for name, own in variables.items()}, {"time": times})


def test_a_cube_has_every_cycle_member_and_lead(forecast):
    ds = cube(forecast)
    assert ds.sst.dims == ("init", "member", "lead", "y", "x") and ds.sst.attrs == {"units": "K"}
    assert_array_equal(ds.init, pd.date_range(day(0), periods=2))
    assert_array_equal(ds.lead, 12 * HOUR * np.arange(4))
    assert_array_equal(ds.time, ds.init + ds.lead)
    assert_array_equal(ds.sst.sel(init=day(1), member="m0", lead="36h"), cells(1, 0, 3))


def test_the_best_waits_for_all_members_of_a_running_cycle(forecast):
    add_steps(new_run(forecast, f"{day(2)}/m0", 2), 2, 0, range(3))
    assert_array_equal(best(forecast).init.dt.day, [1, 1, 2, 2, 2, 2])
    assert_array_equal(cube(forecast).sst[2].count(["y", "x"]), [[6, 6, 6, 0], [0] * 4])
    slow = new_run(forecast, f"{day(2)}/m1", 2)
    assert_array_equal(best(forecast).init.dt.day, [1, 1, 2, 2, 2, 2])
    add_steps(slow, 2, 1, [0])
    ds = best(forecast)
    assert ds.sst.dims == ("member", "time", "y", "x")
    assert_array_equal(ds.init.dt.day, [1, 1, 2, 2, 3, 2])
    assert_array_equal(ds.sst[1, 4:], [cells(2, 1, 0), cells(1, 1, 3)])
    assert_array_equal(best(forecast, members="m0").init.dt.day, [1, 1, 2, 2, 3, 3, 3])


def test_steps_that_are_written_but_not_published_are_missing(forecast):
    ahead = forecast[f"{day(0)}/m0"]
    ahead.resize(time={"time": [48]})
    ahead["sst"][4] = 7
    assert cube(forecast).sizes["lead"] == 4
    add_steps(forecast[f"{day(0)}/m1"], 0, 1, [4])
    assert_array_equal(cube(forecast).sst[:, :, 4, 0, 0], [[np.nan, 140], [np.nan] * 2])


def test_a_cycle_is_an_ensemble(forecast):
    ds = cube(forecast[day(1)])
    assert ds.sst.dims == ("member", "time", "y", "x")
    assert_array_equal(ds.sst.sel(member="m1", time="2027-01-02T12"), cells(1, 1, 1))
    with pytest.raises(upwell.InvalidArgument, match="no cycles to choose from"):
        best(forecast[day(1)])


def test_the_forecast_itself_may_declare_the_members(forecast):
    wanted = cube(forecast).load()
    forecast.set_cycles("%Y-%m-%d")
    forecast.set_members("*/m*")
    assert_identical(cube(forecast), wanted)


def test_members_may_share_the_coordinates_above_them(store, name):
    ensemble = store.create_group(name)
    ensemble.create_array("time", 3, "M8[s]", dims="time")[...] = steps(3).time.values
    ensemble.create_array("mask", 2, "bool", dims="x")[...] = [True, False]
    ensemble.set_members("m*")
    for member in range(2):
        ensemble.create_array(f"m{member}/v", (3, 2), "i2", dims=("time", "x"))[...] = member
    for member, step in [(0, 0), (1, 0), (1, 1)]:
        ensemble[f"m{member}"].publish(step)
    ds = cube(ensemble)
    assert_array_equal(ds.v[..., 0], [[0, np.nan], [1, 1]])
    assert_array_equal(ds.time, steps(2).time)
    assert_array_equal(ds.mask, [True, False])


def test_inner_groups_are_joined_with_the_coordinates_above_them(store, name):
    def member(x):
        ocean = xr.Dataset({"v": (("time", "x"), np.eye(2))})
        return xr.DataTree.from_dict({"/": steps().assign_coords(x=x), "ocean": ocean})

    ensemble = ensemble_of(store, name, member([1, 2]), member([1, 2]), member([1, 3]))
    with pytest.raises(upwell.InvalidArgument, match="inner='ocean'"):
        cube(ensemble)
    with pytest.raises(upwell.InvalidArgument, match="m2/x"):
        cube(ensemble, inner="ocean")
    v = cube(ensemble, inner="ocean", members=slice(2)).v
    assert_array_equal(v.sel(time="2027-01-02", x=2), [1, 1])


def test_a_forecast_with_nothing_in_it_yet_opens(store, name):
    forecast = new_forecast(store, name, cycles=0)
    assert cube(forecast).sizes["init"] == best(forecast).sizes["time"] == 0
    new_run(forecast, f"{day(0)}/m0")
    assert cube(forecast).sst.values.shape == (1, 1, 0, 2, 3)
    assert best(forecast, chunks={}).sst.values.shape == (1, 0, 2, 3)


def test_counted_cycles_have_leads_from_their_first_step(store, name):
    (forecast := store.create_group(name)).set_cycles("run%n")
    for cycle, number in enumerate([9, 10]):
        add_steps(new_run(forecast, f"run{number}", cycle), cycle, 0, range(1, 4))
    ds = cube(forecast)
    assert ds.sst.dims == ("init", "lead", "y", "x") and ds.init.values.tolist() == [9, 10]
    assert_array_equal(ds.lead / HOUR, [0, 12, 24])
    assert ds.time[1, 0] == np.datetime64("2027-01-02T12")
    assert_array_equal(best(forecast).init, [9, 9, 10, 10, 10])


def test_steps_may_be_leads_as_in_grib(store, name):
    (forecast := store.create_group(name)).set_cycles("%Y%j")
    for cycle, hours in enumerate([[0, 24, 48], [0, 6]]):
        start, leads = np.datetime64(day(cycle), "ns"), HOUR * np.array(hours)
        coords = {
            "step": leads.astype("m8[ns]"),
            "time": start,
            "valid_time": ("step", start + leads),
        }
        part = xr.Dataset({"t": ("step", np.add(hours, 0.5 * cycle))}, coords)
        upwell.to_upwell(part, store.url(f"{name}/202700{cycle + 1}"), append_dim="step")
    ds = cube(forecast)
    assert_array_equal(ds.t, [[0, np.nan, 24, 48], [0.5, 6.5, np.nan, np.nan]])
    assert_array_equal(ds.stored_time, ds.init)
    assert_array_equal(ds.valid_time, ds.time.where(ds.t.notnull()))
    ds = best(forecast)
    assert_array_equal(ds.t, [0, 0.5, 6.5, 48])
    assert_array_equal(ds.valid_time, ds.time)


def test_cycles_may_be_single_arrays(store, name):
    (forecast := store.create_group(name)).set_cycles("%Y-%m-%d")
    for cycle in range(2):
        array = forecast.create_array(day(cycle), (2, 3), "f4", dims=("time", "x"))
        array[...] = cycle
        array.publish(cycle)
    assert_array_equal(cube(forecast)[name][..., 0], [[0, np.nan], [np.nan, 1]])
    with pytest.raises(upwell.InvalidArgument, match="have no dates"):
        best(forecast)


def test_inexact_days_and_their_bounds_line_up(store, name):
    (forecast := store.create_group(name)).set_cycles("%Y-%m-%d")
    for cycle in range(2):
        run, days = forecast.create_group(day(cycle)), np.array([1, 25]) / 24
        attrs = {"units": f"days since {day(cycle)}", "bounds": "spans"}
        run.create_array("time", 0, "f4", dims="time", attrs=attrs)
        run.create_array("spans", (0, 2), "f4", dims=("time", "end"))
        run.create_array("v", 0, "f4", dims="time")
        run.append({"time": days, "spans": np.c_[days - 1 / 24, days], "v": [cycle] * 2})
    ds = best(forecast)
    assert_array_equal(ds.time, pd.date_range("2027-01-01T01", periods=3))
    assert_array_equal(ds.spans, np.c_[ds.time - HOUR, ds.time])


@pytest.mark.filterwarnings("ignore:Unable to decode time axis")
@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian", "julian"])
def test_a_name_from_before_the_reform_is_a_date_of_its_own_calendar(store, name, calendar):
    times = xr.date_range("0850-01-01", periods=2, calendar=calendar, use_cftime=True)
    upwell.to_upwell(steps(v=[1, 2]).assign_coords(time=times), store.url(f"{name}/0850"))
    store[name].set_cycles("%Y")
    assert_array_equal(cube(store[name]).lead / HOUR, [0, 24])
    assert_array_equal(best(store[name]).time, times)


def test_integers_and_text_change_their_type_only_for_gaps(store, name):
    ensemble = ensemble_of(
        store,
        name,
        steps(n=[1, 2], wet=[True, False], word=["a", "bc"], big=[1, 2**60 + 1]),
        steps(n=[3, 4], wet=[False, True], word=["long one", "d"], big=[1, 1]),
    )
    ds = cube(ensemble)
    assert (ds.n.dtype, ds.wet.dtype, ds.big[0, 1].item()) == ("i8", bool, 2**60 + 1)
    ensemble["m1"].unpublish(1)
    ds = cube(ensemble)
    assert_array_equal(ds.n, [[1, 2], [3, np.nan]])
    assert_array_equal(ds.wet, [[1, 0], [0, np.nan]])
    assert_array_equal(ds.word, [["a", "bc"], ["long one", ""]])
    with pytest.raises(ValueError, match=r"'big'.*exactly"):
        ds.big.load()


def test_a_late_variable_is_missing_where_it_was_not_written(forecast):
    late = forecast.create_array(f"{day(1)}/m0/ice", (4, 2), "i1", dims=("time", "y"))
    late[2] = 5
    ice = cube(forecast).ice
    assert ice.count() == 2 and ice[1, 0, 2, 0] == 5


def test_a_window_leaves_gaps_in_just_its_variables(store, name):
    ensemble = ensemble_of(store, name, *[steps(3, a=[1.0, 2, 3], b=[4.0, 5, 6])] * 2)
    ensemble["m0/a"].retain(1)
    assert_array_equal(cube(ensemble).a, [[np.nan, np.nan, 3], [1, 2, 3]])
    assert cube(ensemble).b.notnull().all()
    ensemble.retain(2)
    assert_array_equal(cube(ensemble).b, [[5, 6]] * 2)
    ensemble["m0/time"].drop(time=slice(0, 2))
    assert_array_equal(cube(ensemble).b, [[np.nan, 6], [5, 6]])


def test_scalars_and_attributes_may_differ(store, name):
    members = [
        steps(v=[1.0, 2]).assign_coords(height=2, member=n).assign_attrs(model="a", seed=n)
        for n in (7, 8)
    ]
    ds = cube(ensemble_of(store, name, *members))
    assert ds.attrs == {"model": "a"} and ds.height.dims == () and [*ds] == ["v"]
    assert_array_equal(ds.stored_member, [7, 8])


@pytest.mark.parametrize("view", [cube, best])
@pytest.mark.parametrize(
    ("odd", "words"),
    [({"units": "degC"}, "m2/sst' has the units 'degC'"), ({"lat": (10, 21)}, "m2/y', so they")],
)
def test_a_member_that_disagrees_is_refused_by_name(forecast, view, odd, words):
    add_steps(new_run(forecast, f"{day(1)}/m2", 1, **odd), 1, 2, range(4))
    with pytest.raises(upwell.InvalidArgument, match=f"{day(1)}/{words}"):
        view(forecast)
    assert view(forecast, members=["m0", "m1"]).sizes["member"] == 2
    assert view(forecast, cycles=slice(1)).sst.max() < 1000
    assert "sst" not in view(forecast, drop_variables=["sst", "y"])


@pytest.mark.parametrize(
    ("change", "words"),
    [
        (lambda ds: ds.isel(x=[0]), "'x' has the length 1 in .*m1/v"),
        (lambda ds: ds.transpose(), r"m1/v' has the dimensions \('x', 'time'\)"),
        (lambda ds: ds.convert_calendar("noleap"), "m1/time' has dates of the calendar 'noleap'"),
        (lambda ds: ds.isel(time=[0, 0]), "m1/time' has one time for two steps"),
        (lambda ds: ds.drop_vars("time"), "m1' has nothing like"),
        (lambda ds: ds.assign(v=ds.v.astype(str)), "m1/v' has text"),
        (lambda ds: ds.assign(crs=ds.crs.assign_attrs(false_easting=5)), "m1/crs' has the false_e"),
        (lambda ds: ds.assign(w=("member", [1])), "m1/w' has a dimension 'member'"),
    ],
)
def test_parts_that_cannot_be_joined_are_named(store, name, change, words):
    crs = (), 0, {"grid_mapping_name": "mercator", "false_easting": 0}
    member = steps().assign(v=(("time", "x"), np.ones((2, 2))), crs=crs)
    with pytest.raises(upwell.InvalidArgument, match=words):
        cube(ensemble_of(store, name, member, change(member)))


def test_a_large_grid_is_compared_where_it_is_read(store, name, monkeypatch):
    monkeypatch.setattr(grids, "SMALL_BYTES", 8)
    monkeypatch.setattr(grids, "MAX_COMPARED_BYTES", 8)
    member = steps().assign(v=(("time", "y", "x"), np.ones((2, 3, 3))))
    lats = [np.eye(3), np.eye(3, dtype="f4"), np.diag([1.0, 1, 2])]
    ensemble = ensemble_of(store, name, *(member.assign_coords(lat=(("y", "x"), a)) for a in lats))
    ds = pickle.loads(pickle.dumps(cube(ensemble)))
    assert ds.lat.dims == ("y", "x") and ds.v[..., :2].sum() == 36
    corner = xr.Variable("point", [0, 2])
    for selection in ({}, {"y": corner, "x": corner}):
        with pytest.raises(upwell.InvalidArgument, match=r"m0/lat' differs from .*m2/lat"):
            ds.v.isel(selection).load()
    assert cube(ensemble, members=["m0", "m1"]).v.sum() == 36


def test_a_plain_opening_says_where_the_variables_are(store, forecast):
    for group in (forecast, forecast[day(0)]):
        with pytest.raises(upwell.InvalidArgument, match="view='cube'"):
            xr.open_dataset(group)
    assert len(xr.open_datatree(forecast).leaves) == 4
    forecast.create_array("x", 3, "f4", dims="x")
    with pytest.warns(UserWarning, match="view='cube' or view='best'"):
        assert "x" in xr.open_dataset(forecast)


def test_bad_requests_are_refused(store, forecast, url):
    for error, words, options in [
        (ValueError, "'cube' or 'best'", {"view": "newest"}),
        (ValueError, "only published", {"view": "cube", "published": False}),
        (TypeError, "members= is only for", {"members": "m0"}),
        (KeyError, "no member 'm9'", {"view": "cube", "members": ["m0", "m9"]}),
        (ValueError, "set_cycles or set_members", {"view": "cube", "group": f"{day(0)}/m0"}),
        (ValueError, "set_cycles or set_members", {"view": "cube", "group": f"{day(0)}/m0/sst"}),
        (FileNotFoundError, "absent", {"view": "cube", "group": "absent"}),
    ]:
        with pytest.raises(error, match=words):
            xr.open_dataset(url, **options)
    with pytest.raises(TypeError, match="open_dataset"):
        xr.open_datatree(url, view="cube")


def test_an_open_view_outlasts_new_steps_and_names_a_cycle_that_expires(forecast):
    ds, frozen = cube(forecast), cube(forecast.snapshot())
    before = ds.compute()
    add_steps(forecast[f"{day(1)}/m0"], 1, 0, [4])
    assert_identical(ds.compute(), before)
    forecast.retain_cycles(2)
    add_cycle(forecast, 2)
    assert_identical(ds.isel(init=1), before.isel(init=1))
    with pytest.raises(upwell.NotFound, match=f"{day(0)}/m0' has expired"):
        ds.sst.mean()
    assert_identical(frozen, before)


def test_a_cycle_may_expire_during_the_opening(forecast, monkeypatch):
    def expire_first(*args):
        monkeypatch.undo()
        forecast.retain_cycles(1)
        return grids.agreed_values(*args)

    monkeypatch.setattr(grids, "agreed_values", expire_first)
    assert_array_equal(cube(forecast).sst[:, 0, 0], [cells(1, 0, 0)])


@pytest.mark.parametrize("order", ["time", "x"])
def test_an_open_view_gives_no_step_that_a_restart_has_taken(store, name, order):
    (ensemble := store.create_group(name)).set_members("m*")
    run = new_run(ensemble, "m0")
    run.create_array("v", (0, 3), "f4", dims=("time", "x"), order=order)

    def append(hour):
        run.append({"time": hour, "sst": cells(0, 0, 0), "v": [hour] * 3}, "time")

    for hour in range(3):
        append(hour)
    v = cube(ensemble).v[0, :, 0]
    run.unpublish(1)
    for hour, good in [(None, 1), (1, 2), (9, 2)]:
        if hour:
            append(hour)
        assert_array_equal(v[:good], range(good))
        with pytest.raises(upwell.Dropped, match="open it again"):
            v[good].load()
    run.unpublish(0)
    append(-5)
    with pytest.raises(upwell.Dropped, match="open it again"):
        v[0].load()


def test_a_slice_across_members_is_one_read_of_one_version(store, name):
    forecast = new_forecast(store, name, cycles=1, members=8, steps=2)
    arrays, done = [forecast[f"{day(0)}/m{m}/sst"] for m in range(8)], [0]

    def overwrite(values):
        for value in values:
            with store.transaction() as change:
                for array in arrays:
                    change.write(array, ..., value)
            done[0] = value

    overwrite([1])
    ds, reads = cube(forecast), 0
    before = sum(ds.upwell.stats().reads.values())
    (writer := threading.Thread(target=overwrite, args=[range(2, 100)])).start()
    while writer.is_alive():
        least, seen = done[0], ds.sst[0, :, (reads := reads + 1) % 2].values
        assert least <= seen.min() == seen.max()
    assert done == [99] and sum(ds.upwell.stats().reads.values()) == before + reads


@pytest.mark.parametrize("dim", ["init", "member", "lead", "x"])
def test_a_sweep_is_fetched_ahead_and_never_stale(store, name, dim):
    forecast = new_forecast(store, name, cycles=3, members=3, steps=3)
    ds = cube(forecast)
    whole = ds.sst.compute()
    ds = cube(forecast)
    for at in range(2):
        assert_equal(ds.sst.isel({dim: at}).load(), whole.isel({dim: at}))
    assert ds.upwell.stats().ahead_bytes == whole.nbytes // 3
    forecast[f"{day(2)}/m2/sst"][2, :, 2] = whole[2, 2, 2, :, 2] = -1
    assert_equal(ds.sst.isel({dim: 2}).load(), whole.isel({dim: 2}))
    assert ds.upwell.stats().vain_bytes == 0


def test_nested_loops_and_streams_are_fetched_ahead(store, name):
    forecast = new_forecast(store, name, cycles=1, members=5, steps=6)
    places = [{"member": member, "lead": lead} for member in range(5) for lead in range(6)]
    wanted = [cells(0, *at.values()) for at in places]
    looped, streamed = cube(forecast).sst[0], cube(forecast).sst[0]
    assert_array_equal([looped.isel(at).values for at in places], wanted)
    order = np.random.default_rng(0).permutation(30)
    samples = streamed.upwell.stream(places[at] for at in order)
    assert_array_equal([*samples], np.take(wanted, order, 0))
    for data, foreseen in [(looped, 27), (streamed, 30)]:
        stats = data.upwell.stats()
        assert stats.ahead_bytes - stats.vain_bytes >= foreseen * wanted[0].nbytes


def test_a_forked_child_reads_on_in_the_middle_of_a_sweep(forecast):
    sst = cube(forecast).sst[0, 0]
    sst[0].load(), sst[1].load()
    child = multiprocessing.get_context("fork").Process(
        target=lambda: assert_array_equal(sst[2], cells(0, 0, 2))
    )
    child.start()
    child.join()
    assert child.exitcode == 0


def test_dask_reads_only_what_is_selected(forecast):
    ds = cube(forecast, chunks={})
    before = ds.upwell.stats().read_bytes
    assert_array_equal(ds.sst[1, :, 2, 0, 0], [1020, 1120])
    assert ds.upwell.stats().read_bytes == before + 8


def test_distributed_workers_read_each_opening_afresh(forecast, url):
    with distributed.Client(n_workers=1, threads_per_worker=2, dashboard_address=None):
        old = best(url, chunks={}).persist()
        assert_identical(old.compute(), best(url).load())
        forecast[f"{day(1)}/m1/sst"][...] = 3
        new = best(url, chunks={})
        assert_allclose(new.mean("member").compute(), best(url).mean("member"))
        assert new.upwell.stats().read_bytes >= new.sst.nbytes


@pytest.mark.parametrize("scales", [(0.5, 0.5), (0.5, 0.25)])
def test_reductions_on_the_nodes_equal_those_of_xarray(store, name, monkeypatch, scales):
    monkeypatch.setattr(reducing, "MIN_PIECE_BYTES", 0)
    rng, members = np.random.default_rng(0), []
    for count, scale in zip((3, 2), scales, strict=True):
        values = np.where(
            rng.random((count, 4, 5)) < 0.3, np.nan, rng.integers(50, size=(count, 4, 5))
        )
        members.append(steps(count).assign(v=(("time", "y", "x"), values)))
        members[-1].v.encoding = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
    v = cube(ensemble_of(store, name, *members)).v
    whole, area = v.compute(), xr.DataArray(rng.random(4), dims="y")
    before = v.upwell.stats().read_bytes
    for selection in ({}, {"time": slice(1, None), "x": 2}):
        lazy, loaded = v.isel(selection), whole.isel(selection)
        for statistic in ("sum", "mean", "min", "max", "count"):
            for dims in ("y", ["member", "y"], None):
                assert_allclose(
                    lazy.upwell.reduce(statistic, dims), getattr(loaded, statistic)(dims)
                )
        assert_allclose(lazy.upwell.std("y"), loaded.std("y"))
        assert_allclose(lazy.upwell.mean("y", weights=area), loaded.weighted(area).mean("y"))
    assert v.upwell.stats().read_bytes == before
    assert_allclose(v.upwell.std("member"), whole.std("member"))
    assert_allclose(v[::-1, ::-1, ::-1].upwell.sum("x"), whole[::-1, ::-1, ::-1].sum("x"))

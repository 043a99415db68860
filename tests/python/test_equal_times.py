"""Floats count one time in many ways, and every write takes those for the same time."""

import itertools

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import upwell

UNORDERED = {"upsert": "time", "repeat_labels": True}  # New times may go back.


def forecast(folder, day):
    times = pd.date_range(f"2027-01-0{day}", periods=72, freq="h")
    data = xr.Dataset({"sst": ("time", np.full(72, day, "f4"))}, {"time": times})
    if folder is None:
        return data
    encoding = {"time": {"units": f"days since 2027-01-0{day}", "dtype": "float32"}}
    data.to_netcdf(folder / f"{day}.nc", encoding=encoding)
    return xr.load_dataset(folder / f"{day}.nc")


@pytest.mark.parametrize("in_file", [True, False])
@pytest.mark.parametrize("days", [(5, 6), (6, 5)])
def test_bulletins_in_float32_days_overwrite_each_other(store, name, tmp_path, in_file, days):
    upwell.to_upwell(forecast(tmp_path, days[0]), store.url(name), upsert="time")
    second = forecast(tmp_path if in_file else None, days[1])
    assert upwell.to_upwell(
        second, store.url(name), upsert="time", repeat_labels=days == (6, 5)
    ) == range(72, 96)
    assert (store[name]["sst"][:] == days[1]).sum() == 72


def test_an_append_knows_a_time_from_another_days_file(store, name, tmp_path):
    upwell.to_upwell(forecast(tmp_path, 5), store.url(name))
    with pytest.raises(ValueError, match="twice"):
        upwell.to_upwell(forecast(tmp_path, 6).isel(time=[1]), store[name], append_dim="time")


@pytest.fixture
def run(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "f8", dims="time", attrs={"units": "days since 2027-01-05"})
    run.create_array("sst", 0, "f4", dims="time")
    run.append({"time": np.arange(24) * (1 / 24), "sst": np.ones(24)})
    return run


@pytest.mark.parametrize("options", [{"upsert": "time"}, {"region": "auto"}, {"mode": "r+"}])
def test_a_dataset_is_written_onto_itself(run, options):
    upwell.to_upwell(xr.load_dataset(run) + 1, run, **options)
    assert run["sst"][:].tolist() == [2] * 24


def test_an_append_knows_a_time_that_was_worked_out_otherwise(run):
    assert run["time"][5] != 5 / 24
    with pytest.raises(ValueError, match="twice"):
        run.append({"time": 5 / 24, "sst": 2})


def test_times_within_one_second_stay_apart(store, name):
    encoding = {"time": {"units": "days since 2027-01-05", "dtype": "f8"}}
    for step in range(3):
        time = np.datetime64("2027-01-05", "ns") + np.timedelta64(125 * step, "ms")
        data = xr.Dataset({"v": ("time", [step])}, {"time": [time]})
        data.time.encoding["dtype"] = np.dtype("f8")
        upwell.to_upwell(data, store.url(name), upsert="time", encoding=encoding)
    assert store[name]["v"][:].tolist() == [0, 1, 2]


def counted(folder, day, epoch, dtype):
    """Each step adds an hour to a clock in float64 days, which is written as `dtype`."""
    first = (pd.Timestamp(2027, 10, day) - pd.Timestamp(epoch)).days
    days = np.cumsum([first, *[1 / 24] * 71]).astype(dtype)
    time = "time", days, {"units": f"days since {epoch}"}
    xr.Dataset({"sst": ("time", np.full(72, day))}, {"time": time}).to_netcdf(folder / f"{day}.nc")
    return xr.load_dataset(folder / f"{day}.nc")


CLOCKS = [
    (pair, "f4") for pair in itertools.permutations(["2027-10-01", "2027-01-01", "1950-01-01"], 2)
]
CLOCKS += [(["2027-10-01", "2027-10-02"], "f4"), (["1950-01-01"] * 2, "f8")]


@pytest.mark.parametrize(("epochs", "dtype"), CLOCKS, ids=str)
def test_two_clocks_mean_the_same_hours(store, name, url, tmp_path, epochs, dtype):
    store.create_group(f"{name}/cycles").set_cycles("%Y-%m-%d")
    for day, epoch in enumerate(epochs, 1):
        data = counted(tmp_path, day, epoch, dtype)
        upwell.to_upwell(data, f"{url}/series", upsert="time")
        upwell.to_upwell(data, f"{url}/cycles/2027-10-0{day}")
    for joined in (xr.open_dataset(f"{url}/series"), xr.open_dataset(f"{url}/cycles", view="best")):
        assert joined.sst.values.tolist() == [1] * 24 + [2] * 72


@pytest.mark.parametrize("seconds", [("00", "00.2"), ("00.2", "00"), ("00", "00.200001")])
def test_exact_times_stay_apart_after_rough_ones(store, name, url, seconds):
    time = "time", np.float32([0]), {"units": "hours since 2027-01-05"}
    upwell.to_upwell(xr.decode_cf(xr.Dataset({"level": ("time", [0])}, {"time": time})), url)
    for level, second in enumerate(seconds, 1):
        exact = np.array([f"2027-01-05T01:00:{second}"], "M8[ns]")
        upwell.to_upwell(
            xr.Dataset({"level": ("time", [level])}, {"time": exact}), url, **UNORDERED
        )
    assert store[name]["level"][:].tolist() == [0, 1, 2]


@pytest.mark.parametrize("options", [{"upsert": "time"}, {"region": "auto"}, {"mode": "a"}])
def test_other_times_in_float_days_equal_themselves(run, options):
    days, units = run["time"][:], {"units": run["time"].attrs["units"]}
    run.create_array("middle", 24, "f8", dims="time", attrs=units)[:] = days + 0.5 / 24
    run.create_array("ends", (24, 2), "f8", dims=("time", "nv"))[:] = days[:, None] + [
        -1 / 48,
        1 / 48,
    ]
    run.create_array("volume", 24, "f8", dims="time")[:] = 1
    run["time"].attrs["bounds"], run["sst"].attrs["coordinates"] = "ends", "middle"
    data = xr.load_dataset(run).drop_vars("volume")
    upwell.to_upwell(data.assign(sst=data.sst + 1), run, **options)
    assert run["sst"][:].tolist() == [2] * 24
    with pytest.raises(ValueError, match="differs"):
        upwell.to_upwell(
            data.assign_coords(middle=data.middle + pd.Timedelta("6h")), run, **options
        )


def upsert_each(url, times):
    for level, time in enumerate(times):
        data = xr.decode_cf(xr.Dataset({"level": ("time", [level])}, {"time": time}))
        upwell.to_upwell(data, url, **UNORDERED)
    return xr.open_dataset(url).level.values.tolist()


@pytest.mark.parametrize(
    ("units", "first", "interval"),
    [("hours since 2000-01-01", 236784, 1 / 60), ("days since 2000-01-01", 9866, 1 / 720)],
)
def test_neighbouring_floats_stay_apart(url, units, first, interval):
    times = [("time", np.float32([first + n * interval]), {"units": units}) for n in range(12)]
    assert upsert_each(url, times) == [*range(12)]


def test_a_time_that_no_float32_gives_is_not_rounded(url):
    rough = "time", np.float32([29985120]), {"units": "minutes since 1970-01-01"}
    exact = [pd.to_datetime([f"2027-01-05T02:{rest}"]) for rest in ("01:30", "00:00")]
    assert upsert_each(url, [rough, *exact]) == [0, 1, 2]


def test_times_stay_rough_wherever_they_are_copied(store, name, url, tmp_path):
    store.create_group(f"{name}/cycles").set_cycles("%Y-%m-%d")
    for day in (5, 6):
        upwell.to_upwell(forecast(tmp_path, day), f"{url}/{day}")
        opened = xr.open_dataset(f"{url}/{day}")
        opened.to_netcdf(tmp_path / "copy.nc")
        upwell.to_upwell(opened, f"{url}/series", upsert="time")
        run = store.create_group(f"{name}/cycles/2027-01-0{day}")
        run.create_array("time", 0, "f8", dims="time", attrs={"units": "hours since 2000-01-01"})
        run.create_array("sst", 0, "f4", dims="time")
        upwell.to_upwell(opened, run, append_dim="time")
    for joined in (xr.open_dataset(f"{url}/series"), xr.open_dataset(f"{url}/cycles", view="best")):
        assert joined.sst.values.tolist() == [5] * 24 + [6] * 72


def test_days_that_are_stored_as_seconds_may_still_drift(store, name, url):
    store.create_group(f"{name}/cycles").set_cycles("%Y%m%d%H")
    for hour in (0, 7):
        julian = 2461406.5 + (hour + np.arange(48)) / 24
        time = "time", julian - julian[0], {"units": f"days since 2027-01-01 0{hour}:00:00"}
        data = xr.decode_cf(xr.Dataset({"sst": ("time", np.full(48, hour))}, {"time": time}))
        upwell.to_upwell(data, f"{url}/series", upsert="time")
        upwell.to_upwell(data, f"{url}/cycles/202701010{hour}")
    for joined in (xr.open_dataset(f"{url}/series"), xr.open_dataset(f"{url}/cycles", view="best")):
        assert joined.sst.values.tolist() == [0] * 7 + [7] * 48


def test_appends_of_numbers_know_rough_times(store, name, url, tmp_path):
    upwell.to_upwell(forecast(tmp_path, 5), url)
    with pytest.raises(ValueError, match="twice"):
        store[name].append({"time": 25 * 3600, "sst": 0})


@pytest.mark.parametrize(("epoch", "keeps_type"), [("2027-10-01", False), ("1950-01-01", True)])
def test_a_drop_spares_the_next_hour_of_rough_times(store, name, url, tmp_path, epoch, keeps_type):
    encoding = {"time": {"units": f"days since {epoch}", "dtype": "f4"}} if keeps_type else None
    upwell.to_upwell(counted(tmp_path, 1, epoch, "f4"), url, encoding=encoding)
    for hour in range(3):
        store[name].drop(time=slice(None, f"2027-10-02T0{hour}"))
        assert xr.open_dataset(url, published=True).sizes["time"] == 47 - hour


UNIT_S = {"days": 86400, "hours": 3600, "minutes": 60}
START = np.datetime64("2027-01-05", "s")


def file_of(random, seconds, step_s, reach_s, level, calendar):
    """Those seconds after `START`, in floats that count from up to `reach_s` before them."""
    unit, dtype = random.choice([*UNIT_S]), random.choice(["f4", "f4", "f8"])
    origin = seconds[0] - step_s * random.choice([0, random.integers(reach_s // step_s)])
    drift_s = random.uniform(-3e-4, 3e-4, len(seconds)) * (dtype == "f8") * (seconds != origin)
    counts = ((seconds - origin + drift_s) / UNIT_S[unit]).astype(dtype)
    time = "time", counts, {"units": f"{unit} since {START + origin}", "calendar": calendar}
    cells = {"second": ("time", seconds), "level": ("time", np.full(len(seconds), level))}
    return xr.decode_cf(xr.Dataset(cells, {"time": time}))


@pytest.mark.parametrize("seed", range(24))
def test_equal_times_always_match_and_others_never(store, name, url, seed):
    random, newest = np.random.default_rng(seed), {}
    # That far from its origin, float32 still tells such steps apart.
    step_s, reach_s = [(1, 10**6), (60, 10**8), (600, 2 * 10**9), (3600, 2 * 10**9)][seed % 4]
    calendar = random.choice(["standard", "noleap"]) if step_s == 1 else "standard"
    store.create_group(f"{name}/cycles").set_cycles("%Y-%m-%d")
    for level in range(1, 5):
        seconds = np.sort(random.choice(90, 40, replace=False)) * step_s
        data = file_of(random, seconds, step_s, reach_s, level, str(calendar))
        upwell.to_upwell(data, cycle := f"{url}/cycles/2027-01-0{level}")
        data = xr.open_dataset(cycle) if random.integers(2) else data
        upwell.to_upwell(data, f"{url}/series", **UNORDERED)
        newest |= dict.fromkeys(seconds, level)
    for joined in (xr.open_dataset(f"{url}/series"), xr.open_dataset(f"{url}/cycles", view="best")):
        found = zip(joined.second.values, joined.level.values, strict=True)
        assert sorted(found) == sorted(newest.items())


@pytest.mark.parametrize("seed", range(8))
def test_exact_times_beside_rough_ones_never_merge(url, seed):
    random, seconds = np.random.default_rng(seed), np.arange(24, 48) * 3600
    fine = {"time": {"units": "nanoseconds since 2027-01-01", "dtype": "i8"}}
    upwell.to_upwell(
        rough := file_of(random, seconds, 3600, 10**8, 0, "standard"), url, encoding=fine
    )
    shifts_ms = random.permutation([-1000, -3, -1, 1, 2, 7, 200, 1000, 15000, 30000, 60000])
    for shift_ms in shifts_ms:
        times = (START + seconds + np.timedelta64(shift_ms, "ms")).astype("M8[ns]")
        assert len(upwell.to_upwell(rough.assign_coords(time=times), url, **UNORDERED)) == 24


@pytest.mark.parametrize(
    "minutes", [("22:30", "23:00"), ("11:00", "11:15", "11:30", "33:45", "34:00")]
)
def test_exact_times_stay_apart_after_float32_days(store, name, minutes):
    days = "time", np.float32(9868 + np.arange(3) / 24), {"units": "days since 2000-01-01"}
    rough = xr.decode_cf(xr.Dataset({"u": ("time", np.zeros(3))}, {"time": days}))
    upwell.to_upwell(rough, url := store.url(name))
    times = np.array([f"2027-02-01T00:{minute}" for minute in minutes], "M8[ns]")
    exact = xr.Dataset({"u": ("time", 1.0 + np.arange(len(times)))}, {"time": times})
    for step in 2 * [*range(len(times))]:
        upwell.to_upwell(exact.isel(time=[step]), url, upsert="time")
    assert xr.load_dataset(url).u[3:].values.tolist() == exact.u.values.tolist()


def test_an_exact_time_that_equals_a_float32_is_not_rounded(url):
    rough = "time", np.float32([28128]), {"units": "days since 1950-01-01"}
    exact = [pd.to_datetime([f"2027-01-05T{time}"]) for time in ("00:59:03.75", "01:00")]
    assert upsert_each(url, [rough, *exact]) == [0, 1, 2]


@pytest.mark.parametrize(
    ("order", "levels"), [([0, 1], [1]), ([1, 0], [1]), ([2, 0, 1], [0, 1, 2])]
)
def test_a_time_halfway_between_two_floats_matches_unless_the_series_is_finer(url, order, levels):
    units = {"units": "minutes since 1969-12-31 23:59"}  # float32 has only the even ones.
    times = [
        ("time", np.float32([29985151]), units),
        [pd.Timestamp("2027-01-05T00:30")],  # That minute.
        ("time", np.float32([29985148]), units),
    ]
    assert upsert_each(url, [times[at] for at in order]) == levels


@pytest.mark.parametrize("option", [{"region": "auto"}, {"upsert": "lat"}, {"append_dim": "lat"}])
def test_a_packed_label_matches_only_itself(url, option):
    def line(*labels):
        return xr.Dataset({"t": ("lat", np.float64(labels))}, {"lat": list(labels)})

    upwell.to_upwell(line(10.1, 10.2), url, encoding={"lat": {"dtype": "i2", "scale_factor": 0.1}})
    with pytest.raises(ValueError, match="differs"):
        upwell.to_upwell(line(10.24), url, **option)
    upwell.to_upwell(line(10.2), url, region="auto")
    assert xr.load_dataset(url).t.values.tolist() == [10.1, 10.2]


def _time_file(path, days, dtype):
    time = "time", np.array(days, dtype), {"units": "days since 1950-01-01"}
    if dtype == "i8":
        time = (
            "time",
            np.array(np.multiply(days, 86400), dtype),
            {"units": "seconds since 1950-01-01"},
        )
    xr.Dataset({"level": ("time", np.full(len(days), 7))}, {"time": time}).to_netcdf(path)
    return path


@pytest.mark.parametrize("way", ["number", "xarray", "together", "appended", "appended to a note"])
@pytest.mark.parametrize("dtype", ["f8", "i8"])
def test_an_exact_time_is_not_taken_for_a_float32_however_it_comes(
    store, name, url, tmp_path, way, dtype
):
    day = 28128 + 1 / 128  # It is 00:11:15, and the nearest float32 to 00:10.
    rough = _time_file(tmp_path / "0.nc", [28127 + 1 / 128, 28128], "f4")
    exact = _time_file(tmp_path / "1.nc", [day], dtype)
    if way == "together":
        upwell.import_files([rough, exact], store, name, dim="time")
    elif way == "appended":
        upwell.import_files(rough, store, name)
    else:
        upwell.to_upwell(xr.load_dataset(rough), url)
    if way.startswith("appended"):
        upwell.import_files(exact, store, name, dim="time", append=True)
    elif way == "xarray":
        upwell.to_upwell(xr.load_dataset(exact), url, append_dim="time")
    elif way != "together":
        store[name].append({"time": day, "level": 7})
    times = [pd.to_datetime([f"2027-01-0{at}"]) for at in ("4T00:10", "5T00:10")]
    assert upsert_each(url, times) == [0, 7, 7, 1]


DAYS_1950, ODD_DAY = {"units": "days since 1950-01-01"}, 28128 + 1 / 128  # It is 00:11:15.
TEN_PAST = pd.to_datetime(["2027-01-05T00:10"])  # The nearest float32 to it is that day.


def test_an_exact_time_that_came_first_is_not_taken_for_a_float32(url):
    times = [("time", np.float64([ODD_DAY]), DAYS_1950), ("time", np.float32([28129]), DAYS_1950)]
    assert len(upsert_each(url, [*times, TEN_PAST])) == 3


@pytest.mark.parametrize("dtype", ["f8", "i8"])
@pytest.mark.parametrize("second", ["xarray", "file"])
def test_nor_is_one_that_was_imported_first(store, name, url, tmp_path, dtype, second):
    upwell.import_files(_time_file(tmp_path / "0.nc", [ODD_DAY], dtype), store, name)
    rough = _time_file(tmp_path / "1.nc", [ODD_DAY + 1], "f4")
    if second == "file":
        upwell.import_files(rough, store, name, dim="time", append=True)
    else:
        upwell.to_upwell(xr.load_dataset(rough), url, append_dim="time")
    assert upsert_each(url, [TEN_PAST + pd.Timedelta("1D"), TEN_PAST]) == [7, 0, 1]


def test_nor_is_one_that_a_program_writes_by_index(store, name, url, tmp_path):
    upwell.to_upwell(xr.load_dataset(_time_file(tmp_path / "0.nc", [ODD_DAY - 1], "f4")), url)
    (run := store[name]).resize(time=2)
    with store.transaction() as change:
        change.write(run["time"], 1, ODD_DAY)
        change.write(run["level"], 1, 7)
    run.publish(1)
    assert upsert_each(url, [TEN_PAST - pd.Timedelta("1D"), TEN_PAST]) == [0, 7, 1]


def test_a_series_of_an_older_release_keeps_its_floats_and_notes_new_ones(store, name, url):
    def rough(day):
        return "time", np.float32([ODD_DAY + day]), DAYS_1950

    upsert_each(url, [rough(-1)])
    edits = upwell._native.Transaction()
    edits.set_attributes(store[name]["time"]._native.info().id, "", {}, ["upwell:exact"])
    store._session.writer().commit(edits)
    store[name].append({"time": ODD_DAY, "level": 7})
    days = [TEN_PAST + pd.Timedelta(days=day) for day in (1, -1, 0)]
    assert upsert_each(url, [rough(1), *days]) == [2, 7, 1, 3]


def test_an_exact_time_stays_so_when_its_float32_coordinate_is_widened(store, name, url, tmp_path):
    upwell.import_files(_time_file(tmp_path / "0.nc", [ODD_DAY - 1], "f4"), store, name)
    exact = xr.Dataset({"level": ("time", [7])}, {"time": pd.to_datetime(["2027-01-05T00:11:15"])})
    upwell.to_upwell(exact, url, append_dim="time")
    wide = _time_file(tmp_path / "1.nc", [28129.1], "f8")
    upwell.import_files(wide, store, name, dim="time", append=True)
    assert upsert_each(url, [TEN_PAST - pd.Timedelta("1D"), TEN_PAST]) == [0, 7, 7, 1]


@pytest.mark.parametrize("way", [{}, {"append_dim": "time"}, {"upsert": "time"}])
def test_a_copy_keeps_exact_times_apart_from_floats(url, way):
    times = [("time", np.float32([ODD_DAY - 1]), DAYS_1950), ("time", [ODD_DAY], DAYS_1950)]
    upsert_each(f"{url}/first", times)
    data = xr.load_dataset(f"{url}/first") + 7
    for part in [data.isel(time=[0]), data.isel(time=[1])] if way else [data]:
        upwell.to_upwell(part, f"{url}/copy", **way)
    assert upsert_each(f"{url}/copy", [TEN_PAST - pd.Timedelta("1D"), TEN_PAST]) == [0, 8, 1]


def floats_around_a_day(url):
    rough = "time", np.float32([ODD_DAY - 1, 28128, ODD_DAY + 1]), DAYS_1950
    upwell.to_upwell(xr.decode_cf(xr.Dataset({"level": ("time", [7] * 3)}, {"time": rough})), url)


def write_time(store, time, way, day):
    if way == "plainly":  # The binding hands these to the C++ client as they are.
        time[1:2] = np.array([day])
    elif way == "as a number":
        time[1] = day
    else:
        with store.transaction() if way == "in a transaction" else store.prepare() as change:
            change.write(time, 1, day)
        if way == "by a ticket":
            store.commit([change.ticket])


@pytest.mark.parametrize("way", ["plainly", "as a number", "in a transaction", "by a ticket"])
def test_an_exact_time_that_is_written_between_float32_ones_stays_so(store, name, url, way):
    floats_around_a_day(url)
    write_time(store, store[name]["time"], way, ODD_DAY)
    days = [TEN_PAST + pd.Timedelta(days=day) for day in (-1, 0, 1)]
    assert upsert_each(url, days) == [0, 7, 2, 1]


@pytest.mark.parametrize("new", [False, True])
def test_float32_times_that_are_written_by_index_stay_floats(store, name, url, new):
    floats_around_a_day(url)
    time = store[name]["time"]
    if new:
        time[1] = np.float32(ODD_DAY)
    time[:] = time[:]
    days = [TEN_PAST + pd.Timedelta(days=day) for day in (-1, 1, 0)]
    assert upsert_each(url, days) == ([0, 2, 1] if new else [0, 7, 1, 2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has a float's bytes and notes")
def test_an_older_releases_exact_time_is_not_taken_for_a_float(store, name, url):
    days = [np.float64([ODD_DAY]), np.float32([ODD_DAY + 1])]
    upsert_each(url, [("time", day, DAYS_1950) for day in days])
    edits = upwell._native.Transaction()  # That release noted no exact times.
    edits.set_attributes(store[name]["time"]._native.info().id, "", {}, ["upwell:exact"])
    store._session.writer().commit(edits)
    assert len(upsert_each(url, [TEN_PAST])) == 3

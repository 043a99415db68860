"""In a run that has declared its interval, a gap keeps the place of a step that comes late."""

import contextlib
import random
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from stateful.c_client import CClient, Refused

import upwell

START = np.datetime64("2027-01-06T00", "ns")
HOURS = {"units": "hours since 2027-01-06"}


def new_run(store, name, dtype="int64", attrs=HOURS, every="6h"):
    run = store.create_group(name)
    run.create_array("time", 0, dtype, dims="time", attrs=attrs)
    run.create_array("sst", (0, 2), "float32", dims=("time", "x"))
    run.set_steps("time", every=every)
    return run


def append(run, *hours):
    return run.append({"time": list(hours), "sst": np.repeat([hours], 2, 0).T})


def dataset(*hours):
    times = START + np.array(hours, "m8[h]")
    return xr.Dataset({"sst": (("time", "x"), np.repeat([hours], 2, 0).T * 1.0)}, {"time": times})


def shown(run):
    """The hour of each step, or None for one that has no published cells."""
    data = xr.load_dataset(run, published=True)
    hours = ((data.time.values - START) // np.timedelta64(1, "h")).tolist()
    assert data.sst.values[:, 0].tolist() == hours
    assert run["time"][:].tolist() == [*range(0, 6 * run.sizes["time"], 6)]
    return [hour if hour in hours else None for hour in range(0, hours[-1] + 1, 6)]


def test_a_late_step_fills_its_gap(store, name):
    run = new_run(store, name)
    assert [append(run, hour)[0] for hour in (0, 24, 12)] == [0, 4, 2]
    assert (shown(run), run.latest()) == ([0, None, 12, None, 24], 4)
    with pytest.raises(upwell.TimedOut):
        run.wait(1, timeout=0)
    assert [append(run, hour)[0] for hour in (6, 30, 18)] == [1, 5, 3]
    assert shown(run) == [0, 6, 12, 18, 24, 30]
    assert [moment for moment in store.history(name) if "overw" in str(moment)] == []


@pytest.mark.parametrize(
    ("hours", "message"),
    [
        ([12], "twice"),
        ([6, 12], "has published"),
        ([3], "in order"),
        ([-6], "in order"),
        ([15], "interval is 6"),
        ([18, 30], "interval is 6"),
        ([6_000_000], "gap of over"),
    ],
)
def test_a_time_that_has_no_place_changes_nothing(store, name, hours, message):
    run = new_run(store, name)
    append(run, 0), append(run, 12)
    with pytest.raises(upwell.InvalidArgument, match=message):
        append(run, *hours)
    assert shown(run) == [0, None, 12]


@pytest.mark.parametrize(
    ("dtype", "units", "per_hour"),
    [
        ("float32", "days since 2027-01-06", 1 / 24),
        ("float64", "days since 2027-01-06", 1 / 24),
        ("int32", "minutes", 60),
        ("m8[s]", None, 3600),
        ("M8[m]", None, 60),
    ],
)
def test_any_count_of_time_will_do(store, name, dtype, units, per_hour):
    run = new_run(store, name, dtype, {"units": units} if units else {}, timedelta(hours=1))
    labels = (np.arange(9) * per_hour).astype(dtype)
    for step in (0, 8, 5, 1, 7):
        assert run.append({"time": labels[step], "sst": [step, step]})[0] == step
    np.testing.assert_allclose(run["time"][:].astype("f8"), labels.astype("f8"), 1e-6)


def test_an_interval_must_suit_the_times_and_can_be_ended(store, name):
    with pytest.raises(upwell.InvalidArgument, match="does not count time"):
        new_run(store, f"{name}/bare", attrs={})
    with pytest.raises(upwell.InvalidArgument, match="whole units"):
        new_run(store, f"{name}/coarse", every="90min")
    run = new_run(store, f"{name}/run")
    with pytest.raises(TypeError, match="6h"):
        run.set_steps("time", every=6)
    run.set_steps("time")
    assert [append(run, hour)[0] for hour in (0, 12)] == [0, 2]
    run.set_steps("time", every="none")
    assert append(run, 100)[0] == 3


def test_members_keep_in_step_and_a_cycle_waits_for_its_gaps(store, name):
    store.create_group(name).set_cycles("run%n", steps=3, members="m*", count=2)
    cycle = store.create_group(f"{name}/run1")
    one, other = (new_run(store, f"{name}/run1/m{number}") for number in range(2))
    append(one, 0, 6, 12), append(other, 0), append(other, 12)
    assert (cycle.latest(), cycle.finished) == (2, False)
    append(other, 6)
    assert cycle.finished


def test_a_gap_that_the_window_has_passed_frees_nothing_more(store, name):
    run = new_run(store, name)
    run.retain(3)
    append(run, 0)
    with pytest.raises(upwell.InvalidArgument, match="would free all"):
        append(run, 18)
    append(run, 12), append(run, 24), append(run, 18)
    with pytest.raises(upwell.Dropped):
        append(run, 6)
    assert run["sst"][3:, 0].tolist() == [18, 24]


@pytest.mark.parametrize("way", ["xarray", "dask", "upsert", "import"])
def test_every_way_in_fills_the_gap(store, name, tmp_path, way):
    upwell.to_upwell(dataset(0), store.url(name), encoding={"time": HOURS})
    (run := store[name]).set_steps("time", every="6h")
    for hours in ([24], [6, 12], [30], [18]):
        data = dataset(*hours)
        if way == "import":
            data.to_netcdf(file := tmp_path / f"{hours[0]}.nc")
            upwell.import_files(file, store, name, append=True, workers=1)
        elif way == "upsert":
            upwell.to_upwell(data, run, upsert="time")
        else:
            upwell.to_upwell(data.chunk(x=1) if way == "dask" else data, run, append_dim="time")
        assert set(hours) <= set(shown(run))
    assert shown(run) == [0, 6, 12, 18, 24, 30]


def test_an_append_from_c_names_the_step_that_its_time_has(store, name):
    run = new_run(store, name, every="none")
    run.delete("sst")
    run.create_array("sst", (0, 2), "float64", dims=("time", "x"))
    with contextlib.closing(CClient(store.address)) as client, contextlib.ExitStack() as cleanup:
        group, sst = client.open_group(name, cleanup), client.open_array(f"{name}/sst", cleanup)
        client.call("group_set_interval", group, "time", 21600.0)
        for step in (0, 3, 1):
            client.append(group, step, 6 * step, [(sst, np.full(2, 6.0 * step))])
        for step, hour in [(4, 30), (6, 30), (2, 15)]:
            with pytest.raises(Refused):
                client.append(group, step, hour, [(sst, np.zeros(2))])
    assert shown(run) == [0, 6, None, 18]


def test_ranks_leave_one_gap_together(store, name):
    append(run := new_run(store, name), 0)
    key = uuid.uuid4().hex
    ranks = [store.collective(key=key, rank=rank, ranks=2) for rank in range(2)]
    for hour in (18, 6):
        for x, rank in enumerate(ranks):
            with rank.part() as part:
                part.resize(run, time={"time": [hour]})
                part.write(run["sst"], (-1, x), hour)
                part.publish(run, hour // 6)
        for rank in ranks:
            rank.wait()
    assert shown(run) == [0, 6, None, 18]


def test_clients_append_at_once_in_any_order(store, name):
    append(run := new_run(store, name), 0)
    hours = random.Random(0).sample(range(6, 150, 6), 24)
    with ThreadPoolExecutor(4) as pool:
        steps = [*pool.map(lambda hour: append(run, hour)[0], hours)]
    assert steps == [hour // 6 for hour in hours]
    assert shown(run) == [*range(0, 150, 6)]


@pytest.mark.parametrize("seed", range(4))
def test_appends_and_restarts_at_random(store, name, seed):
    dice, run, published = random.Random(seed), new_run(store, name), {0}
    append(run, 0)
    run.create_array("late", (1,), "float32", dims="time")
    for _ in range(30):
        hour = 6 * dice.randint(1, max(published) // 6 + 3)
        if dice.random() < 0.2 and hour <= max(published):
            run.unpublish(hour // 6)
            published = {own for own in published if own < hour}
        elif hour in published:
            with pytest.raises(upwell.InvalidArgument, match="twice"):
                append(run, hour)
        else:
            assert append(run, hour)[0] == hour // 6
            published.add(hour)
        assert shown(run) == [
            h if h in published else None for h in range(0, max(published) + 1, 6)
        ]


def test_the_command_declares_it(store, name):
    def command(*words):
        program = Path(sys.executable).with_name("upwell")
        words = [program, *words, "--cluster", store.address]
        return subprocess.run(words, capture_output=True, text=True)

    run = new_run(store, name, every="none")
    assert "a duration" in command("set-steps", name, "time", "--every", "6").stderr
    assert command("set-steps", name, "time", "--every", "6h").returncode == 0
    assert "21600 s along time" in command("info", name).stdout
    assert [append(run, hour)[0] for hour in (0, 12, 6)] == [0, 2, 1]

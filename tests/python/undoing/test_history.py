"""Every mistake of the last day can be listed, read as it was, and undone."""

import json
import pickle
import time
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
import xarray as xr
from commands import command

import upwell


def make_run(store, name, steps=4):
    run = store.create_group(name, {"title": "issued"})
    run.create_array("time", 0, "int64", dims="time")
    for variable in ("sst", "ice"):
        run.create_array(variable, (0, 5), "float32", dims=("time", "x"), chunks=(2, 2))
    for step in range(steps):
        append(run, step)
    return run


def append(run, step):
    cells = np.arange(5.0)[None] + 10 * step
    return run.append({"time": [6 * step], "sst": cells, "ice": -cells})


def contents(group):
    """All that a reader can tell."""
    seen = {"": dict(group.attrs)}
    for path in group.list():
        array, rows = group[path], []
        for step in range(len(array)):
            try:
                rows.append(array[step].tobytes())
            except upwell.Dropped:
                rows.append(None)
        seen[path] = (array.shape, repr(dict(array.attrs)), array.latest(), rows)
    return seen


def restart(store, run):
    run.unpublish(2)
    append(run, 2.5)


def rerun(store, run):
    make_run(store, f"{run.name}-rerun", steps=1)
    store.rename(f"{run.name}-rerun", run.name, replace=True)


def replace_from_xarray(store, run):
    upwell.to_upwell(xr.Dataset({"wind": ("x", [1.0])}), store.url(run.name), mode="w")


MISTAKES = {
    "overwrote steps 1:2": lambda store, run: run["sst"].__setitem__((1, slice(1, 4)), -1),
    "edited the attributes": lambda store, run: run.attrs.update(title="wrong"),
    "edited the attributes of": lambda store, run: run["ice"].attrs.update(units="K"),
    "dropped steps 0:3": lambda store, run: run.drop(time=slice(0, 3)),
    "limited": lambda store, run: run.retain(1),
    "deleted": lambda store, run: run.delete("ice"),
    "renamed": lambda store, run: run.rename("ice", "snow"),
    "replaced": rerun,
    'replaced "': replace_from_xarray,
    "withdrew steps 2:4": restart,
}


@pytest.mark.parametrize("what", MISTAKES)
def test_a_mistake_is_listed_read_and_undone_and_so_is_the_revert(store, name, what):
    run = make_run(store, name)
    assert store.history(name) == []
    before, began = contents(run), datetime.now(UTC)
    MISTAKES[what](store, run)
    after = contents(store[name])

    moment = store.history(name)[-1]
    assert what in moment.what and moment.user == "admin"
    assert began <= moment.time <= datetime.now(UTC)
    assert contents(pickle.loads(pickle.dumps(store.open(name, at=moment)))) == before != after
    store.revert(name, at=moment)
    assert contents(run) == before  # The old handle, too.
    assert store.history(name)[0].what == f'reverted "{name}"'
    store.revert(name, at=store.history(name)[0])
    assert contents(store[name]) == after
    store.revert(name, at=began)
    assert contents(store[name]) == before
    assert append(run, 4) == range(4, 5) and run["sst"][:, 0].tolist() == [0, 10, 20, 30, 40]


def test_a_deleted_name_comes_back_from_before_an_overwrite_and_later_steps(store, name):
    run = make_run(store, name)
    run["sst"].add_layout({"time": 8, "x": 1})
    before = contents(run)
    run["sst"][0] = -1
    append(run, 4)
    store.delete(name)
    store.flush()
    store.evict("disk")
    store.revert(name, at=store.history(name)[-1])
    assert contents(store[name]) == before and len(run["sst"].layouts) == 1
    run.resize(time={"time": [99]})
    np.testing.assert_array_equal(run["sst"][4], np.full(5, run["sst"].fill_value))
    store.revert(name, at=store.history(name)[0])
    assert name not in store


def test_cells_written_into_steps_that_a_revert_had_emptied_are_taken_away_too(store, name):
    array = store.create_array(name, (2, 3), "int32")
    array[1] = 1
    array[:, :2] = 2
    store.revert(name, at=store.history(name)[0])
    array[0] = 3
    store.revert(name, at=store.history(name)[0])
    assert array[...].tolist() == [[2, 2, 0], [2, 2, 1]]


def test_cells_of_a_step_that_was_widened_while_it_was_written_are_taken_away(store, name):
    array = store.create_array(name, (1, 2), "int32", dims=("time", "x"), chunks=(1, 1))
    array.attrs["units"] = "K"
    array[0, 0] = 1
    array.resize(x=3)
    array[0, 2] = 2
    store.revert(name, at=store.history(name)[-1])
    array.resize(x=3)
    assert not array[...].any()


def test_first_writes_and_a_moving_window_leave_no_moment(store, name):
    array = store.create_array(name, (0, 100), "int32", dims=("time", "x"), chunks=(1, 30))
    array.retain(2)
    store.purge(name)
    for step in range(4):
        array.resize(time=step + 1)
        for rank in np.random.default_rng(step).permutation(45):  # The rest is land.
            array[step, 2 * rank : 2 * rank + 2] = step
        array.publish(step)
    assert store.history(name) == []


def test_an_overwrite_in_a_step_that_is_not_whole_has_one(store, name):
    array = store.create_array(name, (9, 9), "int32")
    array[:, :2] = 1
    array[:, 2:4] = 2
    assert store.history(name) == []
    array[8, 3] = 3
    assert store.open(name, at=store.history(name)[0])[8, :5].tolist() == [1, 1, 2, 2, 0]


def test_one_array_is_reverted_alone_unless_its_group_has_grown(store, name):
    run = make_run(store, name)
    run["sst"][0] = run["ice"][0] = 99
    (moment,) = run.history("sst")
    run.revert("sst", at=moment)
    assert (run["sst"][0, 0], run["ice"][0, 0]) == (0, 99)
    append(run, 4)
    with pytest.raises(upwell.InvalidArgument, match=f"revert '{name}' as a whole"):
        run.revert("sst", at=moment)


@pytest.mark.parametrize("replaces", [False, True])
def test_one_array_does_not_come_back_under_other_times(store, name, replaces):
    run = make_run(store, name, steps=1)
    if replaces:
        rerun(store, run)
    else:
        run.unpublish(0)
        append(run, -1)
    with pytest.raises(upwell.InvalidArgument, match="may have had another 'time'"):
        store.revert(f"{name}/sst", at=store.history(name)[-1])
    if replaces:
        with pytest.raises(upwell.InvalidArgument, match="did not label then"):
            store.revert(f"{name}/time", at=store.history(name)[-1])


def test_a_revert_neither_outgrows_nor_deletes_what_keeps_no_history(store, name):
    run = make_run(store, name)
    run["ice"].keep_history(None)
    run["sst"][0] = 99
    append(run, 4)
    (moment,) = store.history(name)
    with pytest.raises(upwell.InvalidArgument, match="what has no history"):
        store.revert(name, at=moment)
    run.rename("ice", "snow")
    with pytest.raises(upwell.InvalidArgument, match="could not be undone"):
        store.revert(name, at=moment)


def test_a_dataset_of_published_steps_refuses_one_that_a_revert_has_emptied(store, name):
    array = store.create_array(f"{name}/n", (2, 3), "int16", dims=("time", "x"))
    for step in range(2):
        array.attrs["step"] = array[step] = step + 1
        array.publish(step)
    opened = xr.open_dataset(store[name], published=True, cache=False)
    store.revert(name, at=store.history(name)[0])
    assert opened.n[0, 0] == 1
    with pytest.raises(upwell.Dropped):
        opened.n[1].load()


def test_what_was_renamed_away_and_written_there_is_not_taken_back(store, name):
    run = make_run(store, f"{name}/latest")
    store.rename(f"{name}/latest", f"{name}/kept")
    append(run, 4)
    with pytest.raises(upwell.InvalidArgument, match="rename it back first"):
        store.revert(f"{name}/latest", at=store.history(name)[0])


def test_an_expired_cycle_that_is_reverted_stays(store, name):
    forecast = store.create_group(name)
    forecast.set_cycles("run%n", steps=1)
    forecast.retain_cycles(1)
    for cycle in ("run1", "run2"):
        make_run(store, f"{name}/{cycle}", steps=1)
    forecast.revert("run1", at=forecast.history("run1")[0])
    make_run(store, f"{name}/run3", steps=1)
    assert forecast.cycles == ["run1", "run3"]


def test_an_attached_array_comes_back_with_its_files(tmp_path):
    xr.Dataset({"sst": (("time", "x"), np.ones((2, 3)))}).to_netcdf(tmp_path / "a.nc")
    with upwell.local_cluster(nodes=2, shards=4, sources=tmp_path) as cluster:
        upwell.attach_files(tmp_path / "a.nc", cluster, "old")
        cluster["old/sst"][0, 0] = 5
        cluster.delete("old")
        cluster.flush()
        cluster.revert("old", at=cluster.history("old")[-1])
        cluster.evict("disk")
        assert cluster["old/sst"][...].tolist() == np.ones((2, 3)).tolist()
        cluster["old"].resize(time=3)
        with pytest.raises(upwell.InvalidArgument, match="cannot be detached"):
            cluster.revert("old", at=cluster.history("old")[-1])


@pytest.mark.parametrize("is_written", [False, True])
def test_files_are_attached_in_place_of_steps_that_a_revert_took(tmp_path, is_written):
    def file(*days):
        path, cells = tmp_path / f"{days[0]}.nc", np.outer(days, np.ones(3))
        xr.Dataset({"sst": (("time", "x"), cells)}, {"time": list(days)}).to_netcdf(path)
        return path

    with upwell.local_cluster(nodes=2, shards=4, sources=tmp_path) as cluster:
        ocean = upwell.import_files(file(0, 1), cluster, "ocean", chunks={"time": 1})
        ocean["sst"][0] = -1
        ocean.resize(time={"time": [2, 3]})
        if is_written:
            ocean["sst"][2:] = 900
        kept, before = ocean.snapshot("kept")["sst"], ocean["sst"][...]
        cluster.revert("ocean", at=cluster.history("ocean")[-1])
        for days in [10], [11, 12, 13]:
            upwell.attach_files(file(*days), cluster, "ocean", append=True)
        cluster.flush()
        cluster.evict("disk")
        assert cluster["ocean/sst"][:, 0].tolist() == [0, 1, 10, 11, 12, 13]
        np.testing.assert_array_equal(kept, before)
        with pytest.raises(upwell.InvalidArgument, match="cannot be detached"):
            cluster.revert("ocean", at=cluster.history("ocean")[0])


def test_a_large_overwrite_is_reverted_in_one_commit(store, name):
    array = store.create_array(name, (70, 2**20), "uint8", chunks=(1, 2**20))
    array[...] = np.arange(70)[:, None]
    array[...] = 255
    store.delete(name)
    store.revert(name, at=store.history(name)[-1])
    assert (array[...] == np.arange(70)[:, None]).all() and len(store.history(name)) == 3


def test_a_purge_takes_its_name_out_of_every_moment_and_leaves_the_others(store, name):
    ours, theirs = make_run(store, f"{name}/draft"), make_run(store, f"{name}/theirs")
    theirs["sst"][0] = 99
    store.rename(ours.name, f"{name}/ours")
    ours["sst"][0] = 99
    store.purge(f"{name}/ours")
    (moment,) = store.history(name)
    assert list(store.open(name, at=moment)) == ["theirs"]
    with pytest.raises(upwell.NotFound, match="reaches back only to"):
        store.open(f"{name}/ours", at=moment.time)
    store.revert(name, at=moment)
    assert (ours["sst"][0, 0], theirs["sst"][0, 0]) == (99, 0)
    store.purge(name)
    for call in (store.open, store.revert):
        with pytest.raises(upwell.NotFound, match="no longer kept"):
            call(name, at=moment)


def test_a_group_keeps_none_or_for_as_long_as_it_says(store, name):
    run = make_run(store, name)
    run["sst"][0] = 1
    run.keep_history(None)
    run["sst"][0] = 2
    assert store.history(name) == []
    run.keep_history("7d")
    run["sst"][0] = 3
    assert len(store.history(name)) == 1
    run.keep_history(timedelta(milliseconds=1))
    while store.history(name):
        time.sleep(0.05)
    for wrong in ("soon", "1M", "-1d", timedelta(days=-1), timedelta.max):
        with pytest.raises(ValueError):
            run.keep_history(wrong)
    with pytest.raises(TypeError):
        run.keep_history(7)


def test_a_time_gives_the_first_moment_since_then(store, name, ocean):
    first, times = ocean[...], []
    for value in (1, 2):
        times.append(datetime.now(UTC))
        ocean[...] = value
    np.testing.assert_array_equal(store.open(name, at=times[0].isoformat()), first)
    assert store.open(name, at=times[1].timestamp())[0, 0, 1] == 1
    now = store.open(name, at=datetime.now(UTC))
    ocean[...] = 3
    assert now[0, 0, 1] == 2
    with pytest.raises(upwell.NotFound, match="reaches back only to"):
        store.revert(name, at=np.datetime64("2001-01-01"))
    with pytest.raises(upwell.PermissionDenied):
        store.open(name, at=times[0])[0] = 0


def test_the_command_lists_and_reverts(store, name, ocean):
    first = ocean[...]
    ocean[...] = 0
    store.delete(name)
    deleted, overwritten = json.loads(command(store, "history", name, "--json"))
    assert deleted["what"] == f'deleted "{name}"' and deleted["user"] == "admin"
    assert "Would" in command(store, "revert", name, "--at", deleted["time"], "--dry-run")
    assert name not in store
    command(store, "revert", name, "--at", deleted["time"])
    assert not ocean[...].any()
    command(store, "revert", name, "--at", overwritten["version"])
    np.testing.assert_array_equal(ocean, first)
    assert "history reaches back to" in command(store, "status")
    command(store, "purge", name)
    command(store, "keep-history", name, "none")
    ocean[...] = 0
    assert store.history(name) == []


def test_snapshots_show_who_took_them_and_moments_are_not_among_them(store, name, ocean):
    ocean[...] = 0
    began = datetime.now(UTC)
    ocean.snapshot(name)
    origin = store.snapshot_origin(name)
    assert origin.user == "admin" and began <= origin.time <= datetime.now(UTC)
    assert not [one for one in store.snapshots() if one.startswith(".")]
    store.delete_snapshot(name)


def test_a_rename_replaces_only_when_asked_and_never_what_holds_it(store, name):
    group = store.create_group(name)
    for child, value in (("a", 1), ("b", 2), ("c", 3)):
        group.create_array(f"{child}/x", 1, "int8")[:] = value
    with pytest.raises(upwell.AlreadyExists):
        group.rename("a", "b")
    with pytest.raises(upwell.NotFound):
        group.rename("none", "b", replace=True)
    for old, new in (("a", "a"), ("a/x", "a"), ("a", "a/x")):
        with pytest.raises(upwell.InvalidArgument, match="holds the other"):
            group.rename(old, new, replace=True)
    group.rename("a", "b", replace=True)
    command(store, "rename", f"{name}/b", f"{name}/c", "--replace")
    group.rename("c", "d", replace=True)
    assert group.list() == ["d/x"] and group["d/x"][0] == 1


@pytest.mark.parametrize("length", [0, 4])
def test_an_open_view_refuses_a_step_that_a_revert_took(store, name, length):
    forecast = store.create_group(name)
    forecast.set_cycles("%Y-%m-%d", steps=4)
    run = forecast.create_group("2027-01-01")
    units = {"units": "days since 2027-01-01"}
    days = run.create_array("time", length, "int64", dims="time", attrs=units)
    count = run.create_array("count", (length, 3), "int16", dims=("time", "x"))
    for step in range(2):
        run.attrs["next_step"] = step
        if length:
            days[step] = count[step] = step
        else:
            run.append({"time": [step], "count": np.full((1, 3), step)})
        run.publish(step)
    view = xr.open_dataset(forecast, view="best", cache=False)
    store.revert(name, at=store.history(name)[0])
    assert view["count"][0].values.tolist() == [0, 0, 0]
    with pytest.raises(upwell.Dropped, match="open it again"):
        view["count"][1].load()


def test_an_overwrite_among_many_pieces_of_an_unfinished_step_has_a_moment(store, name):
    series = store.create_array(f"{name}/a", (100, 60), "float32", dims=("time", "station"))
    for station in [*range(50), 40]:
        series[:, station] = station
    assert store.history(name)


def test_a_renamed_array_is_opened_as_it_was_only_by_its_old_name(store, name):
    store.create_array(f"{name}/old", 1, "int8")[0] = 1
    then = time.time()
    store[f"{name}/old"][0] = 2
    store.rename(f"{name}/old", f"{name}/new")
    for value in 3, 4:
        with pytest.raises(upwell.NotFound, match=f"it was '{name}/old'"):
            store.open(f"{name}/new", at=then)
        store[f"{name}/new"][0] = value
    assert store.open(f"{name}/old", at=then)[0] == 1


def test_a_change_of_cycles_has_a_moment(store, name):
    forecast = store.create_group(name)
    for steps in (4, 5):
        forecast.set_cycles("%Y-%m-%d", steps=steps)
    assert store.history(name)

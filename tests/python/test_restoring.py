"""A restore gives back everything, under the labels that it had, or is refused."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from xarray.testing import assert_equal

import upwell
from upwell import _native, to_upwell
from upwell._steps import all_steps


@pytest.fixture(scope="module")
def store():
    """A backup copies a whole cluster, so this one is apart from the other tests'."""
    with upwell.local_cluster(nodes=2, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


@pytest.fixture
def backup(store, tmp_path):
    def run(verb, *words):
        command = [Path(sys.executable).with_name("upwell"), verb, tmp_path / "backup", *words]
        return subprocess.run(
            [*command, "--cluster", store.address], capture_output=True, text=True
        )

    def restore(name, new_name=None):
        """Gives the complaint, if any."""
        done = run("restore", name, "--as", new_name or name)
        assert not [left for left in store.list(hidden=True) if "restoring-" in left]
        return done.stderr if done.returncode else ""

    def make():
        run("backup").check_returncode()
        return restore

    return make


def days(start="2030-01-01"):
    coords = {"time": xr.date_range(start, periods=2), "name": ("x", ["a", "b"]), "height": 2.0}
    cells = ("time", "x"), [[1.0, 2], [3, 4]]
    return xr.Dataset({"v": cells, "w": cells}, coords)


OTHERS = [
    days("2030-02-01"),
    days().isel(x=[1, 0]),
    days().assign_coords(height=10.0),
    days().assign_coords(level=850),
    days().assign_coords(time=[0, 1]),
]


def test_an_array_joins_only_the_labels_that_it_had(store, name, url, backup):
    to_upwell(days(), url)
    restore = backup()
    for other in OTHERS:
        to_upwell(other.drop_vars("v"), url, mode="w")
        assert "other labels" in restore(f"{name}/v")
        assert "v" not in store[name]
    same = days().assign_coords(month=("time", [1, 1]))
    to_upwell(same.drop_vars("v"), url, mode="w")
    assert not restore(f"{name}/v")
    assert_equal(xr.load_dataset(url), same)


def test_the_same_counts_in_other_units_are_other_dates(store, name, backup):
    new_run(store, name, 2)
    restore = backup()
    store.delete(name)
    new_run(store, name, 2, "2027-02-01")
    assert "other labels" in restore(f"{name}/sst", f"{name}/old")


def test_a_group_inherits_only_the_labels_that_it_had(store, name, url, backup):
    def tree(data):
        return xr.DataTree.from_dict({"/": data[["time"]], "/sea": data.drop_vars("time")})

    to_upwell(tree(days()), url)
    restore = backup()
    assert not restore(f"{name}/sea", f"{name}/again")
    to_upwell(tree(days("2030-02-01")), url, mode="w")
    assert "other labels" in restore(f"{name}/sea", f"{name}/again")
    assert not restore(name, f"{name}/whole")


def test_labels_come_back_only_to_their_own_cells(store, name, url, backup):
    to_upwell(days(), url)
    restore = backup()
    store.delete(f"{name}/time")
    assert not restore(f"{name}/time")
    assert_equal(xr.load_dataset(url), days())
    to_upwell(days("2030-02-01").drop_vars("time"), url, mode="w")
    assert "other labels" in restore(f"{name}/time")


def append(run, *hours):
    for hour in hours:
        run.append({"time": hour, "sst": np.full(4, hour)})


def new_run(store, name, steps, day="2027-01-06"):
    run = store.create_group(name)
    run.create_array("time", 0, "int64", dims="time", attrs={"units": f"hours since {day}"})
    run.create_array("sst", (0, 4), "float32", dims=("time", "x"))
    append(run, *range(steps))
    return run


def test_a_restore_drops_no_step(store, name, backup):
    fast, slow = new_run(store, f"{name}/all/fast", 10), new_run(store, f"{name}/all/slow", 3)
    store[f"{name}/all"].set_members("*")
    store[f"{name}/all"].retain(steps=3)
    restore = backup()
    append(slow, *range(3, 10))
    assert fast["sst"].dropped == [range(7)]
    for old, new in (("all/fast", "fast"), ("all/fast", "all/again"), ("all", "both")):
        assert not restore(f"{name}/{old}", f"{name}/{new}")
    append(slow, 10)
    for member in ("fast", "all/again", "both/fast"):
        assert store[f"{name}/{member}/sst"][:, 0].tolist() == list(range(10))
    append(store[f"{name}/both/slow"], 3)  # The window came back with the whole ensemble.
    assert store[f"{name}/both/fast/sst"].dropped == [range(1)]


def test_a_restore_deletes_no_cycle_and_its_own_stays(store, name, backup):
    cycles = store.create_group(f"{name}/cycles")
    cycles.set_cycles("%Y-%m-%d", steps=1)
    cycles.retain_cycles(2)
    for day, steps in (("2027-01-05", 1), ("2027-01-06", 1), ("2027-01-01", 0)):
        new_run(cycles, day, steps, day)
    held, restore = sorted(cycles), backup()
    assert not restore(cycles.name, f"{name}/copy")
    assert sorted(store[f"{name}/copy"]) == held
    for day in ("2027-01-07", "2027-01-08"):
        new_run(cycles, day, 1, day)
    assert not restore(f"{cycles.name}/2027-01-05")
    new_run(cycles, "2027-01-09", 1, "2027-01-09")
    assert sorted(cycles) == ["2027-01-05", "2027-01-08", "2027-01-09"]


def test_each_step_comes_back_in_its_state(store, name, backup):
    def states(array):
        info = array._native.refresh()
        asked = _native.standing_steps, _native.written_steps, _native.kept_steps
        kinds = _native.RangeSet.of(info.published), *(all_steps(info) - ask(info) for ask in asked)
        return [[(run.start, run.stop) for run in steps.spans] for steps in kinds]

    run = new_run(store, f"{name}/run", 4)
    run.unpublish(2)
    append(run, 7, 8)
    run.resize(time={"time": [9, 10]})
    run.unpublish(5)
    run.drop(time=0)
    assert not backup()(run.name, f"{name}/copy")
    assert states(run["sst"]) == [[(0, 2), (4, 5)], [(2, 4), (5, 8)], [(6, 8)], [(0, 1)]]
    assert states(store[f"{name}/copy/sst"]) == states(run["sst"])


def test_a_variable_that_is_restored_into_an_expired_cycle_stays(store, name, backup):
    cycles = store.create_group(name)
    cycles.set_cycles("%Y-%m-%d", steps=1)
    cycles.retain_cycles(1)
    new_run(cycles, "2027-01-05", 1, "2027-01-05")
    restore = backup()
    new_run(cycles, "2027-01-06", 1, "2027-01-06")
    assert not restore(f"{name}/2027-01-05/sst")
    new_run(cycles, "2027-01-07", 1, "2027-01-07")
    assert sorted(cycles) == ["2027-01-05", "2027-01-07"]
    cycles.retain_cycles(1)
    assert sorted(cycles) == ["2027-01-05", "2027-01-07"]


def test_a_restore_rounds_no_cell_again(store, name, backup):
    marker = {"missing_value": np.float32(-999)}
    array = store.create_array(f"{name}/a", 1, "f4", keep_bits=4, fill_value=0, attrs=marker)
    array[:] = -999
    del array.attrs["missing_value"]
    assert not backup()(array.name, f"{name}/b")
    assert store[f"{name}/b"][0] == -999


def test_steps_that_were_written_again_or_with_fill_come_back_so(store, name, backup):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    run.create_array("sst", (0, 2), "f4", dims=("time", "x"))
    for hour in range(3):
        run.append({"time": hour, "sst": np.ones(2)})
    run.create_array("ice", (3, 2), "f4", dims=("time", "x"))[:] = 5
    run.create_array("count", (3, 2), "i4", dims=("time", "x"), chunks=(1, 2))[0] = 0
    run.unpublish(1)
    run["ice"][2] = 7
    assert not backup()(name, f"{name}-back")
    back = store[f"{name}-back"]
    back.publish(0)
    back.append({"time": [1, 2], "sst": np.ones((2, 2))})
    np.testing.assert_array_equal(back["ice"][:, 0], [5, np.nan, 7])
    assert back["count"].latest() == 0


@pytest.mark.parametrize(
    ("restored", "moved", "place"),
    [
        ("live/m1", "", "live/m1"),
        ("live/m1", "", "live/m2"),
        ("live", "/m1", "live/m1"),
        ("live/m1", "/v", "live/m1/v"),
        ("live/m1", "/v", "live/m1/old"),
    ],
)
def test_a_copy_stays_kept_wherever_it_moves(store, name, url, backup, restored, moved, place):
    for member in ("m0", "m1"):
        to_upwell(days(), f"{url}/live/{member}")
    top = store[name]
    top["live"].set_members("m*")
    assert not backup()(f"{name}/{restored}", f"{name}/checked")
    top["live"].retain(2)
    top.rename(f"checked{moved}", place, replace=True)
    top["live"].retain(1)
    copy = top[place if moved == "/v" else f"{place}/v"]
    assert (copy.dropped, copy.retained_steps, top["live/m0/v"].dropped) == ([], None, [range(1)])


def test_what_is_made_in_a_copy_later_expires_elsewhere(store, name, url, backup):
    to_upwell(days(), f"{url}/live/m0")
    assert not backup()(f"{name}/live", f"{name}/work")
    to_upwell(days(), f"{url}/work/m1")
    store[name].rename("work/m1", "live/m1")
    live = store[f"{name}/live"]
    live.set_members("m*")
    live.retain(1)
    assert live["m1/v"].dropped == [range(1)]


def test_an_array_joins_no_other_projection(store, name, url, backup):
    def on_pole(longitude):
        attrs = {
            "grid_mapping_name": "rotated_latitude_longitude",
            "grid_north_pole_longitude": longitude,
        }
        return days().assign_coords(pole=((), 0, attrs))

    to_upwell(on_pole(-170.0), url)
    restore = backup()
    to_upwell(on_pole(80.0).drop_vars("v"), url, mode="w")
    assert "other labels" in restore(f"{name}/v")
    to_upwell(on_pole(-170.0).drop_vars("v"), url, mode="w")
    assert not restore(f"{name}/v")


def test_a_restored_rerun_still_counts_from_its_new_date(store, name, backup):
    run = new_run(store, f"{name}/run", 10)
    run.retain(steps=3)
    run.unpublish(0)
    run["time"].attrs["units"] = units = "hours since 2031-01-01"
    assert not backup()(f"{name}/run", f"{name}/copy")
    append(copy := store[f"{name}/copy"], 1)
    assert (copy["sst"][copy.latest(), 0], copy["time"].attrs["units"]) == (1, units)


@pytest.mark.parametrize(("place", "latest"), [("u", 0), ("old_u", 1)])
def test_a_run_waits_for_a_restored_variable_only_in_its_own_place(
    store, name, backup, place, latest
):
    run = store.create_group(name)
    run.create_array("time", 2, "int64", dims="time")[:] = range(2)
    for variable in "uv":
        run.create_array(variable, 2, "f4", dims="time")[0] = 0
    run.publish(0)
    restore = backup()
    store.delete(f"{name}/u")
    assert not restore(f"{name}/u", f"{name}/{place}")
    run["v"][1] = 1
    run["v"].publish(1)
    assert run.latest() == latest


def test_a_restored_run_restarts_from_before_a_window_that_was_lengthened(store, name, backup):
    run = store.create_group(name)
    run.create_array("time", 0, "int64", dims="time")
    run.create_array("u", 0, "f4", dims="time")
    for step in range(4):
        run.append({"time": step, "u": step})
    run.retain(steps=2)
    run.retain(steps=9)
    restore = backup()
    store.delete(name)
    assert not restore(name)
    store[name].unpublish(0)
    store[name].append({"time": 0, "u": 9})
    assert store[name]["u"][0] == 9


@pytest.mark.parametrize(("keeps", "rest"), [(True, 1), (False, np.nan)])
def test_a_restore_remembers_whether_withdrawn_cells_are_to_stay(store, name, backup, keeps, rest):
    run = store.create_group(name)
    run.create_array("u", (2, 2), "f4", dims=("time", "x"))[:] = 1
    run.unpublish(1, keep_cells=keeps)
    assert not backup()(name, f"{name}-back")
    store[f"{name}-back/u"][1, 0] = 2
    np.testing.assert_array_equal(store[f"{name}-back/u"][:], [[1, 1], [2, rest]])


@pytest.mark.parametrize("order", ["time", "x"])
def test_a_restore_remembers_which_steps_would_mix_two_runs(store, name, backup, order):
    run = store.create_group(name, steps="time")
    for array, own in {"u": "time", "v": order}.items():
        run.create_array(array, (2, 2), "f4", dims=("time", "x"), order=own)[:] = 1
    run.unpublish(1)
    run["u"][1] = 2
    assert not backup()(name, f"{name}-back")
    back = store[f"{name}-back"]
    with pytest.raises(ValueError, match="keep_cells"):
        back.publish(1)
    back["v"][1, 0] = 2
    back.publish(1)
    np.testing.assert_array_equal(back["v"][:], [[1, 1], [2, np.nan]])


def test_a_restored_field_that_ends_in_fill_is_still_static(store, name, backup, tmp_path):
    depth = store.create_array(f"{name}/depth", (1, 2), "f4", dims=("y", "x"), chunks=(1, 1))
    depth[:] = [[5, np.nan]]
    assert not backup()(name, f"{name}-back")
    upwell.mirror_files(store[f"{name}-back"], tmp_path / "copy")
    assert (tmp_path / "copy/depth/c/0/0").exists()


def test_a_restart_that_is_under_way_goes_on_in_the_copy(store, name, backup):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    for path, order in (("across", "x"), ("u", "time"), ("v", "time")):
        run.create_array(path, (0, 2), "f4", dims=("time", "x"), order=order)
    run.append({"time": [0, 1]} | dict.fromkeys(["across", "u", "v"], np.ones((2, 2))))
    run.unpublish(0)
    run["u"][0] = 2
    run["u"].publish(0)
    run.create_array("late", (2, 2), "f4", dims=("time", "x"))[:] = 5
    assert not backup()(name, f"{name}-copy")
    copy = store[f"{name}-copy"]
    for step in range(2):
        copy["u"][step] = copy["v"][step] = 2
        with pytest.raises(ValueError, match="across' has not been written"):
            copy.publish(step)
        copy["across"][step, 0] = 2
        copy.publish(step)
    data = xr.load_dataset(copy, published=True)
    np.testing.assert_array_equal(data.across, [[2, np.nan]] * 2)
    np.testing.assert_array_equal(data.late[:, 0], [5, np.nan])
    store.delete(f"{name}-copy")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its copy has a longer name")
def test_a_name_of_nearly_the_longest_length_is_restored(store, name, backup):
    path = "/".join([name, *["n" * 200] * 5])[:1020]
    store.create_array(path, 1, "i4")
    assert backup()(name, f"{name[:-1]}x") == ""

"""Second layouts give the array's own cells, and load less for them."""

import json
import subprocess
import time

import numpy as np
import pytest
import xarray as xr
from commands import run_command

import upwell

SERIES = {"time": 64, "y": 8, "x": 8}


def loaded_by(store, read):
    def loaded():
        return json.loads(run_command(store, "status", "--json").stdout)["totals"]["loaded_bytes"]

    store.flush()
    store.evict("disk")
    before = loaded()
    cells = read()
    return cells, loaded() - before


def catch_up(array):
    deadline = time.monotonic() + 60
    while any(layout.steps_behind for layout in array.layouts):
        assert time.monotonic() < deadline, array.layouts
        time.sleep(0.1)


@pytest.fixture
def maps(store, name):
    cells = np.random.default_rng(1).random((150, 90, 100), "f4")
    array = store.create_array(
        f"{name}/sst", cells.shape, "f4", chunks=(1, 90, 100), dims=("time", "y", "x")
    )
    array[...] = cells
    return array, cells


def test_a_series_loads_little_through_every_interface(store, name, maps):
    array, cells = maps
    array.add_layout(chunks=SERIES)
    assert array.layouts == [upwell.Layout(SERIES, built=True, steps_behind=0, trouble="")]
    assert not any("layout" in listed for listed in store.list(hidden=True))
    dataset = xr.open_dataset(store.url(name), engine="upwell")
    with array.snapshot() as snapshot:
        for read in (
            lambda: array[:, 7, 9],
            lambda: snapshot[:, 7, 9],
            lambda: array.vindex[:, [7, 80], [9, 90]][0],
            lambda: next(array.stream([np.s_[:, 7, 9], np.s_[:, 7, 10]])),
            lambda: dataset.sst[:, 7, 9].values,
        ):
            series, loaded = loaded_by(store, read)
            np.testing.assert_array_equal(series, cells[:, 7, 9])
            assert 0 < loaded < cells.nbytes / 30
    step, loaded = loaded_by(store, lambda: array[3])
    np.testing.assert_array_equal(step, cells[3])
    assert loaded < 10 * step.nbytes


def test_it_follows_writes_growth_drops_and_renames(store, name, maps):
    array, cells = maps
    array.add_layout(SERIES)
    before, old = array.snapshot(), cells.copy()
    array[5:140:9, 7] = cells[5:140:9, 7] = -1
    array[64:128] = cells[64:128] = np.nan  # The fill value.
    array.append(old[:30])
    array.resize(x=110)
    cells = np.pad(
        np.concatenate([cells, old[:30]]), [(0, 0), (0, 0), (0, 10)], constant_values=np.nan
    )
    array[100, 7, 105] = cells[100, 7, 105] = 3
    array.drop(time=slice(0, 3))
    store.rename(f"{name}/sst", f"{name}/moved")
    for _ in ("across the seam", "from the layout alone"):
        for key in (np.s_[3:, 7, 9], np.s_[4::3, 6:9, 95:108:2], np.s_[:2:-1, 7, 105]):
            np.testing.assert_array_equal(array[key], cells[key])
        np.testing.assert_array_equal(before[:, 7, 9], old[:, 7, 9])
        with pytest.raises(upwell.Dropped):
            array[:, 7, 9]
        catch_up(array)
    assert loaded_by(store, lambda: array[3:, 7, 9])[1] < cells.nbytes / 30
    array.remove_layout(array.layouts[0])
    assert array.layouts == []
    np.testing.assert_array_equal(array[3:, 7, 9], cells[3:, 7, 9])
    np.testing.assert_array_equal(before[:, 7, 9], old[:, 7, 9])
    before.__exit__()


def test_the_steps_may_lie_along_any_dimension(store, name):
    cells = np.random.default_rng(2).integers(100, size=(3, 70, 50, 40), dtype="i2")
    dims = ("member", "time", "y", "x")
    array = store.create_array(name, cells.shape, "i2", chunks=(1, 1, 50, 40), dims=dims)
    array[...] = cells
    array.add_layout({"time": 32, "y": 7, "x": -1})
    array[1, 40] = cells[1, 40] = 7
    np.testing.assert_array_equal(array[:, :, 3:9, 5], cells[:, :, 3:9, 5])


def test_chunks_for_maps_leave_the_time_coordinate_in_one_piece(store, name, url):
    dataset = xr.Dataset({"v": (("time", "x"), np.ones((20, 3)))}, {"time": np.arange(20)})
    upwell.to_upwell(dataset, url, chunks={"time": 1})
    assert store[name]["v"].chunks[0] == 1
    assert store[name]["time"].chunks[0] >= 20


def test_bad_layouts_are_refused(store, maps):
    array, _ = maps
    with pytest.raises(ValueError, match="no dimension 'depth'"):
        array.add_layout({"depth": 4})
    with pytest.raises(upwell.InvalidArgument, match="positive"):
        array.add_layout({"time": 0})
    with pytest.raises(upwell.InvalidArgument, match="already"):
        array.add_layout(array.chunks)
    with pytest.raises(upwell.LimitExceeded, match="MiB"):
        array.add_layout({"time": 10**6, "y": -1, "x": -1})
    with pytest.raises(upwell.NotFound, match="no such layout"):
        array.remove_layout(SERIES)
    with array.snapshot() as snapshot, pytest.raises(upwell.PermissionDenied):
        snapshot.add_layout(SERIES)
    for steps in (8, 9, 10, 11, 11):
        array.add_layout({"time": steps, "y": -1, "x": -1}, wait=False)
    with pytest.raises(upwell.LimitExceeded, match="remove one"):
        array.add_layout(SERIES)
    with pytest.raises(upwell.NotFound):
        store.delete(f"{array.name}/.layout-8x90x100")


def test_status_suggests_no_layout_for_sweeps_of_a_few_steps_at_a_time(store, maps):
    array, _ = maps
    for x in range(8):
        for step in range(0, array.shape[0], 2):
            array[step : step + 2, 0, x * x]
    assert array.name not in run_command(store, "status").stdout


def test_status_suggests_a_layout_that_the_command_adds(store, maps):
    array, _ = maps
    for x in range(8):
        array[:, 0, x * x]
    chunks = "time=512,y=16,x=16"
    advice = f"upwell layout add '{array.name}' --chunks='{chunks}'"
    assert advice in run_command(store, "status").stdout
    assert run_command(store, "layout", "add", array.name, "--chunks", chunks).returncode == 0
    assert advice not in run_command(store, "status").stdout
    (listed,) = json.loads(run_command(store, "layout", "ls", array.name, "--json").stdout)
    assert (listed["chunks"], listed["built"]) == ([512, 16, 16], True)
    assert "DIM=LENGTH" in run_command(store, "layout", "add", array.name, "--chunks", "4").stderr
    assert run_command(store, "layout", "remove", array.name, "--chunks", chunks).returncode == 0
    assert array.layouts == []


def test_a_shell_takes_the_names_in_an_advised_command_as_text(store, name, tmp_path):
    dims = ("time", "y", "x`touch by-dimension`")
    array = store.create_array(
        f"{name}/it's $(touch by-name)", (128, 256, 256), "f4", dims=dims, chunks=(1, 256, 256)
    )
    array[:, 0, 0] = 1
    array[:, 5, 5]
    nodes = json.loads(run_command(store, "status", "--json").stdout)["nodes"]
    advice = next(line for node in nodes for line in node["advice"] if name in line)
    arguments = advice.partition("upwell layout add")[2]
    echoed = subprocess.check_output(
        f"printf '%s|' {arguments}", shell=True, cwd=tmp_path, text=True
    )
    assert echoed == f"{array.name}|--chunks=time=512,y=16,{dims[2]}=16|"
    assert not list(tmp_path.iterdir())

"""An export leaves withdrawn steps out."""

import numpy as np
import pytest
import xarray as xr

import upwell

pytestmark = pytest.mark.filterwarnings("ignore:.*onsolidated metadata")


def append(run, *hours, value=None):
    for hour in hours:
        run.append({"time": hour, "sst": np.full(3, hour if value is None else value)})


def new_run(store, name, *hours):
    run = store.create_group(name)
    run.create_array("time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", (0, 3), "float32", dims=("time", "x"))
    append(run, *hours)
    return run


@pytest.fixture(params=["out.nc", "out.zarr"])
def exported(request, tmp_path):
    def export(source, **options):
        upwell.export_files(source, tmp_path / request.param, replace=True, **options)
        with xr.open_datatree(tmp_path / request.param, decode_times=False) as tree:
            return tree.load()

    return export


def steps(node):
    assert node["time"].values.tolist() == node["sst"][:, 0].values.tolist()
    return node["time"].values.tolist()


def test_at_the_end_and_in_the_middle(store, name, exported):
    run = new_run(store, name, 0, 1)
    append(run, 2, 3, 4, value=9999)
    run.unpublish(2)
    append(run, 2)
    assert steps(exported(run)) == steps(exported(run["sst"])) == [0, 1, 2]
    append(run, 7, 8)
    assert steps(exported(run)) == steps(exported(run["sst"])) == [0, 1, 2, 7, 8]
    assert steps(exported(run, select={"time": slice(2, 6)})) == [2, 7]
    assert steps(exported(run, select={"time": slice("2027-01-06T03", None)})) == [7, 8]
    run.drop(time=slice(3, 5))
    assert steps(exported(run)) == [0, 1, 2, 7, 8]


def test_each_member_loses_its_own(store, name, exported):
    new_run(store, f"{name}/a", 0, 1, 2).unpublish(1)
    new_run(store, f"{name}/b", 0, 1, 2)
    tree = exported(store[name])
    assert (steps(tree["a"]), steps(tree["b"])) == ([0], [0, 1, 2])


def test_groups_that_share_their_steps_lose_the_same(store, name, url, exported):
    cells = xr.Dataset({"sst": (("time", "x"), np.arange(3.0)[:, None])})
    groups = {"/": xr.Dataset(coords={"time": range(3)}), "/a": cells, "/b": cells}
    upwell.to_upwell(xr.DataTree.from_dict(groups), url)
    store[name]["a"].unpublish(2)
    tree = exported(store[name])
    assert steps(tree["a"]) == steps(tree["b"]) == steps(exported(store[name]["a"])) == [0, 1]


def test_a_step_that_only_a_late_variable_lacks_is_missing_there(store, name, url, exported):
    run = new_run(store, name, 0, 1)
    upwell.to_upwell(xr.load_dataset(url).rename(sst="kelvin") + 273, url, mode="a")
    run["kelvin"].unpublish(1)
    tree = exported(run)
    assert (steps(tree), tree["kelvin"][:, 0].fillna(-1).values.tolist()) == ([0, 1], [273, -1])


def test_a_selection_of_only_withdrawn_steps_is_refused(store, name, exported):
    (run := new_run(store, name, 0, 1, 2, 3)).unpublish(2)
    for span in (slice(2, 4), slice("2027-01-06T02", None)):
        with pytest.raises(ValueError, match="all withdrawn"):
            exported(run, select={"time": span})
    assert steps(exported(run, select={"time": slice(1, 4), "x": slice(0, 2)})) == [1]

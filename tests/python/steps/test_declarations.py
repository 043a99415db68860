"""How a group declares its steps, members and cycles, and what becomes of one that does not."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from plain_runs import add, new_run

import upwell

CELLS = np.arange(12.0).reshape(3, 4)


def along_step(parent, name, **declared):
    """Has three steps, none of them published, and a mask."""
    run = parent.create_group(name, **declared)
    run.create_array("sst", CELLS.shape, "f4", dims=("step", "x"))[:] = CELLS
    run.create_array("mask", (5, 4), "i1", dims=("y", "x"))[:] = 1
    return run


def fields(*steps, dim="step"):
    cells = {"sst": ((dim, "x"), np.outer(steps, np.ones(4))), "mask": (("y", "x"), CELLS)}
    return xr.Dataset(cells, {dim: list(steps)})


CALLS = {
    "publish": lambda group: group.publish(0),
    "unpublish": lambda group: group.unpublish(0),
    "retain": lambda group: group.retain(1),
    "latest": lambda group: group.latest(),
    "wait": lambda group: group.wait(0, timeout=30),
}
ALONG_TIME = {
    "append": lambda group: group.append({"m0/time": 24, "m0/sst": CELLS[0]}),
    "resize": lambda group: group.resize(time=9),
    "drop": lambda group: group.drop(time=0),
    "drop by date": lambda group: group.drop(time=slice(None, "2027-01-06")),
}


@pytest.mark.parametrize("call", CALLS | ALONG_TIME)
def test_an_ensemble_that_has_no_members_refuses_its_calls(store, name, call):
    member = new_run(store, f"{name}/m0")
    with pytest.raises(upwell.InvalidArgument, match="set_members"):
        (CALLS | ALONG_TIME)[call](store[name])
    assert (member.latest(), member["sst"].shape[0], member["sst"].dropped) == (3, 4, [])


@pytest.mark.parametrize("call", CALLS)
def test_a_group_without_time_refuses_its_calls_until_it_names_its_steps(store, name, call):
    run = along_step(store, name)
    run.publish(0, dim="step")
    assert run.steps is None
    with pytest.raises(upwell.InvalidArgument, match="steps="):
        CALLS[call](run)
    run.set_steps("step")
    CALLS[call](run)
    assert (run["mask"].latest(), run["mask"].retained_steps) == (None, None)


def test_declared_steps_come_before_time_and_dim_comes_before_both(store, name):
    run = along_step(store, name, steps="step")
    issued = run.create_array("issued", (2, 4), "f4", dims=("time", "x"))
    run.publish(2)
    run.publish(1, dim="time")
    assert (run.steps, run.latest(), run.latest(dim="time"), issued.latest()) == ("step", 2, 1, 1)
    assert run.append({"sst": CELLS[0]}) == range(3, 4)


def test_an_order_names_the_steps_only_while_there_is_no_time(store, name):
    run = store.create_group(name)
    run.create_array("sst", (4, 0), "f4", dims=("x", "step"), order="step")
    assert run.steps == "step"
    run.create_array("ice", (0, 4), "f4", dims=("time", "x"))
    assert run.steps == "time"


def test_two_orders_name_no_steps(store, name, url):
    upwell.to_upwell(fields(0, 1)[["mask"]], url, order="y")
    upwell.to_upwell(fields(0, 1)[["sst"]], url, mode="a", order="step")
    with pytest.raises(upwell.InvalidArgument, match="steps="):
        store[name].retain(1)


def test_members_are_those_that_fit_now_or_later(store, name):
    top = store.create_group(name)
    for member in ("m0", "control", "m0/nest", "lagged/m1", ".m2", "normals"):
        new_run(top, member, [0])
    assert top.members == []
    assert top.set_members("*m?", "control", "lagged/m[0-9]") == ["control", "lagged/m1", "m0"]
    new_run(top, "m3", [])
    assert (top.members[-1], top.latest()) == ("m3", None)
    assert (top.set_members("control"), top.latest()) == (["control"], 0)
    assert top.set_members() == []


def test_members_of_different_lengths_each_take_their_next_step(store, name):
    fast, slow = new_run(store, f"{name}/m0", [0, 6]), new_run(store, f"{name}/m1", [0])
    top = store[name]
    top.set_members("m*")
    with pytest.raises(ValueError, match="m1/"):
        top.append({"m0/time": 12, "m0/sst": CELLS[0]})
    top.append({"m0/time": 12, "m0/sst": CELLS[0], "m1/time": 6, "m1/sst": CELLS[1]})
    assert (fast.latest(), slow.latest(), top.latest()) == (2, 1, 1)
    top.resize(time={"m0/time": [18], "m1/time": [12]})
    assert [run["time"][:].tolist() for run in (fast, slow)] == [[0, 6, 12, 18], [0, 6, 12]]


def test_a_resize_leaves_a_member_that_is_ahead(store, name):
    arrays = [store.create_array(f"{name}/m{n}/v", n, "f4", dims="time") for n in (1, 5)]
    store[name].set_members("m*")
    store[name].resize(time=3)
    assert [array.shape for array in arrays] == [(3,), (5,)]
    with pytest.raises(ValueError):
        store[name].resize(time=2)


def test_an_ensemble_takes_the_steps_of_its_members(store, name):
    members = [along_step(store, f"{name}/m{number}", steps="step") for number in range(2)]
    store[name].set_members("m*")
    store[name].publish(1)
    assert (store[name].steps, [member.latest() for member in members]) == ("step", [1, 1])


BAD = {
    "empty steps": (ValueError, lambda top: top.create_group("new", steps="")),
    "a number of steps": (TypeError, lambda top: top.create_group("new", steps=41)),
    "no steps": (TypeError, lambda top: top.set_steps(None)),
    "a list of members": (TypeError, lambda top: top.set_members(["m*"])),
    "an empty pattern": (ValueError, lambda top: top.set_members("")),
    "a format that is no text": (TypeError, lambda top: top.set_cycles(7)),
    "an empty format": (ValueError, lambda top: top.set_cycles("")),
    "a format with no field": (ValueError, lambda top: top.set_cycles("run")),
    "a format with no year": (ValueError, lambda top: top.set_cycles("%m-%d")),
    "a format with a gap": (ValueError, lambda top: top.set_cycles("%Y-%d")),
    "an unknown field": (ValueError, lambda top: top.set_cycles("%Y-%b")),
    "cycles of no steps": (ValueError, lambda top: top.set_cycles("%Y", steps=0)),
    "cycles along a name": (TypeError, lambda top: top.set_cycles("%Y", steps="step")),
    "a number of members": (TypeError, lambda top: top.set_cycles("%Y", members=51)),
    "no count": (ValueError, lambda top: top.set_cycles("%Y", steps=1, members="m*")),
    "only a count": (ValueError, lambda top: top.set_cycles("%Y", count=3)),
    "no cycles kept": (ValueError, lambda top: top.retain_cycles(0)),
    "no cycle": (ValueError, lambda top: top.finish()),
}


@pytest.mark.parametrize("case", BAD)
def test_a_bad_declaration_changes_nothing(store, name, case):
    top, (error, call) = store.create_group(name), BAD[case]
    top.set_members("m*")
    top.set_cycles("run%n")
    before = top._listing().groups
    with pytest.raises(error):
        call(top)
    assert top._listing().groups == before


def test_a_handle_that_may_not_write_declares_nothing(store, name):
    store.create_group(name)
    with pytest.raises(upwell.PermissionDenied):
        store.open(name, read_only=True).set_members("m*")


def unlimited(data):
    data.encoding["unlimited_dims"] = {"step"}
    return data


@pytest.mark.parametrize(
    ("data", "options", "steps"),
    [
        (fields(0, 1), {}, None),
        (fields(0, 1), {"append_dim": "step"}, "step"),
        (fields(0, 1), {"order": "step"}, "step"),
        (unlimited(fields(0, 1)), {}, "step"),
        (fields(0, 1, dim="time"), {"order": "x"}, "time"),
    ],
)
@pytest.mark.parametrize("is_tree", [False, True])
def test_to_upwell_declares_the_steps_that_it_is_told_of(
    store, name, data, options, steps, is_tree
):
    given = xr.DataTree.from_dict({"a": data, "b/c": data}) if is_tree else data
    upwell.to_upwell(given, store.url(name), **options)
    for path in ("/a", "/b/c") if is_tree else ("",):
        assert (store[name + path].steps, dict(store[name + path].attrs)) == (steps, {})


@pytest.mark.parametrize("has_time", [False, True])
def test_a_later_append_declares_the_steps_of_a_group_that_has_none(store, name, url, has_time):
    beside = {"issued": ("time", [1.0])} if has_time else {}
    upwell.to_upwell(fields(0).assign(beside), url)
    upwell.to_upwell(fields(1), url, append_dim="step")
    assert store[name].steps == ("time" if has_time else "step")


def test_new_variables_are_ordered_by_the_declared_steps(store, name, url):
    run = store.create_group(name, steps="step")
    upwell.to_upwell(fields(0, 1).transpose("x", ...), url, mode="a")
    assert (run["sst"].order, run.latest()) == ("step", 1)


@pytest.mark.parametrize(
    ("endless", "options", "steps"),
    [
        ([], {}, None),
        (["step"], {}, "step"),
        (["step", "y"], {}, None),
        ([], {"dim": "step"}, "step"),
        ([], {"dim": "step", "append": True}, "step"),
    ],
)
def test_an_import_declares_the_steps_that_it_is_told_of(
    store, name, tmp_path, endless, options, steps
):
    fields(0, 1).transpose("x", ...).to_netcdf(tmp_path / "a.nc", unlimited_dims=endless)
    run = upwell.import_files(tmp_path / "a.nc", store, name, workers=1, **options)
    assert run.steps == steps
    assert steps is None or run["sst"].order == steps


@pytest.mark.parametrize("told_by", ["dim", "file"])
def test_a_file_that_is_appended_declares_the_steps(store, name, url, tmp_path, told_by):
    upwell.to_upwell(fields(0), url)
    fields(1).to_netcdf(tmp_path / "a.nc", unlimited_dims=["step"] * (told_by == "file"))
    dim = "step" if told_by == "dim" else None
    run = upwell.import_files(tmp_path / "a.nc", store, name, append=True, dim=dim, workers=1)
    assert (run.steps, run.latest()) == ("step", 1)


def file_with_groups(path, hour, has_coordinate=True):
    """`ice` uses the root's time. `own` defines one, and `dated` has a coordinate for it too."""
    with netCDF4.Dataset(path, "w") as file:
        for at in ("/", "ice", "own", "dated"):
            group = file.createGroup(at) if at != "/" else file
            if at != "ice":
                group.createDimension("time", None)
            if at == "dated" or (at == "/" and has_coordinate):
                group.createVariable("time", "i8", "time")[:] = [hour]
            group.createVariable("v", "f4", "time")[:] = [hour]
    return path


@pytest.mark.parametrize("has_coordinate", [False, True])
def test_a_file_says_which_of_its_groups_share_its_steps(store, name, tmp_path, has_coordinate):
    for hour in range(3):
        path = file_with_groups(tmp_path / f"{hour}.nc", hour, has_coordinate)
        run = upwell.import_files(path, store, name, append=True, workers=1)
    run.unpublish(1)
    latest = {at: run[at].latest() for at in ("v", "ice/v", "own/v", "dated/v")}
    assert latest == {"v": 0, "ice/v": 0, "own/v": 2, "dated/v": 2}


def test_a_store_whose_inner_group_has_another_length_is_imported(store, name, tmp_path):
    fields(0, 1, dim="time").to_zarr(tmp_path / "a.zarr", consolidated=False)
    normals = fields(0, 1, 2, dim="time").drop_vars("time")
    normals.to_zarr(tmp_path / "a.zarr", group="normals", consolidated=False)
    run = upwell.import_files(tmp_path / "a.zarr", store, name, workers=1)
    assert (run.latest(), run["normals"].latest()) == (1, 2)


@pytest.mark.parametrize("from_file", [False, True])
def test_an_append_need_not_hold_the_other_runs(store, name, url, tmp_path, from_file):
    upwell.to_upwell(fields(0, dim="time"), url)
    upwell.to_upwell(fields(9, dim="time"), f"{url}/initial")
    if from_file:
        fields(1, dim="time").to_netcdf(tmp_path / "a.nc")
        upwell.import_files(tmp_path / "a.nc", store, name, append=True, workers=1)
    else:
        upwell.to_upwell(fields(1, dim="time"), url, append_dim="time")
    assert (store[name].latest(), store[name]["initial"].sizes["time"]) == (1, 1)


def test_a_tree_is_appended_to_runs_that_are_no_members(store, name, url):
    for step in range(2):
        tree = xr.DataTree.from_dict({"a": fields(step), "b": fields(step + 10)})
        assert upwell.to_upwell(tree, url, append_dim="step") == range(step, step + 1)
    assert [store[name][at]["step"][:].tolist() for at in "ab"] == [[0, 1], [10, 11]]


@pytest.fixture
def cycles(store, name):
    """Has every kind of declaration."""
    top = store.create_group(name, {"title": "daily"})
    top.set_cycles("run%n", steps=1, members="m*", count=1)
    top.retain_cycles(3)
    upwell.to_upwell(fields(0), store.url(f"{name}/run1/m0"), append_dim="step")
    top["run1"].set_members("extra")
    top["run1"].retain(5)
    return top


def test_edits_of_attributes_and_new_variables_and_steps_keep_the_declarations(store, cycles):
    member = cycles["run1/m0"]
    for group in (cycles, cycles["run1"], member):
        group.attrs["history"] = "edited"
        group.attrs.clear()
        upwell.to_upwell(xr.Dataset({"area": 1.0}, attrs={"source": "a"}), group, mode="a")
        assert dict(group.attrs) == {"source": "a"}
    upwell.to_upwell(fields(1), member, append_dim="step")
    assert (cycles.cycles, cycles["run1"].members, member.steps) == (["run1"], ["m0"], "step")
    assert (cycles["run1"].finished, member["sst"].retained_steps) == (True, 5)


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_declarations_are_no_attributes(cycles, tmp_path, suffix):
    upwell.export_files(cycles, target := tmp_path / f"all{suffix}")
    options = {"engine": "zarr", "consolidated": False} if suffix == ".zarr" else {}
    for groups in (xr.open_groups(cycles), xr.open_groups(target, **options)):
        attrs = {path: own.attrs for path, own in groups.items()}
        assert attrs == {"/": {"title": "daily"}, "/run1": {}, "/run1/m0": {}}


def test_an_export_keeps_the_steps_as_the_unlimited_dimension(store, name, tmp_path):
    upwell.export_files(along_step(store, f"{name}/a", steps="step"), tmp_path / "a.nc")
    with netCDF4.Dataset(tmp_path / "a.nc") as file:
        assert [dim for dim, own in file.dimensions.items() if own.isunlimited()] == ["step"]
    assert upwell.import_files(tmp_path / "a.nc", store, f"{name}/b", workers=1).steps == "step"


def test_published_steps_of_an_undeclared_group_are_refused_or_go_by_its_arrays(store, name):
    run = along_step(store, f"{name}/run")
    for open_it in (
        lambda: xr.open_dataset(run, published=True),
        lambda: xr.open_groups(store[name], published=True),
    ):
        with pytest.raises(upwell.InvalidArgument, match="set_steps"):
            open_it()
    run.delete("mask")
    run.publish(0, dim="step")
    assert xr.open_dataset(run, published=True).sst.values.tolist() == CELLS[:1].tolist()


def test_a_dataset_with_no_steps_shows_whole(store, url):
    upwell.to_upwell(fields(0, 1), url)
    xr.testing.assert_identical(xr.load_dataset(url, published=True), fields(0, 1))


def test_each_run_of_a_tree_shows_its_own_steps(store, name, tmp_path):
    run = new_run(store, name)
    new_run(run, "inputs").unpublish(1)
    run.create_array("grid/mask", (5, 4), "i1", dims=("y", "x"))
    along = along_step(run, "spectra", steps="step")
    for step in range(3):
        along.publish(step)
    along.unpublish(2)
    add(run, 24)
    upwell.export_files(run, tmp_path / "all.nc")
    for groups in (xr.open_groups(run, published=True), xr.open_groups(tmp_path / "all.nc")):
        lengths = [groups[at].sst.shape[0] for at in ("/", "/inputs", "/spectra")]
        assert (lengths, groups["/grid"].mask.shape) == ([5, 1, 2], (5, 4))


def test_an_attached_cycle_declares_its_steps_and_may_be_attached_again(tmp_path):
    def attach(step, **options):
        fields(step).to_netcdf(path := tmp_path / f"{step}.nc", unlimited_dims=["step"])
        return upwell.attach_files(path, cluster, "cycles/run1", workers=1, **options)

    with upwell.local_cluster(nodes=2, memory="128MiB", sources=[tmp_path]) as cluster:
        cluster.create_group("cycles").set_cycles("run%n", steps=2)
        run = attach(0)
        assert (run.steps, run.finished) == ("step", False)
        assert attach(1, append=True).finished
        assert not attach(2, replace=True).finished

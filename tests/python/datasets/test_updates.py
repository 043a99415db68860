"""An update is compared with all that it shares with the dataset, and relabels no other cells."""

import numpy as np
import pytest
import xarray as xr
from xarray.testing import assert_equal, assert_identical

import upwell
from upwell import to_upwell


def field(*times):
    cells = 10.0 * np.array(times)[:, None] + np.arange(3)
    coords = {
        "time": ("time", np.array(times, float), {"units": "s"}),
        "x": ("x", [1.0, 2.0, 3.0], {"bounds": "edges"}),
        "name": ("x", ["a", "b", "c"]),
        "height": 2.0,
    }
    variables = {
        "v": (("time", "x"), cells, {"grid_mapping": "crs"}),
        "w": (("time", "x"), -cells),
        "edges": (("x", "side"), [[0.5, 1.5], [1.5, 2.5], [2.5, 3.5]]),
        "crs": 1,
    }
    return xr.Dataset(variables, coords)


OVERWRITES = {
    "r+": {"mode": "r+"},
    "a": {"mode": "a"},
    "auto": {"region": "auto"},
    "region": {"region": {"time": slice(0, 2)}},
    "blocks": {"region": {"time": slice(0, 2), "x": slice(0, 3)}, "atomic": False},
}
APPENDS = {"append": {"append_dim": "time"}, "a-": {"append_dim": "time", "mode": "a-"}}
SLIPS = {
    "flipped": lambda d: d.isel(x=slice(None, None, -1)),
    "flipped without its index": lambda d: d.isel(x=[2, 1, 0]).drop_vars(["x", "edges"]),
    "short": lambda d: d.isel(x=[0, 1]).drop_vars(["x", "edges", "name"]),
    "scalar": lambda d: d.assign_coords(height=10.0),
    "scalar as a variable": lambda d: d.reset_coords("height").assign(height=10.0),
    "bounds": lambda d: d.assign(edges=d.edges + 1),
    "grid mapping": lambda d: d.assign(crs=2),
}


@pytest.mark.parametrize("mode", OVERWRITES | APPENDS)
def test_every_mode_refuses_other_labels_or_shapes(url, mode):
    to_upwell(field(0, 1), url)
    for slip in SLIPS.values():
        bad = slip(field(2, 3) if mode in APPENDS else field(0, 1).drop_vars("w"))
        with pytest.raises(ValueError, match=r"differs|length|in a row"):
            to_upwell(bad, url, **(OVERWRITES | APPENDS)[mode])
    assert_identical(xr.load_dataset(url), field(0, 1))


@pytest.mark.parametrize("mode", ["r+", "a"])
def test_data_that_is_too_short_lands_nowhere(url, mode):
    to_upwell(field(0, 1).drop_vars("time"), url)
    with pytest.raises(ValueError, match="'time' has the length 1"):
        to_upwell(field(1).drop_vars("time"), url, mode=mode)


@pytest.mark.parametrize("mode", ["r+", "a"])
def test_a_label_is_replaced_only_with_all_that_it_labels(url, mode):
    to_upwell(field(0, 1), url)
    renamed = field(0, 1).assign_coords(name=("x", ["c", "d", "e"]), height=10.0)
    with pytest.raises(ValueError, match="labels other cells"):
        to_upwell(renamed.isel(time=[0]), url, region={"time": slice(0, 1), "x": slice(0, 3)})
    to_upwell(renamed, url, mode=mode)
    assert_identical(xr.load_dataset(url), renamed)


def test_a_new_coordinate_does_not_spread_to_other_variables(url):
    plain = field(0, 1)[["v"]].drop_vars(["height", "name", "x"])
    to_upwell(plain, url)
    new = plain.rename(v="u")
    for coords in ({"height": 10.0}, {"x": [3, 2, 1]}, {"name": ("x", ["a", "b", "c"])}):
        with pytest.raises(ValueError, match="would also label"):
            to_upwell(new.assign_coords(coords), url, mode="a")
    with pytest.raises(ValueError, match="a dimension of the stored"):
        to_upwell(xr.Dataset(coords={"x": 1}), url, mode="a")
    to_upwell(new.assign_coords(month=("time", [1, 1])), url, mode="a")
    to_upwell(xr.Dataset(coords={"height": 2.0}), url, mode="a")
    assert set(xr.load_dataset(url).v.coords) == {"time", "month", "height"}


def nested(*times):
    whole = field(*times)
    above = whole[["edges", "time", "name", "height"]]
    return xr.DataTree.from_dict({"/": above, "/sea": whole[["v"]].reset_coords(drop=True)})


@pytest.mark.parametrize("mode", OVERWRITES)
def test_inherited_labels_are_compared(store, name, url, mode):
    to_upwell(nested(0, 1), url)
    good = field(0, 1)[["v"]] + 0.5
    for target in [f"{url}/sea", f"{url}/sea/v"][: 1 if mode == "a" else 2]:
        for bad in (good.isel(x=[2, 1, 0]), good.assign_coords(time=[5, 6]), good.isel(x=[0, 2])):
            with pytest.raises(ValueError, match=r"differs|length|in a row"):
                to_upwell(bad, target, **OVERWRITES[mode])
        to_upwell(good, target, **OVERWRITES[mode])
    assert (xr.open_datatree(url)["sea/v"].values == good.v.values).all()
    assert "time" not in store[name]["sea"]


def test_a_group_gets_no_label_that_hides_the_one_its_variables_inherit(url):
    to_upwell(nested(0, 1), url)
    wind = field(0, 1)[["v"]].rename(v="u").assign_coords(height=10.0)
    with pytest.raises(ValueError, match="'height' differs"):
        to_upwell(wind, f"{url}/sea", mode="a")


def test_a_group_with_its_own_copy_of_the_labels_is_compared_and_grows(store, name, url):
    to_upwell(field(0, 1)[["v"]], url)
    to_upwell(field(0, 1)[["w"]], f"{url}/inner")
    later = xr.DataTree.from_dict({"/": field(2)[["v"]], "/inner": field(2)[["w"]]})
    to_upwell(later, url, append_dim="time")
    assert_equal(xr.load_dataset(f"{url}/inner"), field(0, 1, 2)[["w"]])
    store[name]["inner/x"][:] = [3, 2, 1]
    with pytest.raises(ValueError, match="'inner/x' differs"):
        to_upwell(later, url, region={"time": "auto"})


def test_a_frame_gets_its_labels_from_any_of_its_variables(url):
    whole = field(0, 1)[["v", "w"]].assign_coords(cell=("x", [7, 8, 9]), lat=("x", [1.0, 2, 3]))
    lazy = {name: whole[name].variable.chunk() for name in ("v", "w", "cell", "lat")}
    to_upwell(whole.assign(lazy).set_coords(["cell", "lat"]), url, compute=False)
    for name in ("v", "w"):
        for part in ([0], [1, 2]):
            to_upwell(whole[[name]].isel(x=part), url, region="auto")
    assert_identical(xr.load_dataset(url), whole)


def test_a_delayed_write_does_not_land_under_the_labels_of_a_restart(store, name, url):
    to_upwell(field(0, 2), url)
    pending = to_upwell(field(2).chunk(), url, region="auto", compute=False)
    store[name].unpublish(1)
    to_upwell(field(1), url, append_dim="time")
    with pytest.raises(ValueError, match="changed meanwhile"):
        pending.compute()
    assert_identical(xr.load_dataset(url), field(0, 1))


def restart_earlier(run):
    run.unpublish(1)
    to_upwell(field(1), run, append_dim="time")


RELABELLINGS = {
    "restart": restart_earlier,
    "time": lambda run: run["time"].__setitem__(1, 1.5),
    "index": lambda run: run["x"].__setitem__(0, 0.0),
    "text": lambda run: run["name"].__setitem__(0, "z"),
    "scalar": lambda run: run["height"].__setitem__(..., 10.0),
}


def blocks_for_later(url, way):
    """Each makes `u` or `v` a hundred."""
    data = field(0, 2)
    lazy = xr.full_like(data.v, 100).chunk(time=1)
    if way == "frame":
        return to_upwell(data.assign(u=lazy), url, compute=False)
    to_upwell(data, url)
    if way == "added":
        return to_upwell(data[["crs"]].assign(u=lazy), url, mode="a", compute=False)
    return to_upwell(lazy, url, region={"time": slice(0, 2)}, atomic=False, compute=False)


@pytest.mark.parametrize("way", ["frame", "added", "region"])
@pytest.mark.parametrize("change", RELABELLINGS)
def test_a_block_commits_only_under_the_labels_that_it_came_with(store, name, url, way, change):
    pending = blocks_for_later(url, way)
    if way == "frame" and change == "restart":
        store[name].unpublish(1)
        store[name].resize(time={"time": [1.0]})
    else:
        RELABELLINGS[change](store[name])
    with pytest.raises(ValueError, match="changed meanwhile"):
        pending.compute()
    assert not (xr.load_dataset(url)["v" if way == "region" else "u"] == 100).any()


@pytest.mark.parametrize("way", ["added", "region"])
def test_blocks_outlast_appends_and_the_same_labels(store, name, url, way):
    pending = blocks_for_later(url, way)
    to_upwell(field(3), url, append_dim="time")
    store[name]["x"][:] = [1, 2, 3]
    pending.compute()
    assert (store[name]["v" if way == "region" else "u"][:2] == 100).all()


def test_blocks_stop_when_a_label_changes_between_them(store, name, url):
    def relabel(block, block_id):
        if block_id[0] == 1:
            store[name]["time"][1] = 1.5
        return block

    to_upwell(field(0, 2), url)
    new = xr.full_like(field(0, 2).v, 100).chunk(time=1)
    new.data = new.data.map_blocks(relabel, meta=new.data._meta)
    with pytest.raises(ValueError, match="changed meanwhile"):
        to_upwell(new, url, region={"time": slice(0, 2)}, atomic=False)
    assert store[name]["v"][1].tolist() == [20, 21, 22]


def test_a_variable_is_not_added_under_labels_that_changed_meanwhile(store, name, url):
    def restart(block):
        store[name].unpublish(1)
        to_upwell(field(1), url, append_dim="time")
        return block

    to_upwell(field(0, 2), url)
    new = field(0, 2)[["v"]].rename(v="u").chunk()
    new.u.data = new.u.data.map_blocks(restart, meta=new.u.data._meta)
    with pytest.raises(ValueError, match="changed meanwhile"):
        to_upwell(new, url, mode="a")
    assert_identical(xr.load_dataset(url), field(0, 1))


def saved(dataset, path):
    dataset = dataset.assign_coords(time=dataset.time.assign_attrs(units="days since 2030-01-01"))
    dataset.to_netcdf(path)
    return [path]


@pytest.mark.parametrize("slip", ["flipped", "flipped without its index", "short", "bounds"])
def test_an_import_refuses_other_labels_too(store, name, tmp_path, slip):
    upwell.import_files(saved(field(0, 1), tmp_path / "a.nc"), store, name)
    with pytest.raises(ValueError, match=r"differs|length|shape"):
        upwell.import_files(
            saved(SLIPS[slip](field(2)), tmp_path / "b.nc"), store, name, append=True
        )
    assert store[name].sizes["time"] == 2


def test_an_import_compares_the_labels_that_a_group_inherits(store, name, url, tmp_path):
    to_upwell(field(0)[["x", "name", "height"]], url)
    files = saved(field(0, 1)[["v"]], tmp_path / "a.nc")
    upwell.import_files(files, store, f"{name}/sea", skip=["x", "name", "height"])
    for slip in ("flipped", "scalar"):
        files = saved(SLIPS[slip](field(2)[["v"]]), tmp_path / "b.nc")
        with pytest.raises(ValueError, match=r"differs between .*b\.nc"):
            upwell.import_files(files, store, f"{name}/sea", append=True)
    files = saved(field(2)[["v"]], tmp_path / "c.nc")
    upwell.import_files(files, store, f"{name}/sea", append=True)
    assert (store[name]["sea/v"][...] == field(0, 1, 2).v.values).all()


def test_files_of_different_variables_agree_on_a_scalar_label(store, name, tmp_path):
    upwell.import_files(saved(field(0, 1), tmp_path / "a.nc"), store, name)
    high = field(2)[["w"]].assign_coords(height=10.0)
    files = saved(field(2)[["v"]], tmp_path / "v.nc") + saved(high, tmp_path / "w.nc")
    with pytest.raises(ValueError, match="differ in 'height'"):
        upwell.import_files(files, store, name, append=True)


def test_a_variable_joins_a_model_that_goes_on_meanwhile(store, name, url):
    def go_on(block):
        to_upwell(field(2), url, append_dim="time")
        return block

    to_upwell(field(0, 1), url)
    new = field(0, 1)[["v"]].rename(v="u").chunk()
    new.u.data = new.u.data.map_blocks(go_on, meta=new.u.data._meta)
    to_upwell(new, url, mode="a")
    assert xr.load_dataset(url).u[:, 0].fillna(-1).values.tolist() == [0, 10, -1]
    assert (store[name]["u"].latest(), store[name].latest()) == (1, 2)


def test_a_variable_does_not_publish_what_its_group_has_withdrawn(store, name, url):
    to_upwell(field(0, 1, 2), url)
    store[name].unpublish(1)
    to_upwell(field(0, 1, 2)[["v"]].rename(v="u"), url, mode="a")
    assert store[name]["u"].latest() == 0
    to_upwell(field(1), url, append_dim="time")
    assert np.isnan(store[name]["u"][1]).all()


def test_a_rename_does_not_move_cells_under_other_labels(store, name, url):
    to_upwell(field(0, 1), f"{url}/from")
    for number, other in enumerate([field(5, 6), SLIPS["flipped"](field(0, 1))]):
        to_upwell(other.drop_vars("v"), f"{url}/{number}")
        with pytest.raises(ValueError, match="other labels"):
            store[name].rename("from/v", f"{number}/v")
    to_upwell(field(0, 1).drop_vars("v"), f"{url}/same")
    store.rename(f"{name}/from/v", f"{name}/same/v")
    assert_equal(xr.load_dataset(f"{url}/same"), field(0, 1))
    store[name].create_array("new/u", 2, "f4", dims="time")
    store[name].rename("new/u", "same/u")


def test_a_group_compares_the_labels_that_its_values_bring(store, name, url):
    to_upwell(field(0, 1), url)
    step = field(2).isel(time=0)
    with pytest.raises(ValueError, match="'x' differs"):
        store[name].append({"time": 2, "v": step.v, "w": step.w[::-1]})
    store[name].append({"time": 2, "v": step.v, "w": step.w})
    assert_identical(xr.load_dataset(url), field(0, 1, 2))


@pytest.mark.parametrize("in_transaction", [False, True])
def test_assigned_values_go_only_under_their_own_labels(store, name, url, in_transaction):
    to_upwell(field(1, 2, 3), url)
    array, new = store[name]["v"], field(1, 2, 3).v + 100

    def assign(key, value):
        if in_transaction:
            with store.transaction() as change:
                change.write(array, key, value)
        else:
            array[key] = value

    flipped = new.isel(x=slice(None, None, -1))
    for key, value in [(..., flipped), (0, flipped[0]), (np.s_[:2], new[1:]), ([2, 0], new[::2])]:
        with pytest.raises(ValueError, match="ignore the labels"):
            assign(key, value)
    assert_equal(xr.load_dataset(url).v, field(1, 2, 3).v)
    assign(np.s_[..., ::-1], flipped)
    assert_equal(xr.load_dataset(url).v, new)
    assign(np.s_[:2], new[1:].values)
    assert array[:, 0].tolist() == [120, 130, 130]

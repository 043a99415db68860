"""A run has its dimension of steps from when it is made, and every reader shows the same steps."""

import operator
from random import Random

import numpy as np
import pytest
import xarray as xr
from serving.test_public import _running, get, server, shown, site, store  # noqa: F401

import upwell
from upwell._native import RangeSet

# ruff: noqa: F811

DATES = {"units": "days since 2027-01-01"}


def make_by_hand(store, name, dim, length, attrs):
    store.create_array(f"{name}/{dim}", length, "f8", dims=dim, attrs=attrs)
    store.create_array(f"{name}/mask", (3, 4), "i1", dims=("y", "x"))[:] = 1
    store.create_array(f"{name}/v", (length, 4), "f4", dims=(dim, "x"))


@pytest.mark.parametrize("way", ["by hand", "dataset", "added", "file"])
@pytest.mark.parametrize(
    ("dim", "length", "attrs", "has_steps"),
    [("n", 0, {}, True), ("ocean_time", 2, {}, True), ("n", 2, DATES, True), ("n", 2, {}, False)],
)
def test_every_way_in_declares_the_same(store, name, tmp_path, way, dim, length, attrs, has_steps):
    cells = {"v": ((dim, "x"), np.ones((length, 4))), "mask": (("y", "x"), np.ones((3, 4)))}
    data = xr.Dataset(cells, {dim: (dim, np.arange(float(length)), attrs)})
    if way == "by hand":
        make_by_hand(store, first := f"{name}/first", dim, length, attrs)
    elif way == "file":
        data.to_zarr(tmp_path / "a.zarr", consolidated=False)
        upwell.import_files(tmp_path / "a.zarr", store, first := f"{name}/first", workers=1)
    elif way == "added":
        upwell.to_upwell(data, store.create_group(first := f"{name}/first"), mode="a")
    else:
        upwell.to_upwell(data, store.url(first := f"{name}/first"))
    store.rename(first, f"{name}/run")
    run = store[f"{name}/run"]
    assert (run.steps, dict(run.attrs)) == (dim if has_steps else None, {})
    if has_steps:
        run.append({dim: 7, "v": np.full(4, 7)})
        assert run.latest() == length
        assert xr.load_dataset(run, published=True).v[-1].values.tolist() == [7] * 4
        run.unpublish(length)
        assert 7 not in xr.load_dataset(run, published=True).v


def test_arrays_that_disagree_declare_nothing(store, name):
    run = store.create_group(name)
    run.create_array("depth", 0, "f4", dims="station")
    assert run.steps == "station"
    run.create_array("zeta", (0, 4), "f4", dims=("ocean_time", "x"))
    assert run.steps is None
    with pytest.raises(upwell.InvalidArgument, match="set_steps"):
        run.retain(1)


@pytest.mark.parametrize("how", ["time", "order", "set_steps", "members"])
def test_what_a_program_says_comes_before_what_it_has_made(store, name, how):
    run = store.create_group(name)
    run.create_array("depth", 0, "f4", dims="station")
    dim, path = "time" if how in ("time", "members") else "n", "m0/v" if how == "members" else "v"
    run.create_array(path, 2, "f4", dims=dim, order=dim if how == "order" else None)
    if how == "set_steps":
        run.set_steps(dim)
    elif how == "members":
        run.set_members("m*")
    assert run.steps == dim


def test_nothing_is_freed_along_steps_that_nobody_has_named(store, name):
    store.create_group(name).set_cycles("run%n", steps=2)
    make_by_hand(store, f"{name}/run1", "n", 0, {})
    (run := store[f"{name}/run1"]).append({"n": [0, 1], "v": np.ones((2, 4))})
    with pytest.raises(upwell.InvalidArgument, match="set_steps"):
        run.retain(1)
    assert (run.latest(), run.finished, run["v"].dropped) == (1, False, [])
    run.set_steps("n")
    assert run.finished


@pytest.mark.parametrize("length", [0, 2])
def test_no_reader_shows_an_unfinished_step_along_a_dimension_of_any_name(
    store, get, shown, tmp_path, length
):
    zeta = store.create_array(f"{shown}/in/zeta", (length, 4), "f4", dims=("n", "x"), chunks=(1, 4))
    zeta.resize(n=2)
    zeta[0, :2] = 7
    assert not get(f"/zarr/{shown}/in/zeta/c/0/0").ok
    with pytest.raises(upwell.InvalidArgument, match="set_steps"):
        xr.open_dataset(store[f"{shown}/in"], published=True)
    with pytest.raises(upwell.InvalidArgument, match="set_steps"):
        upwell.mirror_files(store[shown], tmp_path / "copy")


def test_a_static_field_is_never_shown_as_empty(store, name):
    store.create_array(f"{name}/grid/depth", (3, 2), "f4", dims=("y", "x"))[:] = 5
    with pytest.raises(upwell.InvalidArgument, match="depth"):
        xr.open_groups(store[name], published=True)
    store.create_array(f"{name}/sst", 0, "f4", dims="time")
    assert xr.open_groups(store[name], published=True)["/grid"].depth.sum() == 30


def test_sets_of_steps_behave_as_sets():
    random = Random(1)

    def draw():
        runs, plain = RangeSet(), set()
        for start in random.choices(range(20), k=random.randrange(4)):
            stop = start + random.randrange(-1, 6)
            runs, plain = runs | RangeSet(start, stop), plain | {*range(start, stop)}
        return runs, plain

    for _ in range(300):
        (a, plain_a), (b, plain_b) = draw(), draw()
        assert (a == b) == (plain_a == plain_b)
        for combine in (operator.and_, operator.or_, operator.sub):
            found, wanted = combine(a, b), sorted(combine(plain_a, plain_b))
            assert [*found] == [n for n in range(-1, 30) if n in found] == wanted
            assert (len(found), found.stop) == (len(wanted), max(wanted, default=-1) + 1)

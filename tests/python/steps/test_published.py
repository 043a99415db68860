"""Windows, waits, cycles and readers agree on what a group has published."""

import numpy as np
import pytest
import xarray as xr
from plain_runs import add, hours_shown, new_run

import upwell


@pytest.fixture
def ensemble(store, name):
    group = store.create_group(name)
    for member in ("slow", "fast"):
        new_run(group, member, [0, 6])
    group.set_members("*")
    return group


@pytest.mark.parametrize("steps", [None, 20])
@pytest.mark.parametrize("own", ["slow", "slow/sst"])
def test_a_window_awaits_a_member_that_has_another(ensemble, own, steps):
    ensemble.retain(2)
    ensemble[own].retain(steps)
    add(ensemble["fast"], *range(12, 60, 6))
    assert (ensemble.latest(), ensemble["fast/sst"].dropped) == (1, [])
    add(ensemble["slow"], 12, 18, 24)
    assert (ensemble["fast/sst"].dropped, ensemble["slow/sst"].dropped) == ([range(3)], [])


def test_a_member_that_is_reverted_to_before_the_window_has_it(ensemble):
    ensemble["slow/sst"][0] = -1
    ensemble.retain(2)
    ensemble.revert("slow", ensemble.history("slow")[-1])
    add(ensemble["fast"], *range(12, 60, 6))
    add(ensemble["slow"], 12)
    assert ensemble["fast/sst"].dropped == ensemble["slow/sst"].dropped == [range(1)]


@pytest.mark.parametrize("has", ["nothing", "a mask", "times", "published labels"])
def test_a_member_without_variables_has_published_nothing(store, ensemble, has):
    labels = xr.Dataset(coords={"time": np.arange(9), "lead": ("time", np.arange(9))})
    if has == "published labels":
        upwell.to_upwell(labels, store.url(f"{ensemble.name}/queued"))
    elif has == "nothing":
        ensemble.create_group("queued")
    else:
        last, dim = ("time", "time") if has == "times" else ("mask", "x")
        ensemble.create_array(f"queued/{last}", 0, "i8", dims=dim)
    ensemble.retain(1)
    assert (ensemble.latest(), ensemble["fast/sst"].dropped) == (None, [])
    with pytest.raises(upwell.TimedOut, match="queued"):
        ensemble.wait(0, timeout=0)
    ensemble.set_members("fast", "slow")
    assert (ensemble.latest(), ensemble["fast/sst"].dropped) == (1, [range(1)])


def test_a_cycle_awaits_a_nest_without_variables(store, name):
    store.create_group(name).set_cycles("run%n", steps=2)
    cycle = new_run(store, f"{name}/run1", ())
    cycle.create_group("nest")
    cycle.set_members("nest")
    add(cycle, 0, 6)
    assert not cycle.finished
    cycle.delete("nest")
    new_run(cycle, "nest", [0, 6])
    assert cycle.finished


def test_a_run_and_its_finer_nest_each_show_their_own_steps(store, name):
    run = new_run(store, name, [0, 6, 12])
    nest = new_run(run, "nest", range(13))
    run.set_members("nest")
    assert xr.open_groups(run, published=True)["/nest"].sizes["time"] == 13
    nest.retain(4)
    assert hours_shown(run) == [0, 6, 12]
    with pytest.raises(ValueError, match="aligned"):
        xr.open_datatree(run, published=True)


def test_a_tree_lines_up_a_nest_with_the_same_times(store, name):
    run = new_run(store, name, [0, 6, 12, 18])
    new_run(run, "nest", [0, 6, 12]).retain(2)
    run.set_members("nest")
    tree = xr.open_datatree(run, published=True)
    assert tree["sst"].values[:, 0].tolist() == tree["nest/sst"].values[:, 0].tolist() == [6, 12]


def test_a_view_shows_the_own_variable_of_a_cycle_with_a_count(store, name):
    forecast = store.create_group(name)
    forecast.set_cycles("%Y-%m-%d", steps=2, members="m*", count=1)
    for path in ("2027-01-06", "2027-01-06/m0"):
        new_run(forecast, path, ())
    forecast.rename("2027-01-06/sst", "2027-01-06/mean")
    cells = np.ones((2, forecast["2027-01-06/mean"].shape[1]))
    times = [0, 6]
    forecast["2027-01-06"].append({"time": times, "mean": cells, "m0/time": times, "m0/sst": cells})
    assert xr.open_dataset(forecast, view="best")["mean"].values.tolist() == cells.tolist()


@pytest.mark.parametrize("at_once", [False, True])
def test_a_restart_from_before_the_window_stores_all_times_that_have_not_expired(
    store, name, at_once
):
    run = new_run(store, name, range(0, 240, 6))
    run.retain(6)
    run.unpublish(4)
    hours = range(33, 280, 24)
    for some in [hours] if at_once else zip(hours):
        add(run, *some)
    assert hours_shown(run) == [153, 177, 201, 225, 249, 273]
    assert at_once or (np.diff(run["time"][: run.latest() + 1]) > 0).all()

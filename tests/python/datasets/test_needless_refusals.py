"""Harmless requests pass the guards, and the harmful ones that look much like them do not."""

import contextlib

import numpy as np
import pytest
import xarray as xr
from writers.test_parts_and_labels import HOW, commit_parts

import upwell


def refused_unless(agree):
    return contextlib.nullcontext() if agree else pytest.raises(ValueError, match="label")


TENTHS = np.arange(1, 5) / 10
ROUGH = np.float32(TENTHS)
GIVEN = pytest.mark.parametrize(
    ("given", "agree"), [(ROUGH, True), (ROUGH[::-1], False), (np.float64(ROUGH), False)]
)


@GIVEN
def test_a_ticket_agrees_with_later_labels_of_a_wider_type(store, name, given, agree):
    run = store.create_group(name)
    x, sst = (run.create_array(last, 4, "f8", dims="x") for last in ("x", "sst"))
    with store.prepare() as part:
        part.write(sst, ..., xr.DataArray(np.ones(4), {"x": given}))
    x[:] = TENTHS
    with refused_unless(agree):
        store.commit([part.ticket])
    assert (sst[:] == 1).all() == agree


@pytest.mark.xfail(strict=True, raises=upwell.InvalidArgument, reason="digests have no tolerance")
@pytest.mark.parametrize(
    ("given", "stored", "attrs"),
    [
        ([-0.0, 1], np.float64([0, 1]), {}),
        (
            np.array(["2027-01-01T00", "2027-01-01T01"], "M8[ns]"),
            np.float32([0, 1 / 24]),
            {"units": "days since 2027-01-01"},
        ),
    ],
)
def test_a_ticket_agrees_with_later_labels_of_other_bits(store, name, given, stored, attrs):
    run = store.create_group(name)
    x = run.create_array("x", 2, stored.dtype, dims="x", attrs=attrs)
    sst = run.create_array("sst", 2, "f8", dims="x")
    with store.prepare() as part:
        part.write(sst, ..., xr.DataArray(np.ones(2), {"x": given}))
    x[:] = stored
    store.commit([part.ticket])
    assert (sst[:] == 1).all()


@HOW
@GIVEN
def test_a_part_agrees_with_anothers_labels_of_a_wider_type(store, name, how, given, agree):
    run = store.create_group(name)
    x, sst = (run.create_array(last, 4, "f8", dims="x") for last in ("x", "sst"))
    values = xr.DataArray(np.ones(4), {"x": given})
    with refused_unless(agree):
        commit_parts(store, name, how, [(sst, ..., values)], [(x, ..., TENTHS)])
    assert (sst[:] == 1).all() == agree


@HOW
@pytest.mark.parametrize("agree", [False, True])
def test_first_labels_of_another_name_are_compared_between_parts(store, name, how, agree):
    run, ids = store.create_group(name), np.array([7, 8, 9])
    station, level = (run.create_array(last, 3, "i8", dims="n") for last in ("station", "level"))
    coords = {"station": ("n", ids if agree else ids[::-1])}
    values = xr.DataArray([1, 2, 3], coords, "n").set_xindex("station")
    with refused_unless(agree):
        commit_parts(store, name, how, [(station, ..., ids)], [(level, ..., values)])
    assert (level[0] == 1) == agree


@pytest.mark.parametrize("then", ["stops", "goes on", "overwrites"])
def test_a_restart_spares_steps_that_share_a_large_labels_chunk(store, name, url, then):
    def append(steps):
        cells = ("time", "x"), np.ones((len(steps), 1000))
        data = xr.Dataset({"sst": cells}, {"time": steps, "lat": cells})
        upwell.to_upwell(data, url, append_dim="time", chunks={"time": 16})

    append(range(12))
    opened = xr.open_dataset(url)
    append(range(12, 14))
    store.flush()
    store[name].unpublish(13)
    if then == "goes on":
        append(range(20, 22))
        store.flush()
    if then == "overwrites":
        store[name]["lat"][3] = 2
        with pytest.raises(upwell.Dropped):
            opened.sst[3].load()
    else:
        assert opened.sst.values.all()


def test_a_view_outlasts_an_append_that_widens_a_packed_range(store, name, url):
    def append(cycle, day, most):
        attrs = {"scale_factor": 0.5, "_FillValue": np.int16(-9), "valid_max": np.int16(most)}
        time = [np.datetime64(f"2027-01-0{day}", "ns")]
        data = xr.Dataset({"sst": ("time", np.int16([most]), attrs)}, {"time": time})
        upwell.to_upwell(xr.decode_cf(data), f"{url}/2027-01-0{cycle}", append_dim="time")

    store.create_group(name).set_cycles("%Y-%m-%d")
    append(5, 5, 2)
    append(6, 6, 4)
    view = xr.open_dataset(url, view="best")
    append(6, 7, 6)
    assert view.sst.values.tolist() == [1, 2]

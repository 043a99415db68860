"""An append takes an `encoding` only if the stored arrays have it."""

import numpy as np
import pytest
import xarray as xr

from upwell import to_upwell

PACKED = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280, "_FillValue": -9999}
HOURS = {"units": "hours since 2000-01-01", "calendar": "gregorian", "dtype": "int32"}


def bits(count):
    return {"quantize_mode": "BitRound", "significant_digits": count}


def day(number):
    cells = 280 + np.random.default_rng(number).random((1, 6))
    time = xr.date_range(f"2030-01-{number:02}", periods=1)
    steps = {
        "span": ("time", np.array([number], "m8[h]").astype("m8[ns]")),
        "word": ("time", ["a"]),
    }
    return xr.Dataset(
        {"sst": (("time", "x"), cells), "depth": ("x", np.arange(6.0)), **steps}, {"time": time}
    )


@pytest.mark.parametrize(
    ("variable", "first", "later"),
    [
        ("sst", bits(6), bits(20)),
        ("sst", bits(6), bits(None)),
        ("sst", {}, bits(6)),
        ("sst", bits(6), {"significant_digits": 6}),
        ("depth", bits(6), bits(20)),
        ("sst", {"dtype": "float32"}, {"dtype": "float64"}),
        ("sst", PACKED, PACKED | {"dtype": "int32"}),
        ("sst", PACKED, PACKED | {"scale_factor": 0.001}),
        ("sst", PACKED, PACKED | {"add_offset": 281}),
        ("sst", PACKED, PACKED | {"_FillValue": -1}),
        ("sst", PACKED, PACKED | {"_FillValue": None}),
        ("sst", PACKED, PACKED | {"_Unsigned": "true"}),
        ("sst", {}, {"scale_factor": 1.5}),
        ("sst", {}, {"missing_value": 1e20}),
        ("sst", {"chunks": (1, 3)}, {"chunksizes": (1, 2)}),
        ("time", HOURS, HOURS | {"units": "days since 2000-01-01"}),
        ("time", HOURS, HOURS | {"calendar": "noleap"}),
        ("span", {"units": "hours"}, {"units": "seconds"}),
        ("word", {"dtype": "U4"}, {"dtype": "U9"}),
    ],
)
def test_another_encoding_is_refused(store, name, url, variable, first, later):
    to_upwell(day(1), url, append_dim="time", encoding={variable: first})
    with pytest.raises(ValueError, match=variable):
        to_upwell(day(2), url, append_dim="time", encoding={variable: later})
    assert store[f"{name}/sst"].shape == (1, 6)


@pytest.mark.parametrize(
    ("variable", "first", "later"),
    [
        ("sst", bits(6) | {"zlib": True}, None),
        ("sst", bits(6), {"zlib": True}),
        ("sst", PACKED, None),
        ("sst", PACKED | {"_FillValue": None}, None),
        ("sst", PACKED | {"_FillValue": -1, "_Unsigned": "true"}, None),
        ("sst", PACKED | {"scale_factor": np.float32(0.01)}, PACKED),
        ("sst", {"dtype": "float32", "missing_value": 1e20}, None),
        ("sst", {"_FillValue": None}, {"_FillValue": np.nan}),
        ("sst", {}, {"_FillValue": None, "dtype": ">f8", "scale_factor": 1, "add_offset": 0}),
        ("sst", {"chunks": (5, -1)}, None),
        ("sst", {"chunksizes": (5, 100)}, None),
        ("time", HOURS, None),
        ("time", HOURS, {"units": "hours since 2000-1-1 00:00:00", "calendar": "standard"}),
        ("time", {"units": "nanoseconds since 2030-01-01"}, None),
        ("span", {"units": "hours", "dtype": "int32"}, None),
        ("word", {"dtype": "S1", "_Encoding": "utf-8"}, None),
        ("word", {"dtype": str}, None),
    ],
)
def test_the_stored_encoding_may_be_repeated(url, variable, first, later):
    to_upwell(day(1), url, append_dim="time", encoding={variable: first})
    steps = to_upwell(day(2), url, append_dim="time", encoding={variable: later or first})
    assert steps == range(1, 2)


def test_each_group_of_a_tree_is_compared(url):
    def append(number, count):
        tree = xr.DataTree.from_dict({"sea": day(number)})
        return to_upwell(tree, url, append_dim="time", encoding={"/sea": {"sst": bits(count)}})

    append(1, 6)
    with pytest.raises(ValueError, match="significant_digits"):
        append(2, 20)
    assert append(2, 6) == range(1, 2)

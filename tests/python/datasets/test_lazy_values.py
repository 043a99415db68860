"""What is read or stored lazily has the values that it would have in memory."""

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._xarray import dates

PACKING = {"scale_factor": 0.5, "add_offset": 280.0}


def store_years(url, years):
    data = xr.Dataset({"until": ("x", [(year - 2000) * 365.25 + 100 for year in years])})
    data.until.attrs = {"units": "days since 2000-01-01", "calendar": "proleptic_gregorian"}
    upwell.to_upwell(data, url, chunks={"x": 1})


def years_in(url):
    return [int(str(date)[:4]) for date in xr.open_dataset(url, chunks={}).until.values]


@pytest.mark.filterwarnings("ignore:Unable to decode")
@pytest.mark.parametrize("years", [[2000, 1500, 9000, 2001], [1500, 2000, 2001, 9000]])
def test_dates_that_nanoseconds_cannot_hold_never_wrap(url, years, monkeypatch):
    store_years(url, years)
    assert years_in(url) == years
    monkeypatch.setattr(dates, "MAX_SAMPLED_DATES", 0)
    if years[0] == 1500:
        assert years_in(url) == years
    else:
        with pytest.raises(ValueError, match="use_cftime"):
            years_in(url)


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize("decoded", [False, True])
@pytest.mark.parametrize("least", [-5, -32768])
def test_unwritten_packed_cells_are_missing(store, name, url, lazy, decoded, least):
    data = xr.Dataset({"sst": ("time", np.int16([least, 2]), PACKING)}, {"time": [0, 1]})
    data = xr.decode_cf(data) if decoded else data
    upwell.to_upwell(data.chunk() if lazy else data, url)
    store[name].resize(time={"time": [2]})
    cells = xr.open_dataset(url).sst.values
    assert (store[name]["sst"].dtype, *cells[:2]) == (
        np.int16 if least == -5 else np.int32,
        280 + least / 2,
        281,
    )
    assert np.isnan(cells[2])


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize("sign", [{}, {"_Unsigned": "true"}])
def test_packing_that_uses_every_count_has_missing_cells_too(store, name, url, lazy, sign):
    counts = "time", np.arange(256).astype("i1"), PACKING | sign
    data = xr.decode_cf(xr.Dataset({"sst": counts}, {"time": range(256)}))
    upwell.to_upwell(data.chunk() if lazy else data, url)
    store[name].resize(time={"time": [256]})
    np.testing.assert_equal(xr.open_dataset(url).sst.values, [*data.sst.values, np.nan])


@pytest.mark.parametrize("marker", [{}, {"_FillValue": None}])
@pytest.mark.parametrize("count", [2, 256])
def test_an_asked_packing_may_use_every_count(url, marker, count):
    data = xr.Dataset({"sst": ("time", np.arange(count) / 2 + 216)})
    encoding = {"sst": PACKING | marker | {"dtype": "i1"}}
    for _ in range(2):
        upwell.to_upwell(data, url, encoding=encoding, append_dim="time")
    assert xr.open_dataset(url).equals(xr.concat([data] * 2, "time"))


def test_a_frame_of_undecoded_cells_is_missing(url):
    data = xr.Dataset({"sst": ("time", np.int16([0, 4]), PACKING)})
    write = upwell.to_upwell(data.chunk(), url, compute=False)
    assert xr.open_dataset(url).sst.isnull().all()
    write.compute()
    assert xr.open_dataset(url).sst.values.tolist() == [280, 282]


def test_a_stream_outlasts_the_drop_of_a_step_between_its_own(store, name, url):
    upwell.to_upwell(xr.Dataset({"v": ("time", np.arange(6.0))}), url, chunks={"time": 6})
    data, steps = xr.open_dataset(url), [0, 1, 3]
    streams = [data.v.upwell.stream([{"time": steps}] * 2), store[name]["v"].stream([steps] * 2)]
    store[name].drop(time=2)
    assert [np.array(block).tolist() for stream in streams for block in stream] == [steps] * 4

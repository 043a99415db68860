"""xarray reads back what it gave, although Upwell has added a marker for missing cells."""

import cftime
import numpy as np
import pytest
import xarray as xr

import upwell


@pytest.mark.parametrize("year", [1, 2027])
@pytest.mark.parametrize("microsecond", [1, 3, 999_999])
def test_a_date_beside_a_missing_one_keeps_its_microseconds(url, year, microsecond):
    date = cftime.DatetimeJulian(year, 2, 1, 7, 0, 0, microsecond)
    upwell.to_upwell(xr.Dataset({"v": ("x", np.array([date, np.nan], object))}), url)
    first, second = xr.open_dataset(url).v.values
    assert first == date and np.isnan(second)


@pytest.mark.parametrize("scale", [3, np.int16(3)])
def test_counts_with_a_whole_scale_factor_can_be_read(url, scale):
    counts = xr.Dataset({"v": ("x", np.arange(3, dtype="i2"), {"scale_factor": scale})})
    upwell.to_upwell(counts, url)
    assert xr.open_dataset(url).v.values.tolist() == [0, 3, 6]
    xr.testing.assert_equal(xr.open_dataset(url, mask_and_scale=False), counts)

"""A view that is open while its forecast is reverted."""

import pytest
import xarray as xr
from forecasts import add_steps, cells, day, new_forecast
from numpy.testing import assert_array_equal

import upwell


@pytest.mark.parametrize("has_times_ahead", [False, True])
def test_it_gives_no_step_that_a_revert_has_taken_back(store, name, has_times_ahead):
    run = new_forecast(store, name, cycles=1, members=1, steps=1)[f"{day(0)}/m0"]
    if has_times_ahead:
        run.resize(time={"time": [12]})
    run.attrs["edited"] = True
    moment = store.history(name)[0]
    if has_times_ahead:
        run["sst"][1] = 5
        run.publish(1)
    else:
        add_steps(run, 0, 0, [1])
    sst = xr.open_dataset(store[name], view="best", cache=False).sst[0]
    store.revert(name, at=moment)
    assert_array_equal(sst[0], cells(0, 0, 0))
    with pytest.raises(upwell.Dropped, match="open it again"):
        sst[1].load()

"""A weighted reduction over time gives cells the weights of others, if time is not first.

A mean of discharge(station, time) over time, weighted by a quality flag of the same shape, counts
flagged cells and leaves out good ones. It needs no fault and no second client. It also happens at
one point of (member, time, y, x), and through xarray's `.upwell.mean`.

Promises: N2 (cells of zero weight are left out), N5, N7 (it gives what xarray gives) and N4 (the
answer is right with another partition).

Cause: `FoldAs` in src/grid/partials.cpp copies a row's weights with `copy_n`, as if their stride
were one. A block has several chunks along time, and the weights are the block's. If a chunk holds
just one of the selected steps, its rows run along an earlier dimension, where the weights' stride
is the block's number of steps. The control puts time first.
"""

import lib
import numpy as np
import xarray as xr

import upwell


def shows_bug() -> bool:
    rng, wrong = np.random.default_rng(1), False
    cases = {
        "stations": ({"station": 4000, "time": 25}, {"station": 50, "time": 24}, {}),
        "by step": ({"station": 4000, "time": 6}, {"station": 50, "time": 1}, {}),
        "ensemble": (
            {"member": 5, "time": 6, "y": 80, "x": 80},
            {"member": 5, "time": 1, "y": 8, "x": 8},
            {"y": 3, "x": 4},
        ),
    }
    with lib.cluster() as (cluster, _):
        for name, (sizes, chunks, point) in cases.items():
            good = rng.integers(0, 2, tuple(sizes.values())).astype(float)
            flow = np.where(good, rng.uniform(9, 11, good.shape), 9999.0)
            data = xr.Dataset({"flow": (tuple(sizes), flow), "good": (tuple(sizes), good)})
            data = data.transpose("time", ...) if lib.CONTROL else data
            url = cluster.url(name.replace(" ", "_"))
            upwell.to_upwell(data, url, chunks=chunks)
            lazy, data = xr.open_dataset(url).isel(point), data.isel(point)
            got = lazy.flow.upwell.mean("time", weights=lazy.good).values
            wanted = data.flow.weighted(data.good).mean("time").values
            bad = ~np.isclose(got, wanted, equal_nan=True)
            print(f"{name}: {bad.sum()} of {bad.size} wrong: {got[bad][:3]} for {wanted[bad][:3]}")
            wrong |= bad.any()
    return wrong


lib.main(shows_bug)

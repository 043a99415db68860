"""Chains of xarray's selections, and `.upwell` reductions, against the same in memory (D5, N7).

Arguments: SEED SECONDS, and `plant` to prove that a wrong cell is caught. A difference that the
same data in a netCDF file shows too is xarray's own, and only counted.
"""

import collections
import time

import dask
import numpy as np
import xarray as xr
from lib import NUMBERS, PLANT, cluster, main

import upwell

SEED, SECONDS = NUMBERS or (1, 30)
rng = np.random.default_rng(SEED)
CODINGS = [
    ("f8", {}),
    ("f4", {"missing_value": np.float32(3)}),
    ("f2", {}),
    ("i1", {}),
    ("u8", {}),
    ("?", {}),
    ("i4", {"_FillValue": 2}),
    ("i2", {"scale_factor": -0.5, "add_offset": 7.0, "_FillValue": np.int16(1)}),
    ("i2", {"scale_factor": np.float32(0.25), "missing_value": np.array([1, 2], "i2")}),
    ("i1", {"_Unsigned": "true", "_FillValue": np.int8(-1)}),
    ("i1", {"_Unsigned": "true", "missing_value": np.int8(-1)}),
    ("u1", {"_Unsigned": "false", "scale_factor": 2.0}),
    ("i2", {"scale_factor": 3}),
    ("f4", {"add_offset": 273.0, "_FillValue": np.float32("nan")}),
]


def pick(items):
    return items[rng.integers(len(items))]


def selection(data):
    chosen, count = {}, int(rng.integers(1, 5))
    for dim, n in data.sizes.items():
        kind = rng.integers(9) if n else 0
        if kind == 3:
            chosen[dim] = int(rng.integers(-n, n))
        elif kind == 4:
            ends = [pick([None, int(rng.integers(-n, n))]) for _ in range(2)]
            chosen[dim] = slice(*ends, pick([None, 2, -1, -2, 3]))
        elif kind == 5:
            chosen[dim] = rng.integers(-n, n, rng.integers(1, 6))
        elif kind == 6:
            chosen[dim] = rng.random(n) < 0.7
        elif kind == 7:
            dims = [f"{d}{count}" for d in pick(["p", "p", "q", "pq", "qp"])]
            if not set(dims) & set(data.dims):
                chosen[dim] = xr.DataArray(rng.integers(-n, n, [count] * len(dims)), dims=dims)
    return chosen


def apply(data, steps):
    for step in steps:
        data = data.isel(step) if isinstance(step, dict) else data.transpose(*step)
    return data


def same(got, want, tolerance):
    if PLANT and got.size:
        got = got + 1
    if got.attrs.keys() != want.attrs.keys() or not got.coords.equals(want.coords):
        return False
    return (got.dims, got.shape, got.dtype) == (want.dims, want.shape, want.dtype) and np.allclose(
        got.values.astype(float), want.values.astype(float), tolerance, tolerance, True
    )


def reduction(lazy, want):
    statistic = pick(["sum", "mean", "min", "max", "count", "std"])
    over = [dim for dim in want.dims if rng.random() < 0.6] or None
    dims = [str(dim) for dim in rng.permutation(want.dims) if rng.random() < 0.5]
    weights, plain = None, want
    if rng.random() < 0.5:
        cells = rng.choice([0, 1, 2.5, np.nan, -1], [want.sizes[dim] for dim in dims])
        coords = {d: want[d].values for d in dims if d in want.indexes}
        weights = xr.DataArray(abs(cells) if statistic == "std" else cells, coords, dims)
        if coords and all(want.indexes[d].is_unique for d in coords):
            weights = weights.isel({pick(list(coords)): slice(None, None, pick([-1, 2]))})
        adds = statistic in ("sum", "mean", "std")
        plain = want.weighted(weights.fillna(0)) if adds else want.where(weights.fillna(0) != 0)
    want = getattr(plain, statistic)(over)
    return lazy.upwell.reduce(statistic, over, weights=weights), want, (statistic, over, weights)


def check():
    counts, end = collections.Counter(), time.monotonic() + SECONDS
    with cluster() as (c, folder), dask.config.set(num_workers=2):
        while time.monotonic() < end and counts["wrong"] < 8:
            counts["datasets"] += 1
            dims = ["time", "y", "x", "z"][: rng.integers(1, 5)]
            shape, (dtype, attrs) = rng.integers(1, 9, len(dims)), pick(CODINGS)
            cells = rng.integers(0 if dtype == "u8" else -3, 9, shape).astype(dtype)
            coords = {dim: np.arange(n) * 10 for dim, n in zip(dims, shape, strict=True)}
            raw = xr.Dataset({name: (dims, cells, attrs | {"units": "K"}) for name in "vw"}, coords)
            url = c.url(f"d{counts['datasets']}")
            upwell.to_upwell(raw, url, chunks={dim: int(rng.integers(2, 6)) for dim in dims})
            model = xr.decode_cf(raw).load()
            path = folder / f"{counts['datasets']}.nc"
            model.astype(float).drop_encoding().to_netcdf(path)
            for _ in range(25):
                steps, chunks, note = [], pick([None, None, {}]), None
                for _ in range(rng.integers(4)):
                    now = apply(model, steps).v
                    order = tuple(map(str, rng.permutation(now.dims)))
                    steps.append(selection(now) if rng.random() < 0.85 else order)
                want, way = apply(model, steps).v, pick(["load", "stream", "reduce", "reduce"])
                if not want.size:
                    continue
                lazy = xr.open_dataset(url, chunks=chunks)
                try:
                    lazy = apply(lazy, steps)
                    if way == "reduce":
                        got, want, note = reduction(lazy.v, want)
                    else:
                        got = (lazy.load() if way == "load" else next(lazy.upwell.stream([{}]))).v
                    is_right = same(got.compute(), want, 2e-2 if dtype == "f2" else 1e-4)
                except Exception as error:
                    got, is_right = repr(error), False
                counts[way] += 1
                if is_right:
                    continue
                try:
                    other = apply(xr.open_dataset(path, chunks=chunks), steps).v.compute()
                    if 0 in sum(lazy.v.chunks or (), ()) and way == "reduce":
                        raise ValueError("dask cannot reduce empty blocks")
                    is_ours = other.equals(apply(model, steps).v.astype(float))
                except Exception:
                    is_ours = False
                counts["wrong" if is_ours else "xarray's own"] += 1
                if is_ours:
                    print("WRONG", dtype, attrs, shape, chunks, way, steps, note, got, want)
    print(dict(counts))
    return counts["wrong"]


main(check)

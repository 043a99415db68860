"""Random values, encodings and updates through `to_upwell`: each reads back or is refused (D12).

Arguments: SEED SECONDS, and `plant` to prove that a wrong value is caught. Integers are not given
to packed arrays, which is a known bug. It fails until the bugs in times are fixed.
"""

import collections
import time

import cftime
import dask
import numpy as np
import pandas as pd
import xarray as xr
from lib import NUMBERS, PLANT, cluster, main

import upwell

SEED, SECONDS = NUMBERS or (1, 30)
rng = np.random.default_rng(SEED)
CALENDARS = ["standard", "proleptic_gregorian", "noleap", "360_day", "julian", "all_leap"]
SPANS = ["days", "hours", "seconds", "milliseconds", "microseconds", "nanoseconds"]
EPOCHS = ["1970-01-01", "0001-01-01", "1850-1-1 06:00", "2000-01-01T00:00+02:00", "1582-10-01"]


def pick(items):
    return items[rng.integers(len(items))]


def some(items):
    return [pick(items) for _ in range(2)]


def values(kind, calendar):
    if kind == "number":
        dtype = np.dtype(pick(["f8", "f4", "f2", "i8", "u8", "i4", "i2", "u1", "?", ">f8", "c16"]))
        if dtype.kind in "iu":
            top = np.iinfo(dtype).max
            return np.array(some([0, 1, 7, 100, top, top - 1, np.iinfo(dtype).min]), dtype)
        pool = [0, 1, 1, 7, 200, -999, 0.3, 1e20, np.nan, np.inf, -1, 32767, 1e-50]
        return np.array(some(pool)).astype(dtype)
    if kind == "text":
        words = some(["", "a", "é日", " b ", "NA", "nan", "x" * 70, "a\0b", "😀"])
        return pick([np.array(words), np.array(words, "T"), np.array([words[0], None])])
    if kind == "cftime":
        year, dates = pick([1, 1500, 1999, 2000, 2000, 2300, -5]), []
        for _ in range(2):
            parts = (pick([1, 2, 10]), pick([1, 28]), pick([0, 7]), pick([0, 0, 10]), 0)
            micro = pick([0, 0, 0, 1])
            dates.append(cftime.datetime(year, *parts, micro, calendar=calendar))
        return np.array([dates[0], pick([*dates, dates[1], np.nan])])
    unit = pick(["s", "ms", "us", "ns"])
    counts = rng.integers(-400, 400, 2).astype(f"m8[{pick(['D', 'h', 'm', unit])}]")
    cells = counts.astype(f"m8[{unit}]")
    if kind == "date":
        years = ["2000", "1970", "1700", "2250"] + (["1500", "3000"] if unit != "ns" else [])
        cells = np.datetime64(pick(years), unit) + cells
    else:
        cells += np.timedelta64(pick([0, 0, 200, 50000]), "D")
    if rng.random() < 0.25:
        cells[pick([0, 1, ...])] = "NaT"
    return cells


def encoding(kind, calendar):
    options = {"dtype": ["f8", "f4", "i8", "i4", "i2", "u1"], "_FillValue": [None, -999, 1, 255]}
    if kind == "number":
        options |= {"scale_factor": [0.5, 1.0], "add_offset": [100.0], "missing_value": [7]}
        options |= {"_Unsigned": ["true", "false"]} if rng.random() < 0.3 else {}
    elif kind == "text":
        options = {"dtype": ["S1", str, "U3", "S9"], "_FillValue": ["NA", "", b"NA"]}
        options |= {"_Encoding": ["utf-8", "latin-1"]}
    elif kind == "span":
        options |= {"units": SPANS}
    else:
        options |= {"units": [f"{pick(SPANS)} since {pick(EPOCHS)}"], "calendar": [calendar]}
    return {key: pick(pool) for key, pool in options.items() if rng.random() < 0.4}


def fields(date):
    if isinstance(date, np.datetime64):
        date = pd.Timestamp(date)
    calendar = getattr(date, "calendar", "proleptic_gregorian")
    calendar = "proleptic_gregorian" if calendar == "standard" and date.year > 1582 else calendar
    names = ("year", "month", "day", "hour", "minute", "second", "microsecond", "nanosecond")
    return calendar, *(getattr(date, name, 0) for name in names)


def same(kind, want, got, stored):
    if kind == "text":
        return ("" if pd.isnull(want) else want) == ("" if pd.isnull(got) else got)
    if pd.isnull(want) or pd.isnull(got):
        return pd.isnull(want) and pd.isnull(got)
    if kind in ("date", "cftime"):
        return fields(want) == fields(got)
    if kind == "span":
        return got.dtype.kind == "m" and want == got
    if want.dtype.kind in "biu":
        return want.item() == got.item()
    share = np.finfo(stored.dtype).eps if stored.dtype.kind in "fc" else 1e-7
    step = stored.attrs.get("scale_factor", "add_offset" in stored.attrs) + 1e-7
    return np.isclose(complex(got), complex(want), float(share), step)


def check():
    counts, end = collections.Counter(), time.monotonic() + SECONDS
    with cluster() as (c, _), dask.config.set(scheduler="sync"):
        while time.monotonic() < end:
            counts["datasets"] += 1
            name, calendar = f"d{counts['datasets']}", pick(CALENDARS)
            kind = pick(["number", "number", "text", "cftime", "date", "date", "span"])
            asked, is_own, model, story = encoding(kind, calendar), pick([True, False]), [], []
            for _ in range(4):
                cells = values(kind, calendar if rng.random() < 0.8 else pick(CALENDARS))
                if cells.dtype.kind in "biu" and asked.keys() & {"scale_factor", "add_offset"}:
                    continue
                data, is_lazy = xr.Dataset({"v": ("time", cells)}), rng.random() < 0.3
                cells = data.v.values
                data, options = data.chunk(time=1) if is_lazy else data, {"append_dim": "time"}
                if model and rng.random() < 0.3:
                    options = {"region": {"time": slice(0, 2)}, "atomic": pick([True, False])}
                elif not model and is_own:
                    data.v.encoding = dict(asked)
                elif not model:
                    options["encoding"] = {"v": dict(asked)}
                try:
                    upwell.to_upwell(data, c.url(name), **options)
                except Exception as error:
                    counts[type(error).__name__] += 1
                    continue
                counts["writes"] += 1
                story.append((cells, is_lazy, "region" in options))
                model = [*cells, *model[2:]] if "region" in options else [*model, *cells]
                try:
                    got = xr.open_dataset(c.url(name)).v.values
                    pairs = zip(model, got[::-1] if PLANT else got, strict=True)
                    is_right = all(same(kind, *pair, c[name]["v"]) for pair in pairs)
                except Exception as error:
                    got, is_right = repr(error)[:200], False
                if not is_right:
                    counts["wrong"] += 1
                    text = f"WRONG {kind} {asked} own={is_own} {story} GAVE {got!r}"
                    print(*text.split(), c[name]["v"].dtype, c[name]["v"].attrs)
                    break
    print(dict(counts))
    return counts["wrong"]


main(check)

"""Files are opened undecoded, and appended. The second's coding differs, and its values change.

A missing date of a model's calendar becomes 1 January of its file's epoch. A large id is rounded, a
count with an integer scale wraps, and missing floats and text become values. Breaks D11, D12 and
N15. Cause: _xarray/encoding.py, `_encode_as`, trusts xarray's `decode_cf_variable`, whose faults
the reader and the importer each work around. `control` gives both files one coding.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell

MODEL = {"calendar": "noleap", "_FillValue": np.nan}
DAYS = [MODEL | {"units": f"days since {year}-01-01"} for year in (2000, 2001)]
FILL = {"_FillValue": np.float32(1e20 if CONTROL else -999)}
# The cell, the first file's attributes, the second's, and what must read back.
CASES = {
    "date": ([100, np.nan, 120], *DAYS, None),
    "id": ([2**60 + 1], {}, {"_FillValue": -1}, 2**60 + 1),
    "count": (np.int16([20000]), {"scale_factor": 10.0}, {"scale_factor": np.int16(10)}, 200000),
    "float": (np.float32([1e20]), FILL, {"missing_value": np.float64(1e20)}, None),
    "text": (["-"], {"_FillValue": "-" if CONTROL else "NA"}, {"_FillValue": "-"}, None),
}


def shows_bug():
    wrong = False
    with cluster() as (c, _):
        for name, (cell, first, second, wanted) in CASES.items():
            upwell.to_upwell(xr.Dataset({"v": ("time", cell, first)}), c.url(name))
            step = xr.Dataset({"v": ("time", cell, first if CONTROL else second)})
            if not is_refused(upwell.to_upwell, step, c.url(name), append_dim="time"):
                got = xr.load_dataset(c.url(name)).v[len(cell) + len(cell) // 2]
                print(name, wanted or "missing", "reads as", got.values)
                wrong |= bool(got.notnull()) if wanted is None else got.item() != wanted
    return wrong


main(shows_bug)

"""Floats have the attribute `missing_value=-999`, and `encoding` packs them by hundredths.

The real value -9.99 then reads as missing, and the missing -999 as a value. Breaks D12. Cause:
_xarray/encoding.py, `_describe`, leaves the variable's own markers out of the coding that it
checks, but stores them with the packed cells. `control` gives the marker in the encoding, and NaN.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, cluster, is_refused, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        marker, packing = {"missing_value": -999}, {"dtype": "int32", "scale_factor": 0.01}
        cells = ("x", [-9.99, np.nan]) if CONTROL else ("x", [-9.99, -999], marker)
        encoding = {"t": packing | marker if CONTROL else packing}
        if is_refused(upwell.to_upwell, xr.Dataset({"t": cells}), c.url("d"), encoding=encoding):
            return False
        print("-9.99 and a missing cell read as", got := xr.open_dataset(c.url("d")).t.values)
        return np.isnan(got[0])


main(shows_bug)

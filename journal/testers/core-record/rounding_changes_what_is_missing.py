"""Rounding makes an invalid cell valid, or a value missing, for some forms of the attributes.

1. With `valid_range=[np.float32(1), np.inf]`, or a big-endian array with an infinity as SciPy's
   netCDF reader gives it, the invalid 0.999 is stored as the valid 1.0. A `missing_value` of that
   form is not seen either, so its cells are rounded to a number, and reductions count them.
2. With `missing_value=0`, a tiny negative value becomes -0.0, which equals the marker.

Promises: W28 (rounding changes nothing about what is missing), and N2.

Causes: 1. `NumbersOf` in src/grid/attribute_numbers.cpp knows only little-endian "hex", and splits
text with Python's Infinity or NaN at brackets and commas, which misses a NumPy number in it.
2. `Rounding::ApplyTo` in src/grid/rounding.cpp compares markers as bits, and readers as numbers.
The control gives plain lists, and a positive value.
"""

import lib
import numpy as np


def shows_bug() -> bool:
    cases = [
        ("f4", "valid_range", [np.float32(1), np.inf], 0.999),
        ("f4", "valid_range", np.array([1, np.inf], ">f4"), 0.999),
        ("f4", "missing_value", [np.nan, np.float32(-999)], -999),
        ("f2", "missing_value", [0.0], 1e-6 if lib.CONTROL else -1e-6),
    ]
    wrong = False
    with lib.cluster() as (cluster, _):
        for number, (dtype, key, declared, value) in enumerate(cases):
            attrs = {key: [*map(float, declared)] if lib.CONTROL else declared}
            array = cluster.create_array(f"a{number}", 1, dtype, keep_bits=3, attrs=attrs)
            array[0] = value
            print(f"{attrs}: {value} is stored as {array[0]}")
            wrong |= array[0] != np.array(value, dtype)
    return wrong


lib.main(shows_bug)

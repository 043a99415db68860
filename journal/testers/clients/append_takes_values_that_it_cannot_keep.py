"""`append` stores the year 3000 as 1830, and finite numbers as infinity. These are rare inputs.

Breaks W12. Cause: _values.py and _casting.py let NumPy join a list's units of time before they
check, and `_kept` trusts a cast there and back, and any text. `control` gives values that fit.
"""

import numpy as np
from lib import CONTROL, cluster, is_refused, main

YEAR = "2030" if CONTROL else "3000"
CASES = [
    ("M8[ns]", [f"{YEAR}-01-01T00:00:00.000000000"]),
    ("M8[ns]", [np.datetime64(f"{YEAR}-01-01"), np.datetime64("2000-01-01", "ns")]),
    ("f2", np.int32(-2 if CONTROL else -(2**31))),
    ("f4", "1e6" if CONTROL else "1e60"),
]


def shows_bug():
    wrong = False
    with cluster() as (c, _):
        for number, (dtype, value) in enumerate(CASES):
            array = c.create_array(f"a{number}", 0, dtype)
            if not is_refused(array.append, value):
                print(value, "was stored as", cell := array[0])
                wrong |= np.isinf(cell) if dtype[0] == "f" else not str(cell).startswith(YEAR)
    return wrong


main(shows_bug)

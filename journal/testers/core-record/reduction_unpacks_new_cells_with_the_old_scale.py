"""A reduction sees half of a transaction: its cells, but not its attributes.

One transaction repacks an array, by writing the cells with a new `scale_factor`. The mean is 10 in
every version, yet a `reduce` that runs meanwhile gives 1 or 100. A new marker of missing cells is
missed in the same way, so land counts as -999.

Promises: N1 (a reduction sees one version), N2, and W4 (a transaction is whole).

Cause: `Array::Reduce` in src/api/reduce.cpp reads the attributes first. The nodes then take the
newest cells, and nothing ties the two together. The control reduces in a snapshot.
"""

import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import lib

CASES = {
    "packing": [({"scale_factor": 0.01}, [1000, 1000]), ({"scale_factor": 0.1}, [100, 100])],
    "marker": [({"missing_value": -1}, [10, -1]), ({"missing_value": -999}, [10, -999])],
}


def recode(cluster: Any, array: Any, forms: list[Any]) -> None:
    for attrs, cells in forms:
        with cluster.transaction() as change:
            change.set_attrs(array, attrs)
            change.write(array, ..., cells)
        time.sleep(0.03)


def shows_bug() -> bool:
    wrong = False
    with lib.cluster() as (cluster, connect), ThreadPoolExecutor() as pool:
        for name, forms in CASES.items():
            array = cluster.create_array(name, (64, 2), "int16", chunks=(4, 2), fill_value=-32768)
            recode(cluster, array, forms)
            reader, means = connect()[name], Counter()
            writing = pool.submit(recode, cluster, array, forms * 30)
            while not writing.done():
                with reader.snapshot() if lib.CONTROL else contextlib.nullcontext(reader) as handle:
                    means[round(float(handle.reduce("mean")), 6)] += 1
            writing.result()
            print(f"{name}: the means during 60 commits were {dict(means)}")
            wrong |= set(means) != {10}
    return wrong


lib.main(shows_bug)

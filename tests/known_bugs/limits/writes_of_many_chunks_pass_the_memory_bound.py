"""Two writes of 240,000 small chunks each take nodes to over three times their `memory`.

The control writes the same cells in larger chunks.
"""

import lib


def shows_bug():
    import numpy as np

    import upwell

    with lib.cluster(nodes=3, memory="64MiB", disk="700MiB") as cluster:
        cells = np.random.default_rng(0).random((240_000, 16), "float32")
        array = cluster.connect().create_array(
            "a",
            (2, *cells.shape),
            "float32",
            dims=("time", "station", "z"),
            chunks=(1, 1000 if lib.CONTROL else 1, 16),
        )
        try:
            array[0] = cells
            array[1] = cells
        except upwell.LimitExceeded as error:
            print(repr(error))
        peaks = [lib.peak_mib(cluster.pid(f"node-{n}")) for n in (1, 2, 3)]
        print("peak resident MiB:", peaks, "of 128")
        return max(peaks) > 128


lib.main(shows_bug)

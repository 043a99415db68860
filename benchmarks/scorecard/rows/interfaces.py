"""What a user waits for through xarray, dask, files and `serve`. The limit is the best peer's time.

A warm case is timed on its second pass. Peers then read local files from the page cache, and write
there without syncing. A cold one has its cells only in an archive of 20 ms and 200 MiB/s.
"""

from functools import partial

from scorecard.row import Figure, Results, Row, Trial

CASES = {
    "open": "open-5 open-500 open-500-dask step-of-500 import-package first-answer "
    "first-answer-xarray",
    "tree": "open-tree-1000",
    "select": "point map point-xarray map-xarray map-sweep series series-layout whole-variable "
    "observations-10000 stations-1000",
    "dask": "dask-mean dask-mean-workers dask-climatology node-mean dask-rechunk",
    "write": "up-write-read write-5 write-500 write-tree-200 write-1GB write-1GB-workers append "
    "append-long append-xarray",
    "loader": "loader loader-plain loader-patches",
    "files": "import-netcdf import-365-files import-zarr export-zarr export-netcdf attach-netcdf "
    "attach-365-files attached-mean",
    "archive": "backup restore archive-first-map archive-series archive-mean",
    "serve": "http-zarr-1 http-zarr-16 dap-1 dap-16 dap-point http-open-500",
    "cold/open": "open-5 open-500 step-of-500",
    "cold/tree": "open-tree-1000",
    "cold/select": "point map map-sweep series series-layout whole-variable observations-10000 "
    "dask-mean dask-climatology",
    "cold/loader": "loader loader-plain",
    "cold/archive": "archive-first-map archive-series archive-mean",
}
VIEWS = "cube best members sweep plume dask-mean area-mean export serve"
for size in ("small", "usual", "tenfold", "maps"):
    CASES[f"views/{size}"] = " ".join(f"{size}-{name}" for name in VIEWS.split())
CASES["cold/views"] = "usual-cube usual-members usual-sweep usual-plume"


def beside_peers(names: list[str], cold: bool, trial: Trial) -> Results:
    """Calls of a user, on four cores, beside the same in the best peer."""
    from scorecard.interfaces import timing  # Other rows must not pay for importing the peers.

    return timing.measure(trial, names, cold)


ROWS = [
    Row(
        f"interfaces/{row}",
        partial(beside_peers, names.split(), row.startswith("cold/")),
        tuple(Figure(name, "ms") for name in names.split()),
    )
    for row, names in CASES.items()
]

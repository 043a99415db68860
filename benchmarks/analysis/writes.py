"""Time a dataset's first write, and region writes from dask.distributed, on Upwell and on Zarr.

    cd benchmarks && ../.venv/bin/python -m analysis.writes --dir /scratch

Zarr writes to the throttled archive. Upwell is timed until it has acknowledged, and its archive is
throttled alike. The cells are in the workers' memory beforehand, and are read back and compared.
"""

import contextlib
import statistics
import time
from typing import Any

import distributed
import xarray as xr

import upwell
from analysis.analyses import parse_arguments, setting, spread
from analysis.field import field

WORKERS = 4


def main() -> None:
    options = parse_arguments()
    chunks = dict(zip(("time", "lat", "lon"), options.chunks, strict=True))
    with setting(options) as (cluster, archive):
        archive.throttle(on=True)
        url, path = cluster.url("sst"), archive.mount / "sst.zarr"

        def write(store: str, dataset: xr.Dataset, **how: Any) -> float:
            began = time.perf_counter()
            if store == "Zarr":
                dataset.to_zarr(path, **how)
            else:
                upwell.to_upwell(dataset, url, chunks=None if "region" in how else chunks, **how)
            took = time.perf_counter() - began
            cluster.flush()
            return took

        for task in ("first write", "region write"):
            with contextlib.ExitStack() as stack:
                dataset, how = (
                    field(options.days, options.side).chunk(chunks),
                    dict[str, Any](mode="w"),
                )
                if task == "region write":
                    stack.enter_context(
                        distributed.Client(n_workers=WORKERS, dashboard_address=None)
                    )
                    dataset = (dataset + 1).drop_vars(["time", "lat", "lon"])
                    how = {"region": {"time": slice(0, options.days)}}
                dataset = dataset.persist()
                total = dataset.sst.sum(dtype="f8").compute()
                seconds: dict[str, list[float]] = {"Upwell": [], "Zarr": []}
                for store in [*seconds] * options.repeats:
                    seconds[store].append(write(store, dataset, **how))
                for stored in (
                    xr.open_dataset(url, chunks={}),
                    xr.open_zarr(archive.backing / "sst.zarr"),
                ):
                    xr.testing.assert_allclose(
                        stored.sst.sum(dtype="f8").compute(), total, rtol=1e-12
                    )
            ours, theirs = seconds.values()
            ratio = statistics.median(theirs) / statistics.median(ours)
            print(
                f"{task}: Upwell {spread(ours)}, Zarr {spread(theirs)}, {ratio:.2f} times as fast"
            )


if __name__ == "__main__":
    main()

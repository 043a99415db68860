"""Time cold series through xarray: on Upwell with a second layout, and on Zarr in both chunkings.

    cd benchmarks && ../.venv/bin/python -m analysis.series --dir /scratch

All stores lie in one throttled archive, and every run starts with nothing cached. Times include
opening the dataset. Zarr is timed without dask and on each number of threads, and its best is
shown. Every result is compared with the field.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import dask.config
import numpy as np
import xarray as xr
import zarr
from support import command
from support.archive import Archive

import upwell
from analysis.analyses import MEMORY_MIB, NODES, Analysis, spread, timed
from analysis.field import field


def tasks_of(side: int, days: int) -> dict[str, Analysis]:
    lat, lon = np.random.default_rng(0).integers(side, size=(2, 200))
    stations = {"lat": xr.DataArray(lat, dims="at"), "lon": xr.DataArray(lon, dims="at")}
    return {
        "point": lambda sst: sst.isel(lat=side // 2, lon=side // 3),
        "stations": lambda sst: sst.isel(stations),
        "maps": lambda sst: sst.isel(time=slice(None, None, days // 50)),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="for scratch files")
    parser.add_argument("--days", type=int, default=10_000)
    parser.add_argument("--side", type=int, default=192, help="cells along lat and lon")
    parser.add_argument("--layout", type=int, nargs=3, default=[512, 16, 16])
    parser.add_argument("--threads", type=int, nargs="+", default=[0, 32], help="dask's, or 0")
    parser.add_argument("--archive-mib-s", type=int, default=200)
    parser.add_argument("--archive-latency-ms", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    flags = [f"--mib-s={options.archive_mib_s}", f"--delay-ms={options.archive_latency_ms}"]
    maps = {"time": 1, "lat": options.side, "lon": options.side}
    series = dict(zip(maps, options.layout, strict=True))
    tasks = tasks_of(options.side, options.days)
    zarr.config.set({"async.concurrency": 64, "threading.max_workers": 256})
    with contextlib.ExitStack() as stack:
        run = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        archive = stack.enter_context(contextlib.closing(Archive(options.dir, run, flags)))
        settings = {"memory": f"{MEMORY_MIB}MiB", "disk": "4GiB", "archive": archive.mount / "u"}
        cluster = stack.enter_context(
            upwell.local_cluster(NODES, directory=run / "c", scrub_rate="10KiB/s", **settings)
        )
        dataset = field(options.days, options.side).compute()
        for name, chunks in {"maps": maps, "series": series}.items():
            encoding = {"sst": {"chunks": tuple(chunks.values())}}
            dataset.to_zarr(archive.backing / name, encoding=encoding)
        upwell.to_upwell(dataset, cluster.url("sst"), chunks=maps)
        cluster.flush()

        def measure(task: str, opener: Callable[[], xr.Dataset]) -> tuple[list[float], float]:
            archive.throttle(on=True)
            seconds, before = [], archive.counters()["read_bytes"]
            for _ in range(options.repeats):
                cluster.evict("disk")
                took, result = timed(tasks[task], opener)
                np.testing.assert_array_equal(result, tasks[task](dataset.sst))
                seconds.append(took)
            loaded_mib = (archive.counters()["read_bytes"] - before) / options.repeats / 2**20
            archive.throttle(on=False)
            return seconds, loaded_mib

        def show(task: str, store: str, seconds: list[float], loaded_mib: float) -> None:
            print(f"{task}, {store}: {spread(seconds)}, {loaded_mib:.1f} MiB", flush=True)

        def on_zarr(task: str, store: str, threads: int) -> tuple[list[float], float]:
            with dask.config.set(num_workers=threads or None):
                chunks: dict[str, int] | None = {} if threads else None
                return measure(task, partial(xr.open_zarr, archive.mount / store, chunks=chunks))

        ours = partial(xr.open_dataset, cluster.url("sst"), engine="upwell")
        for task in ("point", "maps"):
            show(task, "Upwell without the layout", *measure(task, ours))
        began = time.perf_counter()
        cluster.open("sst/sst").add_layout(series)
        took = time.perf_counter() - began
        peak_mib = max(command.peak_resident_bytes(cluster.address)) >> 20
        print(f"built in {took:.1f} s, unthrottled; peak {peak_mib} of {MEMORY_MIB} MiB on a node")
        cluster.flush()
        for task in tasks:
            show(task, "Upwell", *measure(task, ours))
        for task, store in (("point", "maps"), ("point", "series"), ("stations", "series")):
            runs = [on_zarr(task, store, threads) for threads in options.threads]
            show(task, f"Zarr for {store}", *min(runs, key=lambda run: statistics.median(run[0])))


if __name__ == "__main__":
    main()

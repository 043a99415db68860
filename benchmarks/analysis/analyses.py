"""Time analyses through xarray and dask, on Upwell and on Zarr, over a throttled archive.

    cd benchmarks && ../.venv/bin/python -m analysis.analyses --dir /scratch

Both stores have the same chunks, archive and memory for caching, and their default compression.
A cold run starts with everything in the archive alone, and a warm one repeats it. Times include
opening the dataset. Every result is compared with the other store's. The floor is the same
analysis of cells that are in the process already, so a warm run's time above it is the store's.
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import dask.config
import numpy as np
import xarray as xr
import zarr
from support.archive import Archive
from zarr.experimental.cache_store import CacheStore
from zarr.storage import LocalStore, MemoryStore

import upwell
from analysis.field import field

NODES = 4
MEMORY_MIB = 768  # Of each node.

Analysis = Callable[[xr.DataArray], xr.DataArray]


def anywhere(sst: xr.DataArray, count: int) -> dict[str, np.ndarray]:
    rng = np.random.default_rng(count)
    return {
        dim: rng.choice(sst.sizes[dim], count, replace=count > sst.sizes[dim])
        for dim in ("lat", "lon")
    }


def anomaly(sst: xr.DataArray) -> xr.DataArray:
    months = sst.groupby("time.month")
    return (months - months.mean()).std("time")


def area_mean(sst: xr.DataArray) -> xr.DataArray:
    """Only a dataset that was opened from Upwell without dask is reduced on the nodes."""
    area = np.cos(np.deg2rad(sst.lat)) * xr.ones_like(sst.lon)
    mean: xr.DataArray = sst.upwell.mean(["lat", "lon"], weights=area)
    return mean


ANALYSES: dict[str, Analysis] = {
    "regional": lambda sst: sst.sel(lat=slice(10, 50), lon=slice(20, 120)).mean("time"),
    "point": lambda sst: sst.sel(lat=-30, lon=200, method="nearest"),
    "climatology": lambda sst: sst.groupby("time.month").mean(),
    "zonal": lambda sst: sst.mean("lon"),
    "anomaly": anomaly,
    "rolling": lambda sst: sst.rolling(time=7).mean().max("time"),
    "outer": lambda sst: sst.isel({dim: np.sort(at) for dim, at in anywhere(sst, 50).items()}),
    "stations": lambda sst: sst.isel(
        {dim: xr.DataArray(at, dims="station") for dim, at in anywhere(sst, 20_000).items()}
    ),
    "area": area_mean,
}


def timed(analysis: Analysis, opener: Callable[[], xr.Dataset]) -> tuple[float, xr.DataArray]:
    began = time.perf_counter()
    result = analysis(opener().sst).compute()
    return time.perf_counter() - began, result


def compare(
    name: str, cluster: upwell.Cluster, archive: Archive, floor: xr.Dataset, repeats: int
) -> None:
    seconds: dict[tuple[str, str], list[float]] = {}
    loaded_mib = {}
    chunks: dict[str, int] | None = {} if floor.chunks else None
    for _ in range(repeats):
        cluster.evict("disk")
        files = LocalStore(archive.mount / "sst.zarr", read_only=True)
        cached = CacheStore(files, cache_store=MemoryStore(), max_size=NODES * MEMORY_MIB << 20)
        openers = {
            "Upwell": partial(xr.open_dataset, cluster.url("sst"), engine="upwell", chunks=chunks),
            "Zarr": partial(xr.open_zarr, cached, chunks=chunks),
        }
        took, result = timed(ANALYSES[name], lambda: floor)
        seconds.setdefault(("warm", "floor"), []).append(took)
        results = [result]
        for store, opener in openers.items():
            before = archive.counters()["read_bytes"]
            for state in ("cold", "warm"):
                took, result = timed(ANALYSES[name], opener)
                seconds.setdefault((state, store), []).append(took)
                results.append(result)
            loaded_mib[store] = (archive.counters()["read_bytes"] - before) >> 20
        for result in results[1:]:
            xr.testing.assert_allclose(result, results[0], atol=1e-3)
    for state in ("cold", "warm"):
        ours, theirs = seconds[state, "Upwell"], seconds[state, "Zarr"]
        print(
            f"{name} {state}: Upwell {spread(ours)}, Zarr {spread(theirs)}, "
            f"{statistics.median(theirs) / statistics.median(ours):.2f} times as fast"
            + (
                f"; MiB loaded {loaded_mib}"
                if state == "cold"
                else f"; floor {spread(seconds[state, 'floor'])}"
            ),
            flush=True,
        )


def spread(seconds: list[float]) -> str:
    return f"{statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("analyses", nargs="*", default=[*ANALYSES], help=f"any of {[*ANALYSES]}")
    parser.add_argument("--dir", type=Path, required=True, help="for scratch files")
    parser.add_argument("--days", type=int, default=366)
    parser.add_argument("--side", type=int, default=1024, help="cells along lat and lon")
    parser.add_argument("--chunks", type=int, nargs=3, default=[1, 512, 512])
    parser.add_argument("--threads", type=int, nargs="+", default=[4, 32], help="dask's; 0: none")
    parser.add_argument("--archive-mib-s", type=int, default=200)
    parser.add_argument("--archive-latency-ms", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


@contextlib.contextmanager
def setting(options: argparse.Namespace) -> Iterator[tuple[upwell.Cluster, Archive]]:
    flags = [f"--mib-s={options.archive_mib_s}", f"--delay-ms={options.archive_latency_ms}"]
    zarr.config.set({"async.concurrency": 64, "threading.max_workers": 256})
    with contextlib.ExitStack() as stack:
        run = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        archive = stack.enter_context(contextlib.closing(Archive(options.dir, run, flags)))
        settings = {"memory": f"{MEMORY_MIB}MiB", "disk": "4GiB", "archive": archive.mount / "u"}
        cluster = stack.enter_context(upwell.local_cluster(NODES, directory=run / "c", **settings))
        yield cluster, archive


def main() -> None:
    options = parse_arguments()
    chunks = dict(zip(("time", "lat", "lon"), options.chunks, strict=True))
    with setting(options) as (cluster, archive):
        dataset = field(options.days, options.side).chunk(chunks).persist()
        dataset.to_zarr(archive.backing / "sst.zarr")
        upwell.to_upwell(dataset, cluster.url("sst"), chunks=chunks)
        cluster.flush()
        archive.throttle(on=True)
        for threads in options.threads:
            print(f"{threads} threads")
            with dask.config.set(num_workers=threads or None):
                floor = dataset if threads else dataset.compute()
                for name in options.analyses:
                    compare(name, cluster, archive, floor, options.repeats)


if __name__ == "__main__":
    main()

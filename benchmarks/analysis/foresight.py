"""Time dask and a shuffling data loader from cold, on Upwell and its peers, over one slow archive.

    cd benchmarks && ../.venv/bin/python -m analysis.foresight --dir /scratch

Each job runs twice: with a pause for each block that makes computing the limit, and with none, so
that the archive is. The floor is the longer of the job on cells that are in memory, and of Upwell's
archived bytes at the archive's rate. Times leave out opening, and the start of processes. Every
result is checked.

The loader deals batches to its workers in turn, two ahead for each, as PyTorch's does.
"""

import argparse
import contextlib
import functools
import itertools
import json
import logging
import multiprocessing
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import dask.config
import distributed
import numpy as np
import xarray as xr
from support.archive import Archive

import upwell
from analysis import stores
from analysis.analyses import ANALYSES, setting, spread
from analysis.field import field

WINDOW_STEPS = 2
BATCH_SIZE = 4
BATCHES_AHEAD = 2

Run = tuple[float, Any, upwell.ReaderStats]  # Its seconds, result and reads.


def hot_days(sst: xr.DataArray) -> Any:
    import xclim

    return xclim.compute.tx_days_above(sst.assign_attrs(units="K"), thresh="295 K", freq="MS")


def stations(sst: xr.DataArray) -> xr.DataArray:
    at = xr.DataArray(np.linspace(0, sst.sizes["lat"] - 1, 50).astype(int), dims="station")
    return sst.isel(lat=at, lon=at)


ON_DASK = {name: ANALYSES[name] for name in ("climatology", "anomaly", "rolling")}
ON_DASK |= {"xclim": hot_days, "stations": stations}


def _pause(block: Any, seconds: float) -> Any:
    time.sleep(seconds)
    return block


def on_dask(name: str, dataset: xr.Dataset, pause_s: float) -> Run:
    sst = dataset.sst
    if pause_s and name != "stations":
        sst = sst.copy(data=sst.data.map_blocks(_pause, pause_s, meta=sst.data._meta))
    began = time.perf_counter()
    result = ON_DASK[name](sst).values
    return time.perf_counter() - began, result, dataset.upwell.stats()


def window(index: int) -> dict[str, slice]:
    return {"time": slice(index, index + WINDOW_STEPS)}


def _work(dataset: xr.Dataset, pause_s: float, asked: Any, done: Any) -> None:
    done.put("ready")
    for batch in iter(asked.get, None):
        done.put([_pause(float(dataset.sst.isel(window(i)).max()), pause_s) for i in batch])
    done.put(dataset.upwell.stats())


def load(workers: int, dataset: xr.Dataset, pause_s: float) -> Run:
    count = dataset.sizes["time"] // WINDOW_STEPS
    sampler: Iterable[int] = (np.random.default_rng(0).permutation(count) * WINDOW_STEPS).tolist()
    if dataset.encoding.get("store") == "Upwell":
        sampler = dataset.upwell.sampler(
            sampler, window, batch_size=BATCH_SIZE, num_workers=workers
        )
    # Zarr's and Icechunk's threads do not survive a fork, so workers start from a clean process.
    context = multiprocessing.get_context("forkserver")
    queues = [(context.Queue(), context.Queue()) for _ in range(workers)]
    for pair in queues:
        context.Process(target=_work, args=(dataset, pause_s, *pair), daemon=True).start()
    for _, done in queues:
        done.get()
    began = time.perf_counter()
    indices, results, sent = iter(sampler), list[float](), 0
    for turn in itertools.count():
        while sent < turn + BATCHES_AHEAD * workers and (
            batch := list(itertools.islice(indices, BATCH_SIZE))
        ):
            queues[sent % workers][0].put(batch)
            sent += 1
        if turn == sent:
            break
        results += queues[turn % workers][1].get()
    took = time.perf_counter() - began
    for asked, _ in queues:
        asked.put(None)
    return took, results, upwell.ReaderStats.total([done.get() for _, done in queues])


@contextlib.contextmanager
def scheduler(name: str, workers: int) -> Iterator[None]:
    if name == "distributed":
        with distributed.Client(
            n_workers=2,
            threads_per_worker=workers // 2,
            dashboard_address=None,
            silence_logs=logging.ERROR,
        ):
            yield
    else:
        with dask.config.set(scheduler="threads", num_workers=workers):
            yield


def sent_bytes(cluster: upwell.Cluster) -> int:
    status = subprocess.check_output(["upwell", "status", "--json", "--cluster", cluster.address])
    return int(json.loads(status)["totals"]["sent_bytes"])


def compare(
    title: str,
    job: Callable[[xr.Dataset], Run],
    ideal: xr.Dataset,
    cluster: upwell.Cluster,
    archive: Archive,
    options: argparse.Namespace,
) -> None:
    alone_s, want, _ = min((job(ideal) for _ in range(2)), key=lambda run: run[0])
    openers = stores.openers(cluster.url("data"), archive.mount)
    seconds: dict[str, list[float]] = {store: [] for store in options.stores}
    notes = []
    for _, store in itertools.product(range(options.repeats), options.stores):
        cluster.evict("disk")
        dataset = openers[store](chunks={} if ideal.chunks else None)
        dataset.encoding["store"] = store
        before = archive.counters()["read_bytes"], sent_bytes(cluster), dataset.upwell.stats()
        took, got, stats = job(dataset)
        np.testing.assert_allclose(got, want, atol=1e-3)
        seconds[store].append(took)
        if store == "Upwell":
            waited_s = sum(stats.waited_s.values()) - sum(before[2].waited_s.values()) * bool(
                ideal.chunks
            )
            notes.append(
                f"waited {waited_s / took / options.workers:.2%}, "
                f"{stats.already_there} of {sum(stats.reads.values())} there, "
                f"archive {(archive.counters()['read_bytes'] - before[0]) >> 20} MiB, "
                f"sent {(sent_bytes(cluster) - before[1]) >> 20} MiB"
            )
    stored = sum(path.stat().st_size for path in (archive.backing / "u").rglob("*"))
    print(f"{title}: alone {alone_s:.2f} s, bytes {stored / options.archive_mib_s / 2**20:.2f} s")
    print(*(f"  {store} {spread(runs)}" for store, runs in seconds.items()), sep="\n")
    print(*(f"    {note}" for note in notes), sep="\n", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    jobs = [*ON_DASK, "loader"]
    parser.add_argument("jobs", nargs="*", default=jobs, help=f"any of {jobs}")
    parser.add_argument("--dir", type=Path, required=True, help="for scratch files")
    parser.add_argument("--stores", nargs="+", default=stores.STORES, choices=stores.STORES)
    parser.add_argument("--schedulers", nargs="+", default=["threads", "distributed"])
    parser.add_argument("--days", type=int, default=366)
    parser.add_argument("--side", type=int, default=720, help="cells along lat and lon")
    parser.add_argument("--workers", type=int, default=4, help="threads in all, or processes")
    parser.add_argument("--pauses-ms", type=int, nargs="+", default=[100, 0], help="for each block")
    parser.add_argument("--archive-mib-s", type=int, default=100)
    parser.add_argument("--archive-latency-ms", type=int, default=50)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    xr.backends.list_engines()  # Every dataset then has the accessor, and a peer's counts nothing.
    multiprocessing.set_forkserver_preload(["__main__", "upwell._xarray.backend"])
    with setting(options) as (cluster, archive):
        source = field(options.days, options.side).persist()
        stores.write_peers(source, archive.backing)
        upwell.to_upwell(source, cluster.url("data"), chunks={"time": 1, "lat": -1, "lon": -1})
        np.save(options.dir / "sst.npy", source.sst.values)
        ideal = source.copy(data={"sst": stores.in_memory(options.dir / "sst.npy")})
        cluster.flush()
        archive.throttle(on=True)
        run = functools.partial(compare, cluster=cluster, archive=archive, options=options)
        for pause_ms, name in itertools.product(options.pauses_ms, options.jobs):
            title, pause_s = f"{name}, pausing {pause_ms} ms", pause_ms / 1000
            if name == "loader":
                loader = functools.partial(load, options.workers, pause_s=pause_s * WINDOW_STEPS)
                run(title, loader, ideal)
            elif name != "stations" or not pause_ms:
                for kind in options.schedulers:
                    with scheduler(kind, options.workers):
                        job = functools.partial(on_dask, name, pause_s=pause_s)
                        run(f"{title}, on {kind}", job, ideal.chunk(time=1))
        (options.dir / "sst.npy").unlink()


if __name__ == "__main__":
    main()

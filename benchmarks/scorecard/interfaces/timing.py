"""Times cases on three nodes with the default settings and TLS, and in each peer."""

import gc
import os
import shutil
import time
import warnings

import flox.xarray  # noqa: F401  Imports are paid for once, before the forks.
import xarray as xr
import zarrs  # noqa: F401
from support.archive import Archive
from support.command import upwell as command

import upwell
from scorecard.interfaces import files, loading, opening, selecting, serving, viewing, writing  # noqa: F401
from scorecard.interfaces.cases import CASES, CORES, Case, Place
from scorecard.interfaces.processes import in_child
from scorecard.interfaces.stores import configure
from scorecard.row import Results, Trial


def timed_ms(case: Case, store: str, archive: Archive) -> float:
    configure(store, Place.cold)
    job = case.job(store)
    if job.repeat and not Place.cold:
        job.run()
    start = time.perf_counter()
    got = job.run()
    took_s = time.perf_counter() - start
    archive.throttle(on=False)
    job.check(got)
    return 1e3 * took_s / job.count


def remove_outputs() -> None:
    cluster = upwell.connect()
    for name in filter(cluster.__contains__, ("out", "out0")):
        cluster.delete(name)
    cluster.flush()
    for path in Place.root().glob("out*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def time_alone(case: Case, store: str, archive: Archive) -> float:
    if Place.cold and store == "upwell":
        command("evict", "--tier=disk")
    archive.throttle(on=Place.cold)
    took_ms = in_child(lambda: timed_ms(case, store, archive))
    in_child(remove_outputs)
    return float(took_ms)


def measure(trial: Trial, names: list[str], cold: bool) -> Results:
    """The cases must have one fixture. Each one's limit is its best peer's time."""
    warnings.simplefilter("ignore")
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    Place.run, Place.seed = trial.work, trial.seed
    archive = Archive(trial.work, trial.work, [])
    (fixture,) = {CASES[name].fixture for name in names}
    flags = ["--tls=on"]
    if fixture is files.files:
        flags.append(f"--sources={archive.backing},{archive.mount}")
    elif cold:
        flags.append(f"--archive={archive.mount}/upwell")
    up = command("up", "--dir", trial.work / "cluster", *flags)
    Place.address = os.environ["UPWELL_CLUSTER"] = up.split()[-1]
    os.environ["XDG_CACHE_HOME"] = str(trial.work / "cache")  # For the notes of `attach`.
    xr.backends.list_engines()
    gc.freeze()
    fixture()
    command("flush")
    Place.cold, results = cold, {}
    for name in names:
        # netCDF reads one thing at a time: it takes 28 s to open 500 variables in the archive.
        stores = [store for store in CASES[name].stores if not (cold and store == "netcdf")]
        times = {store: time_alone(CASES[name], store, archive) for store in stores}
        results[name] = times.pop("upwell")
        results[f"{name} limit"] = min(times.values())
    return results

"""Time `upwell attach`, as a command: on Zarr stores, and on netCDF files beside opening each once.

    cd benchmarks && ../.venv/bin/python -m analysis.attaching --dir /scratch

"Opening" is a Python program that opens and closes each file with netCDF4, and reads nothing. Both
times include starting Python. The files lie in the page cache, or with --slow behind 20 ms.
"""

import argparse
import contextlib
import functools
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import zarr
from support import command
from support.archive import Archive

import upwell

OPEN_EACH = """
import netCDF4, pathlib, sys
for file in pathlib.Path(sys.argv[1]).iterdir():
    netCDF4.Dataset(file).close()
"""
SIDE = 32
VARIABLES = ["sst", "salinity", "u", "v"]
# A format, and whether each file has its own units of time and its own packing.
KINDS = {
    "netCDF-4": ("NETCDF4", False),
    "netCDF-4, own encodings": ("NETCDF4", True),
    "netCDF-3": ("NETCDF3_64BIT_OFFSET", False),
}


def counts(day: int) -> np.ndarray:
    return np.random.default_rng(day).integers(0, 999, (4, SIDE, SIDE), "i2")


def scale(day: int, own_encoding: bool) -> float:
    return 0.01 + 1e-7 * day * own_encoding


def save_day(folder: Path, form: Any, own_encoding: bool, day: int) -> None:
    with netCDF4.Dataset(folder / f"{day}.nc", "w", format=form) as file:
        file.setncatts({"title": "A model's day", "history": f"made on day {day}"})
        file.createDimension("time", None)
        for dim in ("lat", "lon"):
            file.createDimension(dim, SIDE)
            file.createVariable(dim, "f8", dim)[:] = np.arange(SIDE)
        origin = day * own_encoding
        file.createVariable("time", "f8", "time")[:] = 24 * (day - origin) + np.arange(0, 24, 6)
        file["time"].units = f"hours since {np.datetime64('1990-01-01') + origin}"
        for name in VARIABLES:
            dims = ("time", "lat", "lon")
            variable = file.createVariable(name, "i2", dims, "zlib", fill_value=-32767)
            variable[:] = counts(day)
            variable.setncatts({"scale_factor": scale(day, own_encoding), "long_name": name})


def seconds(*words: object) -> float:
    began = time.perf_counter()
    subprocess.run(list(map(str, words)), check=True)
    return time.perf_counter() - began


def show(label: str, times: list[float]) -> None:
    print(f"{label}: {' '.join(f'{took:.2f}' for took in times)} s", flush=True)


def time_zarr(
    attach: Callable[[str], float], cluster: upwell.Cluster, root: Path, repeats: int
) -> None:
    """The steps that are written lie at both ends."""
    for steps, arrays, written in [(8, 1, 8), (10**7, 1, 20_000), (10**7, 100, 8)]:
        group = zarr.create_group(root / (name := f"{steps}-{arrays}.zarr"))
        for number in range(arrays):
            array = group.create_array(
                f"v{number}", shape=(steps, 4096, 4096), chunks=(1, 64, 64), dtype="f4",
                dimension_names=("time", "lat", "lon"),
            )  # fmt: skip
            array[: written // 2, 0, 0] = array[-written // 2 :, 0, 0] = number + 1
        label = f"Zarr, {arrays} arrays of {array.nbytes / 2**30:,.1f} GiB, {written} chunks stored"
        show(label, [attach(name) for _ in range(repeats)])
        assert cluster[f"d/v{arrays - 1}"][-1, 0, :2].tolist() == [arrays, 0]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="for scratch files")
    parser.add_argument("--files", type=int, nargs="*", default=[1000, 10_000])
    parser.add_argument("--kinds", nargs="*", default=["Zarr", *KINDS], choices=["Zarr", *KINDS])
    parser.add_argument("--slow", action="store_true", help="read through slowdir.cpp")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        run = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir.resolve())))
        (root := run / "files").mkdir()
        seen = root
        if options.slow:
            slow = Archive(options.dir.resolve(), root, ["--mib-s=200", "--delay-ms=20"])
            stack.callback(slow.close)
            slow.throttle(on=True)
            root, seen = slow.backing, slow.mount
        cluster = stack.enter_context(upwell.local_cluster(4, directory=run / "c", sources=seen))

        def attach(name: str) -> float:
            flags = "--name=d", "--replace", "--cluster", cluster.address
            return seconds(command.UPWELL, "attach", seen / name, *flags)

        if "Zarr" in options.kinds:
            time_zarr(attach, cluster, root, options.repeats)
        for kind in filter(KINDS.__contains__, options.kinds):
            (folder := root / kind).mkdir()
            own_encoding = KINDS[kind][1]
            for known, days in zip([0, *options.files], options.files, strict=False):
                with multiprocessing.get_context("spawn").Pool() as pool:
                    pool.map(functools.partial(save_day, folder, *KINDS[kind]), range(known, days))
                opening, attaching = [], []
                for _ in range(options.repeats):
                    opening.append(seconds(sys.executable, "-c", OPEN_EACH, seen / kind))
                    attaching.append(attach(kind))
                for day in range(0, days, 37):
                    cells = counts(day) * scale(day, True) if own_encoding else counts(day)
                    assert np.array_equal(cluster["d/v"][4 * day : 4 * day + 4], cells)
                show(f"{kind}, {days} files, opening", opening)
                show(f"{kind}, {days} files, attaching", attaching)


if __name__ == "__main__":
    main()

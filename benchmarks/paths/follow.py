"""How soon `upwell import --follow` publishes a step of 17 MB, once a model has finished it."""

import argparse
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

import upwell

SHAPE = (8, 512, 512)  # Of each of two variables.
Step = list[NDArray[np.float32]]


def made_step(step: int, has_land: bool) -> Step:
    noise = np.random.default_rng(step).normal(0, 0.1, (2, *SHAPE))
    cells = (10 + np.sin(np.arange(SHAPE[-1]) / 50 + step) + noise).astype(np.float32)
    if has_land:
        cells[..., 300:, 200:] = np.nan
    return list(cells)


def create(path: Path, kind: str) -> netCDF4.Dataset:
    file = netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC" if kind == "classic" else "NETCDF4")
    for dim, length in zip(("time", "z", "y", "x"), (None, *SHAPE), strict=True):
        file.createDimension(dim, length)
    file.createVariable("time", "f8", "time").units = "hours since 2027-01-06"
    for name in ("temp", "salt"):
        file.createVariable(
            name, "f4", ("time", "z", "y", "x"), (kind == "deflated" and "zlib") or None
        )
    return file


def netcdf_writer(folder: Path, kind: str) -> Callable[[int, Step], None]:
    growing = None if kind == "files" else create(folder / "all.nc", kind)

    def write(step: int, cells: Step) -> None:
        file, at = (growing, step) if growing else (create(folder / f"{step}.nc", kind), 0)
        file["time"][at], file["temp"][at], file["salt"][at] = step, *cells
        (file.sync if growing else file.close)()

    return write


def grib_writer(folder: Path) -> Callable[[int, Step], None]:
    import eccodes

    def write(step: int, cells: Step) -> None:
        with (folder / f"{step}.grib2").open("wb") as file:
            for name, own in zip(("t", "u"), cells, strict=True):
                for level, plane in enumerate(own):
                    handle = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
                    keys: dict[str, Any] = {"Ni": SHAPE[2], "Nj": SHAPE[1], "shortName": name}
                    keys |= {"step": step, "level": 100 + level, "bitsPerValue": 16}
                    keys |= {"ijDirectionIncrementGiven": 0, "bitmapPresent": 1}
                    eccodes.codes_set_key_vals(handle, keys)
                    eccodes.codes_set_values(handle, np.nan_to_num(plane.ravel(), nan=9999))
                    eccodes.codes_write(handle, file)
                    eccodes.codes_release(handle)

    return write


def delays(cluster: upwell.Cluster, folder: Path, kind: str, has_land: bool) -> Iterator[float]:
    """The first steps are left out, since they wait for later ones, or for the command's start."""
    name, program = folder.name, Path(sys.executable).with_name("upwell")
    words = ["import", f"{folder}/*", name, "--follow", "--cluster", cluster.address]
    write = grib_writer(folder) if kind == "grib" else netcdf_writer(folder, kind)
    with subprocess.Popen([program, *words], stderr=subprocess.DEVNULL) as follower:
        try:
            for step in range(11):
                write(step, cells := made_step(step, has_land))
                finished = time.monotonic()
                if step >= 2:
                    cluster.wait(name, timeout=60).wait(step, timeout=60)
                    yield from [time.monotonic() - finished] * (step > 2)
                    stored = cluster[name]["t" if kind == "grib" else "temp"][step]
                    np.testing.assert_allclose(
                        stored[:: -1 if kind == "grib" else 1], cells[0], 1e-4
                    )
        finally:
            follower.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "kinds", nargs="*", default=["classic", "netcdf4", "deflated", "files", "grib"]
    )
    parser.add_argument("--land", action="store_true")
    options = parser.parse_args()
    with upwell.local_cluster(nodes=3) as cluster:
        for kind in options.kinds:
            with tempfile.TemporaryDirectory(prefix=kind) as folder:
                times = [*delays(cluster, Path(folder), kind, options.land)]
            print(f"{kind:9} median {statistics.median(times):.2f} s, worst {max(times):.2f} s")


if __name__ == "__main__":
    main()

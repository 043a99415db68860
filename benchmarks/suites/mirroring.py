"""Time `upwell mirror`: its first copy, and how soon a follower shows each kind of change.

Each cycle has ten variables. The command runs as users run it, and the whole copy is checked at
the end. It needs the extra `dev`, and for S3 the server that `./run test` installs.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import zarr
from support import command, s3_server

import upwell
from upwell._files import repositories
from upwell._mirror import mirroring

VARIABLES = [f"v{number}" for number in range(10)]
SIZES = {  # Cycles, steps and the grid.
    "small": (3, 8, (180, 360)),
    "long": (3, 80, (180, 360)),
    "fine": (3, 8, (570, 1140)),
    "many": (30, 8, (180, 360)),
    "ensembles": (930, 2, (18, 36)),
}


def timed(call: Callable[..., Any], *arguments: Any) -> float:
    began = time.perf_counter()
    call(*arguments)
    return round(time.perf_counter() - began, 2)


def check(root: Any, target: str, is_icechunk: bool) -> None:
    store: Any = mirroring.opened(target).root
    if is_icechunk:
        store = repositories.opened(target).readonly_session("main").store
    copy: Any = zarr.open_group(store, mode="r")
    for path in (f"{cycle}/{name}" for cycle in root for name in ["time", *VARIABLES]):
        assert np.array_equal(copy[path][...], root[path][...], equal_nan=True), path


def measure(address: str, size: str, target: str, is_icechunk: bool) -> dict[str, Any]:
    (cycles, steps, grid), random = SIZES[size], np.random.default_rng()
    root = (cluster := upwell.connect(address)).create_group("forecast")

    def field() -> Any:
        cells = random.standard_normal(grid, np.float32).cumsum(axis=1)
        cells[:, : grid[1] * 3 // 10] = np.nan
        return cells

    def append() -> None:
        run.append({"time": run["time"].shape[0]} | {name: field() for name in VARIABLES})

    def overwrite() -> None:
        run["v0"][int(random.integers(steps))] = field()

    for cycle in range(cycles):
        run = root.create_group(str(cycle))
        run.create_array("time", 0, "int64", dims="time")
        for name in VARIABLES:
            run.create_array(name, (0, *grid), "float32", dims=("time", "y", "x"))
        for _ in range(steps):
            append()
    cluster.flush()
    words = ["mirror", root.name, target, "--cluster", address, *["--icechunk"] * is_icechunk]
    figures: dict[str, Any] = {
        f"{name}_s": timed(command.upwell, *words) for name in ("first", "again")
    }
    following = [command.UPWELL, *words, "--follow"]
    with subprocess.Popen(following, stderr=subprocess.PIPE, text=True) as follower:

        def await_update() -> None:
            assert follower.stderr
            line = follower.stderr.readline()
            assert "chunks changed" in line, line

        try:
            append()
            await_update()
            for change in [append, overwrite] * 5:
                time.sleep(1 + random.random())
                change()
                figures.setdefault(f"{change.__name__}_s", []).append(timed(await_update))
            time.sleep(5)
            used = sum((process := psutil.Process(follower.pid)).cpu_times()[:2])
            time.sleep(3)
            figures["idle_cores"] = round((sum(process.cpu_times()[:2]) - used) / 3, 3)
        finally:
            follower.kill()
    check(root, target, is_icechunk)
    cluster.delete(root.name)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="+", choices=SIZES)
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--icechunk", action="store_true")
    parser.add_argument("--work", type=Path, help="where the cluster and the copy go")
    args = parser.parse_args()
    for size in args.sizes:
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.work)))
            flags = "--nodes=3", "--memory=1GiB", "--disk=4GiB"
            address = stack.enter_context(command.running_cluster(folder / "cluster", *flags))
            target = str(folder / "copy")
            if args.s3:
                target = stack.enter_context(s3_server.running_s3(folder / "s3"))
                s3_server.warm_up(folder)
            figures = measure(address, size, target, args.icechunk)
            print(
                size,
                *["s3"] * args.s3,
                *["icechunk"] * args.icechunk,
                json.dumps(figures),
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Append, overwrite, drop and read for a long time, and print what the cluster holds as it goes.

The live data stays the same size, so nothing in the output should grow. Every read is checked.
The last line sums up the run.
"""

import argparse
import contextlib
import json
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
from driver.figures import spread
from support import command
from support.command import Json
from support.values import values

import upwell

STEP_SHAPE, CHUNKS = (8, 256, 256), (1, 8, 64, 64)  # 2 MiB a step.
LIVE_STEPS = 200  # Over the cluster's memory, and over what its disks can cache.
DROP_SLACK = 40  # Readers keep this far from the steps that are about to go.
MIB, MEMORY_MIB, ALLOWANCE_MIB, DISK_MIB = 2**20, 64, 64, 128
FLAGS = ("--nodes=4", f"--memory={MEMORY_MIB}MiB", f"--disk={DISK_MIB}MiB")
SAMPLES = 60
REGIONS = [(slice(0, 8), slice(y, y + 50), slice(30, 100)) for y in range(0, 200, 50)]


class Load:
    """Each method is one client's round of work. They run side by side."""

    def __init__(self, cluster: upwell.Cluster) -> None:
        self.noise = values(STEP_SHAPE, (slice(None),) * 3, land=0).view("uint32")
        self.rolling = cluster.create_array("rolling", (0, *STEP_SHAPE), "uint32", chunks=CHUNKS)
        self.revised = cluster.create_array("revised", (8, *STEP_SHAPE), "uint32", chunks=CHUNKS)
        self.waits: dict[str, list[float]] = {"append": [], "overwrite": [], "read": []}
        self.steps = 0
        while self.steps < LIVE_STEPS:
            self.append()

    def timed(self, name: str, call: Callable[[], object]) -> None:
        began = time.monotonic()
        call()
        self.waits[name].append(time.monotonic() - began)

    def append(self) -> None:
        self.timed("append", lambda: self.rolling.append((self.noise + self.steps)[None]))
        self.steps += 1
        if self.steps > LIVE_STEPS:
            self.rolling.drop(dim_0=self.steps - LIVE_STEPS - 1)

    def overwrite(self, region: tuple[slice, ...]) -> None:
        box, cells = (random.randrange(8), *region), self.noise[region] + random.randrange(1000)
        self.timed("overwrite", lambda: self.revised.__setitem__(box, cells))
        np.testing.assert_array_equal(self.revised[box], cells)

    def read(self, region: tuple[slice, ...]) -> None:
        step = self.steps - random.randint(1, LIVE_STEPS - DROP_SLACK)
        out = np.empty_like(self.noise[region])
        self.timed("read", lambda: self.rolling.read((step, *region), out=out))
        np.testing.assert_array_equal(out, self.noise[region] + step)


def usage(paths: Iterable[Path]) -> tuple[int, float]:
    """Files, and MiB."""
    sizes = []
    for file in (file for path in paths for file in path.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(file.stat().st_blocks * 512)
    return len(sizes), round(sum(sizes) / MIB, 1)


class Gauges:
    def __init__(self, address: str, directory: Path) -> None:
        self.address, self.directory = address, directory
        self.node_dirs = [path for path in directory.glob("node*") if path.is_dir()]
        self.disk_mib = 0.0

    def watch_disks(self) -> None:
        self.disk_mib = max(self.disk_mib, *(usage([path])[1] for path in self.node_dirs))

    def sample(self, load: Load) -> Json:
        """A node's memory and disk are the largest of any. Disk and waits are since the last."""
        nodes = command.status(self.address)["nodes"]
        waits, load.waits = load.waits, {name: [] for name in load.waits}
        disk_mib, self.disk_mib = self.disk_mib, 0
        archive_files, archive_mib = usage([self.directory / "archive"])
        return {
            "resident_mib": max(node["resident_bytes_now"] for node in nodes) // MIB,
            "peak_resident_mib": max(node["peak_resident_bytes_now"] for node in nodes) // MIB,
            "disk_mib": disk_mib,
            "node_files": usage(self.node_dirs)[0],
            "archive_files": archive_files,
            "archive_mib": archive_mib,
            "log_mib": usage(self.directory.glob("etcd-1/**/snap"))[1],
            "etcd_mib": usage([self.directory / "etcd-1"])[1],
            **{f"{name}_p99_ms": (spread(times) or {}).get("p99") for name, times in waits.items()},
        }


def soak(address: str, directory: Path, minutes: float) -> Iterator[Json]:
    load, gauges, stop = (
        Load(upwell.connect(address)),
        Gauges(address, directory),
        threading.Event(),
    )
    began = time.monotonic()

    def repeat(pause_s: float, work: Callable[..., None], *args: object) -> None:
        while not stop.wait(pause_s):
            work(*args)

    with ThreadPoolExecutor(2 + 2 * len(REGIONS)) as pool:
        clients = [pool.submit(repeat, 0.5, load.append)]
        clients += [pool.submit(repeat, 0.1, gauges.watch_disks)]
        clients += [pool.submit(repeat, 0.1, load.overwrite, region) for region in REGIONS]
        clients += [pool.submit(repeat, 0.05, load.read, region) for region in REGIONS]
        try:
            for minute in np.linspace(0, minutes, SAMPLES + 1)[1:].tolist():
                left_s = began + 60 * minute - time.monotonic()
                for failed in wait(clients, left_s, FIRST_EXCEPTION)[0]:
                    failed.result()
                yield {"minute": round(minute, 2), **gauges.sample(load)}
        finally:
            stop.set()


def summarize(samples: list[Json]) -> Json:
    """Of each figure, its median in each sixth of the run, and its peak. The first warms up."""
    summary: Json = {"memory_bound_mib": MEMORY_MIB + ALLOWANCE_MIB, "disk_cap_mib": DISK_MIB}
    for name in list(samples[0])[1:]:
        series = np.array([sample[name] for sample in samples], float)
        sixths = np.nanmedian(series.reshape(6, -1), axis=1)
        summary[name] = {"sixths": sixths.round(1).tolist(), "peak": np.nanmax(series)}
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--work", type=Path, help="where the cluster's directory goes")
    args, samples = parser.parse_args(), []
    with tempfile.TemporaryDirectory(dir=args.work) as scratch:
        directory = Path(scratch, "cluster")
        with command.running_cluster(directory, *FLAGS) as address:
            for sample in soak(address, directory, args.minutes):
                print(json.dumps(sample), flush=True)
                samples.append(sample)
    print(json.dumps(summarize(samples)))


if __name__ == "__main__":
    main()

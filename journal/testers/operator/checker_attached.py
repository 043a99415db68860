"""Random attaches, imports, writes, drops, reverts, snapshots and restores of one dataset.

Arguments: FIRST_SEED COUNT, and `plant` to spoil the model. The present, each snapshot and each
moment are compared with a NumPy model. It leaves out the known trigger, a first attach after a
revert, unless it is given `all`. With `repair`, each dataset has its own cluster, which loses all
pages of its index at the end."""

import copy
import random
import shutil
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from lib import Site, main, say

import upwell

OPTIONS = {"workers": 1, "progress": False}
COUNTS = Counter()
DEEDS = ["attach", "write", "revert"] * 3 + ["import", "append", "resize", "drop", "snapshot"]
DEEDS += ["restore", "restore", "layout", "flush", "undelete", "refresh", "restart", "retain"]


@dataclass
class Model:
    cells: np.ndarray
    days: list[int]
    dropped: set[int] = field(default_factory=set)

    def check(self, group: Any, what: str) -> None:
        sst = group["sst"]
        assert sst.shape == self.cells.shape, (what, sst.shape, self.cells.shape)
        kept = [step for step in range(len(self.days)) if step not in self.dropped]
        assert group["time"][:].tolist() == self.days, (what, group["time"][:], self.days)
        for index in (np.s_[kept, :], np.s_[max(self.dropped, default=-1) + 1 :, 1]) * bool(kept):
            got, want = sst[index], self.cells[index]
            assert np.array_equal(got, want, equal_nan=True), (what, got.T[:3], want.T[:3])


def one_dataset(site: Site, cluster: Any, seed: int, log: list[object]) -> None:
    rng, name = random.Random(seed), f"d{seed}"
    width, steps = rng.choice([(6, 1), (6, 2), (6, 3), (70000, 8)])

    def new_file(days: list[int]) -> tuple[Path, np.ndarray]:
        cells = np.float32([[rng.randrange(999)] for _ in days]) + np.arange(width, dtype="f4")
        cells[rng.randrange(len(days)), : rng.choice([0, 2, width])] = np.nan
        with netCDF4.Dataset(path := site.files / f"{seed}-{len(log)}.nc", "w") as file:
            file.createDimension("time", None)
            file.createDimension("x", width)
            times = file.createVariable("time", "f8", ("time",))
            times.units, times[:] = "days since 2027-01-01", days
            how = {"chunksizes": (steps, width), "fill_value": np.nan, "zlib": True}
            file.createVariable("sst", "f4", ("time", "x"), **how)[:] = cells
        return path, cells

    path, cells = new_file(days := list(range(rng.randrange(1, 6))))
    if has_source := rng.random() < 0.5:
        upwell.attach_files(path, cluster, name, **OPTIONS)
    else:
        upwell.import_files(path, cluster, name, chunks={"time": steps, "x": width}, **OPTIONS)
    log.append((width, steps, len(days), has_source))
    model, moments, snapshots, reverted = Model(cells, days), {}, {}, False
    for turn in range(16):
        group, before, length = cluster[name], copy.deepcopy(model), len(model.days)
        deed = rng.choice(DEEDS)
        may_attach = has_source or not reverted or "all" in sys.argv
        start = rng.randrange(length)
        stop = min(length, start + rng.randrange(1, 4))
        days = [model.days[-1] + 1 + i for i in range(rng.randrange(1, 5))]
        log.append((deed, start, stop, len(days)))
        if deed == "restart" and may_attach and start > max(model.dropped, default=-1):
            group.unpublish(start)
            before = None
            path, cells = new_file(days := model.days[start:] + days)
            upwell.attach_files(path, cluster, name, append=True, **OPTIONS)
            model.cells = np.concatenate([model.cells[:start], cells])
            model.days = model.days[:start] + days
        elif deed in ("import", "append", "resize") or (deed == "attach" and may_attach):
            path, cells = new_file(days)
            if deed == "append":
                group.append({"time": np.float64(days), "sst": cells})
            elif deed == "resize":
                group.resize(time={"time": np.float64(days)})
                cells[:] = np.nan
            else:
                add = upwell.attach_files if deed == "attach" else upwell.import_files
                add(path, cluster, name, append=True, **OPTIONS)
            model.cells, model.days = np.concatenate([model.cells, cells]), model.days + days
        elif deed == "write" and not model.dropped & {*range(start, stop)}:
            box = np.s_[start:stop, : rng.choice([2, width])]
            group["sst"][box] = model.cells[box] = rng.choice([np.nan, -turn])
            model.cells[start, 0] += "plant" in sys.argv
        elif deed == "drop":
            group.drop(time=slice(start, stop))
            for step in range(start, stop):
                try:
                    group["sst"][step]  # A drop spares unwritten steps at the end.
                except upwell.Dropped:
                    model.dropped.add(step)
        elif deed == "retain":
            group.retain(rng.choice([None, 3, 6]))
        elif deed == "snapshot":
            group.snapshot(f"s{seed}-{turn}")
            snapshots[name, f"s{seed}-{turn}"] = before
        elif deed == "revert" and (known := [m for m, then in moments.items() if then]):
            log.append(known.index(moment := rng.choice(known)))
            try:
                cluster.revert(name, at=moment)
                model, reverted = copy.deepcopy(moments[moment]), True
            except ValueError as error:
                assert "has grown since" in str(error), error
                deed = "refused revert"
        elif deed == "undelete":
            cluster.delete(name)
            site.run("flush")
            cluster.revert(name, at=cluster.history(name)[0])
            moments[cluster.history(name)[0]] = None
        elif deed == "restore":
            site.run("backup", site.top / "backup", "--keep=1", "--quick")
            model.check(upwell.open_archive(site.top / "backup")[name], "backup")
            site.run("restore", site.top / "backup", name, f"--as={name}r")
            name, moments, reverted = f"{name}r", {}, False
        elif deed == "layout":
            site.run("layout", "add", f"{name}/sst", f"--chunks=time=4,x={width // 3}", check=False)
        elif deed == "flush":
            site.run("flush")
            site.run("evict", "--tier=disk")
        elif deed == "refresh" and has_source:
            upwell.refresh_files(group)
        else:
            continue
        COUNTS[deed] += 1
        info = cluster[name]["sst"]._native.info()
        has_source = info.source is not None
        if info.retained_steps and deed not in ("revert", "restore", "undelete"):
            freed = {step for run in info.dropped for step in range(run.start, run.stop)}
            model.dropped |= freed & {*range(len(model.days) - info.retained_steps)}
        for moment in cluster.history(name):
            moments.setdefault(moment, before)
        model.check(cluster[name], "present")
    site.run("flush")
    site.run("evict", "--tier=disk")
    if "repair" in sys.argv:
        if rng.random() < 0.5:
            site.run("purge", "--all")
            site.run("flush")
            moments = {}
            log.append("purged")
        site.down()
        for shard in site.dir.glob("archive/shards/*"):
            sets = str([*shard.glob("*.parity")])
            for path in shard.glob("0*"):
                if path.name.partition("-")[2] not in sets:
                    path.unlink()
        cluster = site.up()
        site.run("repair")
    model.check(cluster[name], "archived")
    for moment, then in moments.items():
        if then:
            then.check(cluster.open(name, at=moment), moment.what)
    for (old, snapshot), then in snapshots.items():
        then.check(cluster.open(old, snapshot=snapshot), snapshot)


def story(site: Site) -> bool:
    first, count = map(int, sys.argv[1:3])
    for seed in range(first, first + count):
        cluster, log = site.up(), []
        try:
            one_dataset(site, cluster, seed, log)
        except (AssertionError, ValueError, upwell.Error) as error:
            say(seed, log, repr(error)[:900])
            COUNTS["failed"] += 1
        if "repair" in sys.argv:
            site.down()
            for folder in site.dir, site.top / "backup":
                shutil.rmtree(folder, ignore_errors=True)
    say(dict(COUNTS))
    return COUNTS["failed"] > 0


main(story, 900)

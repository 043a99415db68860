"""Makes tests/stored/VERSION-declared.tar.xz, with declared ensembles, windows, cycles and history.

    UPWELL_BINARY=OLD/build/upwell OLD/.venv/bin/python tests/cluster/stored_declared.py FILE

OLD is a built checkout of the release. The file is a stopped cluster as in stored_cluster.py, with
a backup. It has each story twice: below "archived", which is in etcd's state and the backup, and
below "logged", which a node must replay. A checkpoint follows, so a node whose replay gives another
state stops. `seen.json` has what the release showed, at present and at each moment.
"""

import json
import sys
from pathlib import Path

import xarray as xr
from dataset_stories import DAYS, WIDTH, advance, append, cells, members, run, variable
from harness import wait_until
from stored_cluster import admin_flags, make
from stored_datasets import ROOTS, logged_records, look


def ensemble(db, group):
    members(group, {"m0": 0, "m1": 0, "m2": 0})
    group.set_members("m*")
    group.retain(3)
    group["m2"].retain(None)
    group["m1/sst"].retain(5)
    advance(group, {"m0": 9, "m1": 8, "m2": 2})
    group.create_group("m3")
    advance(group, {"m0": 1, "m1": 1})
    db.rename(f"{group.name}/m1", f"{group.name}/m4")


def restart(db, group):
    model = run(group, "model", 4)
    run(model, "nest", 8)
    variable(model, "late", 4)
    append(model, 2)
    model.set_members("nest")
    model.retain(3)
    model.unpublish(4)


def cycles(db, group):
    group.set_cycles("%Y-%m-%d", steps=2)
    group.retain_cycles(2)
    for day in DAYS[:4]:
        run(group, day, 2, day=day)
    db.revert(f"{group.name}/{DAYS[1]}", at=db.history(f"{group.name}/{DAYS[1]}")[0])
    run(group, DAYS[4], 1, day=DAYS[4])
    group.set_cycles("%Y-%m-%d", steps=3)


def undone(db, group):
    model = run(group, "model", 3)
    for value in range(12):
        model["sst"][1] = value
    model.attrs["title"] = "first"
    model.attrs["title"] = "second"
    append(model, 2)
    db.revert(model.name, at=db.history(model.name)[-1])
    model.drop(time=slice(0, 1))
    db.rename(model.name, f"{group.name}/moved")
    for name in ("deleted", "purged", "unkept"):
        run(group, name, 2)["sst"][0] = -1
    group["unkept"].keep_history(None)
    db.delete(f"{group.name}/deleted")
    db.purge(f"{group.name}/purged")


def stations(db, group):
    array = group.create_array("level", (2, 100), "i4", dims=("time", "station"))
    for station in [*range(0, 100, 2), 98, 0]:
        array[0, station] += station + 1


def unordered(db, group):
    """A restart from before the window, and a correction, leave its times out of order."""
    model = run(group, "model", 8)
    model.retain(3)
    model.unpublish(2)
    for hour in (12, 18):
        model.append({"time": hour, "sst": cells("again", hour)})
    track = run(group, "track", 4)
    track["time"][:] = [18, 0, 12, 12]


def rerun(db, group):
    model = run(group, "model", 5)
    model.retain(2)
    model.unpublish(0)
    model["time"].attrs["units"] = f"hours since {DAYS[1]}"
    model.append({"time": 0, "sst": cells("rerun", 0)})
    model.retain(4)


def relabelled(db, group):
    for name in ("m0", "m1"):
        model = run(group, name, 2)
        model.create_array("x", WIDTH, "i4", dims="x")[:] = [1, 2]
        model["sst"].attrs.update(scale_factor=0.5, valid_max=10**6, grid_mapping="a")
    group.set_members("m*")
    group["m0/x"][:] = [3, 4]
    group["m0/sst"].attrs["grid_mapping"] = "b"
    group["m1/sst"].attrs["valid_max"] = 10**7
    group["m1"].keep_history("30000d")
    db.rename(f"{group.name}/m1", f"{group.name}/m2")
    run(group, "m1", 1)["sst"][0] = -1


def interrupted(db, group):
    """Each run is amid a restart, with steps that are rewritten, in doubt, kept or untouched."""
    for name in ("once", "twice", "kept"):
        model = run(group, name, 5, ("sst", "ice"))
        late = variable(model, "late", 5)
        late[:] = [cells("late", step) for step in range(5)]
        model.unpublish(2, keep_cells=name == "kept")
        model.append({"time": 12, "sst": cells("again", 2), "ice": cells("again", 2)})
        model["sst"][3, 0] = -3
        if name == "twice":
            model.unpublish(3)
            model["ice"][3, 1] = -4
            model.unpublish(3)


STORIES = [ensemble, restart, cycles, undone, stations]
STORIES += [unordered, rerun, relabelled]  # Stored from 0.6.0 on.
STORIES += [interrupted]  # From 0.7.0 on.


def names(root):
    return [f"{root}-{story.__name__}" for story in STORIES]


def published(db, name):
    groups = xr.open_groups(db[name], engine="upwell", decode_cf=False, published=True)
    return {
        f"{place}/{key}": own.values.tolist()
        for place, group in groups.items()
        for key, own in group.variables.items()
    }


def shown(db, name):
    def last_steps(group):
        arrays = (group[path] for path in group.list())
        return {one.name: one[-1].tolist() for one in arrays if len(one)}

    moments = [[m.version, m.what, last_steps(db.open(name, at=m))] for m in db.history(name)]
    seen = {"now": look(db, name), "moments": moments}
    return seen | ({"published": published(db, name)} if name.endswith("-interrupted") else {})


def write(cluster):
    db = cluster.connect(credentials=admin_flags(cluster)[1])
    ticks = db.create_array("ticks", 1, "i4")

    def write_root(root):
        for story, name in zip(STORIES, names(root), strict=True):
            group = db.create_group(name)
            group.keep_history("36500d")  # Or its moments would be gone when a test opens it.
            story(db, group)

    def trimmed():
        ticks[0] = 1
        db.flush()
        return b"archived-" not in logged_records(cluster)

    write_root("archived")
    cluster.run("backup", cluster.dir / "backup", *admin_flags(cluster))
    wait_until(trimmed)
    write_root("logged")
    seen = {name: shown(db, name) for root in ROOTS for name in names(root)}
    (cluster.dir / "seen.json").write_text(json.dumps(seen))
    db.flush()


if __name__ == "__main__":
    make(Path(sys.argv[1]), write, ["backup", "seen.json"])

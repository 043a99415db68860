"""Makes tests/stored/0.4.0-datasets.tar.xz, whose ensembles, windows and cycles nobody declared.

    UPWELL_BINARY=OLD/build/upwell OLD/.venv/bin/python tests/cluster/stored_datasets.py FILE

OLD is a built checkout of 0.4.0. The file is a stopped cluster as in stored_cluster.py, with a
backup. It has each story of dataset_stories.py twice: below "archived", which is also in the
checkpoint and the backup, and below "logged", which is only in the log and the journals.
`seen.json` has what 0.4.0 showed of them, when it was opened and after each turn of the stories.
"""

import base64
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from dataset_stories import DAYS, STORIES, TURNS, append, run
from harness import LocalCluster, wait_until
from stored_cluster import SETTINGS, admin_flags, anonymous, make, unpack

ROOTS = ["archived", "logged"]


def steps_in(ranges):
    return [step for one in ranges for step in range(one.start, one.stop)]


def look(db, name, snapshot=None):
    """All that the arrays below hold, by their paths there."""
    seen = {}
    for path in db.open(name, snapshot=snapshot).list(hidden=True):
        array = db.open(f"{name}/{path}", snapshot=snapshot)
        dropped = steps_in(array.dropped)
        kept = [step for step in range(len(array)) if step not in dropped]
        seen[path] = {
            "length": len(array),
            "latest": array.latest(),
            "window": array.retained_steps,
            "dropped": dropped,
            "cells": dict(zip(map(str, kept), array[kept].tolist(), strict=True)),
        }
    return seen


def user(cluster, name, *writable):
    rights = [f"--write={group}" for group in writable]
    cluster.run("user", "add", name, "--out", cluster.dir / name, *rights, *admin_flags(cluster))
    return cluster.connect(credentials=cluster.dir / name)


def write_root(cluster, root):
    """Its writer cannot delete the other root's cycles, so they stay due."""
    db = user(cluster, f"{root}-writer", root)
    for story in STORIES.values():
        one = story(db, root, cluster.dir / f"{root}-writer")
        db.create_group(one.path)
        one.begin()
    db[root].snapshot(f"{root}/before")
    append(db[f"{root}/Window/m1"])
    cycles = f"{root}/Cycles"
    if root == "archived":
        cluster.run("backup", cluster.dir / "backup", *admin_flags(cluster))
    run(db[cycles], DAYS[2], 2, day=DAYS[2])
    for old, new in [(f"Cycles/{DAYS[0]}",) * 2, ("Window/m1", "Window/restored")]:
        words = "restore", cluster.dir / "backup", f"archived/{old}", "--as", f"{root}/{new}"
        cluster.run(*words, *admin_flags(cluster))
    model = user(cluster, f"{root}-model", f"{cycles}/{DAYS[3]}")
    run(model, f"{cycles}/{DAYS[3]}", 2, day=DAYS[3])
    assert list(db[cycles]) == [*DAYS[:4], "static"]


def logged_records(cluster):
    found = json.loads(cluster.etcdctl("get", "--prefix", "upwell/v1/small/", "-w=json"))
    return b"".join(base64.b64decode(one["value"]) for one in found.get("kvs", []))


def write(cluster):
    write_root(cluster, "archived")
    cluster.run("backup", cluster.dir / "backup", *admin_flags(cluster))
    db = cluster.connect(credentials=admin_flags(cluster)[1])
    ticks = db.create_array("ticks", 1, "i4")

    def trimmed():
        ticks[0] = 1
        db.flush()
        return b"archived/" not in logged_records(cluster)

    wait_until(trimmed)
    archived = set((cluster.dir / "archive/shards").rglob("*"))
    write_root(cluster, "logged")
    assert b"logged/Ensemble/m0" in logged_records(cluster)
    assert set((cluster.dir / "archive/shards").rglob("*")) <= archived, "not only in the journals"


def all_that_is_shown(cluster):
    db = cluster.connect()
    seen = {"turns": {}, "snapshots": {root: look(db, root, f"{root}/before") for root in ROOTS}}
    stories = [story(db, root) for root in ROOTS for story in STORIES.values()]
    seen["latest"] = {one.path: one.group.latest() for one in stories}
    seen["stored"] = {one.path: look(db, one.path) for one in stories}
    for one in stories:
        for turn in TURNS:
            one.go_on(turn)
            seen["turns"].setdefault(one.path, []).append(look(db, one.path))
    return seen


def main(path):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        first, cluster = Path(directory, "first.tar.xz"), LocalCluster(Path(directory, "cluster"))
        make(first, write, ["backup"])
        try:
            cluster.up(**SETTINGS)
            unpack(first, cluster)
            cluster.up()
            (seen := cluster.dir / "seen.json").write_text(json.dumps(all_that_is_shown(cluster)))
        finally:
            cluster.down()
        with tarfile.open(first) as stored, tarfile.open(path, "w:xz") as bundle:
            for entry in stored:
                bundle.addfile(entry, stored.extractfile(entry))
            bundle.add(seen, seen.name, filter=anonymous)


if __name__ == "__main__":
    main(Path(sys.argv[1]))

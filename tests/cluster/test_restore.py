"""Getting data back from a backup: one name into a running cluster, or all of it elsewhere."""

import json
import shutil
import subprocess

import numpy as np
import pytest
from harness import BINARY, upwell

from upwell import connect


def fill(db):
    """Returns the cells of run/v, which has ragged chunks, a gap and a snapshot's older cells."""
    cells = np.random.default_rng(0).random((9, 21, 10), "f4")
    db.create_group("run", attrs={"title": "a run"})
    v = db.create_array(
        "run/v",
        cells.shape,
        "f4",
        chunks=(2, 8, 4),
        dims=("time", "y", "x"),
        fill_value=-1,
        attrs={"units": "m"},
    )
    v[:] = 7
    v.snapshot("before")
    cells[4:6] = -1
    v[:] = cells
    v.drop(time=slice(0, 3))
    v.publish(7)
    v.add_layout(chunks={"time": 9, "y": 2})
    db.create_array("run/inner/w", 3, "i2")[:] = [1, 2, 3]
    db.create_array("other", 3, "i2")[:] = 5
    return cells


def check(db, name, cells):
    v = db[f"{name}/v"]
    np.testing.assert_array_equal(v[3:], cells[3:])
    with pytest.raises(Exception, match="dropped"):
        v[2]
    assert (v.attrs["units"], v.latest(), v.chunks, len(v.layouts)) == ("m", 7, (2, 8, 4), 1)
    assert db[name].attrs["title"] == "a run"
    assert list(db[f"{name}/inner/w"][:]) == [1, 2, 3]


def names(cluster):
    listing = json.loads(cluster.run("ls", "--json", "--all").stdout)
    found = [array["name"] for array in listing["arrays"]] + listing["groups"]
    return sorted(name for name in found if name != ".staging")  # It stays, with nothing in it.


def test_one_name_comes_back_whole_or_not_at_all(cluster, tmp_path):
    db, backup = cluster.connect(), tmp_path / "backup"
    cells = fill(db)
    cluster.run("backup", backup)
    rows = [line.split() for line in upwell("backup", backup, "--list").stdout.splitlines()]
    assert [row[0] for row in rows[1:-1]] == ["other", "run/", "run/inner/", "run/inner/w", "run/v"]
    assert rows[-2] == ["run/v", "float32", "9x21x10", "7"]

    before = names(cluster)
    db["run/v"][3:] = 0
    for words, error in ((["run"], "already exists"), (["nothing"], "has no array or group")):
        assert error in cluster.run("restore", backup, *words, check=False).stderr
    cluster.run("restore", backup, "run", "--as", "old/run")
    check(db, "old/run", cells)
    db.delete("old")
    db.delete("run/v")
    cluster.run("restore", backup, "run/v")
    check(db, "run", cells)
    assert names(cluster) == before

    for path in backup.glob("shards/*/*"):
        path.write_bytes(path.read_bytes()[:8] + b"\xff" * 8 + path.read_bytes()[16:])
    assert cluster.run("restore", backup, "run", "--as", "broken", check=False).returncode != 0
    assert names(cluster) == before


def test_a_backup_opens_in_a_new_directory_and_stays_as_it_was(make_cluster, tmp_path):
    live, backup, drill = make_cluster(nodes=4), tmp_path / "backup", tmp_path / "drill"
    cells = fill(live.connect())
    live.run("backup", backup)
    files = sorted(backup.rglob("*"))
    assert "--from" in upwell("recover", "--dir", tmp_path, check=False).stderr
    try:
        assert upwell("up", "--dir", drill, "--from", tmp_path / "typo", check=False).returncode
        address = upwell("up", "--dir", drill, "--from", backup).stdout.strip()
        upwell("status", "--cluster", address, "--wait", "30s")
        check(connect(address), "run", cells)
        assert upwell("up", "--dir", drill, "--from", backup, check=False).returncode
    finally:
        upwell("down", "--dir", drill)
    assert sorted(backup.rglob("*")) == files

    live.connect()["other"][:] = 6
    live.down()
    recover = ("recover", "--dir", live.dir, "--discard-etcd", "--from", backup)
    assert "empty archive" in upwell(*recover, check=False).stderr
    shutil.rmtree(live.dir / "archive")
    upwell(*recover)
    live.up()
    assert list(live.connect()["other"][:]) == [5, 5, 5]


def test_a_backup_keeps_its_last_moments(cluster, tmp_path):
    db, backup = cluster.connect(), tmp_path / "backup"

    def moments():
        listed = upwell("backup", backup, "--list").stdout.partition("MOMENT")[2]
        return [line.split() for line in listed.splitlines()[1:]]

    def refusal(*words):
        done = cluster.run(*words, check=False)
        assert done.returncode
        return done.stderr

    cells = fill(db)
    cluster.run("backup", backup)
    db.delete("run")
    for day in (6, 7):
        db["other"][:] = day
        cluster.run("backup", backup)
    (_, today), (second, _), (first, _) = moments()

    assert "has no array or group" in refusal("restore", backup, "run")
    assert "run/v" in upwell("backup", backup, "--list", "--at", first).stdout
    cluster.run("restore", backup, "run", "--at", first)
    check(db, "run", cells)
    for number, (at, day) in enumerate([(second, 6), (today, 7), (today[:10], 7)]):
        cluster.run("restore", backup, "other", "--at", at, "--as", f"copy{number}")
        assert list(db[f"copy{number}"][:]) == [day] * 3
    for at, error in [("2001-01-01", "keeps no moment"), ("2099-02-30", "is not a moment")]:
        assert error in refusal("restore", backup, "other", "--as", "x", "--at", at)
    assert "at least 1" in refusal("backup", backup, "--keep", "0")

    try:
        address = upwell("up", "--dir", tmp_path / "drill", "--from", backup, "--at", first).stdout
        check(connect(address.strip()), "run", cells)
    finally:
        upwell("down", "--dir", tmp_path / "drill")

    cluster.run("backup", backup, "--keep", "2")
    assert len(moments()) == 2
    assert "keeps no moment" in refusal("restore", backup, "run", "--as", "x", "--at", first)


def test_a_moment_without_its_stamp_stays_and_no_time_passes_over_it(cluster, tmp_path):
    db, backup = cluster.connect(), tmp_path / "backup"
    array = db.create_array("a", (3,), "int8")
    versions = []
    for day in (1, 2, 3):  # Of January 1970, as their stamps will say.
        array[:] = day
        cluster.run("backup", backup)
        (copy,) = backup.glob(f"backup/upwell-moment-*-{'[0-9]' * 10}.copy")
        *name, version, _ = copy.name.split("-")
        versions.append(version)
        copy.unlink()
        copy.with_suffix("").rename(
            copy.with_name("-".join([*name, version, str(day * 86400 - 1)]))
        )
    next(backup.glob(f"backup/upwell-moment-*-{versions[1]}-*.copy")).unlink()
    next(backup.glob(f"backup/upwell-moment-*-{versions[1]}-*")).unlink()
    array[:] = 4
    assert "keeps 4 moment" in cluster.run("backup", backup).stdout

    for day, at in enumerate([versions[0], versions[1], "1970-01-03"], start=1):
        cluster.run("restore", backup, "a", "--at", at, "--as", f"day{day}")
        assert list(db[f"day{day}"][:]) == [day] * 3
    refused = cluster.run("restore", backup, "a", "--at", "1970-01-02", "--as", "x", check=False)
    assert f"whether its moment {versions[1]} was made" in refused.stderr


@pytest.mark.parametrize("sign", ["cluster.json", "archive/cluster/*-*", "etcd-3"])
def test_a_killed_start_from_a_backup_can_be_finished_and_is_never_empty(cluster, tmp_path, sign):
    cells, drill = fill(cluster.connect()), tmp_path / "drill"
    cluster.run("backup", tmp_path / "backup")
    plain = ["up", "--dir", drill, "--memory", "128MiB", "--disk", "512MiB"]
    whole = [*plain, "--from", tmp_path / "backup"]
    try:
        first = subprocess.Popen([BINARY, *whole])
        while first.poll() is None and not list(drill.glob(sign)):
            pass
        first.kill()
        first.wait()
        done = upwell(*plain, check=False)
        if done.returncode != 0:
            assert "`up --from` has not finished" in done.stderr
            done = upwell(*whole)
        check(connect(done.stdout.strip()), "run", cells)
    finally:
        upwell("down", "--dir", drill)

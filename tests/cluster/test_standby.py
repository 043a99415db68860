"""A second site takes over from a real cluster's standby, and hands back."""

import json
import os
import signal
from unittest import mock

import numpy as np
import pytest
from buckets import Endpoint
from harness import LocalCluster, wait_until
from harness import upwell as command
from test_deployment import Deployment

import upwell

CELLS = np.random.default_rng(0).integers(0, 2**62, (3, 32, 256))


def store(db):
    run = db.create_group("ensemble/m00")
    sea = run.create_array("sea", CELLS.shape, "i8", chunks=(1, 4, 256), dims=("time", "y", "x"))
    sea[:] = 1
    sea[:] = CELLS
    sea.publish(2)
    db["ensemble"].set_members("m*")
    return sea


@pytest.fixture
def second(tmp_path):
    cluster = LocalCluster(tmp_path / "second")
    yield cluster
    cluster.destroy()


def take_over(cluster, place):
    words = ("up", "--dir", cluster.dir, "--archive", place, "--take-over", "--memory=128MiB")
    done = command(*words, "--disk=512MiB")
    cluster.address = done.stdout.splitlines()[-1]
    return done.stderr


def test_a_second_site_has_users_and_history_while_the_first_still_runs(cluster, tmp_path):
    site = Deployment(tmp_path)
    place = tmp_path / "archive"
    db = cluster.connect()
    sea = store(db)
    cluster.run("user", "add", "ana", "--out", tmp_path / "ana", "--read", "ensemble")
    said = cluster.run("standby", "archive", "--wait", cwd=tmp_path).stdout
    assert said.splitlines() == [str(place), "The standby has every acknowledged write."]
    assert np.array_equal(upwell.open_archive(place)["ensemble/m00/sea"][:], CELLS)
    place.rename(tmp_path / "away")
    wait_until(lambda: "is it mounted?" in cluster.run("status").stdout)
    sea[0] = 5
    assert any(line.endswith(" s behind.") for line in cluster.status()["summary"])
    assert cluster.status()["totals"]["standby_lag_ns_now"] > 0
    (tmp_path / "away").rename(place)

    def recover():
        words = ("recover", "--config", tmp_path / "etc/upwell.toml")
        assert "--take-over" in command(*words, check=False).stderr
        assert " s old" in command(*words, "--take-over").stdout

    try:
        site.found(recover)
        cluster.run("flush")
        wait_until(lambda: "taken over" in cluster.run("status").stdout)
        assert "another life" in cluster.run("standby", place, check=False).stderr

        # The second site has an authority of its own.
        (tmp_path / "ana/ca.pem").write_bytes(
            (tmp_path / "etc/credentials/reader/ca.pem").read_bytes()
        )
        there = upwell.connect(site.address, credentials=tmp_path / "ana")
        got = there["ensemble/m00/sea"][:]
        assert np.array_equal(got[1:], CELLS[1:])
        assert np.array_equal(got[0], CELLS[0]) or (got[0] == 5).all()
        assert there["ensemble"].latest() == 2
        first_moment = there.history("ensemble/m00/sea")[-1]
        assert (there.open("ensemble/m00/sea", at=first_moment)[:] == 1).all()
        site.connect("writer")["ensemble/m00/sea"][1] = 6
        assert site.run("admin", "flush").returncode == 0
        assert np.array_equal(sea[1], CELLS[1])
    finally:
        site.scrap()


def test_a_paused_site_is_left_for_a_bucket_and_is_then_returned_to(make_cluster, second):
    with mock.patch.dict(os.environ), Endpoint() as s3:
        first = make_cluster(shards=6)
        store(first.connect())
        first.run("standby", s3.location, "--wait")
        nodes = [name for name in first.processes() if name.startswith("node")]
        for name in nodes:
            first.signal(name, signal.SIGSTOP)
        assert "Took over 1 array(s)" in take_over(second, s3.location)
        for name in nodes:
            first.signal(name, signal.SIGCONT)
        second.connect()["ensemble/m00/sea"][0] = 7

        home = first.dir / "archive"
        assert "still runs" in second.run("standby", home, check=False).stderr
        first.down()
        second.run("standby", home)
        second.run("close")
        second.run("standby", "--wait")
        second.down()
        command("recover", "--dir", first.dir, "--discard-etcd", "--take-over")
        first.up()
        got = first.connect()["ensemble/m00/sea"][:]
        assert (got[0] == 7).all() and np.array_equal(got[1:], CELLS[1:])
        assert first.run("standby").stdout == "The cluster has no standby.\n"
        s3.shutdown()


def test_owners_copy_a_backup_and_a_bad_place_is_refused(cluster, tmp_path):
    store(cluster.connect())
    cluster.run("backup", "backup", cwd=tmp_path)
    nodes = json.loads(cluster.run("status", "--json").stdout)["nodes"]
    copied = [node["backup_copied_bytes"] for node in nodes]
    assert sum(copied) > CELLS.nbytes and max(copied) < 2 * sum(copied) / len(nodes)
    assert np.array_equal(upwell.open_archive(tmp_path / "backup")["ensemble/m00/sea"][:], CELLS)

    (tmp_path / "file").touch()
    for place in (tmp_path / "backup", cluster.dir / "archive", tmp_path / "file", "ftp://a", ""):
        assert cluster.run("standby", place, check=False).returncode != 0
    assert "no standby" in cluster.run("standby", "--wait", check=False).stderr
    cluster.run("standby", tmp_path / "standby")
    assert cluster.run("standby", "none").stdout == "The cluster has no standby.\n"

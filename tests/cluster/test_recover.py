"""`upwell recover`, after etcd's data is lost for good."""

import json
import re
import shutil
import signal
import subprocess
from datetime import UTC, datetime

import numpy as np
import pytest
from etcd_steps import Stepper
from harness import BINARY, give_etcd_a_flag, upwell, wait_until

from upwell import NotFound, PermissionDenied

ETCD = ("etcd-1", "etcd-2", "etcd-3")


def lose_etcd(cluster):
    cluster.kill(*cluster.processes())
    for name in ETCD:
        shutil.rmtree(cluster.dir / name)


def archive_of(cluster):
    return {
        path: path.read_bytes() for path in (cluster.dir / "archive").rglob("*") if path.is_file()
    }


def create(db, name):
    return db.create_array(
        name, shape=(8, 40), dtype="int32", chunks=(1, 10), dims=("time", "x"), order="time"
    )


def test_recovers_the_flushed_state_and_names_what_is_lost(cluster):
    expected = np.zeros((8, 40), "int32")
    expected[:4] = np.arange(160).reshape(4, 40)
    db = cluster.connect()
    sea = create(db, "sea")
    sea[:4] = expected[:4]
    cluster.run("flush")
    # An archive that is away keeps the next writes from reaching a recovery point.
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))
    sea[3:6, 12:28] = -1
    create(db, "later")[0] = 7
    lose_etcd(cluster)
    away.rename(marker)
    before = archive_of(cluster)

    assert "upwell recover" in upwell("up", "--dir", cluster.dir, check=False).stderr
    cluster.down()
    report = upwell("recover", "--dir", cluster.dir).stdout
    assert '"sea": 6 chunk(s)\n    [3:6, 10:30]\n' in report
    assert re.search(r"created after the recovery point \(id \d+\): 4 chunk\(s\)", report)
    assert before.items() <= archive_of(cluster).items()

    cluster.up()
    db = cluster.connect()
    np.testing.assert_array_equal(db.open("sea")[:], expected)
    with pytest.raises(KeyError):
        db.open("later")
    np.testing.assert_array_equal(create(db, "later")[:], 0)

    db.open("sea")[:5] = expected[:5] = 9
    cluster.run("flush")
    assert list(cluster.dir.glob("node-*/aside-journal-*"))

    lose_etcd(cluster)
    assert "Era 2 begins" in upwell("recover", "--dir", cluster.dir).stdout
    cluster.up()
    np.testing.assert_array_equal(cluster.connect().open("sea")[:], expected)


def test_names_the_steps_of_a_lost_append_and_an_array_that_a_lost_revert_brought_back(cluster):
    db = cluster.connect()
    sea = db.create_array("sea", (10, 5), "int32", chunks=(16, 4), dims=("time", "x"), order="time")
    sea[:] = 1
    create(db, "back")[0] = 1
    db.delete("back")
    cluster.run("flush")
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))
    sea.append(np.full((3, 5), 2, "int32"))
    db.revert("back", db.history("back")[0])
    db.open("back")[1] = 2
    lose_etcd(cluster)
    away.rename(marker)
    report = upwell("recover", "--dir", cluster.dir).stdout
    assert '"sea": 2 chunk(s)\n    [0:16, 0:8]\n' in report
    assert '"back": 4 chunk(s)\n    [1:2, 0:40]\n' in report


def test_an_interrupted_recovery_leaves_etcd_as_it_was(make_cluster, tmp_path):
    stepper = Stepper(tmp_path / "bin")
    cluster = make_cluster(checkpoint_interval="1h")
    sea = create(cluster.connect(), "sea")
    cluster.run("flush")
    sea[0] = 5
    cluster.down()
    heeding = ["env", "--default-signal=INT"]  # A shell's background jobs ignore it.
    recovery = subprocess.Popen(
        [*heeding, BINARY, "recover", "--dir", cluster.dir, "--discard-etcd"], env=stepper.env
    )
    assert any(cluster.pid("etcd-3") for _ in stepper.steps(recovery))  # It stays at that step.
    recovery.send_signal(signal.SIGINT)
    assert recovery.wait() != 0
    wait_until(lambda: not cluster.processes())
    cluster.up()
    np.testing.assert_array_equal(cluster.connect().open("sea")[0], 5)


def test_going_back_to_a_backup_lists_the_writes_since_an_earlier_recovery(make_cluster, tmp_path):
    cluster = make_cluster(checkpoint_interval="1h")
    create(cluster.connect(), "sea")
    cluster.run("backup", tmp_path / "backup")
    words = ["recover", "--dir", cluster.dir, "--discard-etcd", "--from", tmp_path / "backup"]
    for step in (0, 3):
        cluster.connect().open("sea")[step] = 2
        cluster.down()
        shutil.rmtree(cluster.dir / "archive")
        report = upwell(*words).stdout
        cluster.up()
    assert "[3:4, 0:40]" in report
    cluster.connect().open("sea")[6] = 2  # Which is not lost.
    cluster.down()
    assert upwell("recover", "--dir", cluster.dir, "--losses").stdout in report


@pytest.mark.parametrize("points", [0, 1, 2])
def test_a_recovery_from_a_backup_gives_that_backup_whatever_was_tried_before(
    cluster, tmp_path, points
):
    sea, archive = create(cluster.connect(), "sea"), cluster.dir / "archive"
    for value, day in enumerate(["monday", "tuesday"], 1):
        sea[:] = value
        cluster.run("backup", tmp_path / day)
    cluster.down()
    shutil.rmtree(archive)
    words = ["recover", "--dir", cluster.dir, "--discard-etcd", "--from"]

    shutil.copytree(tmp_path / "tuesday", archive)
    before = archive_of(cluster)
    assert "needs an empty archive" in upwell(*words, tmp_path / "monday", check=False).stderr
    assert archive_of(cluster) == before
    shutil.rmtree(archive)

    # The try fails at its very end, as etcd refuses the new log.
    with pytest.MonkeyPatch.context() as patch:
        give_etcd_a_flag("--max-request-bytes=500", tmp_path, patch)
        assert upwell(*words, tmp_path / "tuesday", check=False).returncode == 1
    assert list(archive.glob("cluster/*-*"))
    first, second = sorted(archive.glob(f"recovery/{1 << 48:020}*"))
    for copy in [second, first][points:]:  # As if it had failed just before those.
        copy.unlink()
    upwell(*words, tmp_path / "monday")
    cluster.up()
    np.testing.assert_array_equal(cluster.connect().open("sea")[:], 1)


def test_refuses_while_the_log_is_there(cluster):
    create(cluster.connect(), "sea")[0] = 5
    assert upwell("recover", "--dir", cluster.dir, check=False).returncode != 0
    cluster.down()
    assert upwell("recover", "--dir", cluster.dir, check=False).returncode != 0
    cluster.up()
    np.testing.assert_array_equal(cluster.connect().open("sea")[0], 5)


@pytest.mark.parametrize("source", ["archive", "backup"])
def test_a_token_revoked_after_the_recovery_point_does_not_work_again(cluster, tmp_path, source):
    create(cluster.connect(), "sea")[:] = 5
    for name in "ana", "bo":
        cluster.run("user", "add", name, "--out", tmp_path / name, "--write", "sea")
    cluster.run("backup", tmp_path / "backup")
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))
    cluster.run("user", "revoke", "bo")
    lose_etcd(cluster)
    away.rename(marker)
    words = ["recover", "--dir", cluster.dir]
    if source == "backup":
        shutil.rmtree(cluster.dir / "archive")
        words += ["--from", tmp_path / "backup"]
    assert "2 user(s) are suspended" in upwell(*words).stdout
    cluster.up()

    def read_as(name):
        return cluster.connect(credentials=tmp_path / name)["sea"][0, 0]

    for name in "ana", "bo":
        with pytest.raises(PermissionDenied, match="suspended"):
            read_as(name)
    for caller in tmp_path / "bo", cluster.dir / "credentials/writer":
        assert cluster.run("user", "resume", "bo", "--credentials", caller, check=False).returncode
    cluster.run("user", "resume", "ana")
    assert read_as("ana") == 5
    users = json.loads(cluster.run("user", "ls", "--json").stdout)
    assert [user["name"] for user in users if "suspended" in user] == ["bo"]

    cluster.run("flush")
    cluster.down()
    cluster.up()
    assert read_as("ana") == 5
    with pytest.raises(PermissionDenied, match="suspended"):
        read_as("bo")


def test_the_reports_do_not_count_a_second_layout_as_an_array(cluster, tmp_path):
    sea = create(cluster.connect(), "sea")
    sea[:] = 5
    sea.add_layout(chunks={"time": 8, "x": 2})
    assert "Backed up 1 array(s)" in cluster.run("backup", tmp_path / "backup").stdout
    lose_etcd(cluster)
    assert "Recovered 1 array(s)" in upwell("recover", "--dir", cluster.dir).stdout


def test_a_time_whose_changes_were_lost_is_refused(make_cluster):
    cluster = make_cluster(checkpoint_interval="1h")
    sea = create(cluster.connect(), "sea")
    sea[0] = 1
    cluster.run("flush")
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))
    sea[0] = 2
    then = datetime.now(UTC)
    lose_etcd(cluster)
    away.rename(marker)
    upwell("recover", "--dir", cluster.dir)
    cluster.up()
    assert cluster.connect()["sea"][0, 0] == 1
    with pytest.raises(NotFound):
        cluster.connect().open("sea", at=then)

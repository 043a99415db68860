"""A mirror across restarts and recoveries of its cluster, and with a user's rights."""

import shutil

import numpy as np
import pytest
from harness import upwell as command
from mirrored import new_run, of_copy, of_source, watched

import upwell


def test_a_reader_of_one_group_misses_no_overwrite_across_a_restart(cluster, tmp_path):
    db = cluster.connect()
    run, secret = new_run(db, "run", 0, 6), new_run(db, "secret", 0)
    cluster.run("user", "add", "ana", "--out", tmp_path / "ana", "--read", "run")
    reader = cluster.connect(credentials=tmp_path / "ana")
    upwell.mirror_files(reader["run"], copy := tmp_path / "copy")
    hidden = [info.id for info in db._session.list(secret.name).arrays]
    with pytest.raises(upwell.PermissionDenied):
        upwell._native.written_since(reader._session.client, 0, hidden, None)
    run["sst"][0, 2] = -1
    db.flush()
    cluster.down()
    cluster.up()
    with watched() as keys:
        upwell.mirror_files(reader["run"], copy)
    assert [key for key in keys if "ledger" not in key] == ["sst/c/0/1/0"]
    np.testing.assert_equal(of_copy(copy), of_source(run))


@pytest.mark.parametrize("undoing", ["recover", "put back", "restart"])
def test_a_mirror_is_set_back_only_on_request(cluster, tmp_path, undoing):
    new_run(db := cluster.connect(), "run", 0)
    db.flush()
    cluster.down()
    old = shutil.copytree(cluster.dir, tmp_path / "old", symlinks=True)
    cluster.up()
    db["run/sst"][0] = 7
    upwell.mirror_files(db["run"], copy := tmp_path / "copy")
    cluster.down()
    for folder in filter(lambda path: path.is_dir(), old.iterdir()):
        shutil.rmtree(cluster.dir / folder.name)
        folder.rename(cluster.dir / folder.name)
    if undoing == "recover":
        command("recover", "--dir", cluster.dir, "--discard-etcd")
    cluster.up()
    run = cluster.connect()["run"]
    for count in range(300):  # So that the log passes the version that the mirror knows.
        run.attrs["count"] = count
    if undoing == "restart":
        cluster.down()
        cluster.up()
        run = cluster.connect()["run"]
    with watched(kill_at=0), pytest.raises(ValueError, match="recovered or put back"):
        upwell.mirror_files(run, copy)
    upwell.mirror_files(run, copy, recheck=True)
    assert not of_copy(copy)["sst"][1].any()
    upwell.mirror_files(run, copy)


def test_coordinates_that_a_user_may_not_read_stay_in_the_copy(cluster, tmp_path, caplog):
    run = new_run(cluster.connect(), "run", 0)
    for name in "ab":
        run.create_array(f"nest/{name}", 1, "f4", dims="time")
    cluster.run("user", "add", "ana", "--out", tmp_path / "ana", "--read", "run/nest")
    nest = cluster.connect(credentials=tmp_path / "ana")["run/nest"]
    upwell.mirror_files(run["nest"], tmp_path / "whole")
    with pytest.raises(upwell.PermissionDenied, match="'time' from a group"):
        upwell.mirror_files(nest, tmp_path / "whole")
    assert "time" in of_copy(tmp_path / "whole")
    upwell.mirror_files(nest, tmp_path / "bare")
    assert "lacks any coordinates" in caplog.text
    run.delete("nest/a")
    upwell.mirror_files(nest, tmp_path / "bare")
    assert "a" not in of_copy(tmp_path / "bare")

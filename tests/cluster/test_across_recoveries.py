"""What was connected, set or under way before `upwell recover`."""

import shutil

import numpy as np
import pytest
import xarray as xr
from harness import upwell
from test_recover import create, lose_etcd

from upwell import DataLoss, Error, Unavailable, to_upwell
from upwell._staging import Staging


def recover(cluster, *flags):
    cluster.down()
    upwell("recover", "--dir", cluster.dir, "--discard-etcd", *flags)
    cluster.up()


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(checkpoint_interval="1h")


def test_a_flush_does_not_vouch_for_a_write_that_a_recovery_has_undone(cluster):
    sea = create(db := cluster.connect(), "sea")
    db.flush()
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))
    sea[0] = 5
    lose_etcd(cluster)
    away.rename(marker)
    recover(cluster)
    sea[1] = 6
    with pytest.raises(DataLoss, match="recovered"):
        db.flush()
    sea[0] = 5
    db.flush()
    recover(cluster)
    db.flush()
    np.testing.assert_array_equal(sea[0], 5)


def test_a_new_dataset_is_not_finished_across_a_recovery(cluster, monkeypatch):
    db, finish = cluster.connect(), Staging.finish

    def finish_after_a_recovery(staging, **options):
        db.flush()
        recover(cluster)
        finish(staging, **options)

    monkeypatch.setattr(Staging, "finish", finish_after_a_recovery)
    with pytest.raises(Unavailable, match="was recovered"):
        to_upwell(xr.Dataset({"u": ("x", np.arange(4.0))}), db.url("copy"))
    assert "copy" not in db


def test_an_idle_handle_is_refused_after_a_restore_and_a_recovery(cluster, tmp_path):
    create(cluster.connect(), "sea")
    cluster.run("backup", tmp_path / "backup")
    recover(cluster)
    sea = cluster.connect(timeout=20)["sea"]
    sea[0] = 5
    cluster.down()
    shutil.rmtree(cluster.dir / "archive")
    recover(cluster, "--from", tmp_path / "backup")
    cluster.run("flush")
    recover(cluster)
    with pytest.raises(Error, match="earlier time"):
        sea[0]


def test_blocks_are_not_copied_in_across_a_recovery(cluster, monkeypatch):
    db, close_gate = cluster.connect(), Staging.close_gate
    data = xr.Dataset({"u": ("x", np.ones(4))})
    to_upwell(data, db.url("sea"))

    def close_after_a_recovery(staging):
        db.flush()
        recover(cluster)
        close_gate(staging)

    monkeypatch.setattr(Staging, "close_gate", close_after_a_recovery)
    with pytest.raises(Unavailable, match="was recovered"):
        to_upwell((data + 1).chunk(x=2), db.url("sea"), region={"x": slice(4)}, atomic=False)
    np.testing.assert_array_equal(db["sea/u"][:], 1)

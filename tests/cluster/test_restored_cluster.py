"""A program runs on while its cluster is restored from a backup."""

import shutil

import pytest
from harness import upwell as run

import upwell


def test_handles_from_before_a_restore_are_refused_but_later_ones_outlast_a_recovery(
    cluster, tmp_path
):
    def recover(*flags):
        run("recover", "--dir", cluster.dir, "--discard-etcd", *flags)
        cluster.up()

    old = cluster.connect().create_array("a", (1,), "int32")
    old[0] = 2
    cluster.run("backup", tmp_path / "backup")
    old[0] = 5
    old = cluster.connect(timeout=5)["a"]  # A refusal comes only at the timeout.
    cluster.down()
    shutil.rmtree(cluster.dir / "archive")
    (cluster.dir / "archive").mkdir(mode=0o700)
    recover("--from", tmp_path / "backup")
    with pytest.raises(upwell.Error, match="restored"):
        old[0]
    with pytest.raises(upwell.Error, match="restored"):
        old[0] = 6
    new = cluster.connect()["a"]
    assert new[0] == 2

    new[0] = 3
    cluster.run("flush")
    cluster.down()
    recover()
    assert new[0] == 3
    with pytest.raises(upwell.Error, match="restored"):
        old[0]

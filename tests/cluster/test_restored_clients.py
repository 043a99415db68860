"""A process that outlives the restore of a backup must not keep the shapes that it knew."""

import shutil

import numpy as np
import pytest
from harness import upwell as command

import upwell


def test_old_handles_fail_and_a_new_connection_sees_the_restored_cluster(cluster, tmp_path):
    def restore():
        cluster.down()
        shutil.rmtree(cluster.dir / "archive")
        shutil.copytree(tmp_path / "backup", cluster.dir / "archive")
        command("recover", "--dir", cluster.dir, "--discard-etcd")
        cluster.up()

    sea = cluster.connect().create_array("sea", (1, 4), "int32", dims=("time", "x"))
    sea[0] = 1
    cluster.run("flush")
    cluster.run("backup", tmp_path / "backup")
    restore()
    for count in range(200):
        sea.attrs["count"] = count
    sea.append(np.full(4, 2, "int32"))
    assert sea.shape == (2, 4)

    restore()
    with pytest.raises(upwell.Unavailable, match="restored to an earlier time"):
        sea[-1]
    assert cluster.connect()["sea"][:].tolist() == [[1, 1, 1, 1]]

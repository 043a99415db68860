"""A process that outlives its cluster must not take what comes next for it."""

import json
import shutil

import numpy as np
import pytest
from harness import upwell as command
from harness import wait_until

import upwell


@pytest.mark.parametrize("lease", ["0", "800ms"])
def test_old_handles_fail_and_a_new_connection_sees_the_restored_cluster(
    make_cluster, tmp_path, lease
):
    cluster = make_cluster(lease=lease)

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


def test_an_old_connection_neither_reads_nor_changes_a_new_cluster_at_its_address(cluster):
    cluster.connect().create_array("sea", (4,), "int32")[:] = 1
    old = cluster.connect(timeout=2)
    assert old["sea"][:].tolist() == [1] * 4
    cluster.down()
    for path in [*cluster.dir.glob("node-*"), *cluster.dir.glob("etcd-*"), cluster.dir / "archive"]:
        shutil.rmtree(path)
    plan = json.loads((cluster.dir / "cluster.json").read_text())
    (cluster.dir / "cluster.json").write_text(
        json.dumps(plan | {"etcd_founded": False, "formed": False})
    )
    cluster.up()
    new = cluster.connect()
    new.create_array("sea", (4,), "int32")[:] = 2

    for call in (lambda: old["sea"][:], lambda: old.delete("sea")):
        with pytest.raises(upwell.Unavailable, match="another cluster"):
            call()
    assert new["sea"][:].tolist() == [2] * 4


def test_a_stream_gives_no_cells_that_a_recovery_has_undone(make_cluster):
    cluster = make_cluster(checkpoint_interval="1h")
    array = cluster.connect().create_array("a", (12, 16), "int32", chunks=(1, 1))
    array[:] = 1
    cluster.run("flush")
    array[:] = 2
    blocks = array.stream(range(12))
    for _ in range(4):
        assert (next(blocks) == 2).all()
    wait_until(lambda: array.stats().ahead_bytes > 4 * 16 * 4)
    cluster.kill(*cluster.processes())
    command("recover", "--dir", cluster.dir, "--discard-etcd")
    cluster.up()

    array[:, 0] = 3
    assert [block.tolist() for block in blocks] == [[3] + [1] * 15] * 8

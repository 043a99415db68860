"""All of etcd is put back to an earlier copy, under nodes that have read further."""

import shutil

from harness import upwell

ETCD = ("etcd-1", "etcd-2", "etcd-3")


def copy_etcd(source, target):
    for name in ETCD:
        shutil.rmtree(target / name, ignore_errors=True)
        shutil.copytree(source / name, target / name)


def expect_nodes_to_stop(cluster):
    assert "has gone backwards" in upwell("up", "--dir", cluster.dir, check=False).stderr
    cluster.down()


def test_nodes_stop_and_both_remedies_work(cluster, tmp_path):
    cluster.connect().create_array("sea", (1, 64), "int32", chunks=(1, 8))[0] = 1
    cluster.down()
    copy_etcd(cluster.dir, tmp_path / "old")
    cluster.up()
    cluster.connect()["sea"][0] = 2
    cluster.down()
    copy_etcd(cluster.dir, tmp_path / "newest")

    copy_etcd(tmp_path / "old", cluster.dir)
    expect_nodes_to_stop(cluster)
    copy_etcd(tmp_path / "newest", cluster.dir)
    cluster.up()
    assert (cluster.connect()["sea"][0] == 2).all()
    cluster.run("flush")
    cluster.down()

    copy_etcd(tmp_path / "old", cluster.dir)
    expect_nodes_to_stop(cluster)
    upwell("recover", "--dir", cluster.dir, "--discard-etcd")
    cluster.up()
    assert (cluster.connect()["sea"][0] == 2).all()

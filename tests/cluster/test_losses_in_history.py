"""A loss that only history still holds."""

import shutil

import pytest
from harness import wait_until
from test_losses import HOLDERS, losses, rows


@pytest.fixture
def mended(make_cluster):
    """It has lost both copies of some writes, whose cells have all been written again."""
    cluster = make_cluster(nodes=5, disk="32MiB")
    cluster.run("flush")
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))  # Or write-back might save them first.
    rows(cluster)[0] = 2
    cluster.kill(*HOLDERS)
    for name in HOLDERS:
        shutil.rmtree(cluster.dir / name)
    away.rename(marker)
    cluster.up()
    array = cluster.connect()["a"]
    array[0] = 3
    assert (array[0] == 3).all()
    return cluster


def test_lost_cells_that_were_written_again_hold_up_no_flush(mended):
    flushed = mended.run("flush", "--timeout=10s", check=False)
    assert flushed.returncode == 0, flushed.stderr
    assert {(loss["array"], loss["cause"]) for loss in losses(mended)} == {("a", "in_history")}
    assert "cannot be read in history" in mended.run("lost").stdout


@pytest.mark.parametrize("remedy", ["start them", "give it up"])
def test_a_drain_waits_for_a_write_that_only_history_needs(make_cluster, remedy):
    cluster = make_cluster(nodes=5, disk="32MiB")
    cluster.run("flush")
    marker = cluster.dir / "archive" / "cluster"
    away = marker.rename(marker.with_name("away"))
    rows(cluster)[0] = 2
    cluster.connect().delete("a")
    cluster.kill(*HOLDERS)
    away.rename(marker)
    wait_until(
        lambda: {1, 2} <= {n["id"] for n in cluster.status()["nodes"] if n["state"] == "down"}
    )
    refused = cluster.run("drain", "--dead", 1, 2, check=False)
    assert refused.returncode != 0
    assert "upwell lost --accept" in refused.stderr
    assert {(loss["array"], *loss["nodes"]) for loss in losses(cluster)} == {("a", 1, 2)}

    if remedy == "give it up":
        losses(cluster, "--accept")
        cluster.run("drain", 1, 2)
        found = {(loss["array"], loss["cause"], *loss["nodes"]) for loss in losses(cluster)}
        assert found == {("a", "in_history")}
        return
    cluster.up()
    cluster.run("drain", 1, 2)
    db = cluster.connect()
    db.revert("a", at=db.history("a")[0])
    assert (db["a"][0] == 2).all()

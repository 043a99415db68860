"""A loss that only history still holds."""

import shutil

import pytest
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")
def test_lost_cells_that_were_written_again_hold_up_no_flush(mended):
    flushed = mended.run("flush", "--timeout=10s", check=False)
    assert flushed.returncode == 0, flushed.stderr
    assert not losses(mended)

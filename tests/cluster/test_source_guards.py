"""What keeps an attached source whole, and its changes from passing unseen."""

import netCDF4
import numpy as np
import pytest

import upwell

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data"


@pytest.fixture
def db(make_cluster, folder):
    return make_cluster(sources=folder, scrub_rate="10KiB/s").connect(read_ahead=0)


def attach(db, source, name, **options):
    return upwell.attach_files(source, db, name, workers=2, **options)


def test_a_netcdf_chunk_that_was_unwritten_is_fill_until_its_file_is_written(db, folder):
    with netCDF4.Dataset(folder / "in.nc", "w") as file:
        dims = [file.createDimension(*pair) for pair in zip("tyx", (4, 90, 90), strict=True)]
        file.createVariable("v", "f4", dims, chunksizes=(1, 90, 90), fill_value=-1)[0] = 1
    array = attach(db, folder / "in.nc", "d")["v"]
    (folder / "in.nc").chmod(0o600)
    assert array[1, 0, 0] == -1
    with netCDF4.Dataset(folder / "in.nc", "a") as file:
        file["v"][1] = 2
    db.evict("disk")
    np.testing.assert_array_equal(array[0], 1)
    for call in (lambda: array[1], lambda: upwell.refresh_files(array)):
        with pytest.raises(upwell.DataLoss, match="has changed"):
            call()

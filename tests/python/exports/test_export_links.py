"""An export spares the files to which an attached store links."""

import subprocess

import numpy as np
import pytest
import xarray as xr

import upwell


def test_an_export_spares_the_chunks_behind_a_store_of_links(tmp_path):
    real, linked = tmp_path / "real.zarr", tmp_path / "linked.zarr"
    xr.Dataset({"sst": (("time", "x"), np.ones((3, 4)))}).to_zarr(real, consolidated=False)
    subprocess.run(["cp", "-rs", real, linked], check=True)
    with upwell.local_cluster(nodes=2, sources=str(tmp_path)) as cluster:
        upwell.attach_files(linked, cluster, "ocean", workers=1)
        (linked / "sst/loop").symlink_to(linked)
        other = cluster.create_group("other")
        other.create_array("sst", 2, "float32", dims="x")[:] = 2
        with pytest.raises(FileExistsError, match="ocean/sst"):
            upwell.export_files(other, real, replace=True)
        for _ in range(2):
            upwell.export_files(other, tmp_path / "free.zarr", replace=True)
        assert (cluster["ocean/sst"][:] == 1).all()

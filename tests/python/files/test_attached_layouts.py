"""A second layout follows the cells that are attached after it was built."""

import numpy as np
import xarray as xr

import upwell


def test_a_layout_has_the_members_that_are_attached_later(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    paths = [tmp_path / f"m{member}.nc" for member in range(3)]
    for member, path in enumerate(paths):
        cells = np.full((1, 48, 32, 32), 280 + member, "f4")
        times = ("time", np.arange(48), {"units": "hours since 2030-01-01"})
        data = xr.Dataset(
            {"sst": (("member", "time", "y", "x"), cells)}, {"member": [member], "time": times}
        )
        data.to_netcdf(path, encoding={"sst": {"chunksizes": (1, 1, 32, 32)}})
    with upwell.local_cluster(nodes=2, memory="128MiB", disk="1GiB", sources=[tmp_path]) as store:
        upwell.attach_files(paths[:1], store, "all", dim="member")
        upwell.attach_files(paths[1:2], store, "all", dim="member", append=True)
        store["all/sst"].add_layout({"time": 48, "y": 8, "x": 8})
        upwell.attach_files(paths[2:], store, "all", dim="member", append=True)
        assert (store["all/sst"][:, :, 3, 4].T == [280, 281, 282]).all()
        assert (store["all/sst"][2, :, 3, 4] == 282).all()

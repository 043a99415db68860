"""An import takes the newest commit of an Icechunk repository."""

import icechunk
import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._files import importing


def steps(*days):
    sst = np.add.outer(days, [0.5, np.nan])
    return xr.Dataset(
        {"sst": (("time", "x"), sst, {"units": "K"}), "site": ("x", np.array(["a", "é"], object))},
        {"time": np.datetime64("2027-01-06", "ns") + np.array(days, "m8[D]")},
    )


def commit(folder, data):
    repository = icechunk.Repository.open_or_create(icechunk.local_filesystem_storage(str(folder)))
    session = repository.writable_session("main")
    data.to_zarr(session.store, mode="w", consolidated=False)
    session.commit("new")
    return folder


def test_a_tree_is_imported_at_one_commit(store, name, tmp_path, monkeypatch):
    tree, blocks = xr.DataTree.from_dict({"a": steps(0, 1), "b/c": steps(5)}), importing._blocks
    monkeypatch.setattr(importing, "_blocks", lambda *a: commit(tmp_path, steps(9)) and blocks(*a))
    group = upwell.import_files(commit(tmp_path, tree), store, name)
    xr.testing.assert_identical(xr.open_datatree(group, engine="upwell").load(), tree)


def test_repositories_are_joined_and_appended_but_not_with_files(store, name, tmp_path):
    first, second, third = (commit(tmp_path / f"day{day}", steps(day)) for day in range(3))
    upwell.import_files([second, first], store, name, skip="site")
    steps(7).to_netcdf(tmp_path / "a.nc")
    with pytest.raises(ValueError, match=r"a\.nc is not Icechunk"):
        upwell.import_files([third, tmp_path / "a.nc"], store, name, append=True)
    group = upwell.import_files(third, store, name, append=True, skip="site")
    xr.testing.assert_identical(xr.load_dataset(group), steps(0, 1, 2).drop_vars("site"))


def test_a_repository_among_stores_is_named(store, name, tmp_path):
    xr.Dataset({"a": 1}).to_zarr(tmp_path / "ocean", consolidated=False)
    icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path / "ice")))
    with pytest.raises(ValueError, match=r"Icechunk repository .*ice"):
        upwell.import_files(tmp_path, store, name)

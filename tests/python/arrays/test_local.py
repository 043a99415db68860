"""`local_cluster` in the places where people run it."""

import pytest
import xarray as xr

import upwell


def test_a_cluster_inside_a_job_uses_its_own_credentials_and_the_home(tmp_path, monkeypatch):
    (work := tmp_path / "work").mkdir()
    monkeypatch.chdir(work)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("UPWELL_CREDENTIALS", str(tmp_path / "the site's"))
    with upwell.local_cluster(nodes=2, directory="~/own", archive="~/archive") as cluster:
        cluster.create_array("a", (2,), "i4")[:] = 1
        assert xr.load_dataarray(cluster.url("a")).sum() == 2
        monkeypatch.setenv("UPWELL_CREDENTIALS", "~/own/credentials/reader")
        with pytest.raises(upwell.PermissionDenied):
            upwell.connect(cluster.address)["a"][0] = 2
    assert (tmp_path / "archive").is_dir() and not any(work.iterdir())


@pytest.mark.parametrize("archive", ["$HOME/archive", "scratch/${USER}/archive", "~no body/a"])
def test_a_path_that_only_a_shell_would_expand_is_refused(tmp_path, monkeypatch, archive):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(upwell.Error, match="give the whole path"):
        upwell.local_cluster(nodes=2, archive=archive).__enter__()
    assert not any(tmp_path.iterdir())

"""An export takes no place from a mirror that may still write there."""

import numpy as np
import pytest
from mirrored import new_run, of_copy, of_source, store_of

import upwell
from upwell._files import placing
from upwell._mirror import mirroring


def test_only_a_mirror_that_has_stopped_is_replaced(store, name, tmp_path):
    run, other = new_run(store, f"{name}/a", 0), new_run(store, f"{name}/b", 3, 6)
    mirror = mirroring.Mirror(run, mirroring.opened(target := tmp_path / "a.zarr"), False, False, 2)
    with mirror.claim:
        mirror.update()
        with pytest.raises(FileExistsError, match="mirror is writing"):
            upwell.export_files(other, target, replace=True)
    upwell.export_files(other, target, replace=True)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(other))


def test_a_mirror_that_begins_at_the_last_moment_keeps_its_place(
    store, name, tmp_path, monkeypatch
):
    run, other = new_run(store, f"{name}/a", 0), new_run(store, f"{name}/b", 3, 6)
    target, put = tmp_path / "a.zarr", placing.put_in_place

    def overtaken(*arguments):
        upwell.mirror_files(run, target)
        put(*arguments)

    monkeypatch.setattr(placing, "put_in_place", overtaken)
    with pytest.raises(OSError, match="not empty"):
        upwell.export_files(other, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(run))


@pytest.mark.parametrize("icechunk", [False, True])
def test_a_store_that_holds_another_mirror_stays(store, name, tmp_path, icechunk):
    upwell.export_files(run := new_run(store, name, 0), target := tmp_path / "a.zarr")
    upwell.mirror_files(run, target / "inner", icechunk=icechunk)
    with pytest.raises(FileExistsError, match="holds another mirror"):
        upwell.export_files(run, target, replace=True)

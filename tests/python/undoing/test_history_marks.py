"""History keeps what is noted about cells: that they are withdrawn, or kept from windows."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import upwell


def test_a_withdrawal_of_unpublished_steps_can_be_reverted(store, name, tmp_path):
    def exported(file):
        upwell.export_files(store[name], tmp_path / file)
        return xr.load_dataset(tmp_path / file).sizes["time"]

    run = store.create_group(name)
    run.create_array("sst", (4, 3), "float32", dims=("time", "x"))[:] = 1
    run.unpublish(1)
    assert exported("withdrawn.nc") == 1
    (moment,) = store.history(name)
    store.revert(name, at=moment)
    assert exported("reverted.nc") == 4


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_restored_member_stays_kept_when_reverted_into_another_group(tmp_path, is_renamed):
    with upwell.local_cluster(nodes=2) as cluster:

        def command(*words):
            env = os.environ | {"UPWELL_CLUSTER": cluster.address}
            subprocess.run([Path(sys.executable).with_name("upwell"), *words], env=env, check=True)

        for member in ("m0", "m1"):
            run = cluster.create_group(f"ensemble/{member}")
            run.create_array("sst", (0, 4), "float32", dims=("time", "x"))
            for step in range(8):
                run.append({"sst": np.full(4, step)})
        cluster["ensemble"].set_members("m*")
        command("backup", tmp_path / "backup")
        cluster["ensemble"].retain(2)
        command("restore", tmp_path / "backup", "ensemble", "--as", "checked")
        if is_renamed:
            cluster.rename("checked", "aside")
        else:
            cluster.delete("checked")
        cluster.create_group("checked")
        cluster.revert("checked/m1", at=cluster.history("checked")[0])
        cluster.rename("checked/m1", "ensemble/m2")
        cluster["ensemble/m0"].append({"sst": np.full(4, 8)})
        assert not cluster["ensemble/m2/sst"].dropped
        assert list(cluster["ensemble/m2/sst"][:, 0]) == list(range(8))

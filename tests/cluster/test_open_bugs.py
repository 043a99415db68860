"""Bugs that are still open. Each test asks for the right behaviour, and is expected to fail.

The README's known issues describe them.
"""

import contextlib
import subprocess

import numpy as np
import pytest
import xarray as xr
from harness import BINARY, free_ports, wait_until

import upwell


@pytest.mark.xfail(reason="a step that is partly written counts as written", strict=False)
def test_cells_that_were_left_out_are_missing_under_a_late_fill_value(cluster):
    array = cluster.connect().create_array("sst", (2, 2), "int16", dims=("time", "x"))
    array[:, 0] = 7
    try:
        array.attrs["_FillValue"] = -99
    except upwell.InvalidArgument:
        return
    assert array[:].tolist() == [[7, -99], [7, -99]]


@pytest.mark.xfail(reason="a part sees only stored labels and its own", strict=False)
@pytest.mark.parametrize("parts", ["tickets", "ranks"])
def test_values_keep_their_labels_if_another_part_writes_the_coordinate(cluster, parts):
    db = cluster.connect()
    run = db.create_group("run")
    run.create_array("x", 2, "int64", dims="x")[:] = [10, 20]
    run.create_array("sst", (1, 2), "int64", dims=("time", "x"))
    row = xr.DataArray([1, 2], {"x": [10, 20]})
    writes = [(run["sst"], 0, row), (run["x"], np.s_[:], [20, 10])]
    try:
        if parts == "tickets":
            tickets = []
            for write in writes:
                with db.prepare() as part:
                    part.write(*write)
                tickets.append(part.ticket)
            db.commit(tickets)
        else:
            ranks = [db.collective(key="run", rank=rank, ranks=2) for rank in range(2)]
            for rank, write in zip(ranks, writes, strict=True):
                with rank.part() as part:
                    part.write(*write)
            for rank in ranks:
                rank.close()
    except ValueError:
        return
    assert dict(zip(run["x"][:].tolist(), run["sst"][0].tolist(), strict=True)) == {10: 1, 20: 2}


@pytest.mark.xfail(reason="a node that is down and draining is counted as staying", strict=False)
def test_a_refused_drain_retires_no_node_while_another_is_down_and_draining(cluster, tmp_path):
    def states():
        return [node["state"] for node in cluster.status()["nodes"]]

    with contextlib.ExitStack() as stack:
        for number in (4, 5):
            words = [BINARY, "node", "--config", cluster.dir / "upwell.toml", "--machine=other"]
            words += [f"--dir={tmp_path}/{number}", f"--listen=127.0.0.1:{free_ports(1)}"]
            last = stack.enter_context(subprocess.Popen([*words, "--http=off"]))
            stack.callback(last.kill)
            wait_until(lambda count=number: states() == ["up"] * count)
        # Node 5 cannot hand its writes over while the archive is away, and dies amid its drain.
        (cluster.dir / "archive").rename(tmp_path / "away")
        cluster.connect().create_array("a", (1, 256), "int8", chunks=(1, 1))[:] = 1
        cluster.run("drain", 5, "--timeout=1s", check=False)
        assert states()[4] == "draining"
        last.kill()
        wait_until(lambda: states()[4] == "down")
        (tmp_path / "away").rename(cluster.dir / "archive")

        refused = cluster.run("drain", cluster.status()["nodes"][0]["machine"], check=False)
        assert "fewer than two nodes" in refused.stderr
        assert states()[:3] == ["up"] * 3

"""Bugs that are still open. Each test asks for the right behaviour, and is expected to fail.

The README's known issues describe them.
"""

import numpy as np
import pytest
import xarray as xr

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

"""A snapshot's view is served whole or not at all."""

import numpy as np
import pandas as pd
import xarray as xr
from served import serving

import upwell


def test_a_view_is_refused_while_a_cycle_is_out_of_the_callers_reach(make_cluster):
    cluster = make_cluster(nodes=2, tls="on")
    store = cluster.connect()
    store.create_group("forecast").set_cycles("%Y-%m-%d")
    for day in (5, 6):
        data = xr.Dataset({"sst": ("time", [1.0 * day])}, {"time": [pd.Timestamp(2027, 1, day)]})
        upwell.to_upwell(data, store.create_group(f"forecast/2027-01-0{day}"), mode="w")
    store["forecast"].snapshot("issued")
    cluster.run("user", "add", "ana", "--out", cluster.dir.parent / "ana", "--read", "forecast")
    keys = ["zarr/forecast/sst/c/0", "dap/forecast.dods?sst[0]", "edr/forecast"]
    with serving(cluster.address, cluster.dir.parent / "ana") as server:
        store.rename("forecast/2027-01-05", "attic")
        assert [server.get(f"/snapshots/issued/best/{key}")[0] for key in keys] == [403] * 3
        store.rename("attic", "forecast/kept")
        _, cells = server.get(f"/snapshots/issued/best/{keys[0]}")
        assert np.frombuffer(cells).tolist() == [5, 6]

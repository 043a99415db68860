"""An `unpublish` of steps that were written but never published leaves no moment.

A model writes four steps by index, and never publishes. Somebody calls `unpublish(1)`, so exports
leave out three steps. History lists nothing, a time from before the call shows them withdrawn too,
and a revert to that time succeeds and does nothing. The cells can still be read by index.

Promises: U3 and U7; docs/history.md, "A time is answered only if history has every change".
Cause: `CompareArray` in src/log/deeds.cpp compares the published steps, but not the withdrawn ones.
With `control`, the steps are published.
"""

import time

import lib
import xarray as xr

import upwell


def shows_bug(cluster, folder):
    def exported(group, name):
        upwell.export_files(group, folder / name)
        return xr.load_dataset(folder / name).sizes["time"]

    run = cluster.create_group("run")
    run.create_array("sst", (4, 3), "float32", dims=("time", "x"))[:] = 1
    for step in range(4 * lib.CONTROL):
        run.publish(step)
    before, at = exported(run, "before.nc"), time.time()
    time.sleep(1.5)
    run.unpublish(1)
    then = exported(cluster.open("run", at=at), "then.nc")
    print("history:", [moment.what for moment in cluster.history("run")])
    cluster.revert("run", at=at)
    after = exported(run, "after.nc")
    print(f"exported steps: {before} before, {then} at that time, {after} after the revert")
    return not before == then == after


lib.main(shows_bug)

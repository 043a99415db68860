"""A variable that is restored or reverted amid a restart shows the old run's cells in a step that the rerun has published.

`v` is deleted by mistake, the model calls `unpublish(2)`, and the operator brings `v` back with `upwell restore`, or with
`revert` (the argument `revert`). The rerun writes `u` and a part of `v`, and publishes. With `published=True`, step 2
then has new cells beside old ones. This was an untried lead of faults/operator/NOTES.md.

It breaks C20: a step never mixes two runs.
Cause: `StepStatesOf` in src/recovery/restore.cpp and `Reverter::RestoreArray` in src/log/history/revert.cpp give the array
its old marks, so it is published where its run is withdrawn. `MissedRestart` in src/log/datasets/renewal.cpp looks only at
a further `unpublish`. An array that joins a run should meet the run's restart.
In the control, `v` is never deleted.
"""
from lib import *
import upwell, xarray as xr
def story(site):
    c = site.up(); g = c.create_group("run"); g.create_array("time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
    for v in "uv": g.create_array(v, (0, 4), "f4", dims=("time", "x"))
    for t in range(4): g.append({"time": t, "u": [1] * 4, "v": [1] * 4})
    site.run("backup", site.top / "backup")
    if not CONTROL: g.delete("v")
    g.unpublish(2)
    if "revert" in sys.argv: c.revert("run/v", at=[m for m in c.history("run/v") if "delet" in str(m.what)][0])
    elif not CONTROL: site.run("restore", site.top / "backup", "run/v")
    g["u"][2] = 2; g["v"][2, :2] = 2
    try: g.publish(2)
    except upwell.Error as e: say(repr(e)); return False
    ds = xr.open_dataset(c.url("run"), published=True, engine="upwell", decode_times=False); say(ds.u.values[2:], ds.v.values[2:])
    return (ds.v.values[2] == 1).any()
main(story)

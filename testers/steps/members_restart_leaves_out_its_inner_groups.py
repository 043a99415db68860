"""Members share the ensemble's `time`, and each has an inner group: m0/sst and m0/ice/area. `m0.unpublish(2)` withdraws
only m0/sst. The rerun's tile of ice/area lands among the old cells, and `m0.publish(2)` is taken, so the published step
mixes two attempts. Promise: cycles.md, an inner group without a time "grows, restarts and expires with the run above it";
a published step never mixes two attempts. In the control each member has its own `time`."""
from lib import *

def story(cluster):
    ensemble = cluster.create_group(NAME)
    if not CONTROL:
        ensemble.create_array("time", 0, "i8", dims="time", attrs=HOURS)
    ensemble.set_members("m*")
    paths = [f"{member}/{path}" for member in ("m0", "m1") for path in ("sst", "ice/area")]
    if CONTROL:
        for member in ("m0", "m1"):
            new_run(ensemble, member, variables=("sst", "ice/area"))
    else:
        for path in paths:
            ensemble.create_array(path, (0, 4), "f4", dims=("time", "x"))
        for hour in (0, 6, 12, 18):
            ensemble.append({"time": hour} | dict.fromkeys(paths, np.full(4, 100 + hour)))
    member = ensemble["m0"]
    member.unpublish(2)
    member["sst"][2] = 212
    member["ice/area"][2, :2] = 212
    member.publish(2)
    area = xr.open_groups(ensemble, published=True)["/m0/ice"].area[2].values
    return verdict("ice/area", 112 in area, "shows", area, "beside the rerun's sst")

main(story)

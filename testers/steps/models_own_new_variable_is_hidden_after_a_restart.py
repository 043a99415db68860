"""A model gets one more output variable amid its run, which is thus late. Each step it calls `resize` with
the time, writes its variables by index, the new one first, and publishes the group. After a restart, all that it
writes of that variable in the withdrawn steps shows as fill, with no error. 0.7.0 shows it.
Cause: `resize` no longer begins the step, and Begin outdates all cells of a follower, also those written since
the take. The control writes the new variable last."""
from lib import *

def story(cluster):
    run = new_run(cluster, NAME)
    run.unpublish(2)
    run.create_array("ice", (4, 4), "f4", dims=("time", "x"))
    for step in range(2, 6):
        run.resize(time={"time": [6 * step]})
        for name in sorted(["ice", "sst"], reverse=CONTROL):
            run[name][step] = 200 + step
        run.publish(step)
    ice = [row[0] for row in shown(run)["ice"]]
    return verdict("ice", ice[2:] != [202, 203, 204, 205], "shows", ice, "and holds", run["ice"][:, 0])

main(story)

"""No variable of a run is ordered by its steps. It has published four. An analyst adds a diagnostic, and the model's
next append is refused, as it lacks that. Promise: C23, whatever the order. Cause: lateness, or `leading` in
RunRoles::FindFacts and Publication, counts only variables that are ordered by the steps. The control orders by time."""
from lib import *

def story(cluster):
    run = new_run(cluster, NAME, order="time" if CONTROL else "x")
    run.create_array("late", (4, 4), "f4", dims=("time", "x"))[:] = 5
    try:
        run.append({"time": 24, "sst": np.ones(4)})
    except ValueError as error:
        return verdict("append", True, error)
    return verdict("append", False)

main(story)

"""An analyst makes a late variable just as the model calls `unpublish(2)`, and fills it from the old run. All that ends
before the model appends step 2 again. The old run's diagnostic then shows beside the rerun. Made just before or just after
the call (the control), it is hidden. Promise: a published step shows one attempt. Cause: the client lists the arrays
that Unpublish names. One made between that and the commit gets no marks, and had no restart to join."""
import random, threading, time
from lib import *

def story(cluster):
    other, bad = upwell.connect(), 0
    for trial in range(80):
        run = new_run(cluster, f"{NAME}-{trial}", (0, 6, 12))
        own = other[run.name]
        thread = threading.Thread(target=lambda: own.create_array("late", (3, 4), "f4", dims=("time", "x")))
        if not (CONTROL and trial % 2):
            thread.start()
            thread.join() if CONTROL else time.sleep(random.random() / 200)
        run.unpublish(2)
        if CONTROL and trial % 2:
            thread.start()
        thread.join()
        own["late"][:] = own["sst"][:]
        run.append({"time": 12, "sst": np.full(4, 212)})
        bad += shown(run)["late"][2] == [112] * 4
    return verdict("late", bad, bad, "of 80 runs show the old run's diagnostic")

main(story)

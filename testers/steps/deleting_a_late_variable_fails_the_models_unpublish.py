"""While an analyst makes and deletes a late variable, the model's `run.unpublish(2)` raises NotFound
("the array has been deleted") and withdraws nothing. Promise: C23, nothing done to a late variable fails the model.
Cause: GroupSteps::Unpublish names every late variable, and IsMoot excuses only Resize and Publish.
The control's analyst only writes."""
import threading, time
from lib import *

def story(cluster):
    run, done, errors, calls = new_run(cluster, NAME), [], [], 0
    def analyst():
        own = upwell.connect()[NAME]
        while not done:
            if "late" not in own:
                own.create_array("late", (4, 4), "f4", dims=("time", "x"))
            own["late"][:] = 5
            if not CONTROL:
                own.delete("late")
    (thread := threading.Thread(target=analyst)).start()
    end = time.monotonic() + 15
    while time.monotonic() < end and len(errors) < 3:
        calls += 1
        try:
            run.unpublish(2)
        except upwell.NotFound as error:
            errors.append(error)
    done.append(1), thread.join()
    return verdict("unpublish", errors, len(errors), "of", calls, "failed", errors[:1])

main(story)

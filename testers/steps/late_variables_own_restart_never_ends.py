"""A diagnostic is once worked out again (`late.unpublish(2)`, then writes). The run publishes on. That
restart never ends, so the next one, days later, counts as "a second call": the variable's first write no
longer empties its step, old cells stay beside new ones, and `published=True` hides what was written.
Promise: cycles.md, "A restart lasts until the run publishes one of its steps", rule 3. 0.7.0 is right.
Cause: AddPublications skips `if_written` edits, and leaders without withdrawals, so the run is never opened
and the late variable's `marks.from` stays. The control leaves out the variable's own unpublish."""
from lib import *

def story(cluster):
    run = new_run(cluster, NAME)
    late = run.create_array("late", (4, 4), "f4", dims=("time", "x"))
    late[:] = 5
    if not CONTROL:
        late.unpublish(2)
    late[2:] = 6
    for hour in (24, 30):
        run.append({"time": hour, "sst": np.ones(4)})
        late[hour // 6] = 6
    run.unpublish(5)
    run.append({"time": 30, "sst": np.full(4, 2)})
    late[5, :2] = 8  # It skips the land.
    raw, public = late[5].tolist(), shown(run)["late"][5]
    return verdict("step 5", 6 in raw or public != [8, 8, None, None], "holds", raw, "and shows", public)

main(story)

"""After a restart under a window, one append puts a run and its member at different indices.

A run has `retain(4)`, and its member, which has the same times, `retain(None)`. They restart from
before the window with daily output, and each append gives both the same hour. The run now skips
indices and the member does not. So the index that `append` returns is not published, `wait` for it
times out, and the step that `latest` names is another time in each. Release 0.5.0 keeps them
aligned.

Promises: W11 (an append "returns its indices and publishes them") and G10.
Cause: `GroupSteps::Append` in src/api/append.cpp plans each run by itself, and returns the first's
indices. `PlaceAmongExpired` moves only a run that has expired steps.
With `control`, the member shares the run's window.
"""

import lib
import numpy as np


def add(run, hours):
    for hour in hours:
        cells = np.full(4, hour)
        added = run.append({"time": hour, "sst": cells, "nest/time": hour, "nest/sst": cells})
    return added


def shows_bug(cluster, _):
    run, nest = lib.new_run(cluster, "run"), lib.new_run(cluster, "run/nest")
    run.set_members("nest")
    run.retain(4)
    if not lib.CONTROL:
        nest.retain(None)
    add(run, range(0, 120, 6))
    run.unpublish(4)
    step = int(np.max(add(run, range(33, 600, 24))))
    latest = run.latest()
    hours = [float(group["sst"][latest, 0]) for group in (run, nest)]
    print("the last append returned", step, "and latest is", latest, "with the hours", hours)
    try:
        run.wait(step, timeout=1)
    except TimeoutError as error:
        print("wait:", error)
    return latest != step or hours[0] != hours[1]


lib.main(shows_bug)

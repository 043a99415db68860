"""Once a window is made longer, a model can no longer restart from before it.

A run has 20 steps and `retain(6)`, and then gets `retain(12)`. A restart from step 4 with the same
times raises `Dropped` at its first append, though only the window has ever freed a step.

Promise: C22; docs/cycles.md, "Times within the period that has expired are accepted".
Cause: `ExpiredSteps` in src/log/step_rules.cpp guesses what has expired from the present window.
With `control`, the window stays as it is.
"""

import lib

import upwell


def shows_bug(cluster, _):
    run = lib.new_run(cluster, "run")
    run.retain(6)
    lib.add(run, range(0, 120, 6))
    if not lib.CONTROL:
        run.retain(12)
    run.unpublish(4)
    try:
        lib.add(run, range(24, 130, 6))
    except upwell.Dropped as error:
        print("refused:", error)
        return True
    return False


lib.main(shows_bug)

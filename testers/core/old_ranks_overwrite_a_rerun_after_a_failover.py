"""After a failover, waiting ranks of the old run overwrite a step that the rerun has published.

Rank 0 has handed over step 1, and rank 1 hangs. The model restarts: `unpublish(1)`, writes and `publish(1)`, all acknowledged.
The committer's node is killed, and rank 1 wakes. The old parts commit, and the published step holds the old run's cells.
Without the kill (`control`) the ranks are refused. So they are after a clean stop (`stop`).

Promises: C20 (a step never mixes two runs), K1 and B6 (a fault changes no answer).
Cause: CheckStepsAreNotRedone (src/node/committer/rank_steps.cpp) goes by `Gathering::since`, which lives in the committer's memory.
A rank learns it only from an answer, after kLongestGathering (10 s). So the next committer takes the part for a new one."""
import signal, sys, time
import lib, old_ranks


def story(local):
    def fail_over():
        lib.CONTROL or local.signal(local.committer(), signal.SIGTERM if "stop" in sys.argv else signal.SIGKILL)
        time.sleep(2)
    return old_ranks.story(local, meanwhile=fail_over)


lib.apart(story)

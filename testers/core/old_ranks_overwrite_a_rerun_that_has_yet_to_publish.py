"""With no fault, waiting ranks of the old run overwrite what the rerun has written, and the published step mixes both runs.

Rank 0 has handed over step 1, and rank 1 hangs. The model restarts with `unpublish(1)`, and writes a tile. Rank 1 wakes, and the old
parts commit. The rerun writes its last tile and publishes: the step holds [100, 100, 100, 200]. If the rerun has published before
rank 1 wakes (`control`), the ranks are refused, as a ticket is in both cases.

Promise: C20 (a step never mixes two runs).
Cause: `is_redone` in CheckStepsAreNotRedone (src/node/committer/rank_steps.cpp) looks at `published` only, not at `steps.rewritten`."""
import lib, old_ranks

lib.apart(lambda local: old_ranks.story(local, publish_first=lib.CONTROL))

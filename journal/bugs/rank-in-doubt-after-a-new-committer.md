# A rank got a needless `OutcomeUnknown` after the committer failed

**Found** by a tester of [the lost branch](../lost-branch.md), and reproduced in the simulator by another model.

**Cause.** The new committer had just registered, so the write horizon lay at its registration. A rank lost its request to be combined, which was from after that, and then staged its cells alone on a member that lagged.
The second request seemed older than the first, and expired. That proved nothing about the first, so the rank stayed in doubt.

**Fix.** A request is never dated before one that is in doubt. That held already for requests to commit, and holds for those to combine too.
Our first guess was that a rank is told "too old" for another rank's part. That can happen, and such a rank is told to ask again, but it was not this cause and has no test of its own.

**Left.** Until the member catches up, a writer starts again without a pause, and logs a record each time.

**Test.** `RanksOutlastTheCommitter.*`.

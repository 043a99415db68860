# A write could take effect a second or two after its window

**Found** by a developer, which was a model, while it fixed [a related bug](bug-paused-committer-commits-late.md). It was reproduced in the simulator only.

**How it showed.** A request to commit that was delayed for exactly one `write_window` was committed, with no fault in the cluster.
Its writer might have read by then that it had not.

**Cause.** The committer notes the log's position once a second. It barred only requests from before a position that it had noted a window
ago. But the log may have reached the next noted position a moment after that one.

**Fix.** Once a noted position is a window old, the next one is barred too. That was the rule after a stall already.

**Cost.** A window may end up to 2 s early. A writer that is still there then starts again, as it does after any expiry.

**Left.** A window of less than 10 s, where the default is 60 s, keeps the old rule and may end up to 3 s late. An idle log moves once a
second, so the new rule would leave little or nothing of such a window.

**Test.** `DelayedCommit.IsRefusedAsSoonAsTheWindowHasPassed`. `StandsUntilShortlyBeforeTheWindowEnds` bounds the cost.
`ShortWindow.RefusesACommitAsSoonAsItHasPassed` shows what is left, and is expected to fail.

# A write could take effect a second or two after its window

**Found** by a developer, which was a model, while it fixed [a related bug](paused-committer-commits-late.md). It was reproduced in the simulator only.

**How it showed.** A request to commit that was delayed for exactly one `write_window` was committed, with no fault in the cluster.
Its writer might have read by then that it had not.

**Cause.** The committer notes the log's position once a second. It barred only requests from before a position that it had noted a window
ago. But the log may have reached the next noted position a moment after that one.

**Fix.** Once a noted position is a window old, the next one is barred too. That was the rule after a stall already.

**Cost.** A window may end up to 2 s early. A writer that is still there then starts again, as it does after any expiry.

**Short windows.** A window of less than 10 s at first kept the old rule, and could end up to 3 s late. An idle log moved once a second, so the new rule would
have left little or nothing of it. Refusing such windows was the other choice, but dozens of tests use them to get to an expiry quickly. Now the log moves at least five times in a
window, and one rule serves all. A window under 5 s may end two fifths early. Ten moves would halve that, and were tried first. But an idle log then grew
so fast that a large catalog was stored again within a minute, and `CatalogCosts.WhatIsUnchangedIsNotStoredAgain` failed.

**Test.** `AnyWindow.RefusesACommitAsSoonAsItHasPassed`, for windows from 1 s to 20 s. `LetsACommitStandUntilShortlyBeforeItEnds` bounds the cost.

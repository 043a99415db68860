# Three new guards refused harmless requests

**Found by** a tester, which was a model. Each came from a fix whose bug gave wrong answers. None of the costs below was timed.

## A wider valid range ended views and addresses

**How it showed.** Daily packed files each had a range of their own. Each append that [widened the stored one](appends-left-the-valid-range.md) made open views raise `Dropped`, and served addresses answer 410.

**Cause.** Both mask by the range, and an old cell might have become valid. Neither looked whether any had.

**Fix.** They judge the cells that they have just read. A view refuses only those that the new range masks otherwise than the one that it opened.
The server remembers no client, so from level 6 the log's write marks keep each former range, with the steps that had been served under it. An address from before the change gets 410 only for a request that has such a cell.

| Not chosen | Why |
| --- | --- |
| The writer looks whether an old cell becomes valid | Each such append would read the whole array. |
| Widening never counts | A cell that lay outside its own file's range would get two values at one address. |
| Old steps keep their old range for good | The server would differ from an export. |

**Cost.** An older address sorts the cells of each request for the older steps. The marks keep 8 KiB of ranges for each array and kind of address, and past that the oldest addresses end as before. `/current` gives a new address after each change.

**Tests.** The first four of `tests/python/test_served_values.py`, and the last of `test_needless_refusals.py`.

## A restart spoiled earlier steps of a large label

**How it showed.** After `unpublish(13)`, an open dataset refused steps 0 to 11, which shared an archived chunk of its latitudes with steps 12 and 13.

**Cause.** [The guard](large-labels-along-the-steps.md) hears only of whole chunks, and the count of restarts does not tell a withdrawal from an overwrite.

**Fix.** The write marks have the version of a label's last overwrite. If that is older than the opening, the steps before the first withdrawn one are spared.
A list of restarts in the catalog's entry would have said more, but a revert compares and restores those entries, and no verdict depends on the marks.

**Cost.** One listing, where the guard was about to refuse. After a true overwrite, the steps that share its archived chunk are still refused.

**Test.** `test_a_restart_spares_steps_that_share_a_large_labels_chunk`.

## Labels in float32 contradicted the same ones in float64

**How it showed.** A part's values had the float32 label 0.1. Another part, or another commit, then stored 0.1 as float64, and the commit was refused.

**Cause.** [The check](ticket-came-under-later-labels.md) compares digests, which have no tolerance.

**Fix.** Half of a float64's digest is the float32 that it rounds to, and a label that was given as float32 has only that half (`log/label_digests.h`).
The first idea was to try the stored label's rounding too. That would also have passed exact float64 seconds which are a minute apart.

**Cost.** Tiles of a float64 coordinate that overlap are refused if clients of both 0.5.0 and 0.6.0 rewrite them in one commit.

**Tests.** The first two of `tests/python/test_needless_refusals.py`.

A [tester](../testers/part-fixes.md), which was a model, then found that a server of 0.5.0 beside upgraded nodes no longer ended an address for a new valid range, since it does not read the list of ranges. Replies now count those changes in `changed_at`, and give newer clients the exact one apart (`MarksToSend`, with a test of that name).

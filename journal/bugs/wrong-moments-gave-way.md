# The wrong moments gave way for memory, and for their number

**Found** by a tester, which was a model, with four scripts in `testers/undo-room`. A large delete lost its undo in its own commit. A name with many snapshots had no undo at all.
One name's long attribute cost another its moments, and so did an idle name's 10,000 drops.

**Cause.** The bounds were tested on one measure, and the loser was chosen by another: the number of entries times a mean size, or the number of moments of a sample of 16 names.
The largest change was left out of the sum but not of the choice, and entries that users' snapshots held counted in both.

**The rule.** While all moments together take too much of something, the top-level name that takes the most of that very thing loses its oldest. `FitWithin` is that rule, once, for memory,
the catalog's 256 MiB and the number. The sum and the choice come from the same weights.

The weights are in `HistoryLedger`, which counts by subject the former entries that no user's snapshot sees. Only those go when the subject's moments end. The ledger is not stored, so it must
come out the same in whatever order a checkpoint's entries are decoded. The limits on users' snapshots count only the other entries, since moments no longer make room for them.

**Options not taken.** Counting on demand would visit every entry of every snapshot, at each delete. Ending only moments that free something by themselves fails too: the oldest moment
keeps an entry for each name that was ever created after it, so it must be able to go. For the same reason the largest change is not immune once it is the oldest of the heaviest name.

**What failed.** We tried to give each drop its own moment until history has to give way, at a third of `memory`, and then to join the oldest. With 300 variables, nodes of 256 MiB then peaked at 338 and 379 MiB
in two runs on a busy machine, where 320 are allowed. We suspect the catalogs of earlier checkpoints, which a node still holds. So drops are joined from a sixth on, as before.
A whole day of such drops, each with its own moment, would need entries of 200 bytes in place of 1,500.

**Tests.** Four in `moments_test.cpp`. `History.ShowsEachSnapshotItsCatalogAndKeepsNothingElse` compares the ledger with a look at every snapshot, also after decoding and in a shuffled order.

**Cost.** Each former entry costs a few more look-ups when it comes and goes.

# Old nodes let a sum of integers wrap

**Found by** a model that tried what 0.3.0's journal admitted (`sum_wraps_during_upgrade`).

**How it showed.** With nodes of 0.2.0 in the cluster, a newer client got 8 for a sum of 2^64 + 8, and no `OverflowError`.

**Cause.** Those nodes send a count where newer ones send the sum in floating point, by which the client sees that it has wrapped.

**Fix.** Below level 3 the client refuses such a sum, and says to upgrade the nodes.

The script mixes 0.2.0 with this release, which cannot run together, so it stops with an error. With 0.3.0 as the old release it passes without the fix. A copy that
leaves all three nodes on 0.2.0 still showed the bug in 32 of 32 rows, and gets the refusal now.

**Cost.** A new client cannot sum integers on a cluster of 0.2.0.

**Test.** `tests/unit/client/reduce_test.cpp`.

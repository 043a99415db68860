# A write with a stride deposed its committer

**Found by** CI, where `test_a_write_that_is_too_scattered_to_note_changes_nothing` failed in both Python stages on a busy machine.

**How it showed.** A write to every second one of 70,000 withdrawn steps raised "the write took longer than the cluster's write window each time".
The test passes alone, also on one core. It failed once the cluster shared one core with 40 spinning processes, each in a session of its own.
Spinning processes in one session did nothing, since Linux shares a core between sessions first.

**Cause.** Applying the record held each node's deciding thread for about 0.6 s of processor time. On a busy machine that passes the lease, so the committer was deposed.
A new committer expires the writes that began under the old one, so the client sent it again, and deposed the next. Two things took the time:

- The log emptied each of the 35,000 steps with a clear of its own, although the write filled them. Each clear cost a piece, a deed of the history and a region for the notaries.
- `RangeSet` was a `std::map`. It removed a range by adding it, erasing the union and adding both ends back, and it intersected by removing each gap.

My first guess was a quadratic walk in write-back. Timing `flush` and reads after each write ruled that out, and the cost was linear.

**Fix.** From level 8 on, a stride that spans the other dimensions spares its steps, as a plain slice does. `RangeSet` is a B-tree that is edited in place, and it builds differences and intersections in order.

| Seconds for one such write, on three nodes | |
| --- | --- |
| 0.7.0 | 8 to 16 |
| Before this fix | 1.1 to 1.3 |
| With the new `RangeSet` alone | 0.5 |
| With both | 0.17 |

**What is left.** A stride that covers only a part of each step still takes one clear for each.

**Tests.** `Attempts.AStrideThatFillsItsStepsNeedsNoClears` counts the parts, and `RangeSet.AgreesWithASetOfBits` checks the set.

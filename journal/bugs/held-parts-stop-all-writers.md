# Held parts stopped all writers

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** A user prepared parts under `hold_parts` until the disks were full, and idled. Everybody's writes
failed for as long as it held them.

**Cause.** Only the log's size bounded a hold.

**Fix.** Each node counts prepared bytes by user and client. If another writer has waited a second for room that
write-back cannot free, it gives up parts that are older than `write_window`, until those take a quarter of its journal.
The largest user loses first, within it the largest client, and that keeps only its smallest parts. A client with many
parts also cannot take the last room of small writes. A fixed cap was rejected, since it would refuse large atomic
writes that harm nobody. Giving up only the excess failed: the parts that stayed were scattered over all segments, so no
room came free. A node does not count parts that it staged before it restarted, and this needs level 4.

**Test.** `test_parts_that_fill_the_disks_give_way_to_other_writers_and_small_ones_stay`, with large and with small
parts. Both failed before.

**Cost.** A long atomic write that holds over a quarter of a journal can fail with `TimedOut` when others need the room.
Nothing of it commits.

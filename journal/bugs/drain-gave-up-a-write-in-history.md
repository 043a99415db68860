# A drain gave up a write that only history needed

**Found** by a tester, which was a model: `testers/recovery/drain_gives_up_a_write_that_history_needs.py`. No release had it.

**How it showed.** Both holders of a write were down, and its array was deleted by mistake. `upwell drain` retired both for good. After the revert the cells were lost, though nobody had run `lost --accept`.

**Cause.** [An earlier fix](history-holds-a-lost-write.md) let flushes pass a hole that only history has, and drains shared that check. A flush leaves the write awaited. A drain ends all hope for it.

**Fix.** `HoldsUpDrain` counts every awaited piece that the node may have. `upwell lost` lists such pieces once one of their holders is being drained, since the refusal points there.

**Cost.** To drain dead holders takes `lost --accept` even if their cells were written again, until those moments expire.

**Test.** `test_a_drain_waits_for_a_write_that_only_history_needs`, with both remedies.

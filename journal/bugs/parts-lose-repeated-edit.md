# Parts lost an edit that was equal to an earlier one

**Found** in 0.3.0 by a tester, which was a model (`core/parts_lose_the_last_edit` and
`languages/collective_drops_repeated_edit`).

**How it showed.** An attribute that was set to A, B and A read as B. A step that was published, withdrawn and published
stayed withdrawn.

**Cause.** Merging kept only the first of equal edits, which thousands of ranks need for their common resizes.

**Fix.** Of equal edits that overwrite something, the first and the last stay. Other kinds are dropped only if an earlier
part made them, and no part between has taken or freed the name. A part whose edits equal those of the part before it adds
none.

Rejected: keeping only the last. An edit between them may depend on the first.

**Cost.** A merged list may be up to twice as long.

**Test.** `test_the_last_edit_of_the_parts_wins` and the test after it, in `tests/python/datasets/test_planned_writes.py`.

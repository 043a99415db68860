# In a commit that added a step, some writes went to another

**Found** by testers, which were models, in 0.5.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One rank added a step, and all wrote to `-1`. The others overwrote the step before. | Each part works out `-1` alone. | A part notes the ends from which it has counted, and the commit is refused if another part grows one. |
| `-1` of a late variable was its old last step, in a commit that grew its run. | The log grows such a variable after the client has planned. | The client grows it first. |
| A ticket gave its step a time, and the committing `resize` gave that step another. | Labels were compared only where a stored one changed. | They are also compared where one is appended. |

Having the log compare the final shape was the other choice for the first two. But a transaction may write `-1` and then add a step, and the log cannot see that order.

**Cost.** A write that counts from a late variable's end looks up its run first. A committer of 0.5.0 does not compare the ends of a collective write.

**Tests.** `tests/python/writers/test_parts_and_ends.py`. The tester's script for the ranks finds the cells right, but still exits with 1, since it waits for only one of the refused ranks.

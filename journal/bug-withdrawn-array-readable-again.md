# Open: withdrawn array readable again

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** An array that was renamed out of a user's reach can be read by that user again once it is
deleted.

`public/draft` is in a named snapshot. It is withdrawn by a rename to `private/draft`, and the
guest is refused, in the snapshot too. Then `private/draft` is replaced or deleted, and the
guest reads all the withdrawn cells from the snapshot. docs/security.md, "Users": a rename
changes who may read an array, in its snapshots too.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/guards/withdrawn_array_readable_again.py`, expected to fail.

# A window freed a restored copy, or an array with a longer window of its own

**Found** by testers, which were models, in 0.5.0.

**How it showed.** A restored copy lost its steps if the group above it called `retain` later, or if it was renamed under a window. An array whose own
`retain` came from a client of 0.4.0 lost that when it moved to another ensemble.

**Cause.** A restore shielded the copy only from a window that was there at the time, and windows never looked at the mark that cycles heed. An old
client's `retain` leaves the array tied to its group's window, and leaving that group cleared both the tie and the number.

**Fix.** From level 6 on, a window passes over whatever has the mark, or lies in a group below the window's that has it. That is checked when a window is given, and
again when it frees, which spares the copies that level 5 had given one. A copy inherits no window from what it replaces. An own number moves with its array.

A member or a variable is often renamed out of a restored tree, and then takes the mark along. But a restored group may also go on as a place of work, and what is made there later
must expire elsewhere as usual. So the mark holds the first id that was drawn after the restore.

**Cost.** A rename looks at the groups above each entry that it moves. Marks from 0.5.0 hold no id, so all that leaves such a group is kept until it gets a `retain` of its own.

**Tests.** `test_a_copy_stays_kept_wherever_it_moves` in `tests/python/undoing/test_restoring.py`, and `OldClients.AnArraysOwnNumberOfStepsMovesWithIt`.

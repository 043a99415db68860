# Open: held parts stop all writers

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** One idle client with `hold_parts` stops every other user's writes, for up to six hours.

A user who may write only in `scratch/ana` prepares parts under a hold until the nodes refuse
more, and then does nothing. Its parts may take all the room for unarchived writes, and never
expire. The model's writes fail for as long as it lives, here five times `write_window`, and
`status` names no user. docs/wire.md, "Limits", and docs/security.md: a stuck or greedy
connection cannot exhaust a node.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/guards/held_parts_stop_all_writers.py`, expected to fail.

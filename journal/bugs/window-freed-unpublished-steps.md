# A window freed steps that the ensemble had not published

**Found** by testers, which were models, in 0.5.0.

**How it showed.** An ensemble's window freed steps that its slowest member had yet to reach, with no undo, if that member had a
`retain` of its own, had been reverted to before the window, or had no variables yet. In the last case `wait` returned too. Readers
had their own forms of it. With a finer nest as a member, `published=True` hid steps of both, and a view skipped a cycle that had
a count of members and a variable of its own.

**Cause.** "What has this group published" was written three times in C++, for windows, for finishing and for clients, and Python then
edited listings or intersected the answers. The window's copy went only by the arrays that shared the window. No copy counted a member
without variables. A revert fitted an array to the window above it only if it had had one.

**Fix.** `Publication` in `src/log/publication.h` is the one rule. It is made from the log's catalog or from a listing. A publish of any covered array
moves the window, and a reverted array gets what the groups above have declared. Python asks `shown_runs`, which judges each run alone. Only
`open_datatree` lines up runs with equal times. The old rules are in `src/log/level5`, for replay.

| Option | Verdict |
| --- | --- |
| Await only a member that is empty or has the coordinate | A job that stores its mask first would lose the others' steps. |
| **Await every member that has no variable with steps** | Chosen. A group of static fields that fits a pattern holds the window, and `wait` names it. |
| One class with a switch for level 5 | It finds labels across the whole tree, where level 5 looked in each group, so a replay could differ. |

**A wrong guess.** At first any change of an array's window also moved its group's. The model of declared datasets caught that: an array's `retain` freed
a neighbour's steps.

**Cost.** A commit that may move a group's window reads the attributes of all of the group's arrays. A window from 0.4.0 also waits for
the members that were inferred, which may be a climatology. `status` names it until `set_members` is called. On a busy machine, in turn with 0.5.0 and three times each,
a step of 51 members with 10 variables under a window took 1.35 to 1.68 s, against 1.28 to 1.66. With 3 members it took 67 to 94 ms, against 77 to 81.

**Tests.** `tests/python/steps/test_published.py`, and the model in `tests/python/stateful/declared`, which had the same mistake.

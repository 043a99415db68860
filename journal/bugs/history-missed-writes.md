# History missed an overwrite, and a revert missed writes

**Found** in 0.7.0 by a tester, which was a model, in plain use. Both bugs lie in the *fillings*, by which the log tells first writes of a step's tiles from overwrites.

**An overwrite took no moment.** One commit wrote a step in overlapping parts, such as ranks' tiles with halos. A later mistake in that step had no moment, so it could not be undone, and `at=` a time before it gave the mistake.
Every part of a commit is judged by the catalog before it. Once the commit's own filling had ended, the next part found the step blank, and began a filling that listed only its own box. Now no filling begins on steps that an earlier part of the commit has written.

**A revert left later cells.** A job wrote one boundary row for all steps, and then the rest of each step. The write that made the filling dense recorded only its own steps, and all later writes were skipped as recorded. It now records the filling's steps, if no moment has cells there. Otherwise it ends the filling, and later writes are recorded one by one. The first fix recorded them in any case, and a second tester showed that a revert of 5 MiB then copied 512.

**Stored data.** Both rules hold from level 8. The rise forgets all fillings, since any may lack boxes, so the next write to a half-written step takes one needless moment. A moment from before the upgrade may still lack regions, and nothing tells which. The changelog says so.

**Tests.** `WrittenRegions.*` compares random commits with a plain table of who wrote each cell. It finds both bugs at level 7, and neither at level 8.

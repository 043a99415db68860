# Labels have a generation, which readers and parts hold in place of copies

**The problem.** An open dataset kept a copy of each label and compared it with the stored one. The parts of a commit listed a digest for each of their labels.
Both need a limit, and testers, which were models, found a bug just past each limit:

| Limit in 0.6.0 | What happened past it |
| --- | --- |
| 10,000 cells in a coordinate along the steps | New cells came under the old latitudes. |
| 10,000 or 100,000 cells in any other | Writing the same values again ended every open dataset. |
| 131,072 labels in a part, or 1,024 among many ranks | Parts that agreed were refused. |
| A first write counted as no change | A ticket's or a waiting rank's values came under other labels. An open dataset gave them under the fill. |

Three patches ([one](bugs/large-labels-along-the-steps.md), [two](bugs/ticket-came-under-later-labels.md), [three](bugs/first-labels-were-not-compared.md)) each added a second path past a limit, and each left a case open.

## Open datasets

The log cannot see cells, but a writer already read a label before it overwrote it. It now tells the log the box that differs, and the generation that it compared with.
From level 7 on, the log notes that box in the label's entry, with the commit's version. The newest such version is the label's generation. If the writer's generation is
outdated, or it has given none, the whole write counts. So a writer of 0.6.0 or a race can only refuse too much.

A reader holds the entries that its listing brought. `StillValid` (`client/labels/openings.h`) compares them with the present ones, and names the cells that are stale. It is asked only when a read
brings a higher count of restarts, as before. Python no longer reads the marks of steps for this, and an opening reads no label but xarray's indexes.

| Option | Why not, or why |
| --- | --- |
| A bare counter | One corrected time would refuse all steps, and so would every restart. |
| Ask the shards what was written, as the first patch did | It cannot tell the same values from others, and is only as exact as a chunk once that is archived. |
| Digests of writes in the log | An append of single times and a rewrite of all of them have no box in common. |
| **Boxes in the entry** | Chosen. It keeps 64, and then joins near neighbours among the older half. That refuses more cells only to readers that are as old. |

**First writes** restart nothing, or every append would outdate the parts that wait, and each write to a new step would search its group for labels. The entry already says which steps are unwritten.
So a reader that has opened a label with such steps asks after each read of them, and a first write there makes them stale. A label that is no index, and whose fill means missing, is exempt: it said nothing false.

**A label that gets its old values back** has a newer generation all the same. The stateful suite `readers` showed how common that is, through reverts and grids that move back. So a reader keeps
one digest of each index that it has read anyway, and is valid again if the whole index matches. Other labels stay refused until the dataset is opened again, which 0.6.0 spared the small ones.

**A recovery** may undo first writes that a reader has seen. So it raises each label's generation for all cells that the recovered label lacks, and a reader also counts those of its own notes that the log no longer has.

**At level 6** no generation rises, so any restart of a label refuses all of its cells, unless its digest matches.

## Parts

To test whether any stretch of one part's labels equals another's, in one message, takes about as many bits as there are labels. So some limit was certain for ranks, whose parts the committer holds in memory.
A second message removes it. A rank with over 1,024 labels says only where they lie. If the commit depends on them, the committer cuts the coordinate at every rank's edges, and by the period of their strides.
Each rank then names one digest for each of its stretches, and the old comparison runs on those. No cells are sent again. The number 1,024 now only saves that round trip. A ticket lists all of its labels, since its lists reach no node.

A rank also says how many labels were stored where it assumes some. If that has changed by the time the last rank comes, the committer sends it back, and it compares its values with the new labels. The log has no rule for this:
a condition there would refuse the plain case, in which one process stores the very labels that its workers have. Labels that are stored while the commit is under way count as later than it.

Coordinates that are no indexes are not compared with a part's values. The stored ones that those values bring must only stay as they are until the commit.

## Clocks that nothing declares

In 0.6.0 a plain overwrite of such a clock, as WRF's `Times`, restarted nothing, so no read heard of it. One try had the writer report it as a new label. But any variable of dates counts as a clock where the run has no coordinate,
and `to_upwell` could then no longer overwrite such a variable with dask's blocks. We took that to mean that runs must declare their clocks.

They need not. The log now makes the readers' guess itself, with `SeemsToBeClock`, and raises the generation and restarts the arrays beside it only once the commit has been accepted. So no part meets a new condition, and old clients are covered too.
A writer only compares the dates, so that those which stay the same refuse no reader. The price is that the guess is fixed with level 7.

## Cost

Medians in ms, of three runs in turn with 0.6.0 on three nodes. The machine had a load of about 50, so its noise is as large as the differences.

| Call | 0.6.0 | Now |
| --- | --- | --- |
| Open a dataset of 1 variable and 6 labels | 7.8, 9.5, 9.0 | 8.4, 7.6, 8.8 |
| Open one of 200 | 41, 52, 51 | 54, 56, 57 |
| Read a point through xarray | 0.10, 0.14, 0.14 | 0.17, 0.12, 0.15 |
| Commit a ticket of xarray values | 4.0, 5.2, 5.1 | 5.3, 5.2, 5.4 |
| Overwrite a cell among 200 variables | 4.6, 5.2, 5.4 | 6.2, 5.4, 6.4 |

A read of steps whose index is still unwritten costs a few round trips more.

## Wrong guesses

- The first plan for ranks was a tree of digests over aligned blocks. A tile that lies inside another's needs that other's leaves, so it saves nothing.
- Restoring a label's list with a revert would have made old readers valid again for free. But a step that is reverted away and appended again is a first write on both branches, and no list would differ.
- The first version noted only what attributes name as labels. Readers also guard clocks such as WRF's `Times`, and the tests of restarted files showed cells of another date. A restart or revert now raises the generation of
  any array with one entry for each step, so the log needs no list of names. That version also refused all steps after a recovery.
- The plan was that the code would shrink. It did not. Python lost 180 lines, and `_guarding.py` went from 367 to 197. C++ gained about 950, for the guard, the list in the log and the second message of ranks.

**Tests.** `tests/python/datasets/test_guarding.py` and `test_parts_and_labels.py` run each rule at both ends of the old limits. `tests/unit/log/relabelling_test.cpp` has the log's rule.

# The stateful test of a dataset's rules

Three releases each had dozens of wrong values around labels, steps and names, and fixing the cases did not end them.
`tests/python/stateful` tests two sentences instead: every cell that can be read is under the labels with which it was
written, and nothing goes away unless a command said that it would. Ordinary work must also succeed.

## Design

- The model does not predict where a step goes. Each call states a promise (what it writes, publishes, drops or removes),
  and after it the test reads everything and compares that with the last look. So one test judges 0.3.0 and today's code,
  and was written before the new rules were.
- Each value is written once, and a table gives its labels.
- A sequence is 20 operations, which make about 22 calls. Each has a seed of its own, so any can be left out.
- CI draws them with Hypothesis. Long runs draw them from `random.Random(seed)`, so that one seed is one sequence that can
  be counted and replayed, and shrink by leaving out one operation at a time.
- Fortran's `append` is tested through the C call that it passes on to.

## What it finds on 0.3.0

Of the 1,976 sequences that seeds from 0 gave in five minutes, 1,417 failed. A sequence ends at its first finding, so
common kinds hide rare ones. The test was written with the known faults in view, so its operations can express them, but it
has no scripted case. These counts are from cfbbdc4; the model was relaxed in a few places afterwards, as listed below.

| Kind | First seed |
| --- | --- |
| C's `append` repeats a time; overwrites a published step | 4; 15 |
| After a restart, a new time gets a withdrawn step's cells | 5 |
| A deleted group's handle reaches the group that has its name; a renamed one's does | 6; 12 |
| `retain_cycles` deletes variables; members; the newest cycle | 7; 229; 1035 |
| `r+` relabels stations; puts short data at step 0 | 8; 19 |
| `a-` takes flipped latitudes | 9 |
| `drop` frees future steps; picks the wrong time axis | 11; 175 |
| An added variable stops the model; has unwritten steps published | 17; 52 |
| A reused collective key commits although a rank is refused | 23 |
| `a` changes the height of other variables | 89 |
| A window misses a later variable | 295 |
| A restored array lands under other dates | 481 |
| An open dataset gets another hour's cells | 586 |
| `export` ships withdrawn steps | 637 |
| `restore` drops steps | 439, with the common kinds' operations left out by `--without` |

It did not find that `restore` leaves out a cycle, or that a restored cycle is deleted again, in those runs or in 782 more
with `--without`. It has no operations for `attach`, `serve`, dask, or a failure that nobody waits for.

## What it found in the new rules

- After a drop by hand, `unpublish` was accepted, and every later append was refused.
- After a restart, a second `resize` with the old times was refused as a repeat.
- A restored variable's unwritten steps were published with the model's.
- After `unpublish`, a `resize` with the same times kept the withdrawn cells, and `export` shipped them (seed 871, mended in 9e54c25).

The model allows these, which are chosen behaviour:

- A restart from before the window writes steps that stay dropped.
- A drop may spare steps that hold no cells.
- `mode="a"` may change a scalar coordinate if it rewrites all that it labels.
- A withdrawn step may have the same time as a later or earlier one that is in use. The test does not publish such a step.
  An earlier version did, and an append could then repeat that time.

## Speed

The machine was shared, with a load of 10 to 300 on 32 cores. etcd takes most of the processor time, since each listing
and each fresh shape is a barrier.

| Change | Effect |
| --- | --- |
| `GOMAXPROCS=1` for etcd | Its time for 30 sequences fell from 33 to 21 s |
| Reads with explicit bounds | From 21 to 12 s |
| One cluster for 10 workers, in place of one each for 3 | From 5 to 11 sequences a second on 0.3.0, at about 4.5 cores |

Sequences that find nothing are longer. With 10 to 14 workers they ran at 2.6 to 3.6 a second under that load.

## Long runs

| Commit | Seeds | Findings |
| --- | --- | --- |
| Just after c1c4594 | 223, from 10000 | 0 |
| Just after 27ddb41 | 212, from 20000 | 1, in the model: it wanted a withdrawn step dropped because another step had its time (seed 20147) |
| ded0d19, on 102 machines for 9 minutes | 97,202, from 1000000 | **164**, in 2.2 million calls |

None of those is a cell under a wrong label. We read the shortest few of each kind, and [went back to them later](#the-kinds-that-were-left).
The counts are of the 140 reports among the first 92,000 sequences, where each machine gave one report for each kind.

| Kind | Reports | Seed | What the shortest ones show |
| --- | --- | --- | --- |
| A step was not dropped | 53 | 1500047 | `drop` by date spares the only, unpublished step of a dataset whose times were made ahead. |
| A step was dropped unasked | 42 | 1900502 | In all of them a member has a window of its own, and so does not hold the ensemble's back. The code means that, and the manual now says it. The model does not know it. |
| A refusal changed something | 20 | 1390006 | C's `append` takes a withdrawn step that was dropped, and the write that follows is refused. |
| Cells went away | 8 | 1160517, 1750507 | Cells were written to a withdrawn step, which the model then took again. A late variable's are emptied even if the time stays. |
| A write was lost | 7 | 1330191 | A restart from before the window writes steps that stay dropped. The model excuses only some of those. |
| A step is not published, or was published unasked | 5 | 1890586, 1420593 | A variable was added or restored across a restart. |
| Ordinary work failed | 3 | 1710580 | An append raises `Dropped` after a withdrawn step was dropped by hand under a window. |
| A dataset went away | 2 | 1671330 | A cycle restarted with a later first time, and so counted as the newest. Its name says otherwise. |

Of the two kinds that free data, the cycle is [fixed](bugs/restarted-cycle-counts-as-newest.md). The member with a window of its own is no bug:
the ensemble's window frees nothing of that member, and the manual says that it does not wait for it.

Two leads from reading the code were judged with them.

- A window was widened during a restart. The next appends passed over the dropped steps, so the coordinate had hours 30 and 36 twice, once at
  withdrawn and dropped steps. `published=True` showed each hour once, with its own cells. Keeping the indices would discard cells that the wider
  window is meant to keep, so the manual now says what happens.
- `rename` can move one run's `time` beside cells that have no labels. That is how a user gives them labels, as creating the array there would be,
  so it stays. This was not run.

## The kinds that were left

The seeds in the table were played again, apart from the cycle's. Two no longer found anything (1390006 and 1420593). One was a bug, and is
[fixed](bugs/restart-misses-drop.md) (1710580). In the others the cluster did what the manual says, and the model now allows it:

- A member with a window of its own does not hold back its ensemble's (1900502).
- A withdrawn step whose hour has been published at another step may lose its cells, or stay dropped (1750507, 1330191).
- A step that a resize has given its old time is still withdrawn, also for a variable that joins then (1160517, 1890586).
- A drop by date may spare an unpublished step of a dataset that was made ahead, whose time may never have been written (1500047).
- An append or a resize is refused the time of a dropped step, unless all before it went and later ones stay (3000005, 5000019). That refusal is new.

Only these seeds were played, and not all 164. The fresh runs below had three or four workers on a loaded machine, at under one sequence a second.

| Code | Seeds | Findings |
| --- | --- | --- |
| Before those changes to the model | 33, from 3000000 | 1, the new refusal of an append |
| Just before 5713d1b6 | 238, from 4000000 | 0 |
| 5713d1b6 | 426, from 5000000 | 3, all refusals of a resize. With the model's last change, 5000019 and the 150 seeds from 5000120, about where the other two came, find nothing. |
| 5713d1b6, with that change | 182, from 6000000 | 0 |

That is 879 fresh sequences, far from the 100,000 that were asked for. The long run found something once in 600, so these cannot show that the rare kinds are gone.

## The runs for 0.6.0

They had one to four workers on a busy machine, and were cut short by time.

| Suite | Seeds | Findings |
| --- | --- | --- |
| `cells` | 88, from 5000 | 16 times "it is not as it was, after revert". The harness was wrong: an edit of attributes takes a moment amid `_by_hand`, and it expected the state before the whole call. |
| `cells`, with that mended | 183, from 5000 | 1, since a build had removed the command for a moment. |
| `readers`, with chunks of one step and restarts beside members that share no time | 69, from 100 | 0 |
| `readers`, once views refused a renamed cycle | 82, from 200 | 29 of one kind. In the one that was read, the model still followed the rename. |
| `readers`, with that mended | 32, from 200 | 0 |

`readers` still draws no restart from among dropped steps, which `test_random_restarts.py` covers for writers. A run of thousands of seeds is still to be made.

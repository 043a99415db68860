# Open datasets and views gave cells under other times, places or packing

**Found by** testers, which were models: `datasets/open_view_gives_new_cells_under_old_times`,
`open_view_gives_a_rerun_under_its_old_grid_and_packing`, `rerun_with_new_time_units_shows_under_old_dates` and
`record/open_dataset_gives_undone_cells_under_the_old_time`.

**How it showed.** A dataset or view keeps its coordinates and attributes, and reads cells later. After a correction of the times, a
rerun on a moved grid, new units of time or a new `scale_factor`, it gave the new cells under the old labels, with no error.

**Cause.** Datasets had two guards and views a third. Each compared only the stored numbers of the times, and only when the
variable's count of restarts had risen, which a plain write to a coordinate does not do. The dataset's guard also read the labels after
the cells, and did not notice a revert in between.

## Options

| Design | Why not, or why |
| --- | --- |
| Read the labels and attributes again with every read | It needs no change to the log. But each read would wait for further round trips, also one that was fetched ahead, and a view for one in each part. Not built. |
| Pin a snapshot for each open dataset | Its cells would be stale, which the manual rules out. |
| A new counter in each array's entry | It would have to join the notaries' breadth, the check of the shape, the joint read and the conditions of parts, all of which `restarts` already has. |
| **Count it as a restart** | Chosen. Every read already brings that count, so nothing is asked until it rises. |

## The fix

From level 6 on, `log/relabelling.cpp` raises an array's `restarts` when an attribute that gives it meaning changes
(`grid/meaning.h`), or when one of its labels is overwritten, reverted, replaced or gets such an attribute. A label's own count rises only
for its own changes. The committer tries such a write on a copy of the state, as it does an edit, so that the notaries hear of the variables too.

`upwell/_guarding.py` is the one guard. When the count has risen, it notes the count, compares labels, attributes and published
steps with those of the opening, and has the cells read again. Cells are given only if the finding was made before their read began, and the read
brought the same count. After three such changes in a row, cells and labels are read from a snapshot, so a writer that keeps rewriting
a coordinate cannot starve a reader.

**Tests.** `tests/python/datasets/test_guarding.py` crosses eleven changes with five ways of opening. The suite `readers` in `tests/python/stateful`
compares every reader with one model, and demands that an open one refuses exactly when it must.

## Cost

- An overwrite looks through the names of labels in its group, from a cache. An overwrite of a label copies the entries of its variables.
- A part that appends, and was prepared before a label of its variables was overwritten, is refused and must be prepared again.
- An opening also reads the other labels of up to 10,000 cells. A larger one cannot be compared, so writing it again with the same values makes
  an open dataset raise.

Medians in ms, of three runs in turn with 0.5.0 on two nodes. The machine was very busy, and its noise is larger than most differences.

| Call | 0.5.0 | With the fix |
| --- | --- | --- |
| Open a dataset of 1 variable | 40, 25, 39 | 26, 28, 37 |
| Open one of 200 | 105, 72, 94 | 82, 78, 114 |
| Open a view of 60 cycles of 10 variables | 169, 135, 164 | 134, 120, 191 |
| Read one small step again | 0.09, 0.09, 0.11 | 0.10, 0.12, 0.11 |
| Read a variable of that view | 10.1, 6.7, 8.4 | 7.6, 5.4, 11.7 |
| Overwrite a step among 200 variables | 12.7, 8.1, 11.9 | 8.4, 11.6, 15.6 |

## What is left, and wrong guesses

A coordinate that lies along the steps and has over 10,000 cells, such as the latitudes of a moving nest, is read on demand like a variable. Its count also rises with every
restart of its run, so going by that would refuse the steps before the restart too. If xarray has loaded it before it is rewritten, later cells come under the
old values. `test_a_large_label_along_the_steps_is_guarded` is expected to fail. A fix needs the log to say which steps of a label were overwritten.

Raising the count of labels on behalf of their own labels looked simpler. But a new scalar coordinate would then have made every large grid look changed.
Counting new `units` as a change broke the test that says which edits are harmless, and rightly: a reader without units says nothing wrong.

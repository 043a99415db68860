# Updates, restores, drops and exports keep cells under their labels

## The problem

Eleven scripts showed wrong values with default settings in 0.3.0. Each mode of `to_upwell` had its own comparison, and
each had its own gap: `r+` never looked at shapes, `a-` threw the coordinates away before comparing, and `a` and `r+` took
only a dimension's own coordinate for a label. Import's append had a fourth idea of what a label is, and `restore` had
none. None of them looked at the groups above.

## What a label is

`grid/labels.h` says it once, for Python, the log's windows, `restore` and `rename`: an array that is named after one of
its dimensions, or that `coordinates`, `bounds`, `climatology` or `grid_mapping` names. It labels every array in or below
its group that has its dimensions. The first draft was in Python, and moved because a restore cannot call it there.
`formula_terms` and `cell_measures` are left out, since they name fields that a model overwrites. An export asks the same
rule which labels of the groups above to bring along.

## One comparison

`_agreement.compare` gets each variable's sizes, where it goes, and a function that compares its cells with a stored box.
So xarray's data and a series of files go through the same rules, and each reads cells in its own way.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| May an update change a label? | Never, or only with all that it labels | The second, except for a dimension's own. Rewriting a whole dataset with `r+` worked in 0.3.0 and is right. It also spares loading a coordinate as large as the data. |
| May it add a coordinate? | Always, never, or if it is tied to stored labels | The third. Always gives a 2 m temperature the height of a 10 m wind. Never refuses every anomaly from `groupby`, which brings `month(time)`. |
| A scalar that differs in an appended file | Refuse, or give it the time dimension | The second, as in a series. Every step keeps its own value. Files of different variables must agree on it, which was not checked. |
| A restart between the comparison and the commit | Ignore, or bind the commit to the labels' shapes | Bound, for three attempts, as an index such as `:` is. Beside a model that appends all the time, a large region may be staged up to four times. A delayed write always compares again. |
| A new variable that is shorter than a running model's steps | Pad it, or refuse | Refused, since integers have no missing value. It is padded only for the steps that the model added while it was computed, and those are not published. |

The comparison costs one listing for each group above the dataset. On an overloaded machine (load 140), the median of 30 small
updates two groups deep went from 76 and 84 ms to 105 and 110 ms for an append, which also has the new planner, from 42 and 59 to
51 and 76 for a region, and from 40 and 44 to 43 and 54 for `r+`. It has not been measured on a quiet one.

With `atomic=False`, and for a frame's delayed cells, every block is a commit that is bound to its labels' shape versions. A
write that changes a label now raises that version too. Blocks carry a digest of each label, since a 2-D grid would be too large to
send with every task, and read it again only if the version has moved.

A plain write to a label is not compared with anything, since it is the way to correct one.

## Restore

Retention was in force while the copy grew, so it freed what was being restored. The groups are now made without it, and
the commit that names the copy puts it back and expires nothing. Refusing to restore into a group that retains was the
other option; marking the copy as kept lets a deleted cycle come back to its own name. A member of an ensemble gets no
window, since alone it would move with its own newest step instead of the slowest member's.

The labels that the copy would get from outside are restored beside it and compared bit for bit, before the large copy and
again before the last commit, which is bound to their shapes. The same dates in other units are refused. A rename between
groups had the same fault, and uses the same code.

## Drop

The dimension was ranked, and the best one taken even if a second was as likely. Now `time` wins, and otherwise a second
kind of time means a refusal.

Unwritten integer times read as zero, which is a date. The log's record of unwritten steps settles that for new arrays. For
older ones, the zeros at the end count only if they are published, or are the first after negative times. Times that are
written ahead have the same effect with no zeros, so a drop also stops at the last step that its group has written. That was
first done for each array. The stateful test then found a late variable that kept steps which its group had dropped. Arrays
at the top level were first spared the record, and so lost their steps to come. They now keep it too. The steps that an array had
under 0.3.0 have none, and count as written.

## Export

Withdrawn steps are cut from every array that shares the dimension, also in the middle. A step that only a late variable
has withdrawn goes out as fill in that variable, so that the model's own step is not lost.

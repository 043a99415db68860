# The states of a step, and one append

**Problem.** Release 0.3.0 had two appends. Python's checked labels and chose a withdrawn step; C's and Fortran's checked
nothing. The log knew only where the withdrawn steps began, and not which steps were written. Seven fault scripts showed what
followed: old cells under a new time, a published step overwritten, a retry counted twice, a restart refused, and a
diagnostic that stopped the model.

**Where each rule is now.**

| Rule | Place | Why there |
| --- | --- | --- |
| Which steps are unwritten, withdrawn or written again; which variables are late; that those grow with their group | `log/step_rules.cpp` | It must hold between an append's plan and its commit, which for tickets and ranks is long. |
| An append takes no published step | The same, as the edit `Take` | Prepared parts lose their `ExpectShape`. |
| Where an append goes, whether a time repeats, what must be emptied | `api/append.cpp` | These compare labels, which are cells, and the log sees no cells. |
| An open dataset refuses a step whose time has changed | `_xarray/restarts.py` | Only xarray holds labels. A handle reads by index. |

## A withdrawn step that gets another time

These were weighed, and only the last was built.

- **Never reuse an index for another time.** Nothing would need emptying, and open datasets would be right for free. But
  Fortran's ranks write by index, so a model with adaptive steps could never restart. The coordinate would also be out of
  order for good, and a follower would wait for ever on the skipped index.
- **Empty the step in the log**, with a piece that has no cells. It would cost nothing, but it is a new kind of piece for
  images, write-back, handoff and repair, on the one path that has had no wrong values.
- **Write fill in the append's own commit.** A step may be larger than a commit, and the parts of a collective write have
  no promised order.
- **Write fill beforehand**, in commits of 16 MiB that fail once another append has taken the step. The old label goes
  first, so that no reader takes the fill for the old hour's cells. The price is that a failed append may leave a withdrawn
  step empty, and that one rank writes a whole step of fill. A restart with the same times, the usual kind, writes none.

Fill must not count as writing. Otherwise an append that failed halfway would find the step "written again", and keep the
rest of its old cells.

A plain write that changes a withdrawn step's time is refused, and empties nothing. Someone who unpublishes a run in order
to correct its times would otherwise lose all of it.

0.3.0's choice of step was kept, with one exception. After hours 15 and 24 had replaced 12 and 18, the withdrawn hours 24 and
30 were passed over by hour 33, and the coordinate had 24 twice for good. So steps are passed over only if that leaves the
times in order.

## A restart from before the window

A dropped chunk may be half freed, and the nodes rely on its never coming back. Moving the append to the first kept step
would shift every index and repeat times. So the client leaves out the cells of steps that are both withdrawn and expired,
and the step is published but stays dropped. Steps that were dropped by hand are passed over instead, since there the
newest output would vanish.

## Late variables

A post-processor waits on the group before it writes its diagnostic. If the group waited for the diagnostic, neither would
move. So a late variable does not count for the group. The log marks it when it joins, from a count of each group's
publishing variables, since a scan would make creating a large group quadratic. A variable that is added before the first
step is published cannot be told from the model's own, and Python's append still asks for it.

`unwritten` keeps its 16 longest runs. A run that is forgotten counts as written, which is what 0.3.0 assumed of every step.

## Open datasets

Asking for the labels after every read would double its cost. Instead each array counts its restarts, and the count is part
of what a reader's lease covers, like the lengths of the other dimensions. xarray's reads name the shape version, so they
learn of a restart with their cells. Only then are the labels read again and compared. Refusing every step that had been
withdrawn would have been simpler, but would stop the followers of a model that restarts with the same times.

## Cost

Medians in ms from Python, on two local nodes, in each of two runs. The machine was busy (a load of 40 on 32 cores), so only
the last row's difference is beyond the noise. Each variable has 16 cells a step.

| | 0.3.0 | Now |
| --- | --- | --- |
| Append to 10 steps of one variable | 14, 26 | 16, 16 |
| Append to 100,000 steps | 17, 30 | 22, 27 |
| Open that with xarray, which now reads the times once more | 12, 28 | 14, 16 |
| Read one step again through xarray | 0.03, 0.04 | 0.04, 0.04 |
| Append to 100 variables | 251, 258 | 44, 47 |

The first version took 610 to 750 ms for 100 variables: it asked for each array's shape twice, one after another. 0.3.0 asked
once, also in turn. Now the questions go out together and share their barriers.

An append from C or Fortran now reads the coordinate, which costs two more round trips. In a collective write that happens
behind the model. It was not timed.

The stateful test found two faults in the first version. A restart from before the window published a late variable's
dropped step. And a resize to the same times ended the withdrawal of cells that it kept, so an export shipped them. Emptying
them was tried, but 0.3.0 lets a program publish them again. So they now stay withdrawn.

# The log learns the times of steps

**The problem.** A run with steps of six hours has a nest with steps of two, which publishes by itself. The log counted indices, so a cycle of three steps was finished once the nest had reached hour 4.
That [freed yesterday's cycle](bugs/cycle-finished-before-its-nest.md) with no fault. The log reads no cells, and by lengths alone such a nest looks just like a member that is in step and done.

## The options

| Option | Verdict |
| --- | --- |
| `set_members` declares each nest's pace | It is a new option, and helps nobody who does not know of the bug. |
| A cycle with a member that has its own times finishes only by `finish()` | It is safe, but stops the retention of every ensemble with a control run. |
| Each member must have as many steps as it had in the cycle before | It needs no times. But a cycle that was cut short lowers the bar for good, and `wait` stays wrong. |
| The client that publishes reads all the times, and says when the cycle is finished | A nest often starts after its run has ended, so its own client would have to list the groups above at each step, which it may not be allowed to read. |
| The client keeps a note in the coordinate's attributes | Copies of a dataset take attributes along, ranks would conflict, and a write that leaves the note stale goes unseen. |
| **Each write of times tells them to the log** | Chosen. It is in the one place where all clients plan a write, and the log sees any write that tells none. |

## The design

A change lists the times that it writes as stretches of an even pace, and the coordinate's entry keeps the last 32. So a revert or a snapshot has them as it has the cells, and a restore tells them anew.
They are whole milliseconds from the array's own origin, since floats would not give the same state on every processor. The origin and the unit are read from the attributes when they are needed, so a run may change those.

`Publication` holds a run's step back while the next step of a finer nest comes no later than it. That next time is the stored one, or else follows from the nest's last pace.
Cycles, windows, `latest` and `wait` all ask there. The times can only hold a step back, so where they are unknown, indices count as before.

A nest is finer if its mean pace is shorter by a fifth. A member at the run's own rate goes by index, since it may be a lagged run or a hindcast, which never reaches the run's times.
Members that lie side by side, with no run above them, go by index too: a cycle's rule says how many steps each of them has.

## What it costs

- A write of times is about 25 bytes longer in the log, and a coordinate's entry up to a kilobyte. No speed was measured.
- A finer nest that is meant to end before its run now holds up the run's later steps, in `latest`, `wait` and the cycle. So do means that are stamped with the start of their period, for the last step.
  Until then the log sees just what it sees of a nest that is behind, and it frees nothing on a guess. `finish()` releases the cycle and its followers.

## What is left

- Indices still count for times that a client of 0.7.0 wrote, or that were written before the upgrade, and for times in text.
- Of uneven times, only the last 64 or so are known. A nest that lies further behind still holds up its cycle, but not the earlier steps in `latest`.
- A window frees a finer nest's steps by the run's index, so it keeps more of them than it must.

# A cycle's nest is measured by the cycles before it

**The problem.** A run with steps of six hours has a nest with steps of two, which publishes by itself. The log counted indices, so a cycle of three steps was finished once the nest had reached hour 4.
That [freed yesterday's cycle](bugs/cycle-finished-before-its-nest.md) with no fault. The log reads no cells, and by lengths alone such a nest looks just like a member that is in step and done.

## The options

| Option | Verdict |
| --- | --- |
| `set_members` declares each nest's pace and end | It would be exact. But it is a new option, and helps nobody who does not know of the bug. |
| A cycle with a member that has its own times finishes only by `finish()` | It is safe, but stops the retention of every ensemble with a control run. |
| Each write of times tells them to the log, which holds a run's step back until a finer nest has reached it | It was built, and is commit f7f2ccff. It got cycles, windows, `latest` and `wait` right, in 600 lines and a new field of records. See below. |
| **A nest must have as many steps as it had in the cycles that this one would replace** | Chosen. It takes 60 lines in the log, holds for every client and for times in text, and guards just what would be lost. |

## Why times are not enough

We first took times for the whole answer. But a fine nest is costly, and so often ends before its run. Until the next step comes or does not, it has just the times and steps of a nest that is behind.
A tester, which was a model, ran a parent to hour 24 with an hourly nest to hour 12. By times, its followers waited for ever and no cycle was freed, though that program follows the manual of 0.7.0.
So no rule that sees one run alone can be right for both. Only a declaration, or an earlier cycle, says where a nest ends.

## The rule

A nest is a run that lies below another. It counts as finer if it had more steps than that run in an earlier finished cycle. The new cycle then finishes only once the nest has as many again, or its share if the earlier run went past the rule's `steps`.
As many earlier cycles count as the group keeps, so that one which was cut short does not lower the measure.

## What it costs

If a nest becomes shorter for good, two cycles stay unfinished. At first all later ones did, as the tester found. Now two in a row that stop at the same length set the measure, so a nest that dies twice at the same step lowers it too. If its length alternates, the shorter cycles do not finish, and the next long one frees them.
Once all else is there, each publish of the nest looks through the earlier cycles. That was not timed.

## What is left

- The first cycle with a nest may count as finished too soon. It then frees only cycles that have no such nest.
- `latest`, `wait` and windows count indices, as the manual says. A window may so free a step of the run that its nest has yet to reach.
- Members that lie side by side, with no run above them, each need only the rule's `steps`.
- Means that are one short at the first publish are each published with the next state. A model whose means precede its states, as ROMS's do, has the same times, lengths and cells, and to go by index would show its unwritten means. That too needs a declaration.

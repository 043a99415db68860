# One rule of attempts

**The problem.** [The rule of 0.7.0](one-model-of-steps.md) had been patched four times, and each patch left a neighbour open. Testers, which were models, then wrote 26 scripts that showed
erased cells, two runs in one step or a stopped model, all without a fault. Nearly all lay just outside the plain case: a variable of another order, a late one, a member or a ticket.

The marks recorded consequences, and three places worked them out differently. The log emptied and refused, the client's append cleared late variables, and the readers guessed what to hide.
Nothing said that a restart had been asked for and had not yet begun, so the log could not tell an undone `unpublish` from a rerun, or kept forcing from old output.

## The options

| Option | Verdict |
| --- | --- |
| Patch the 26 cases | That is what had failed four times. |
| A table of epochs on the run's group, and numbered stamps on each variable, from which readers derive what shows | A reviewer's small model of this passed 10,000 stories. But a reader fetches one array's entry, and clients of 0.7.0 read only `withdrawn` and `rewritten`. So the log would have had to push the result into every entry anyway. A group's attributes are also limited in size, and members that share a `time` each need a table. |
| Numbered stamps on each variable alone | The numbers are only ever compared with the newest. A series that restarts daily would keep a stamp for each day, and a restore would have to renumber them. |
| **Stamps relative to the newest attempt, on each variable** | Chosen. Three sets say all that the numbers do: asked for, superseded and outdated. They are empty again once a restart is over. |

## The design

`attempts.h` has the five rules, and the log applies them from level 8 on. They hold for every variable along its run's dimension, so `order` means only how an array is stored.
`RunRoles` says who leads, who follows and what is published, as `Publication` does for readers. The old rule used the bare flag `late`, and so disagreed with them.

What a late variable shows is derived in one function, `DeriveShownSteps`, into the fields that all releases read. An append no longer names a late variable that it does not write,
except in two edits that are ignored if it has gone. So nothing that an analyst does can fail the model's step.

A write empties other arrays in three cases: an append replaces their step, a step of another order is published, or a freed step comes back. Each needs the author's right to that array.
Without it the cells are only hidden.

A ticket says how it saw its array, and the array keeps its last eight *turns*: steps that were withdrawn or got another time. That serves any axis.

Three things need more than the marks: [where a rerun has written](bugs/slow-rank-emptied-a-published-rerun.md), [what a late variable's writer has read](bugs/models-late-variable-showed-fill.md), and [which arrays a group's call reaches](bugs/groups-unpublish-missed-arrays.md).

Level 7's rule is frozen in `level7/`. Its marks are converted when a change first meets them, and not at the rise, since reverts and restores bring them back later.
Steps that were withdrawn below level 7 have no marks, so the rise gives them some. Those never empty a step, as 0.6.0 promised that its cells stay.

## Wrong guesses

- **Every `unpublish` that does not supersede keeps the late variables too.** A client of 0.6.0 sends that edit for a real restart, so its old diagnostics would have shown beside the rerun.
  Hiding them after any correction was tried next, as 0.7.0 did, and a tester's checker rightly missed cells that its caller had kept. So the client now says that its caller asked.
- **The log can grow late variables by itself.** It does, but a transaction that then writes the new step was refused by its own client. The edit is back, as one that may find no array.
- **A step stands for the nest's hours of all withdrawn steps before it.** The random test published two steps out of order, and showed a nest's hours too early. Only an `append` or `resize` passes over a step.
- **Any step that is written after a restart is the rerun's.** A mean that is added at the end replaces nothing, and refused an undo. Only steps that the `unpublish` found count.
- **An array without a time should take its group's declared steps for its order.** That silently changed the axis of its own `append` and `publish`, and was undone.
- **A nest and its run need agree only on whether a step has been written since the restart.** After two crashes, each may hold another of three attempts. The random test found that.
- **An undone restart may bring back what level 7 had hidden in a late variable.** Its second `unpublish` forgot which steps a rerun had replaced, as random stories across the rise showed. Those steps now stay hidden, as in 0.7.0.

## What it cost

The live rule did not shrink. It has about 2,450 lines against 680, since it now covers members, newcomers, reverts, tickets, slow ranks, reads and the conversion. The client keeps its clearing of late variables for clusters at level 7.
A leader's entry keeps 32 bytes for each of its last eight turns. No speed was measured.

## What stays open

- **A slow rank that shares its process with the others** still empties their tiles if they have published. [The fix that spared it](bugs/slow-rank-emptied-a-published-rerun.md) stopped a correct model.
- **A late variable that is derived from a withdrawn step** still shows if the log is not told of the read. That is so if another process has read it, if the writing process is the model, or if it read the step while that was withdrawn.
  The first two send the requests of a correct program, [as shown before](one-model-of-steps.md#what-a-job-has-read). The third needs the version at which each step was written again. Eight turns cannot hold that for a long rerun, and joined ones would refuse a job that trails the model.
- **A late variable that the model writes first, in a step that it has not taken,** shows fill, as in 0.7.0. A job whose workers read and write in different processes sends the same requests, and may do so for as long as the model is down. So to show these cells would show that job's.
- **A nest and its run may come back with two attempts** if only one of them has written a withdrawn step, the model has published an earlier step and restarted again, and you publish that step unwritten. Both are then superseded alike. A nest's write would have to outdate its run's step, and the log, which reads no times, cannot tell which that is.
- **A ticket for a new step of a variable of another order** is refused only if another commit has published that step. The log lists the written boxes of new steps only along an array's order. To refuse it whenever the step has been added would stop a job that commits its own tickets one by one.
- **A step of over a million chunks** cannot be emptied in one commit. It takes writes, keeps its old cells, and is published only once they have been covered. To empty it, stores would have to keep a box in place of an image for each chunk.
  To clear only the chunks that were written would mend a sparse step alone, and the log forgets those boxes when a step is published.
- **Means that are one short, and finer nests in `latest`, windows and cycles.** The log reads no cells, so it knows no times, and the client can only guess a member's pairing from lengths. Both need a declaration in `set_members`, which is a new option. It was not tried.
- **A restart from 0.6.0 that was still under way at level 7** has no marks, like one with `keep_cells`, so it stays kept.

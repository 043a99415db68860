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

Level 7's rule is frozen in `level7/`. Its marks are converted when a change first meets them, and not at the rise, since reverts and restores bring them back later.
Steps that were withdrawn below level 7 have no marks, so the rise gives them some. Those never empty a step, as 0.6.0 promised that its cells stay.

## Wrong guesses

- **Every `unpublish` that does not supersede keeps the late variables too.** A client of 0.6.0 sends that edit for a real restart, so its old diagnostics would have shown beside the rerun.
  Hiding them after any correction was tried next, as 0.7.0 did, and a tester's checker rightly missed cells that its caller had kept. So the client now says that its caller asked.
- **The log can grow late variables by itself.** It does, but a transaction that then writes the new step was refused by its own client. The edit is back, as one that may find no array.
- **A step stands for the nest's hours of all withdrawn steps before it.** The random test published two steps out of order, and showed a nest's hours too early. Only an `append` or `resize` passes over a step.
- **Any step that is written after a restart is the rerun's.** A mean that is added at the end replaces nothing, and refused an undo. Only steps that the `unpublish` found count.
- **An array without a time should take its group's declared steps for its order.** That silently changed the axis of its own `append` and `publish`, and was undone.

## What it cost

The live rule did not shrink. It has about 1,850 lines against 680, since it now covers members, newcomers, reverts, tickets and the conversion. The client keeps its clearing of late variables for clusters at level 7.
A leader's entry keeps 32 bytes for each of its last eight turns. No speed was measured.

## What stays open

- **A slow rank's `unpublish` after the step has been published again** empties it at the next write. A model that crashes just after that publish sends the same requests, and needs the emptying, or its tile would land among old cells.
  Keeping the cells and refusing `publish` would stop every such model that skips the land. The `unpublish` keeps a moment, so a revert brings the cells back.
- **A late variable that is written after the rerun from an earlier read** still shows, [for the reason given before](one-model-of-steps.md#what-a-job-has-read). To refuse every such write without a ticket would break the manual's own recipe.
- **A ticket for a new step** is refused if another commit has published that step, but not if it has only added it. The job's own `resize`, followed by its tickets in two commits, looks the same.
- **A step of over a million chunks** cannot be emptied in one commit. It now takes writes, keeps its old cells, and is published only once they have been covered. To empty it, stores would have to keep a box in place of an image for each chunk.
- **Means that are one short, and finer nests in `latest`, windows and cycles.** The log reads no cells, so it knows no times, and the client can only guess a member's pairing from lengths. Both need a declaration in `set_members`, which is a new option. It was not tried.
- **A restart from 0.6.0 that was still under way at level 7** has no marks, like one with `keep_cells`, so it stays kept.
- **A late variable that the model writes before its other variables** is hidden in a step that was withdrawn. An analyst who derives it from the old step sends the same requests, and 0.7.0 showed those cells after a `resize`.
- **A group's `unpublish` still names each late variable.** So it fails if one is deleted meanwhile, and misses one that is made meanwhile. One that the model's user may read and not write refuses all its calls. The log should extend those edits to the run itself. There was no time to try that.
- **A coordinate that was added late** shows fill after a restart, since readers go by the flag `late`. And a variable that is added to a run with none of the steps' order is not late. 0.7.0 has both, and no fix was tried.
- **A member that shares its ensemble's `time`** leaves its inner groups out of its own `unpublish` and `publish`. By reading, a group that holds no coordinate covers only its own arrays. 0.7.0 has it too, and no fix was tried.

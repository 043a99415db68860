# A restart clears its steps in the commit that takes them

## The problem

An append that gives a withdrawn step another time must not leave the old cells under it. Release 0.4.0 wrote fill over them first, in as many commits as
that took, and then committed the append. If the append failed, or was only prepared, the fill stayed. The step had then lost its cells and its time, and the log
needed a state for that, `unlabelled`, so that nobody could publish it. Two tests asserted this behaviour, and now assert that nothing changes.

## Options

1. **Put the fill among the append's own writes.** This needs nothing new in the log. But the parts of a collective write have no order, so one rank's fill
   could land on another's cells, and each of 3,000 ranks would send the whole step.
2. **Mark the step as empty, and have readers check.** Chunks that span several steps would still hold the old cells, so every read and write-back would need the mark.
3. **An edit that the log turns into a write with no pieces.** Chosen.

`edit::Clear` names a box. The log lists it before the commit's other parts, under a fixed id. Nodes list it under its chunks as they do any piece, but require no
bytes for it, and make the fill when they build an image. Merging, snapshots, second layouts, handoff and write-back see an ordinary write. It needs no receipts,
since the log has all of it. Equal edits of many ranks become one.

## What it costs

One commit may clear 1,000,000 chunks, as many as it may write. There was no limit before. An append by index now has conditions at its commit, where the fill had them
beforehand, so a write to the step between the two refuses the append.

The log keeps `unlabelled` and `only_empties`, for stored logs and for clients of 0.4.0.

# A day of history, and a revert in one commit

## The problem

A trial as a forecasting centre ended with another store as its record, because a mistake in Upwell could not be undone. An overwrite of an
issued forecast was not even audited. Snapshots existed, but somebody had to think of taking one first.

The options below were ruled out by reasoning, unless a figure is given.

## Who takes the snapshot

| Option | Why not |
| --- | --- |
| The client, before each change | Two commits, with a race between them. Older clients would keep none. |
| The committer, as a record before the change | It cannot know what a change does until the records before it in the batch have been applied. |
| **The log's rules, of the version before the change** | Chosen. The deeds are found by comparing the catalogs, so no edit can be forgotten. |

A moment of only the arrays that were touched would hold less. But a group could then not be read as it was, since nothing keeps its other arrays at that version.
So a moment holds the top-level name. The price is a list of names that it leaves out: without that, one user's `purge` in `scratch/` would have to end the others' moments.

## What is an overwrite

The log knew only which steps had been written. By that, every rank after the first would overwrite, each step would get a moment, and a window would free nothing for a day.
The count of settled steps is no better: it misses a second write to a step that is never filled, and takes tiles that span all steps for overwrites.
So the log lists the first 32 boxes of steps that are partly written, and counts their cells.

Sharing one moment for all changes within some seconds was the first plan. A script that sets an attribute, writes its data and overwrites it by mistake would then have had only the empty
array to go back to. So a burst begins with eight moments of its own, and a change never shares a moment that lacks the steps which it overwrites.

## How to revert

| Option | Why not |
| --- | --- |
| Copy the moment into new arrays, and swap | Undoing one step of 48 TB would copy all of it, and end every handle. |
| A piece that means "as at version m" | Copies nothing. But the caches, write-back, slices, repair, the index's rebuild and backups would each need a rule for a chunk that points at another image. |
| **Keep the ids, clear what was added, and write back what was overwritten** | Chosen. Nodes see ordinary pieces. |

It needs to know where each array was written since any moment. Keeping that in the moments fails when one is thinned or purged, or an array is renamed away and back.
So it is kept for each array, as at most 36 boxes. Joining two of them can only make a revert do more than it must.

Three places relied on "drops are for good" or "shapes only grow": the choice of a chunk's base, the check for chunks outside the shape, and the cells whose loss does not matter.
Attached arrays still rely on a source that only grows, so they cannot go back to a smaller shape.

## What it costs

- Each moment makes write-back upload another image of the chunks that were overwritten. Three passes over 12 MiB while the archive was away uploaded 29 and 36 MiB, where
  they take under 15 MiB without history. So repeats are joined while writers wait for room.
- Moments first gave way only once the archive had refused a write. A tester overwrote 4 MiB each second into an archive of 96 MiB, and writers then stopped for good: nothing is freed
  until the backlog has been archived, and that no longer fitted. The test of the time flushed after every write, so it had no backlog. Now they give way while there is room for four times the backlog.
  Twice was too little: parity doubles a shard's lone object, and the next round needs room too. A 96 MiB archive with 12 MiB of live cycles then filled for good.
- A moment holds lost cells as any snapshot does, so writing them again no longer clears the loss by itself. Nodes could purge such an array unasked. But its other cells may be the only
  way back from a mistake, and the missing object may yet be restored.

`BulkLoad.SlowsWithoutFailingForAnArchiveTwoSecondsAway` once took 568 simulated seconds with history, past its limit of 533, and we nearly turned history off there. Over four seeds, small writes took
432 to 548 s with it and 463 to 511 without. So the time swings with the seed, the limit lies within that swing, and the test is unchanged.

## Found on the way

Reading had not found them all. The simulator compares an array with a plain copy through random changes and reverts, and showed two wrong answers before any release:

- A node skips a chunk's base once the newest pieces add up to its cells. After a revert had narrowed the array, a piece outside the shape counted too, and cells read as fill.
- A first write was taken to need only clearing. But a revert may have emptied its steps, and an older moment still have cells there. The same went for a step that was widened while it was written.

A tester then found that thinning joined moments to ones from before their arrays existed, and that one array could be reverted under coordinates that had been replaced. Saving the time of a
burst's last change only every 250 ms made `at=` miss it.

Random records showed that a change which takes a snapshot and also writes left a former entry that no snapshot sees. Write-back would have stopped at it. No client sends such a change.

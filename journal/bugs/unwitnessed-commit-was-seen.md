# An old disk undid a commit that had been confirmed and read

**Found** by a tester, which was a model.

**How it showed.** One of three machines was down, and the archive was away. A ticket's commit ended with `OutcomeUnknown`, and its repeat with `AlreadyExists`, which says that it was made. A reader saw its cells.
After a power cut one machine booted from a snapshot and another was late, and the commit was gone.

**Cause.** Only the verdict "committed" waited for [the spare bookmark or a pulse](one-old-disk-loses-a-write.md). So while both were lacking, any number of commits entered the log and were read, for as long as the outage lasted.

**Fix.** The refusal of a used ticket waits as the commit does. And while too few machines are up, the committer looks at the archive before it logs a change. If that is away, the change is not made, and the call ends with `Unavailable`.
Revocations are still logged, since one that may be undone is better than none.

**Cost.** With too few machines up, each group of commits lists the archive's pulses once more. That was not timed.

## Readers

That left readers, who could see a commit while it still waited for its witness. We had ruled out a second record for each commit, a pulse before the append, and barriers that wait.
All three hold up every read. It is enough to hold an answer that shows such a commit.

**Fix.** Each node lists the clients' commits that it does not know to be witnessed. A pulse in the log shortens the list, and so does a version that now comes with each batch and barrier.
`WitnessGate` looks at an answer once it is made. Cells wait only if their own version is on the list, or the catalog from before the list lacked them. So a read of older steps sends no message more, even beside a writer.
Answers from the catalog wait if that differs. The node then asks the committer, and collects the bookmarks itself if that is silent. The refusal of a name that is taken waits too.

**Cost.** These are medians from Python in ms, before and after both this and [the nodes' copy of the log](sites-etcd-lost-the-newest-log.md), which has since been undone. Two clusters of three took turns on one machine at a load of 45, for three runs.

| Call | Before | After |
| --- | --- | --- |
| A write of 64 B | 16.8, 18.4, 18.6 | 19.2, 18.5, 21.4 |
| A write of 4 MiB | 43, 56, 54 | 47, 69, 50 |
| A read of cells just written | 1.29, 1.05, 0.97 | 1.37, 1.04, 0.99 |
| A read of older cells | 0.74, 0.78, 0.78 | 0.38, 0.86, 0.77 |

The main job was not timed. A reader who follows a writer now gets each step when the writer gets its answer.
If the archive and a third machine fail while a commit is under way, reads of its chunks wait until either is back. So may opening a group, or an array that it has changed.

**Left.** The marks that say which steps are whole are not held back, and nor are revocations or the nodes' own expiry of history. See [what became of that](refusals-showed-unwitnessed-commits.md).

**Tests.** `SpareBookmark.*` fails with the planted bug `commit-unwitnessed`, and `UnwitnessedCommit.IsHiddenFromReaders` with `show-unwitnessed`. See also `UnwitnessedWrite.*`. At first the gate [starved readers](reads-starved-behind-a-slow-pulse.md).

## The late machine

This is still open. Its node has read batches that the cluster rightly went on without, and needs an empty `dir`. If it has read many, its objection also stops the others.

In commit 80b21f53, a bookmark named the last batch that its node knew to be witnessed. If the log had that one, and had gone another way since, the node forgot the rest and joined.
But a node saves that up to 0.1 s after the acknowledgement. A tester showed that after a false start, all three holders of an acknowledged commit forgot it, and `status` called the data safe.
So that was undone, and `LateMachine.RejoinsWithItsDirectory` is expected to fail.

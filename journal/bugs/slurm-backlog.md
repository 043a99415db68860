# A cancelled Slurm job had more to flush than it had time for

**Found** in 0.3.0's own manual, and shown by a tester, which was a model (`admitted/slurm_cancel_with_backlog wipe`).

**How it showed.** With a slow archive, 80 MiB were acknowledged in seconds, and `KillWait` ended the flush. Nothing said so.
Where the site wipes its scratch disks, all 80 steps were lost.

**Cause.** Only the size of the nodes' disks bounded the backlog.

**Fix.** The setting `flush_time`, which the script sets to a fifth of `KillWait`. `BacklogBudget` times each checkpoint, and
the committer holds commits back while more bytes are unarchived than would be archived in that time. The budget starts at
1 MiB, and grows at most fourfold with a checkpoint. A writer that waits is told whether write-back gets on, and counts that as
progress, so it does not time out. The script says that it is flushing, and again when it has finished.

Rejected: acknowledging only what is archived. It is exact, but every write would wait for a whole checkpoint.

**Bugs of the first fix.** It counted only the written cells of commits that were in the log. So many writers passed at once, a few cells of
many chunks counted as little, and zeros earned a budget that noise then spent. A tester, which was a model, saw `close` take 72 s where 2 s were set.
The budget now counts queued commits and whole chunks, and takes the archive's pace from the bytes that were stored.

**Cost.** Cells that compress well get no more room than others. In a job, a burst longer than that time goes at the archive's pace. Outside Slurm the setting is off.

**What is left.** The budget is an estimate. One commit that is larger than it, or an archive that slows down, can still outlast
`KillWait`. `in-use` then stays, the output lacks its last line, and a job on the same machines gets the writes back unless
their disks were wiped.

**Test.** `tests/cluster/test_flush_time.py`.

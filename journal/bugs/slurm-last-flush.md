# A Slurm job lost the writes that came after its last flush

**Found** on 0.3.0 by a tester, which was a model (`operator/slurm_time_limit_loses_writes_of_wrapped_model`,
`operator/slurm_cancel_loses_last_checkpoint`).

**How it showed.** At the time limit, a model under a shell script lost over 60 acknowledged steps. After `scancel`, a model
lost the checkpoint that it wrote as it stopped. Both times `in-use` was removed, and the next job read fill.

**Cause.** A flush covers the writes before it, and nothing stopped later ones. The script signalled only the command's own
process, and on a cancel the deputy flushed at once and told the head that all was done.

**Fix.** `upwell close` logs a record after which the log refuses every change, and then flushes. It is in the log, since a
cancel restarts every node, and a flag in the committer's memory would go with it. `upwell reopen` and `recover` undo it. The
script closes in place of flushing, ends the command's whole process group, and gives it half of `KillWait` (two minutes at the
time limit). The deputy waits that long too. The manual's other "flush, then stop" steps now say `close`.

Rejected: flushing until nothing new has come, which leaves a gap before the nodes stop; and ending all writers, which cannot
reach those of other jobs.

The first form refused unnamed snapshots too, and so exports. A tester, which was a model, found that. It also found that a closed
cluster revokes no user. That stays, since a revocation after the last flush would be lost.

**Cost.** A new record and a field of the state at level 4, and two commands. A write that comes too late is refused.

**Tests.** `LastFlush.NoWriteIsAcknowledgedAfterItThoughTheCommitterChanges`, and in `tests/cluster/test_slurm.py` the model
that writes as it stops, the model under a shell script, and the writer that outlives the command.
`test_a_closed_cluster_takes_only_the_snapshots_that_reads_need`.

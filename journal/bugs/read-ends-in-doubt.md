# A read raised `OutcomeUnknown`

**Found** by the campaign `crashes with leases`, in the unreleased 0.4.0.

**How it showed.** All nodes were killed while a job read steps that a window was dropping. The read said that its change might have committed.

**Cause.** Such a read [takes a temporary snapshot](newest-step-reads-as-dropped.md), which is a commit, and passed on that commit's doubt. So did reductions, exports and `upwell serve`.

**Fix.** A temporary snapshot that nobody holds ends by itself, so `TakeSnapshot` answers `Unavailable` for it.

**Cost.** That message does not name the node that was silent.

**Test.** `test_a_temporary_snapshot_is_never_left_in_doubt` in `tests/cluster/test_client_process.py`, which failed before.

# `flush`, `close` and `backup` waited for ever, and a full destination could not be pruned

**Found** on 0.5.0 by testers, which were models (`room/flush_never_ends_in_a_full_archive`, `suspects/full_destination_of_backups_cannot_be_pruned`).

**Cause.** The client took each answer of the committer for progress. `reopen` waited for a flush that it does not need. And a backup deleted old moments only once the new one was whole.

**Fix.** Heartbeats say why a node cannot write back. The committer's answer has that cause, and a number that changes when a shard comes nearer to the flush's version. The call fails with `Unavailable`
once there is a cause and the number has stood still for the client's timeout. A slow archive gives no cause, so it is waited for. Nor does a full one for 30 s after it filled or history last gave way, since a round of that can outlast the 10 s of the command. The count of shards that are left would not do as that number, since with slices it stands still for hours.

A backup that meets a full destination deletes the moments beyond `--keep`, and what failed runs have left, and tries once more.
It does not delete the one that only a success would push out, so a failure never leaves fewer than `--keep`.

**Cost.** A script that counted on `upwell flush` to outwait a long outage must repeat it.

**Tests.** `Room.DeletingTheWritesThatWaitIsAWayOn` and `SizedArchive.AFullDestinationLosesOnlyTheMomentsBeyondKeepAndWhatFailuresLeft`.

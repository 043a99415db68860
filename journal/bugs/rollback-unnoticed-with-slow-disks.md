# With slow disks, no node noticed that etcd had been put back

**Found** on 0.3.0 by a tester, which was a model (`admitted/etcd_rollback_unnoticed_with_slow_disks`).

**How it showed.** All processes were killed at an acknowledgement, and etcd came back from a second earlier. The write was gone,
and `status` said safe.

**Cause.** The committer acknowledged without its bookmark once its disk had failed, or had taken a quarter of a timeout.

**Fix.** It then asks other members, one after another, to sync theirs, and acknowledges when any has. So one sick disk still
does not stop all commits.

**Cost.** If every disk is slow, commits wait for one of them. Members of 0.3.0 cannot help, so during an upgrade they may wait for the
committer's own.

**Tests.** `OldLog.IsNoticedThoughEveryDiskWasSlow` and `OldLog.IsNoticedThoughTheCommittersDiskWasFailing`.

[A later fix](rollback-with-one-witness.md) made it two bookmarks.

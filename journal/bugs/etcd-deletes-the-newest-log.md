# A member of etcd was wiped although it had the newest log

**Found** on 0.3.0 by a tester, which was a model (`upgrade/etcd_deletes_the_newest_directories`,
`upgrade/etcd_wipes_returning_member_with_newest_log`).

**How it showed.** etcd had been put back to an earlier copy. The newest directories, moved back one at a time, were each
deleted. So was that of a machine that booted late.

**Cause.** A running quorum was always taken to have everything.

**Fix.** Raft's positions cannot tell, because the old copy has gone on to later terms. So the member reads its last appended
batch from its write-ahead log, and asks the others for it. If they lack it, the directory is copied aside. If the member knows
that it was committed, the member also refuses to join, and stays out of the roll call until the others have all stopped. Data
that is replaced is moved aside, and never deleted.

**Cost.** A folder `aside-N` for the operator to delete, after damage, or rarely after a leader was killed in mid-write.

**Tests.** `test_the_newest_directories_may_be_put_back_one_at_a_time`,
`test_up_keeps_a_log_that_reaches_past_the_running_members` and `test_a_damaged_directory_is_kept`.

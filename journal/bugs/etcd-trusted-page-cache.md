# After a failed sync, etcd was started on the page cache

**Found** on 0.3.0 by a tester, which was a model (`disks/up_after_failed_sync_loses_later_writes`).

**How it showed.** A disk failed one sync, and etcd's members exited. `upwell up` started them again, and writes were acknowledged.
After an orderly remount all three logs ended at a hole, and those writes were lost.

**Cause.** Linux marks a page that it could not write as clean. So both Upwell and etcd read a log that the disk did not have.

**Fix.** `ReadEtcdLog`, which comes before every start of a member that has data, syncs its files and drops them from the page cache.

**Cost.** A member that starts reads its log and database from the disk.

**Test.** `EtcdLog.AMemberStartsOnWhatTheDiskHasAndNotOnThePageCache`. Only the script, which needs root, makes a sync fail.

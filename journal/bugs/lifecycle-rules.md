# A bucket's lifecycle rule could delete the only copy unnoticed

**Found** in 0.3.0's own manual (row 18 of the admitted bugs). It had no script.

**Cause.** A receipt from S3 counted as stored for good, whatever it said.

**Fix.** S3 announces an expiry in the receipt's header `x-amz-expiration`, which takes no further rights. Such a put or pulse now fails
and names the rule. So the journals keep their writes, and `status` reports a new rule within seconds, also in an idle cluster. A backup
to such a bucket fails. An object in a cold class is a loss like any unreadable one (`bugs/unreadable-pack.md`).

**Cost.** A cluster whose bucket has such a rule stops archiving until the rule is gone.

**What is left is no bug of Upwell's.** What is already archived expires if the rule stays. That is the bucket's owner deleting the archive, as `rm` would
in a directory. The design makes the archive the only durable copy, and it may be far larger than the nodes' disks, so they cannot take it back. Upwell's five
permissions do not let it change a rule, and a store should not undo its owner's orders. What it promises after an operator's slip holds: it deletes
nothing itself, `status` names the rule, and a read of an object that has gone fails with `DataLoss`. A rule for a cold class
and versioning are not announced. The first shows once an object is read, and the second only wastes space.

**Test.** `ScriptedS3.AnObjectThatARuleWillDeleteIsNotStored`, against scripted answers. No real rule was tried.

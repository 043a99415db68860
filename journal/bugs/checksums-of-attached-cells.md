# The checksums of attached cells had one copy, and outlived a recovery

**Found** on 0.5.0 by a tester, which was a model (`one_lost_object_makes_attached_cells_unreadable`, `checksums_of_a_lost_append_outlive_a_recovery`).

**How it showed.** Sound attached cells gave `DataLoss`: after one object in `manifests/` was lost, and in a file that took the place of one whose append a recovery had undone.

**Cause.** Only the scrub made the second copy, and nobody read it. And a checksum's name had only the part's start and the box, which the next file shares.

**Fix.** Both copies are stored, read and backed up. A part that is attached after a recovery has the cluster's life, which goes into the names. A random number for each part would also do, but would rename the checksums in clusters that were never recovered.

**Cost.** One more upload for each 1,024 chunks, and one more read for a batch that has no checksums yet.

**Tests.** `ManifestsTest.KeepsChecksumsThroughTheLossOfAnyOneObject` and `test_the_checksums_of_an_undone_append_do_not_judge_the_next`.

# A node whose uploads failed kept its shards

**Found** by a tester, which was a model, after [the fix of a node without the archive](one-node-without-archive.md). Its script was lost.

**How it showed.** One node's gateway refused uploads of over 50 kB. No flush ended, and writers failed once the journals were full.

**Cause.** The trial of the archive only copied an empty object, which such a node can do. And a trial that hung was excused for 30 s by
any read that worked.

**Fix.** The trial also uploads. It sends one byte. If that passes and a real upload then fails, the next trial has that upload's
size, and the committer tells the witnesses to send as much. So a limit that all nodes share moves nothing. Reads no longer excuse a
trial's upload. With real processes, the 60 writes that had failed now took 19 s.

**A failed attempt.** Trials of at least 16 KiB starved write-back on a very thin link, in `LastCopyInOnePass.IsArchivedAgainWhileWriteBackNeverRests`.

The probe first lay in `shards/0/`. A seed of the simulator left one there, since that folder may not be listed again for long. It is back in
`recovery/`, which each recovery point lists. In a directory nothing removes the probe of a node that died amid its trial. A fault that
hits only `shards/` on one node is not noticed.

**Cost.** While only large uploads fail on some node, it and three witnesses each upload that much about once a second. If only large uploads
hang, nothing moves until one of them has timed out, which on a mount may be never.

**Tests.** `NodeWhoseUploadsFail.*`, `TrialOfTheArchive.LeavesNoProbePastTheNextRecoveryPoint` and `ArchiveOfAllNodes.ThatRefusesLargeUploadsMovesNothing`.

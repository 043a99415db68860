# A node on an old log took over the archive, and deleted flushed data

**Found** on 0.5.0 by a tester, which was a model.

**How it showed.** etcd was put back while one node was paused and the archive was away. The node woke and ran on the old log. When the archive returned, it stored a recovery point there and deleted 14 of 50 objects.
`recover` then found neither state whole.

**Cause.** It compared the newest pulse's version with its own, and an idle log had grown past that. The lost log's pulses then looked like ones that had been stored and never logged.

**Fix.** From level 6 on, a pulse's name has the log's checksum at its position. Each node keeps those checksums back to the last pulse that it has found in the archive, and every listing of the pulses
checks them. A node that finds another log's pulse stops. A committer that finds one beyond its log's end does not use the archive until it can judge it. The log's state and records are unchanged.

| Option | Why not |
| --- | --- |
| Remember the version at which the archive went away | A restart forgets it, and a committer that crashed may have left a pulse after it. |
| Log each pulse before it is stored | One more append for each, and two logs can still choose the same position. |

**Cost.** About 20 bytes of memory for each batch while the archive is away. Until every node is upgraded, pulses have no checksum.

**Test.** `OldLogAndPause.TheNodeWhoseLogHasGrownPastTheLostPulsesLeavesTheArchiveAlone`, which fails with the planted bug `trust-pulses-by-version`.

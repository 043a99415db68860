# Three wrong answers that were left from 0.4.0, and a late commit

**Found** by developers, which were models, and noted in the entries that the table links.

| How it showed | Fix, from level 6 on | Test |
| --- | --- | --- |
| A client of 0.4.0 [rounded cells past their valid limits](bug-rounding-of-markers.md). | The log refuses a write to such an array that does not say what it spared. A restore says so too, though it rounds nothing. | `RoundingRules.AWriterThatSparesNoLimitsIsRefused` |
| Times and bounds that 0.4.0 gave `keep_bits` went on being rounded. | The rise of the level gives them all of their bits. Removing `keep_bits` would change their codec. | `RoundingRules.TimesThatWereRoundedKeepAllBitsAfterAnUpgrade` |
| Two [snapshots of 0.4.0's clients](bug-stream-after-put-back.md) had one id after a put-back. | The log draws the missing key from the change's random id. | `OldClients.TheirSnapshotsOfOneNameAndVersionHaveDifferentIds` |

**Cost.** `upwell restore` of 0.5.0 is refused for a rounded array with valid limits, since the log cannot tell it from an older client.

**Still open.** A request that is delayed for most of a write window, and is then held inside etcd, [commits late](bug-paused-committer-commits-late.md). The committer lets a request be a window
old, and readers shut out a batch only after a further window. The two could share one window, but it would then end far earlier than the 2 s that the manual and a test allow. Shutting out
every stalled batch at once would have all nodes write to etcd in each change of committer. `DelayedCommit.ThatIsAlsoHeldInsideTheLogStoreCannotLandAfterARead` shows it, and is expected to fail.

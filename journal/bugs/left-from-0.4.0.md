# Three wrong answers that were left from 0.4.0, and a late commit

**Found** by developers, which were models, and noted in the entries that the table links.

| How it showed | Fix, from level 6 on | Test |
| --- | --- | --- |
| A client of 0.4.0 [rounded cells past their valid limits](rounding-of-markers.md). | The log refuses a write to such an array that does not say what it spared. A restore says so too, though it rounds nothing. | `RoundingRules.AWriterThatSparesNoLimitsIsRefused` |
| Times and bounds that 0.4.0 gave `keep_bits` went on being rounded. | The rise of the level gives them all of their bits. Removing `keep_bits` would change their codec. | `RoundingRules.TimesThatWereRoundedKeepAllBitsAfterAnUpgrade` |
| Two [snapshots of 0.4.0's clients](stream-after-put-back.md) had one id after a put-back. | The log draws the missing key from the change's random id. | `OldClients.TheirSnapshotsOfOneNameAndVersionHaveDifferentIds` |

**Cost.** `upwell restore` of 0.5.0 is refused for a rounded array with valid limits, since the log cannot tell it from an older client.

The late commit has [its own entry](twice-delayed-commit.md).

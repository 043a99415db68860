# A pulse that was stored again without its checksum stopped sound nodes

**Found** as a lead by a tester, which was a model, and then shown in the simulator.

**How it showed.** A stuck shard let the log be trimmed during an outage of the archive. The committer restarted, and the archive came back without its last pulse. A node that had not restarted then stopped. No answer was wrong.

**Cause.** The committer's snapshot was later than the pulse, so it stored that again without the log's checksum. A node that knew the checksum took it for another log's pulse.

**Fix.** A pulse without a checksum is no sign of another log if this log has a pulse at that very position. Not trimming past the pulse would have stopped writers sooner in an outage.

**Test.** `Pulses.OneThatIsStoredAgainWithoutItsChecksumStopsNoNode`.

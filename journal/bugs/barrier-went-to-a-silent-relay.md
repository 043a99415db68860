# A read waited for a relay whose notary was silent

**Found** by `LargeCluster.ARelayThatHangsIsExpelledAloneAndItsGroupReadsOn`, where a read took 30 ms against 20 once another change had shifted the story.

**Cause.** A node whose panel lacks one answer takes a barrier. It avoided the silent machine if that was the committer, but not if it was its relay.

**Fix.** It avoids both, and asks etcd. The test is unchanged, and passes.

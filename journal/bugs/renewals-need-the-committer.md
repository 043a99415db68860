# A snapshot expired while its client could not reach the committer

**Found** in 0.3.0 by a tester, which was a model (`protocol/snapshot_expires_if_committer_is_out_of_reach`).

**How it showed.** All reads and writes worked, yet the snapshot was released after 60 s inside its `with` block. Holds on
parts lapsed in the same way.

**Cause.** Only the committer counted renewals and holds, and they had no way round.

**Fix.** If the committer does not answer, the client asks another node to pass the request on.

**Cost.** None. Nodes of 0.3.0 pass nothing on.

**Test.** The first two of `tests/scenarios/away_from_committer_test.cpp`.

# A crash just after an expulsion was found only by its timeout

**Found** by `CrowdedCluster.ACrashIsFoundAsSoonAsEverAndAHangWithinTheLongestTimeout`, when other changes gave it another committer.

**How it showed.** The committer was killed as another node was expelled, and was itself expelled after 3.9 s instead of 0.2 s.

**Cause.** An expulsion deals the observers anew. The old ones forgot the crash that they had seen, and the new ones had never had a
connection, so they could not tell a crash from a firewall.

**Fix.** An observer keeps a member whose crash it has seen until that member is expelled. It costs nothing.

**A wrong guess.** The probes of nodes that wait for a witness were blamed first, but the test failed without them too.

# In a cluster of three, a starved node could escape quarantine

**Found** by CI: `WithoutLeases.Quarantine.EndsWhenTheNodeIsNeeded` failed once other changes gave its seed another story.

**How it showed.** A node that ran a tenth of the time was still up after 4 s, in 6 of 40 seeds.

**Cause.** A probe misses such a node about one time in three, and two observers must find it late at once. With three nodes there are only
two, and they agreed for little more than the third of the time that it takes to build up a verdict.

**Fix.** An observer with fewer than three subjects clears a late node only after two prompt answers in a row. All 40 seeds then pass.

**Test.** `Quarantine.NeedsNoThirdObserver`, without leases.

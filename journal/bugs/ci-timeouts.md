# CI failed in the sanitized simulator, and in micromamba

**Found by** CI, on a branch that never landed.

**The simulator.** `Simulation.ReachesEveryTierAndEveryBackgroundJob` passed its limit of 900 s under ASan. We suspected a hang. But the test ran seeds one after another until
27 kinds of event had come, and the rarest, a loss of the second cause, came in 1 of the first 200 seeds. Every change to the code deals the seeds anew, so its time was a lottery,
at about half a second for each seed before ASan.

`upwell_sim --reach` runs the same seeds on all cores, and counts them in order. It also fails if one of them breaks a promise, which the old test did not.
Threads would not do, since a simulation sets the process's logger.

**micromamba.** Two installs at once failed with "Package cache error". We took it that they unpack over each other, and did not reproduce it. All installs now take one lock.

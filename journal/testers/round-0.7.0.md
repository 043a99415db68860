# What testers found in the rules of 0.7.0

Two testers, which were models and wrote none of the code, had about 40 minutes each. Reading where two features meet gave every find. Random faults gave none.

## Acknowledgement

The model of witnesses has one node on each machine, and no drains. All four losses lay just there. Each needs the archive away, and then a power cut with one old disk.

| Find | Now |
| --- | --- |
| Draining a dead machine lowered the count of bookmarks before a pulse, with or without a replacement. | Fixed |
| Amid an upgrade, a new committer counted a node that 0.6.0 had excused. | Fixed |
| A new or returning node stood in for its machine's node that was down. | Fixed |
| A node that had changed machines gave the third bookmark. | Fixed |
| After a full restart, acknowledged cells were unreadable while a machine was away. | Fixed |
| One commit that lacks its witness holds up listings and every group. | A known issue |

| Recorded run | Commit | Calls | Faults | Violations |
| --- | --- | --- | --- | --- |
| Faults of the archive and of etcd | `a52e490e` | 168,369 | 15 | 0 |
| The defaults | `f626cacf` | 68,311 | 10 | 0 |
| An upgrade from 0.6.0, with its clients | `f626cacf` | 112,227 | 19 | 0 |

All three ran before the last of those fixes. The third was judged from its record after it was interrupted in its clean-up.

## Steps

Ten finds came from the first design, in which a write emptied its step in all of the run's variables. Two were losses that 0.6.0 did not have: a rerun erased `lat(time)`,
and a slow rank's `unpublish` erased a quick one's tile. So a write now empties only its own variable. [The second loss](../one-model-of-steps.md#a-second-unpublish) was fixed later.

These held, on that first design: 62 random histories of revived steps with attached files, layouts, eviction, snapshots, reverts, restores, mirrors and the server;
254 reruns beside readers, with three nodes killed; 40 runs that 0.6.0 wrote, upgraded and restarted; and about 5,000 reads while labels changed. **No tester has run those on the final design.**

## The scripts for 0.6.0's bugs

At `30422749`, 25 of the 26 scripts of the core, steps and files exited with 0. The one for a site's own etcd stops with an error, since it can no longer found its cluster.

## Leads

- A file's exact time in a series of `float32` days could be told from a float, as xarray's already is.
- The simulator's rerunner leaves no variable out, so it never meets the refusal to publish a step that mixes two runs.
- The gate does not hold back write marks, refusals of staging or revocations. A cluster that has just grown from one machine to two is safe from an old disk only after the next pulse.
- The stateful readers now allow a refusal after a revert, or after a time has been changed back. No second reader has seen that, nor the changes to `test_served_values.py` and to the test of means that lack their last step.
- Not tried: C and Fortran across a restart, `recover` amid an upgrade, drains with three copies, containers that reboot, S3, and unwitnessed appends and reverts.
- The designs removed concepts but added lines: conversion grew from 2,266 to 2,727, and labels and declared steps each gained more C++ than Python lost.

[A later tester](round-0.7.0-speed.md) tried the final design of steps, and the speed work.

# One old disk lost an acknowledged write

**Found** on 0.5.0 by a tester, which was a model. The README had admitted it, and said that no fix was known.

**How it showed.** Machine 2 was down. Machine 1 got a snapshot, a write was acknowledged, and the power failed before the next pulse. Machine 1 booted from the snapshot,
beside machine 2 and without machine 3. They served the old cells, and `status` called the data safe. A member of etcd that stood in for its successor on such a disk did the same.

**Cause.** A commit had two bookmarks. One went back and one stayed away, and what was left looked like a power cut that took one machine. No rule for starting can tell those apart.
The rule for acknowledging was too weak.

**Fix.** A commit waits for one more machine's bookmark. If no further machine is up, or its bookmark is late, it waits for a pulse at or after its version instead. A start that leaves
a machine out must hear the archive. etcd's members already did so, and now the nodes do too, which covers a site's own etcd.
That alone kept a stand-in's old disk from giving old cells, but left etcd on the old log until an operator came. So a member that would make up a majority first asks its successor for the usual proof.

- A cluster on two machines would always wait for pulses. It notes each commit on both instead, and needs both to start.
- A node that is new or was long gone may be missing from an old disk's list of witnesses. Its bookmark counts as the spare one only once a pulse, or a bookmark on every machine, has followed its registration.
- A commit that is sent again is content with the pulse that its first try asked for. Otherwise a slow archive would never let it end.

**Cost.** With three machines up, one more sync runs beside the other two. With two of three up, each commit waits for a pulse, and those come 50 ms apart in a directory and 500 ms in S3.
A small write from Python, in turn with 0.5.0 on a very busy machine, had medians of 12.1 to 14.1 ms against 10.9 to 15.5, in three runs each. With one machine down they were 49 to 52 ms against 9 to 14. S3 and large writes were not timed.
If the archive is away as well, commits fail with `OutcomeUnknown`, and nodes do not start after a power cut. 0.5.0 went on through those two faults. That cannot be kept: an old disk would then leave no trace.

**Tests.** `OneOldDisk.*` and `SpareBookmark.*`, which fail with the planted bug `no-spare-bookmark`, and `test_a_former_member_makes_up_a_majority_*`. Four stories of `OldLog` wrote or started with one of three machines and the archive away.
Two now have four machines, one sets `trust_log_through`, and one asserts the wait. The testers' scripts repeat their write until no pulse follows it, which no longer happens, so copies of them cut the power at once.

`BulkLoad.SlowsWithoutFailingForAnArchiveTwoSecondsAway` failed with 571 s against 533. Over 24 seeds it took 402 to 571 s with the fix, 455 on average, and 402 to 507 s without, 442 on average.
A delay of 1 us in the wait made it pass. For large writes it now holds the same seed to the same rate over three times as much data.

**Telling the others.** A node whose bookmark refutes the log now calls the members before it exits. They stop if the log is still too short. Otherwise `status` names the node until it registers or is drained.
We first meant to stop them for good in either case. But one old disk may rightly lose a batch that was never acknowledged, and that only the absent node had read. That node would then stop a sound cluster,
and the recovery would lose its newer writes. `OldLog.TheOneNodeThatNoticesStopsTheOthers` and `OldLog.IsNoticedAlthoughItHasGrownAgain` test the two cases.

**Left.** The list of witnesses is saved up to 100 ms after a registration, so a snapshot in that moment, with two more machines absent and a third down, was not covered. [A later rule](../witnesses.md) ends that. A site's own etcd starts with no proof,
which had [further holes](old-disk-under-a-sites-etcd.md).

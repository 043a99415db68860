# The promises that had been narrowed

A model compared the documents of 0.5.0 with those of 0.3.0 and with the project's goals, and listed 26 promises that had become weaker or fell short.
Another checked each against the changelog, the manual and the journal of 0.6.0, by reading alone. One holds again, ten do in part, and fifteen are as narrow as they were.
The manual already states what each fix has made true.

| | Promise | In 0.6.0 | What was fixed, and what still narrows it |
| --- | --- | --- | --- |
| 1 | A write goes through another node | Withdrawn | A write still fails if [only a few clients cannot reach](../docs/internals/mechanisms.md#large-and-small-writes) one of its nodes. |
| 2 | One old disk of etcd loses no write | In part | A commit [waits for a third machine or a pulse](bugs/one-old-disk-loses-a-write.md), and fails if it can get neither. So it holds under `upwell etcd`. A site's own etcd can still lose unflushed writes, if [the old disk starts beside a member that lagged](bugs/sites-etcd-lost-the-newest-log.md). |
| 3 | Two failed notaries need no operator | Holds | [One notary is enough for a note](bugs/paused-notaries-confirm-old-cells.md). An operator is needed only if the whole panel fails together and most of it stays down. On two machines, two are the whole panel. |
| 4 | A revocation or release holds at once | Narrow | A snapshot's cells that came early are still [handed over with no question](../docs/internals/protocol.md#notaries). |
| 5 | Deleting frees room | In part | A full archive [frees history](freeing-a-full-archive.md) however many writes wait, but not [an array that its recovery point has](bugs/full-archive-behind-a-backlog.md). Otherwise room still comes free a day later, or with a purge. |
| 6 | Rewriting clears a loss | In part | A lost write that was rewritten or deleted [holds up no flush](bugs/history-holds-a-lost-write.md). It still [holds up a drain of its nodes](bugs/drain-gave-up-a-write-in-history.md), and cells that the archive lost stay listed until a purge. |
| 7 | A served address lasts | In part | [The public can no longer end one](bugs/the-public-saw-and-cost-too-much.md) by reading ahead, but a reader with a token can. [A recovery ends all, and a full etcd refuses new steps](bugs/addresses-end-for-all.md). |
| 8 | A group's calls cover its nests and cycles | Narrow | They cover only the run and [what was declared](../docs/cycles.md#what-a-groups-calls-cover), so that nothing is freed on a guess. |
| 9 | Writers slow down behind a slow archive | In part | Neither [overwrites with drops](bugs/drops-keep-slices-long.md) nor [a first load](bugs/first-load-behind-a-distant-archive.md) fail any more. While a full cache waits for old packs' parity, writes still have a sixteenth of the disk. |
| 10 | A node stays within its `memory` | Narrow | [Chunks of about half of it](bugs/large-chunks-pass-the-memory.md) still take it past the bound. A fix was tried, and made writes fail. |
| 11 | Tickets, holds and keys | In part | Overlapping tiles of a coordinate that agree are accepted up to 131,072 labels. The window may still end 2 s early, and held parts still give way. A key of one's own is narrower than before: it [joins no processes under a launcher either](bugs/launchers-guess-the-ranks.md). |
| 12 | Attached stores stay readable, and can be followed | Narrow | A store that 0.2.0 attached still needs a refresh, and one with land [still needs `--finished`](../docs/files.md#following-a-store-that-grows). |
| 13 | Rolling upgrades fail no request | Narrow | Releases before 0.4.0 need a full stop. [Restarts under saturation](figures-0.5.0.md#known-faults-under-overload) have not been tried again. |
| 14 | Busy nodes are spared | Narrow | [Full links](figures-0.5.0.md#known-faults-under-overload) had healthy nodes taken out on 0.4.0, and have not been tried since. |
| 15 | An export replaces its target whole | In part | [A claim keeps two exports apart](bugs/two-exports-mixed-their-cells.md), with no file locks. The target is still missing while S3 copies, and may be after a crash, until the next run puts it back. |
| 16 | Reductions equal xarray's, and etcd 3.4 to 3.7 works | Narrow | An infinite cell of zero weight is still left out, and only 3.4 and 3.5 are tested. |
| 17 | Two durable copies | Narrow | The archive is still the only one of older data, and parity covers one object of a set. |
| 18 | Never stale | In part | [A mirror notices](bugs/mirror-missed-a-cluster-put-back.md) a cluster that was put back. A mistaken `drain --dead` does harm only if [all notaries are paused with their clocks](bugs/paused-notaries-confirm-old-cells.md). Of three cases with no witness, [two are left](../docs/recovery.md#what-cannot-be-detected). |
| 19 | All or nothing | Narrow | `atomic=False` commits block by block, a plain mirror gets an overwrite chunk by chunk, and two map tiles may show two versions. |
| 20 | Fresh reads | Narrow | xarray keeps what it has loaded. A public address may be a minute old, and [caches may keep its replies](../docs/public.md#what-series-and-tiles-show) for an hour. |
| 21 | Moves between tiers change no result | Narrow | After [an attached file changes](../docs/files.md#when-a-source-changes), cached chunks give the old cells, and the same read fails after eviction. |
| 22 | Copies lie on two machines | Narrow | Virtual machines on one host still need `machine`, and `healthy` overlooks copies that share a machine during an upgrade. A third case, [containers](bugs/containers-passed-for-machines.md), was found and fixed. |
| 23 | `status` is never falsely safe | In part | It [says when one rack has most of etcd](bugs/margins-that-were-not-there.md). Damage inside an object is still unknown until a read or the scrub meets it. |
| 24 | Carry on without the cache | Narrow | A joining owner still [waits for its copy](../docs/internals/mechanisms.md#holders) for up to 600 failure timeouts, and a stopping one for 120. |
| 25 | Any two failures need no operator | In part | [A lost latest pulse](bugs/lost-latest-pulse.md) is stored again. It still takes three copies and five members, and [two failures amid a replacement](bugs/etcd-half-replaced.md) can stop etcd. |
| 26 | Blocks are ready before the read, at scale | Narrow | Shuffled reads must be declared, and reads through a layout are not fetched ahead. [The largest sizes](figures-0.5.0.md#not-measured) are still not measured. |

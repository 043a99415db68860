# An eviction left the cells of a changed file, and an intact file was listed as lost

**Found by** two tests, which each failed once on a busy machine. They change an attached file, call `evict`, and expect `DataLoss`, but got the attached cells. Both had been eased for it. A model traced it.

**Causes.** The real tests did not fail again in 12 runs on one core beside two spinning processes. Our guess, a prefetch while the files were away, listed nothing in 70 turns of a loop.
So we do not know which of these they met. Each shows in the simulator, and the last three need a late load or node, as on a busy machine.

| Cause | Fix |
| --- | --- |
| A load that met a file's short absence listed its chunk for 5 s or more, even after a read had succeeded. | `lost` reads such chunks again first. In each array it stops at the first that still fails. |
| No eviction dropped a listed chunk. That is meant for a chunk that can be archived again. Attached cells never are, and an owner that had them took them off the list within seconds anyway. | Their copies are not protected. |
| A load that had read the old file was cached after the eviction, or a later read joined it. | An eviction disowns the loads that are under way, and helpers' copies too. |
| A node that had been emptied got the chunk again while a late one still had it. We infer that it copied it from there. | `evict` goes round twice. |
| A late node was expelled amid the eviction, was passed over, and came back with its cache. | `evict` goes round a third time if the map has changed. |

**Cost.** Two or three requests to each node, in place of one. It was not timed.

**Left.** A node that is down for the whole of an eviction keeps its cache.

A cached chunk of a changed file still gives the attached cells, where an evicted one fails. Neither is a wrong value, but the tier decides which it is. To end that, every cached read would have to look at the file,
which takes a request to S3 or to a file server, and would turn right answers into errors while a mount is away. Or every eviction would have to, and would then keep whole datasets on the nodes' disks for good. Neither was built.

**Tests.** `Attached.ASourceThatHasComeBackIsNotListedAsLost`, and three named `Attached.EvictionCovers…`. `test_a_large_source_gets_checksums_that_last` and `test_an_attached_dataset_is_restored_with_its_writes` are strict again.

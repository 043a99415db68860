# A site's own etcd loses acknowledged writes to one old disk

**Found** by a tester, which was a model, on real processes. Such an etcd is [no longer supported](../witnesses.md#a-sites-own-etcd), and a cluster that still has one acknowledges only what is flushed.

**How it showed.** One member booted from a snapshot beside one that had lagged. They elected a leader, which overruled the third. The nodes stopped, and `recover` lost what was not flushed.

**Cause.** Only etcd had the log. The nodes' bookmarks could show that batches were missing, but not what they held.

| Option | Outcome |
| --- | --- |
| Acknowledge only when every member has the batch | No writes while one member is down. Ruled out by reasoning. |
| Replay the nodes' batches on the archive's recovery point | A point has later roots than its checkpoint, so it is no state of the log. Ruled out by reading. |
| Nodes keep the batches, and append them again | Built in commit 80b21f53, and undone. |

**The attempt.** The last few batches ride in the bookmark's own sector, so most commits take no further write. When they outgrow it, they are synced to a file first, so a bookmark is never ahead of its batches.
A node that starts on a shorter log appends each batch whose checksum follows the log's end. Several may do so at once, and fill each other's gaps. Two rules had to change:

- A node that waits for witnesses took a growing log as a sign that another runs. It would have started on a log that was half put back. It now waits to hear that node.
- Nodes refuse a log that ends before a pulse. So a pulse first waits, for up to half a second, until two machines have its batch.

**Wrong guesses.** We first kept batches only where the settings say that the site runs etcd. The scenarios passed and the tester's script did not: `upwell init` writes the same settings either way.
All clusters on several machines now keep them. The files also took nodes past their `disk`, until the cache gave way to them.

It took a 32nd of `disk`, at most 1 GiB, and one more sync for each 4 KB of log. The tester's script then had no failed call and no violation in 10,870 calls.

**Why it was undone.** The next tester, also a model, soon found two losses that it had caused.

- An operator puts etcd, the nodes and the archive back to a cold copy, and a machine that joined since boots too. It appended the undone log, which named objects that were gone. Flushed cells raised `DataLoss`, or no node started again.
- A node that had missed a commit boots first, with a new address. It put back its own batches, which reached past the last pulse. Such a node goes by the archive alone, so it served old cells.
  The others then [took the commit for one that was never acknowledged](unwitnessed-commit-was-seen.md#the-late-machine).

We had reasoned that a log which is half put back is merely less old. But it was its age by which the archive refused it.

We tried putting batches back only if the archive holds the newest pulse that they record, and the short log knows the node. That passed a scenario of the first loss.
It proves nothing about the other nodes' disks, and the second loss would have needed a mark in the archive besides. The old bug takes several faults and stops the nodes, so we judged it the lesser one.

**Tests.** Another attempt must pass `ColdCopy.*` and `OldDiskOfASite.MisleadsNoNodeThatMissedACommitAndHasANewAddress`.

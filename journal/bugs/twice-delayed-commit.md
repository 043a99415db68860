# A commit that was delayed twice took effect after its window

**Found** by a developer, which was a model. The README listed it. It was reproduced in the simulator only.

**How it showed.** A request to commit was delayed on its way, and its batch was then held up inside etcd. The writer read after the window that nothing had committed, and then the batch landed.
Any two delays that added up to more than a window did it, not only a first one of "most of a window".

**Cause.** The committer let a request be a window old, and readers shut out a batch only once the log had stood still for a further window.

**Fix.** Readers shut out the next batch after half a window. That covers every change that had half of its window left when the batch before was stored.
Before an older change, the committer appends a **herald**, which is a batch with a nonce and no records. A barrier that finds the log ending with one waits an eighth of `failure_timeout` for the next batch, and then fills its number itself.
Empty batches were legal already, so no rule of the log changes.

| Other option | Why not |
| --- | --- |
| Split the window between the two delays | It would end half a window early. |
| Shut out every stalled batch at once | All nodes would write to etcd in each change of committer. |
| Have the herald say how much time is left | The herald can be held up too, so the time would be wrong. |

**Cost.** A change that is over half a window old takes two appends. If etcd answers reads but stores nothing, reads fail after half a window, where they lasted a whole one. Nodes of 0.5.0 keep the old rule.

**Test.** `TwiceDelayedCommit.*`, whose five cases all failed before.

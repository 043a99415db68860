# Damaged members of etcd outvoted the sound one

**Found** on 0.5.0 by a tester, which was a model.

**How it showed.** A leader with one flipped bit sent its database to a member that had been cut off. All calls failed, `status` blamed the sound member, and its restart set the only whole log aside.
With a different flip in each of two members, no node could start, and no restart mended either.

**Cause.** Nodes and members went by numbers, over 256 batches or the whole database at once, although the log has checksums.

**Fix.**

- Nodes vote on one batch at a time. An answer has no vote if the next batch's checksum refutes it. A head has none if the member's batches do not end there, which a node asks whenever it meets a head that does not fit what it knows.
- A member whose log fails its checksums gives way to any sound one, and outvotes none. A batch that the others lack counts as trimmed only if their snapshot says so.
- The process beside the leader checks the leader's log, and moves the lead if it is damaged. It does so every 30 s, or every second while a member is away, and for at most a 20th of the time.

**Wrong guesses.** With one member cut off and one damaged, the first version waited for ever, since a node that had once asked the damaged member needed two answers alike. One answer now does if
it is proven and the other is refuted. A batch is proven by the next one, or by being the node's own. A head is proven by fitting the known one, which is the test that every barrier already passes.
And a lone winner first gave its last batch along with the proven ones. A test with that batch damaged caught it.

**Cost.** A node's first barrier takes two rounds. Of large batches, a third are read twice.

**Tests.** `TwiceDamagedEtcd.*`, `DamagedEtcd.TwoHeads*`, and three in `test_etcd_damage.py` on two members and on a leader. A read may now end before a damaged batch, so the older tests read on until the log's end.

The control of the tester's script asserts that the leader has not changed. It now does change, since the member that was cut off is killed for doing no work, and rejoins. A copy without that line passes.

**Left.** The same damage in two members' last batch has no checksum to refute it.

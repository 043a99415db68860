# Nodes that had been down served an old copy of etcd

**Found** on 0.3.0 by a tester, which was a model (`admitted/etcd_rollback_spares_node_that_was_down`, also with `late`).

**How it showed.** etcd was put back. The nodes that had seen the last write stopped, but two that had been down for maintenance
took over, served old cells, and outdated etcd's newest directories with their pulses.

**Cause.** Their bookmarks were older than the copy, and they did not ask anybody. The check against the archive was skipped for
good if the archive was not yet mounted.

**Fix.** A node that is no member at the log's end starts only once the committer answers or the log grows, either of which takes a
member whose bookmark has passed. The check against the archive is repeated until the archive is there.

**A first try that failed.** Repeating the old check was not enough: the records of the restart soon make the log longer than the
archive's last pulse. The check now also notices that all of the archive's pulses are later than the log's.

**Cost.** If every node that was up last stays away, the others wait until the operator gives `trust_log_through`. That setting
names a batch, so one that is left in the file does no harm later.

**Tests.** `OldLog.IsNotTakenOverByANodeThatWasAway`, `OldLog.ANodeThatWasAwayGoesOnAloneIfTheOperatorTrustsTheLog` and
`OldLog.StopsNodesWhoseDisksWentBackWithItOnceALateArchiveAnswers`.

[A later fix](rollback-with-one-witness.md) widened this check.

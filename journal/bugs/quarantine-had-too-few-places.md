# A second half-reachable machine was never taken out

**Found** by two testers, which were models.

**How it showed.** Clients could not reach one of six machines, so it was put in quarantine, and then switched off. When they later lost another, that one stayed in, and writes failed. With three copies, the same happened with both alive, although `status` had two failures to spare.

**Cause.** To limit wrong verdicts, a cluster of fewer than eight nodes had one place in quarantine. A dead node kept it, since observers never found it well.

**Fix.** There are at least as many places as the copies outlast failures. A node that has crashed, or been silent for four timeouts, takes none. To release it instead would let one that only cannot be called come and go for ever.

**Cost.** `status` still calls such a dead node quarantined, and not down.

**Tests.** `Quarantine.OneThatDiesThere…` and `Quarantine.HasRoomForTwoWithThreeCopies`.

# Open: writers stop early while the archive is away

**Found** in the documents of 0.5.0, by a tester, which was a model. Nothing is lost in either case. No fix was built.

**One cramped node.** Its journal fills first, and every write needs it. With 64 MiB on one of three nodes, writers stopped after 46 MiB, although the other two had room for all 120.
Expelling that node would help, but its cache may be the only source of some cells until the archive is back. And where all nodes are cramped, it would fill the others sooner.

**Caches that await parity.** A cached block may be the last sound copy until its pack has parity, which releases before 0.5.0 did not store. Only the archive can tell, so to evict it meanwhile would free data on a guess.

**An archive of 100 B/s** is nearly away. With history a slice of write-back then takes minutes, and repairs and writers wait for it. `LastCopyInOnePass.IsArchivedAgainWhileHistoryCrawls…` is expected to fail.

**Tests.** `tests/known_bugs/disks/cramped_node_stops_writers_while_the_archive_is_away.py` is expected to fail. So is `OlderPacks.LeaveWritersTheirRoomWhileTheArchiveIsAway`, for the second case.

# A write counted as copied on a bad sector or a dead disk

**Found** on 0.3.0 by two testers, which were models (`storage/journal_bad_sector_is_never_mended`, `disks/dead_disk_counts_as_a_copy`).

**How it showed.** `status` said safe and no second copy was made. After one more node stopped, the writes could not be read.

**Cause.** The journal's scrub and the disk's probe both dropped the errors of their reads. Only a write could report a disk. The
scrub also skipped the disk for pieces that were in memory.

**Fix.** A piece that fails four reads while the probe succeeds is damaged, and is fetched from the peer into another file. Four
failed probes in a row are a failed disk, so other nodes take over. If none can, the node's pieces count as uncopied, and `status`
is not safe.

With bad sectors, the simulator found that one under several small pieces kept a node from starting, since each piece counted as
another sign of a failing disk. The scan now counts sectors.

**Cost.** A bad sector under the node's identity file makes its whole disk count as failed.

**Tests.** `LastPiece.*`, `Journal.ABadSectorUnderManySmallPiecesCostsOnlyThose` and `DeadDisk.IsReplacedThoughNobodyWrites`. The simulated disk now has bad sectors.

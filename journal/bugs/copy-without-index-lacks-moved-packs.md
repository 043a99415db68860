# With a lost index, a backup left out moved packs

**Found** by a tester, which was a model.

**How it showed.** A full archive had [moved packs](history-in-shared-packs.md), and the recovery point then lost both copies of an index page. After a backup or a restore with `--allow-missing`, `repair` gave the moved cells as lost.

**Cause.** Without an index, the copier took all objects that are older than the point's root. Moved packs are newer.

**Fix.** It also takes each pack that the point could have followed, by the collector's rule, and the point's newer pages.

**Test.** `SharedPacks.AreInACopyOfTheArchiveOnceMovedThoughTheIndexIsLost`.

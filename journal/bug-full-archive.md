# A full archive could not be freed

**Found** on 0.3.0 by a tester, which was a model (`storage/full_archive_cannot_be_freed`).

**How it showed.** After the archive had filled, deleting every array freed nothing. Objects are collected only after a new recovery point, which needs room itself.

**State.** The script failed before the fix of [the failed write-back](bug-failed-write-back-fills-archive.md), and has passed three times out of three since. That fix removes a failed
attempt's objects, which probably leaves the room that the recovery point needs. Nobody has shown that it does so for an archive that is full to the last block, and there is no test of the project's own.

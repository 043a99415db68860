# A new cluster made a vanished archive directory again

**Found** by reading `GuardedArchive::MarkIfNew`.

**How it would show.** If the archive's mount went before the first pulse, the committer made the directory anew on the local disk,
and marked it as the cluster's.

**Cause.** The marker is the one object that is put without a pin, and a put makes the folders above it.

**Fix.** A process that has seen the directory never makes it again. A node that has found the marker in one place marks no other.

**Cost.** None.

**Test.** `DirectoryArchive.OneThatHasVanishedIsNotMadeAgain`.

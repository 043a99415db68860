# A backup deleted parity that was in cold storage

**Found** by a tester, which was a model, by reading. It was shown only in the simulator.

**How it showed.** A backup could not read a parity object of its destination, and deleted it as damaged. Packs that only earlier moments need were as cold, so they got no new parity.

**Cause.** An I/O error counted as proof of damage, and cold storage gives one.

**Fix.** Such parity stays until a successor is stored, like parity that is out of reach. If its packs cannot be read, it simply stays.

**Test.** `Parity.OfABackupStaysWhileItIsInColdStorageWithThePacksOfAnEarlierMoment`.

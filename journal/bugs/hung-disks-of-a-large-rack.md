# The hung disks of a large rack stopped all writes

**Found** by a tester, which was a model.

**How it showed.** One of three racks had three of five machines. Its disks hung, no node was taken out, and writes failed for as long as that lasted.

**Cause.** If most disks lagged, a lag of any length was put down to load.

**Fix.** That excuse ends after 15 timeouts, if at least two other nodes' disks keep up.

**Cost.** Writes still wait those 15 s. A load that holds up most disks for as long now moves their shards to the others.

**Test.** `HungDisk.OfMostMachinesIsGotRoundIfTheyShareARack`.

# Clones of two paused notaries outvoted the third

**Found** by a tester, which was a model. [The fix before](paused-notaries-confirm-old-cells.md) had named it as its price, but the README promised more.

**How it showed.** All three notaries were paused with their clocks, and copies of the directories of two were started at other addresses. An overwrite was acknowledged. The originals woke, and confirmed the old cells.

**Cause.** So that a power cut needs no operator, heirs of most seats were enough. A clone was as much a heir as a machine that had rebooted.

**Fix.** A notary registers its **home**: a digest of its address, and of the stamp of a file, which no copy of the directory has. Only heirs with the same home count towards that half. Any other gives a word like an operator's, and every seat must have one.

**Cost.** If a seat stays away after a power cut, and the others return with new addresses or restored directories, overwrites wait for `drain --dead`.

**Left.** An image of a whole disk that also takes over the original's address cannot be told from a reboot, so `WholePanel.ClonesOfWholeDisks…` is expected to fail.
[No rule can mend that](paused-notaries-confirm-old-cells.md#what-is-left). The reader's datagrams must also still reach the originals. Seats of 0.5.0 have no home.

**Test.** `WholePanel.ClonesOfMostOfItsSeatsAreNotEnough`, which fails with the planted bug `take-clone-for-reboot`.

# A disk that gave errors held up all commits for 5 s

**Found by** the simulator's seed 527, on the tree of `25b3ea46`, where a write took 4.44 s. A model traced it there.

**Cause.** With three copies, a commit waits for the bookmarks of three machines, unless fewer are up with a disk that works. A node whose disk fails is expelled, but registers again within 0.1 s.
It said that its disk was stuck only after 5 s, which is meant for a disk that may just be slow. With only three machines, no other could stand in.

**Fix.** A disk also counts as stuck once eight saves in a row have failed, which takes under a second. A commit still needs its spare bookmark or a pulse.

**Left.** A disk that hangs is still given its 5 s.

**Test.** `DiskThatGivesErrors.HoldsUpNoStepForLongAmongThreeMachinesWithThreeCopies`. Its step took 5.06 s before, and must now take under 2 s.

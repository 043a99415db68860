# A released snapshot left its cells in the archive

**Found by** seed 93 of the simulator, on a branch that compared the room of each name with a walk of the archive (268cd065).

**How it showed.** An array with no history was overwritten under a snapshot. The snapshot was released, and 80 bytes of the old cells stayed for good. Nothing was lost or wrong.

**Cause.** A page of the index is swept again only if a digest of its viewers changes. A viewer that saw no former entry of the catalog counted by its version alone. A delete of another array had made a moment of that same version, so the digest stayed as it was. By reading, the same held for a moment that came to leave the array out.

**Fix.** A viewer counts by its name too, and by how many names it leaves out. Pages that lie under a snapshot are swept once more after the upgrade, which frees what was left before.

**Test.** `ViewsOfState.ChangeWithASnapshotThoughAMomentOfThatInstantStays`. Three scenarios with chunks of megabytes freed the cells without the fix too, for a reason that was not traced. The moment that leaves a name out has none.

# Files that were attached after a revert read as fill, changed a snapshot, and crashed the nodes

**Found** by a tester, which was a model. A revert took appended steps from an imported dataset, and `attach --append` added files in their place. They read as fill. An older snapshot showed them under its own days.
And undoing the revert killed each committer in turn.

**Cause.** Sources lie under an array's cells, for all versions alike. That relied on files lying past anything that the array had ever had. The undo read the source of a moment that had none.

**Fix.** A revert notes the greatest shape that the array has reached, and `NextAttachedIndex` begins past it. The client already copies the steps before that index. The undo is refused, as files cannot be detached.

**Test.** `test_files_are_attached_in_place_of_steps_that_a_revert_took`.

**Cost.** Those steps are copied. An array that 0.5.0 reverted has no such note, so a first attach to it is refused, and its files must be imported. A client of 0.5.0 cannot attach in place of such steps.

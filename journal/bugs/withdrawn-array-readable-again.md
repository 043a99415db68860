# A withdrawn array was readable again

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** An array in a named snapshot was renamed out of a guest's reach and then deleted. The guest could
read it in the snapshot again. A renamed group's attributes stayed readable there at once.

**Cause.** A deleted array, and any group, went by the name that the snapshot knew.

**Fix.** From level 4 on, a delete notes the last name in the history's entries of that array or group, if it had been
renamed. Rights go by the present name, or else by that one. The state has no last name for what was deleted below level
4, or for what only a snapshot of 0.1.0 holds, so those go by the snapshot's name as before.

**Test.** `test_what_was_renamed_out_of_reach_stays_so_in_snapshots_once_it_is_deleted`, which failed before.

**Cost.** One more field in the catalog's history.

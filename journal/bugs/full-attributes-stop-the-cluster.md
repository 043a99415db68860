# One publish left a cluster that could not start

A tester, which was a model, found it in 0.7.0 (`limits/full_attributes_of_a_cycle_brick_the_cluster`). An array was a
cycle, and its attributes were within 27 bytes of their limit. Its last `publish` was acknowledged. From then on
listings, backups and `recover` failed, and after the next trim no node could start. Any writer could do this.

**Cause.** The log added its note `upwell:finished` without a check. But decoding an array ran the same checks as
creating one, so the log had made a state that it refused to load.

**Fix.** Decoding checks only an array's form, which is what it takes to name it and address its cells. The edits judge
the limits. That holds at every level, so it also reopens a cluster that has met the bug. From level 8 on, the log's
notes have 64 KiB of their own. Without that, such an array could not be restored, its attributes could not be edited,
and its group could not be renamed. Even an array that was merely full could not be restored, since a restore marks it.

These are all the things that loading a state, a recovery point or a listing could refuse:

| Check | Could the log pass it? | Now |
| --- | --- | --- |
| An array's attributes | Yes, by the notes `finished` and `kept` | Not checked |
| A page of the catalog, at 64 MiB | In theory. A group gets a note for each dimension that it holds, without a bound, and some marks of steps do not count towards a page's end. | Not checked |
| An array's name, shape, chunks and length, also in its second layouts | No. Renames, resizes and new layouts check them, and a revert brings back checked ones. | Kept, since the code relies on them |
| The number of users, and their rights | No. Adding one runs the very same function. | Kept |
| Boxes of lost pieces and of the backlog, and the members that have seats | No | Kept, as they are checks of form |

A group's attributes were never checked on loading.

**What was not chosen.** The log could refuse a note that does not fit. Then an analyst's attributes could fail the
model's `publish`, and old logs would still need the lenient decoder. Leaving every `upwell:` key out of the limit would
also take in the Python package's own notes, which can be large.

**Cost.** A client of 0.7.0 still refuses a listing that holds such an array, and must be upgraded. The simulator takes
about a tenth longer.

**Tests.** `FullAttributes` and `AnyRecord.LeavesAStateThatCanBeLoadedThoughAllAttributesAreFull` in `log_test`, and
`RestoreAcrossLevels.TakesACycleThatWasFinishedWithFullAttributes`. Every seed of the simulator now stores and loads the
state after each batch. By hand, a cluster that 0.7.0 had left in this state was started, listed, backed up, restored
from and recovered.

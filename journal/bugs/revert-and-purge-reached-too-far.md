# A revert or a purge reached beyond its name and its caller's rights

**Found** by testers, which were models.

| How it showed | Cause | Fix, from level 6 on |
| --- | --- | --- |
| A user's revert of her scratch group took a run that had been deleted in production. | It asked only for the right to read the last name. | It needs the right to write the present or last name of all that it brings back. |
| A purge of a moved group freed arrays that had left it before. | It left out the whole former name, with no look at rights. | It goes by id and last name, and only where the caller may write the former name. So does `keep_history(None)`. |
| A revert showed the attributes of a group that had been hidden. | Missing groups above were copied. | They are made bare, unless the caller may write them. |
| A revert and its undo deleted a dataset outside the name. | The revert moved it in, and the undo took it for new. | The deed lists what was taken. An undo first reverts each such name to its own moment of that version, or refuses. |
| Reverting `time` alone put old hours on a restart's cells. | The check looked from variable to coordinate, and not back. | It refuses if the labels would change and a labelled array was written since. |

A plain rename back was our first plan for the undo. It would not have restored the attributes, windows and deletions that the dataset had been given outside.
Our first version refused an undo when the revert had brought back an array that was deleted outside. The test showed that.

**Tests.** `tests/python/undoing/test_history_reach.py` and `test_stateful_histories.py`.

**Cost.** A user cannot revert her whole group to before something was promoted out of it and deleted there. She can revert its other parts. After a slip in a coordinate and a later write to a variable, only the group goes back.
An undo leaves the empty groups that the revert had made above its name.

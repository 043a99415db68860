# A ticket from before a restart published a superseded step

**Found** by a tester, which was a model.

**How it showed.** A part was prepared, the model called `unpublish`, and the ticket's old cells were then committed and published.

**Cause.** Only tickets of xarray values were bound to their group's restarts.

**Fix.** The log counts each array's `unpublish` edits. A ticket holds the count of every array that it writes or publishes, and is refused
if one has moved. The count of restarts would not do, since it also moves when a withdrawn step is published again.

**Cost.** Preparing asks for each of its arrays once more, which was not timed. Any `unpublish` of an array outdates its tickets, even those for
earlier steps. Ranks of a collective write are not bound so.

**Test.** `test_a_ticket_from_before_a_restart_is_refused` in `tests/python/test_parts_and_labels.py`.

# A ticket from before a restart published a superseded step

**Found** by a tester, which was a model.

**How it showed.** A part was prepared, the model called `unpublish`, and the ticket's old cells were then committed and published.

**Cause.** Only tickets of xarray values were bound to their group's restarts.

**Fix.** The log keeps the first step and the version of each array's last four `unpublish` edits. A ticket is refused if one that came after it
reaches a step that it writes or publishes. A mere count was tried first, and refused a write of old steps whenever the model restarted. The count of restarts would not do, since it also moves when a withdrawn step is published again.

**Cost.** Preparing asks for each of its arrays once more, which was not timed. A ticket that outlives four restarts may be refused for other steps.
Ranks are not bound so: their commit is still under way when the restart comes, and one of them may be the one that calls `unpublish`.
A later run confirmed it: with `unpublish` between two ranks' parts, the step commits and is published. The last rank writes after the restart, as any process of the old run could.

**Tests.** `test_a_ticket_from_before_a_restart_is_refused` and `test_a_restart_outdates_only_the_tickets_of_its_own_steps` in `tests/python/writers/test_parts_and_labels.py`.

A tester, which was a model, noted that an `unpublish` which withdraws nothing also outdates tickets for its steps. That is kept, since a dead run's tickets
for steps that it never committed look the same. The manual says so.

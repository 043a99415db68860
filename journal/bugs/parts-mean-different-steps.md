# The parts of a commit meant different steps

**Found by** a tester, which was a model. Its notes are in [testers/core](../testers/core.md). 0.5.0 has all of these, and none needs a fault.

| How it showed | Cause | Now |
| --- | --- | --- |
| After `unpublish`, a commit that added its step by its time and wrote `-1` published the old run's cells. Its own went to the last withdrawn step. | The append took a withdrawn step, but `-1` counted from the array's length. | It counts from the step that the part has just added (`Draft._ends`). Another part, which cannot know that step, is refused. |
| Ranks that wrote `step:step + 1` lost their tiles, if only rank 0 added the step. So did a late variable. | The slice was clipped to nothing, and one step broadcasts to none. | A slice past the end goes by the end, as `-1` does. |
| An append between two parts that wrote `-1` left two steps half changed. A ticket's `-1` hit the step before the one that its commit added. | Ends were compared only with other parts' resizes. | They are also compared with each other, and with the commit's own resizes. |
| A ticket for a new step overwrote the one that another client had added meanwhile. | The commit labelled the next step, and never looked at which one its tickets meant. | A part says which new step it writes first, and an append that begins later is refused. |
| Ranks in C appended one step with two times, and one won. | An append at a given step had no digest of its time. | It has, so they are refused. |
| Tickets that each resized for their own step committed only in ascending order. | The smaller resize came after the larger. | The largest extent so far stands. |

`log/part_ends.cpp` has the rules that compare parts. The tests are in `test_parts_and_ends.py`, and `test_c_ranks_cannot_give_one_step_two_times`.

**A wrong guess.** The first plan was to find a part's added steps by its `Take` edits. But a step that keeps its time and cells is not taken until it is published, and that is the usual restart. The check goes by the append's condition instead.

**The first fix** left gaps, which [a second tester](../testers/part-fixes.md), also a model, found within ten minutes:

- It compared the append with the tickets' largest extent. That missed ranks, tickets of two steps and a fresher ticket, and refused a ticket whose resize had grown nothing. Only the part knows what it meant to add.
- `-1` followed the added step only in arrays that had withdrawn steps of their own, and `:-1` not at all.
- A slice past the end was still lost if the step was added outside the commit. The log now checks that array's shape.

[A third](../testers/late-fixes.md) found that those repairs refused two ordinary programs: tickets for several steps that are made ahead and committed one by one, and a correction in blocks whose last passes the end, beside a model that appends. So a part names the step that it writes, not the length that it found, and only a slice that selects no step is a condition. It also found that one part's new marker failed another's condition on the attributes. Such conditions now come first.

**Left as it is.** `:` in a part means the steps that the array had when the part was made. A ticket that overwrites all old steps may stand beside one that adds a step.

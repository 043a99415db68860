# Refusals and status named hidden arrays

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** A user who might read only `public` learned names, lengths and source paths of other arrays in three ways. `status` quoted
a failed read of an attached array. A refusal on an open handle gave the name that the array had been renamed to. And the refusal of a
dimension's length named a sibling and its length.

**Cause.** These messages were made without regard to who would read them.

**Fix.** A refusal gives a name that it found by an id only to a user who may see it. `status` gives the reason why a chunk cannot be read
or archived only to those who may read everything. Judging each reason by its array would not do, since it quotes the name that the array had then.

**Cost.** Other users see that a chunk cannot be read, but must read it to learn why.

**Tests.** `test_refusals_name_nothing_that_the_user_may_not_list` and `test_status_names_no_array_or_file_that_the_user_may_not_list`.

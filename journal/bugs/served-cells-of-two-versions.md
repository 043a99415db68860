# A reply or an address mixed two versions

Testers, which were models, found four cases in 0.5.0.

**One series had new cells under old dates** in 73 of 600 replies, and once two variables of two commits. It read labels and each variable from the present, and checked nothing.
A guard on each variable's labels cannot see a commit between two variables. So a series or tile now proves afterwards that the log has not moved, and is otherwise answered again
from a temporary snapshot, which requests share if it was taken after they arrived. Always taking one would have been simpler, but would reopen the dataset for every request at rest.
The script now gets 600 right replies of 600. `test_a_series_is_of_one_version_whenever_a_commit_comes` commits before every read.

**An address outlasted an added `calendar` or `missing_value`.** The log counted only changed or removed ones, since programs add attributes just after they create an array. Ending
the name for every addition would take the plain address from all such programs. So the server tells the log that an array was opened, and from level 6 on a `ChangedMeaning`
of an opened array ends its addresses. My first try also counted added units, and `test_an_address_outlasts_ordinary_work` showed that to be too much. The test is `test_an_added_meaning_ends_only_an_address_that_was_opened`.

**A tree gave one group from before a commit and another from after a later one.** A write guarded only the arrays of its own group. Guarding the whole top group would let
unrelated datasets end each other's addresses. So the note of an opening says how far up its tree reaches, and the guard covers that. It costs availability: groups that were once
opened as one tree stay tied, also for clients that open one alone. The test is `test_groups_of_one_tree_are_not_given_from_two_versions`.

**A snapshot's view shifted** once a cycle had been renamed out of the caller's rights, because the listing left it out in silence. The listing now says so, and the server refuses the view.
Raising `reused_at` instead would have needed no new field, but the view would have shifted again when the cycle came back. The test is `tests/cluster/test_served_views.py`.

Two tiles are two reads, and may still show two versions unless they use an address from `/current`. No request says which others it belongs with.

The snapshot costs time while the log moves. These are medians in ms of 30 series of 100 steps on a small grid, in three turns on a very busy machine. Large inputs were not timed.

| | 0.5.0 | Fixed |
| --- | --- | --- |
| At rest | 38, 32, 22 | 39, 39, 26 |
| Under constant commits | 89, 68, 61 | 133, 88, 68 |

# Nodes answer a wait for a group's step

## The problem

A reader that waited on an ensemble listed all its members, waited for one that lacked the step, and listed them all again.
It also listed them once a second. With 155 members and 2,880 readers, that took all the cores, and the last reader woke 5 to 12 s late
in a trial in C++. With Python readers and members that publish one after another it was 21 s.

The limit is one look at the group on each node, and one small answer to each reader.

## Options

| Option | Result |
| --- | --- |
| The node says when to look, and each reader then lists once | Not built. It leaves 2,880 listings after the last member, and each costs a node and its reader milliseconds. |
| The node judges by the log's own `Publication::Of(catalog)` | Not built. That sees the groups above the one asked about, which a reader's listing does not, so the two could disagree. |
| **The node builds the reader's listing once, and judges that** | Chosen. |

`node/read/group_waits.h` keeps one watch for each group and dimension that somebody waits on. It looks again only if an entry within the group has changed.
It does so on another thread, and then rests for as long as that took.

An answer must rest on a catalog that was current at some time after the request came. The node's steady barriers give that to anyone who has waited
an eighth of a second, so a crowd of waiting readers adds nothing to the committer's work. Before, each of their listings passed a barrier.

The node gives only "published" and "not yet". For all else the reader lists the group as before: a timeout's message, a group that has gone or has no steps,
a user who may read only some members, and a node of 0.6.0. So errors keep one owner.

## Results

`./run scorecard ensemble/wake`: eight nodes and 2,880 Python threads in 12 processes, all on six cores of a shared machine. The figure is the worst of four steps.

| | The last reader wakes after the last member's write returns, s |
| --- | --- |
| Before | 20.7 |
| After | 0.54 |

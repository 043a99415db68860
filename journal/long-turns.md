# Long turns of the deciding thread

A node decides everything on one thread. While that works, the node answers no read and no heartbeat, and after a
second it is expelled. The target is that no turn takes over 100 ms, at any documented limit. It is not met yet.

## Measuring a turn

Until now a long turn showed only by its victims. A turn is the time between two looks at the sockets. The poller
reads the clock there anyway, so the histogram `turn` and `longest_turn_ns_now` cost no further reading of it. The
thread's processor time would be steadier on a crowded machine, but takes a system call, and is not what a client waits for.

## Joining a shard with a large backlog

With the archive away and 1.2 million chunks unarchived, a restarted node froze, was expelled, and began again. For
each shard that it joined, `DirtyChunks::Follow` worked out the shard of every chunk of every unarchived write. That is
38 million chunks for 32 shards, to list 600,000 of them, and all in the turn that applied the moves. `PaceJoins` did
not help, since it counts commits and there were only 24.

| Option | Verdict |
| --- | --- |
| Count chunks in `PaceJoins` | It leaves the waste, and one shard alone can take over 100 ms. |
| One pass for all shards | It needs joins to come together, and the pass still costs the whole cluster's backlog. |
| Keep the tables across an expulsion | It does nothing for a restart or a stand-in. |
| Visit only the shard's chunks | Chosen. Shards repeat along a row of chunks, so `Cuts::ForEachIn` looks at one period and leaps from there. |
| List a few at a time | Chosen too, since a shard's own share may be 250,000 pieces, and the parts of ranks must each be unpacked. |

Listing in the background must not let anybody see half a table, which would give old cells. Three rules see to that.

- Whoever asks about a shard that is not listed yet has the rest listed at once. So no caller has to know.
  The same happens if the node comes to serve the shard, or follows it as a helper.
- Commits that arrive meanwhile are left to the listing, which reaches them in order. One may be archived before that, so
  memory keeps no image of the shard until the table is whole.
- `Joiner` reports only seats whose needs are all known.

Four nodes had 600,000 pieces each, and one was killed and started again. These are single runs on six cores of a
machine whose load was about 140, so they show the fault and its end, and little more.

| | Healthy nodes expelled in 45 s | Whole again after | The longest overwrite, and read |
| --- | --- | --- | --- |
| 0.6.0 | 10 times | Never | 2.0 s, 1.8 s |
| Both changes | None | 2.6 s, and 4.5 s under a profiler | 0.7 s, 0.3 s |

The two changes were not measured apart. The longest turns were still 190 to 310 ms, where merely filling the backlog had given 85 to 180.

We had guessed that listing would now be the main cost, but a stand-in spent 4% of its time there. It spent 34% on the
heartbeat's question whether a served shard lacks a piece, 17% in `LossService::KnownIn` and 4% in `Mender::NoteMissing`.
Each walked all missing pieces, and `KnownIn` did so for each shard. So `PieceStore` now counts them by shard, and
keeps a set of those that were sought in vain. That came after the runs above, and its gain has not been measured.

One seed of the simulator, 527, failed on the tree of these changes with a write that took 4.44 s in a failover. [Its cause](bugs/failed-disk-held-up-three-copies.md)
is older than these changes.

`PaceJoins` stays for members of 0.6.0, which still list in one turn.

## Renaming a large group

Names are whole paths, so each array is taken out of several trees, hashed, and put back, and history keeps its old entry.
On the same crowded machine, 9,600 arrays took a turn of 440 to 480 ms on every node, or about 47 µs each.
A profile, which caught only the end of that turn, showed mostly `Catalog::PreserveSince`.

The committer did all this twice, since `DisturbanceBy` tried the batch on a copy to find whose readers to warn. Past
4,096 arrays its answer is "all" anyway, and the size of a group is known in logarithmic time. So it no longer tries a rename or a
delete of such a group. In one run each, its thread's time around that rename fell from 1.01 s to 0.71 s, while the other
nodes took 0.6 s.

No tuning reaches 100 ms for 100,000 arrays, which would be 1 µs for each. So from level 7 on, one commit may rename
10,000 arrays and groups, and the refusal takes logarithmic time. A limit of 2,000 would meet the target, but would refuse
renames that cost nobody a failure. Renames out of `.staging` are exempt, or a large import would fail at its very end.

### What would end it: parents' ids

This is a design only. Groups have had ids since level 4.

- An entry stores its parent's id and its own last name, and `names` and `groups` are keyed by those. A rename then changes one entry.
  Looking up a path costs one search for each of its parts.
- `dim_lengths_` and `running_` are keyed by the group's id, and the digest of an entry covers the parent's id, not the path.
- History keeps one former entry, for the group. A snapshot finds a path by looking up each part as of its version.
- Rights, windows, history's settings and `ended_names` go by path. They walk up the parents, which is bounded by the depth.
- A delete only unlinks the group. Later records free what is below it, a bounded number each, as a large purge does now.
- The state's hash changes, so it needs a level, and a conversion that is spread over many records.

## Turns that are still long

These grow with the catalog or the backlog, by reading the code.

- Deleting, reverting or importing a very large group, and ending the moment that holds its old names.
- A start, which decodes the catalog and looks through the backlog before the node has any seat.
- Losing all seats at once, which frees their tables, and `PieceStore::ForgetNeeds`, which walks all missing pieces for each shard that misses any.
- A helper's first look at a shard with a large backlog, which lists it at once.

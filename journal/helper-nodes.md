# Spreading the hot step over helper nodes

## The problem

With helper nodes off, every reader of a new step asks one owner: the skew is 8 on 8 nodes, and on a
link capped at 100 MiB/s the last reader waits 240 to 280 ms.

## The design

Skew counts clients' requests, so readers must go to helpers without asking the owner first. Each
answer therefore advises how widely to spread the next read of those tiles.

A helper could learn what is fresh from its own barrier and the log. That costs an etcd write, a
millisecond or more, and an index of all commits by chunk on every node. Asking a serving member
costs one short call on its fast path, shared by all who wait. Only the second was built.

## What was tried

Seven steps of `newest` and `newest-by-time`, `small`, seed 7, links capped at 100 MiB/s. One run
each, on a busy 32-core machine. Each cell has the read p99, then the median freshness, in ms.

| Version | `newest` | `newest-by-time` |
| --- | --- | --- |
| Helpers off, three runs | 238 to 239, 277 to 307 | 272 to 284, 329 to 348 |
| Advice for the next read, and fetching a tile's next step as it commits | 221, 92 | 262, 248 |
| Checks on a connection of their own; fewer copies for small crowds | 223, 97 | 259, 185 |
| The owner also sends the rest of a first crowd away | 66, 101 | 202, 173 |

- I expected advice for the next read to be enough. It fixes the median, but the first burst is more
  than 1% of the reads, so it alone set the p99.
- Short "unchanged" answers queued behind whole images on one connection, so every reader waited for
  the last image.

## The collapse at 64 nodes

`newest-by-time` at the `full` size had a skew of 4.3, and once took 14 s. On 12 cores it did not; on
4 it did (skew 13.7, freshness up to 6.2 s). A line for every request, from clients and helpers, showed
why. The step is as large as a node's memory, so both members build most images from the journal, a
dozen reads each. Some 750 fetches came at once, and those at the back passed the helper's fixed
deadline of 750 ms. Their work was thrown away, and their readers went to the owner, who was the
bottleneck. The owner also rebuilt evicted images only to say "unchanged".

Since 5771011 a helper waits while the member answers probes, and has only a small window of fetches
with each member, so that the faster one sends more. The same run then had a skew of 2.1 and no
timeout. Two of its steps still took 2.8 s, while the members built 40 images a second; other work was
loading the disk, and no run in `/dev/shm` showed it.

## The read p99

`small`, seed 7, 4 or 8 steps, on 4 cores with the disks in `/dev/shm`. Read p99 in ms, of each run.

| Change | Case | Before | After | Helpers off |
| --- | --- | --- | --- | --- |
| Both members send a new step, also the first time; a tile gets copies only for more than its share of readers | By time, capped | 202 (above) | 105, 119 | 279 |
| The owner sends readers away only while its answers back up (53595e5) | `newest`, free | 42, 44, 51 | 31, 38 | 29 to 34 |
| | By time, free | 51, 59, 62 | 41, 52 | 42 to 48 |

- I had blamed new connections for the p99 on a free link. There were two other causes. The second
  member looked up the base of a chunk that its pieces covered, which took 21 ms in the archive. And in
  the first burst the clients were the bottleneck, not the owner, so the detour only added to it.
- An owner sees only the answers that the kernel has yet to take. Small ones can queue in its sockets
  unseen, and a first crowd for them is then served in place, once.

## What is still short

- On a free link helpers only draw level. By time, their median read is slower in most runs (28 to 38
  against 27 to 31 ms), since every cell makes two trips.
- At the `full` size a third of each member's thread goes to waking a disk thread for each piece.

## A crowd that arrives over seconds

A crowd was 24 readers within 100 ms, so 400 who came over 4 s were none: `trickle` had a skew of 64 on 64
nodes. A longer window alone would not do. Sweeps also bring many readers to each step, on every node alike, and
a helper that sees a 64th of a crowd would call it off again.

Since 249eb7f the owner judges, from its last 256 requests, whether they come directly or as a helper's check.
One step must make half of them. No node knows the others' load, but its own other reads stand in for it. The
skew is then 2.6 on 64 nodes and 1.9 on 32 (`upwell bench`, one run each).

It has a price. That crowd was too slow to queue anywhere, and its mean wait rose from 0.25 to 1.06 ms, on 64
nodes that shared 8 cores, since each read now takes a check with the owner. A helper that held a lease, as a
client does, would save that. It was not built.

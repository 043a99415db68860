# A shard is its archived root plus the log's later commits

## The problem

The starting design let a member be complete in two ways: from the log's commits, or, where the log
had been trimmed, by copying a peer's state. It also archived chunk by chunk, kept overwritten
versions for a grace period, and had rules for when a node may delete a shard's data. Each of these
is a way to lose data if a rule is wrong, and the recovery point needed "one position at which every
shard is whole", which chunk-by-chunk write-back does not give.

## Options

These were compared by argument. Only the second was built.

| Option | For | Against |
| --- | --- | --- |
| Local images are durable state; peers copy shards | The log can be trimmed while the archive is away | Two ways to be complete, a state-transfer protocol, deletion rules tied to membership |
| Cluster-wide checkpoints; the log is trimmed only behind the archive | One way to be complete; the recovery point is a checkpoint; the disk is a journal and a pure cache | Writes stop when the archive has been away long enough; write-back comes in bursts |

## Why the second

- A node deletes a piece only when the log says that the archive has it or that it cannot commit.
  No change of membership deletes anything, so a wrong failure verdict cannot lose data.
- The log names every piece that a chunk needs. A missing one is known to be missing, so even a
  member that served too early would fail or fetch, never answer wrongly. "Serve while joining"
  turned out not to be a bug here at all.
- A handoff moves only unarchived pieces, not the shard.
- Roots are accepted by compare-and-set, and objects carry the revision that they build on, so
  garbage needs neither an upload horizon nor a grace period.

## What it costs

- Unarchived commits are listed in every node's memory, so there is a cap on them (60,000).
- A chunk that is many steps long, and written a step at a time, is uploaded whole at each
  checkpoint that finds it changed.

## A wrong guess

I thought a joining member could always make room for the pieces that it lacks. The simulator found
a deadlock: journals full, every keeper of a shard restarted, each lacking a piece. Room comes only
from write-back, which needs an owner. A member with no room now serves a shard that has no owner,
and reads the missing pieces from its peers.

## A backlog goes in slices

The journal is in the order of time, and a segment comes free with its last piece. So while each shard was archived in one go,
room came only when the whole checkpoint ended. With steps of 16 MiB, disks of 1 GiB and an archive of 8 MiB/s, a write failed
after 30 s. At best each step would take 2 s.

The log already accepted a root at any version up to the checkpoint's, so slices needed no new rule. Pacing alone was rejected on
paper: with hours between gains of room, any pace either stops or crawls. Each row adds to the one before, in single runs on a busy machine.

| Design | Longest write |
| --- | --- |
| Slices of at least 1 MiB a shard: 4 s once the journal is filling, else 60 s | 21 s |
| Spare segments count as room. Writers had run through five segments at once, and then waited for five more. | 21 s, though the simulator's fell from 14 to 5 |
| Always 4 s. An owner with room had taken its time, while its shard's other member was full. | 12 s |
| 2 s | 8.7 s |
| Oldest commits first across the node's shards. Those with only later steps had taken half of the rate. | 5.2 s, and mostly 2 |

Freed room is handed out with a half-life of 1 s, so that writers go on between slices. With an archive of 64 MiB/s and 20 ms,
a load and its flush ran at 55 MiB/s against 58.5 before, and the longest write took 0.8 s against 6.4.

A slice ends only where few chunks are half written, so a backlog that overwrites itself still goes in one piece. The limits on
unarchived commits and on the log's size also still ease only at the end of a checkpoint.

## An unchanged catalog

With 38 MiB of catalog and one small write a second, three minutes stored 461 MiB of recovery points, and each etcd member wrote
162 MiB. Now no catalog is stored, and etcd writes 26 MiB, against 24 with an empty catalog.

| Option | Verdict |
| --- | --- |
| Store it only when its digest changes | Every append changes it, so a real job would gain nothing. |
| Segments by their content | Many objects to confirm, scrub and collect. |
| A base, and each point's difference from it | Chosen for the archive. A new base comes once the differences have cost as much. |
| The same in etcd | Not needed: trimming only once the log has grown by an eighth of the catalog changes no format. A node that starts replays that much more. |

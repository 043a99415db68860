# A day of commits without the archive

## The problem

Writers waited after 60,000 unarchived commits, which is 20 steps of 3,000 ranks. A day is 2.9 million.
The log cannot be trimmed meanwhile, every node lists the commits, and members list their pieces.

## The log

The obvious design stores the unarchived commits in the log's snapshot, so that it can be trimmed. It does
not help in an outage. The snapshot would be nearly as large as the records, most of which is ids that do not compress,
and it would be written again and again. What made records large was their acknowledgements, two for each
shard. So the committer checks those and logs the position at which it did. A change is bounced if a role in
one of its shards changes in the millisecond between, and its client then sends it again.

One stuck shard is another matter, since the others' commits are archived and most of the log is then of no
use. There the snapshot does hold the unarchived commits, as long as they are few.

## Memory and stalls

Raising the limits was not enough, since several things took time or room in proportion to the backlog.

| What | Before | Now |
| --- | --- | --- |
| A member's record of a commit | A copy with room for eight dimensions, over 300 bytes | One part, with its box as varints |
| Ending expired intents, each second | A walk over all pieces | A walk over the writes that have intents |
| Forgetting archived commits | Unpacking and packing them all | Whole segments are dropped, and at most 32 repacked |
| Joining a shard | Unpacking all commits, for all of a node's shards in one batch | Leaping over those of other shards, and fewer joins at once the more there are |

The last matters most after a restart, when a member that stalls is expelled and has to join again.

Pieces may now take five eighths of the memory, where they had one. That empties the cache during a long
outage of small writes, but the other choice is to stop the model.

# A batch carries its level, and a checkpoint a hash

In 0.1.0 every node judged every record, and nothing noticed if two releases judged one differently. Any
new record or rule needed the whole cluster stopped. 0.2.0 changes many rules, and must still replay
0.1.0's log as 0.1.0 judged it.

## Where the level lives

| Option | Why, or why not |
| --- | --- |
| A record raises the level once all members know the next | The first plan. It needs a rule that judges that record, and a task that logs it. A node of 0.1.0 would refuse the record as unknown and carry on with the old rules, which is the very fault to prevent. |
| **Each batch carries its level, as its format number** | Chosen. An append succeeds only at the log's end, so its author knows every registration and can work the level out. 0.1.0 already stops at a format that it does not know. |

Only the second was built. A release appends nothing below level 2, so no code of 0.2.0 has to ask
whether it may log its new records. The price is that it cannot run beside 0.1.0: its first batch would
stop every old node at once. So a new node first calls the old members, and waits while any answers.

The level waits for all *nodes*, not all members. A node that is stopped for its upgrade has no member,
so the level would rise while the last old one is down, and a failed upgrade could not be undone there.
The price is that a machine which is gone for good must be drained.

New kinds of record are gated by their field numbers, so nobody has to remember to do it. Changed rules
cannot be gated in that way. The hash and the stored clusters are what catch a forgotten check.

## The hash

The hash is of the state's encoding, which recovery points already rest on. So it also catches a field
that `Encode` forgets. It caught the first such bug within a minute: the checkpoint's copy of the state
was taken before the last update of it, and 14 of 40 seeds failed.

The state alone is too little. If one node refuses a write that the others accept, the next write to that
shard wipes out the difference. So the state also holds a running hash of which records were accepted.

| Arrays, with 512 shards | Time for one hash, over five runs on a busy machine |
| --- | --- |
| 100 | 0.1 to 0.3 ms |
| 10,000 | 8 to 14 ms |
| 30,000 | 32 to 48 ms |

If the author of a hash is the one that is wrong, every other node stops, and stops again on replay. A
vote among the nodes would find the odd one out, but would add a round to each checkpoint for a case that
needs a person to look anyway. The setting `ignore_hashes_through` is the way back.

## Testing an upgrade to a release that does not exist

Everything that a release knows comes from `ThisRelease()`, which has a file to itself. The simulator and
`upwell_next` link another definition, with one more level and one more version of the wire. So the
shipped program has no switch for tests. That release has no rules of its own: these tests show the
rise of the level, and not that a future rule is gated rightly.

# One commit for the parts of many processes

## The problem

A step from 3,000 ranks was 3,000 commits, each visible alone, so a model that died left a torn step. An
atomic write of a dask array gathered every block in one process, through a file on its disk.

## What was chosen

A part is an ordinary write that stops before its commit. Its ticket is the change that it would have
sent: its id, boxes, acknowledgements and receipts. The commit lists the parts, and the log judges each
by the rules for one write. Nodes keep nothing new, and the horizon that frees a dead writer's pieces
also frees the parts whose commit never comes.

## Options that were weighed, and not built

- **One id for the whole step, handed out first.** The record would be smaller, but the ranks would need
  a broadcast before they could write, and a retried dask task would stage other cells under the same key.
- **A log record for each part, and a last one that shows them.** That keeps the 3,000 records, and adds
  state that checkpoints and recovery must carry.
- **Refusing tickets after a change of write set.** An ordinary writer stages its cells again on a new
  member, but a part's writer may have ended. Every failure or rebalance would then have failed a step. So
  the committing client has the new member copy the pieces from the others, with the same staging code.

## What turned up on the way

- A tile takes about 20 bytes to describe, so 3,000 ranks with 30 variables pass the 1,000 KiB of a record
  before any acknowledgement is counted. The committer compresses the list. It does so itself, so that no
  node has to trust a client's compressed bytes.
- A ticket that committed twice would name pieces that a checkpoint has freed. The log cannot refuse it,
  because a node that was restored from a checkpoint does not know the ids decided before it. The appender
  refuses it instead, as it does with repeated changes.
- A refused commit at first seemed to end its parts, as it ends an ordinary write. But an append that loses
  a race, or a list with one bad ticket, should not cost 3,000 ranks their work. Only success uses a ticket.
- Dask may compute for much longer than the write window. Renewing each piece would rewrite it on disk
  again and again, so a job holds back the horizon instead, within the log's bounds.

## Measurements

`benchmarks/one_commit.py` times both ways in turn. These are medians in milliseconds, from separate runs
on four nodes with TLS. All shared one busy 32-core machine with the ranks, so only pairs compare.

| A step of 3,000 ranks | 3,000 commits | Parts and one commit | Of which the commit |
| --- | --- | --- | --- |
| One variable, tiles of 90 x 90 | 707, 812, 549, 918 | 505, 732, 449, 675 | 56 to 73 |
| 30 variables, tiles of 16 x 16 | 935, 2,154, 2,519 | 967, 2,306, 2,128 | 477, 738, 680 |

With 90,000 tiny boxes, the one commit is no clear gain: from 7% slower to 16% faster.
Every node must apply all the
boxes, which takes it about 100 ms, first the committer and then the others. With 3,000 commits that work overlaps
the staging. A profile showed no single large cost: checking the boxes and listing their pieces each take about
a third of it. Relaying a batch before applying it would be the next thing to try.

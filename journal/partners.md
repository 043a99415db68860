# Each machine has three partners

## The problem

With two copies, 0.4.0 put each of an owner's eight shards beside a different machine. So 512 of the 2,016 pairs of 64 machines had both copies of some shard.
A trial that killed two found the newest step unreadable in 7 of 24 tries.

## Options

The pairs are counted from the placement. Only the last two rows were built, and the others are arithmetic.

| Partners of a machine | Pairs that take data, of 64 machines | Of 256 | A partner's shards after a failure, over the mean |
| --- | --- | --- | --- |
| 1 | 1.6% | 0.39% | 2 |
| 2 | 3.2% | 0.78% | 1.5 |
| **3** | 96: 4.8% | 384: 1.2% | 1.38 |
| 16, as in 0.4.0 | 512: 25% | 2,048: 6.3% | 1.13 |

Three is the most that makes it five times rarer: 5.3 times. Single failures are far more common than double ones, and each partner fewer makes those dearer.
A pair that does take data takes five shards, and not one.

`benchmarks/suites/partners.py` tried it on 64 real nodes, each of which owned 8 MiB that was not archived, behind links of 8 MiB/s. These are single runs, side by side on a busy machine.
At 256 the pairs were only counted.

| | 0.4.0 | Three partners |
| --- | --- | --- |
| Random pairs that made the newest step unreadable | 8 of 40 | 0 of 40 |
| From one node's death until all copies are back | 2.1 s | 3.7 s |

Three nodes send what sixteen did, so a rebuild that links limit may take up to five times as long. Partners therefore help against failures that come together. Against a second failure during a rebuild they gain little.

## A graph, and not groups

Closed groups of four have the same numbers, but must be packed anew whenever a machine comes or goes, or racks are uneven. So `placement/partners.cpp` reads the present
partners from the homes, keeps them, and lets a newcomer step between two. Nothing is stored. The dealer treats any other machine as more heavily loaded, so an even share still wins where machines or racks differ much.

`tests/unit/placement/homes_test.cpp` has seven sites, with up to eight racks or four nodes on a machine. Each is founded, grows by 16 machines one at a time, and loses eight.

| | As founded | After growing or shrinking |
| --- | --- | --- |
| Pairs for each machine | 1.48 to 1.5 | 1.39 to 1.5 |
| The most homes of a node, over the mean | 1.00 to 1.06 | 1.03 to 1.19 |
| The most shards that a node owns after a failure, over the mean | 1.38, and 1.62 with two racks | 1.42 to 1.70 |

A machine that comes or goes moves about twice its share of shards, since some of its neighbours change partners. A plan for 256 nodes took 36 ms at first, and takes 7 since each candidate is ruled out without a lookup.

Third copies go anywhere. They make any pair harmless, so all that counts for them is to spread the work.

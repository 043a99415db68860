# A mirror that sends only what changed

## The problem

A centre that tried Upwell kept Icechunk as its record, partly because outsiders could not be served. An export reads
everything each time, and a store that is being replaced is of no use to a reader. So a copy has to follow the cluster, at the cost of what
has changed, and must not miss an overwrite that was made while nothing was following.

## Knowing what changed

| Option | Why not |
| --- | --- |
| Read all cells and compare | It costs the whole dataset for each step. It stays as `--recheck`. |
| The log's marks of served steps, or its watches | They say that an array has changed, but not where. Each mirror would add state to the log. |
| Keep a snapshot of the last update, and compare | A mirror that is forgotten would hold data for ever. A named snapshot also needs the right to write. |
| Follow the log, or the history of moments | Both are trimmed, so a long pause would mean a whole new copy. |
| **Ask the shards' owners for the chunks with a newer version** | Chosen. |

The others were ruled out by reasoning. Every piece and every archived image has its version, and each link of the index has the newest version
below it. So the answer takes only the pages above what changed, and nothing new is stored. A shard with no newer commit is not asked.
Pieces give exact boxes, and the index gives whole chunks. The copy's chunks may be smaller, so one that it may already have is compared before it is put.

Versions mean other writes after a recovery, or after all disks are put back to a copy. A recovery has a new life. A cluster that was put back
has nodes that started before the mirror's version, yet with numbers that the mirror never saw. That evidence goes once all nodes restart
again, which the manual says. Closing the gap would take a list of past starts in the log's state.

## What is shown

An export leaves withdrawn steps out. A mirror cannot, since each drop of a window would then move every chunk. So steps keep their indices, and the
gaps are fill and are named in an attribute.

That was a wrong answer for packed integers with no `_FillValue`, as a tester showed: dropped steps decoded as 273.15 K, and no reader heeds the attribute. Such an array now becomes floats
at its first gap. Doing so from the start would change the type of every flag and count that never has a gap.

Only published steps are shown. It was tempting to copy a run whole if it has never published, but the first step of each new cycle looks just like that while its
ranks write it. So the user says it, with `--unpublished`, and a warning names the runs that may need it.

## Being killed

The ledger has two regions for each array: the cells that are right unless written since, and those that may be other than fill. An update first stores a ledger in which the one
has shrunk and the other has grown to cover all that it will do. The next run needs no other recovery, whatever has happened to the source meanwhile.

Icechunk uses the same ledger. In each commit's metadata it would have been kept for ever. Icechunk creates a repository only in an empty place, and a kill between that and the first
ledger would leave a place that is nobody's. So the ledger goes first, and an empty repository is copied in.

No lock in S3 stops a paused process from putting an old chunk. The ledger is swapped conditionally, so a mirror that was overtaken finds out, and marks every cell as doubtful.

## What the tests found

`tests/python/mirrored.py` changes a forecast at random, and kills updates at random writes. Six seeds passed, and sixty found that an array which
became a group with a child `c` took its own old chunks for a stranger's files. An empty folder that a kill had left could also have blocked a scalar's chunk.

The metadata that hides a replaced array was at first made from the new attributes. A test that waited for a new title then found it before the cells. That metadata now keeps the old ones.

In one further run, followers of both kinds, in a directory and in S3, got 206 SIGKILLs during 733 changes and a node's crash. All four copies ended equal to the source.

## Figures

These are from `benchmarks/suites/mirroring.py`, in one run on a 32-core machine with a load of about 170, so they are only hints. The small forecast has 3 cycles of 10 variables
and 8 steps of 180 × 360 floats, which is 62 MB. S3 is SeaweedFS on the same machine. The last two columns are the least and the most of five changes each, from the commit until a follower has finished.

| Seconds | First copy | A run with nothing to do | A new step | An overwrite |
| --- | --- | --- | --- | --- |
| Small | 2.9 | 1.7 | 0.12 to 0.42 | 0.10 to 0.29 |
| Ten times the steps | 12.1 | 0.9 | 0.18 to 0.34 | 0.05 to 0.22 |
| Ten times the grid | 6.1 | 2.4 | 0.25 to 0.54 | 0.12 to 0.32 |
| Ten times the cycles | 11.6 | 1.0 | 0.18 to 0.52 | 0.15 to 0.55 |
| Small, in S3 | 2.4 | 1.7 | 0.17 to 0.50 | 0.07 to 0.29 |
| Ten times the cycles, in S3 | 27.5 | 1.7 | 0.33 to 0.68 | 0.14 to 0.72 |
| Small, as Icechunk in S3 | 7.5 | 3.0 | 0.49 to 0.79 | 0.27 to 0.54 |
| Ten times the steps, as Icechunk in S3 | 21.1 | 1.4 | 0.53 to 0.95 | 0.31 to 0.43 |
| 10,230 tiny arrays | 41.7 | 4.4 | 5.6 to 20.0 | 4.1 to 13.7 |

So an update does not grow with the steps that are stored, but it does with the number of arrays. Each look lists them all, and the ledger and the top group's metadata name them all.
Keeping each array's form between looks, and building documents only for an update, cut one look plus one update of 10,230 arrays from 5.3 to 6.7 s down to 3.5 to 3.7 s, at a lighter load. Going further needs a listing of
only the entries that have changed.

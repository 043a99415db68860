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

# Which run a collective write belongs to

In 0.3.0 a collective write's id came from its key and its number. A job that was killed left rank 0's part waiting at
the committer for up to 10 s. Started again under the same key, its rank 1 completed that part's step, which then held
two runs. A rank that outlived its job did the same for as long as its `timeout`.

Ranks without MPI share nothing but the key, so only the cluster can give them something new to share.

| Option | Why not |
| --- | --- |
| Forget a part when its connection closes | Parts come through other nodes, and a rank that outlives its job keeps its connection. |
| Ask every rank again once all parts have come | A second round for every step, and a live rank of the old run would answer. |
| Take the run from Slurm's variables | Other launchers have none. |
| **Meet once, in an empty collective write** | Chosen. Its version names the run. Nodes need no change. |

These were weighed on paper, and only the last was built.

- The meeting starts in the background when a rank is given its key. If it waited for the first part, a job whose
  rank 1 died in the first step would never have met, and its rank 0 would welcome the next job's rank 1.
- A meeting can count a dead process. The live one with that rank is then refused, and gives up the run's writes, so that
  the others fail at once.
- A write whose ranks miss each other fails on all of them, and the next write holds a new meeting.
- Ranks whose key came by MPI do not meet. It would cost each of 12,000 processes more connections, and open files are what
  [breaks first](write-path.md#what-breaks-next).

## Two jobs at one meeting

A meeting could take rank 0 from one job and rank 1 from another. The processes that were left out gave up only the writes
that they themselves reached, so a slow or ended one let the mixed run go on. The only evidence of two jobs is a rank that
comes twice, and it is now used as soon as it exists.

- If both claims reach the committer before the meeting is complete, it commits with nobody, and all are refused.
- A process that comes afterwards fails the run's first write at once, in the background, and leaves word of why. The ranks
  look for that word only when a write fails, so a healthy run pays nothing. Once they have found it, they write no more.
- A run that has already written is left alone. Ending it would let a job that was submitted twice stop a healthy model.

That left rank 0 of one job and rank 1 of another, which write before any other rank of either has started. Launchers' names and
[issued keys](bugs/collective-key-mixes-runs.md) now keep those apart.

The simulator's ranks have new keys and do not meet. Meetings are tested on real processes, in
`tests/python/writers/test_collective.py` and in the fault campaigns.

## A failure that nobody waited for

Python's exit handlers cannot change the exit status, and `os._exit` in one would skip the others, such as MPI's and
those that flush files. So Python and C both register a C exit handler that calls `exit(1)`, which glibc allows. A child
of `multiprocessing` runs no C handlers, and gets a last finalizer instead.

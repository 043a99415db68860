# The loop decides, and other threads move the bytes

A node moved every byte on its one loop: 1.0 to 1.1 GB/s with TLS, on a machine where bare OpenSSL streams carry
13. `benchmarks/paths/measure.py --tls one_node one_client` measures both. Unless they are called quiet, the
figures here are from a shared 32-core virtual machine, where only large differences mean anything.

## Who owns a socket

| Option | Why not, or why |
| --- | --- |
| I/O threads that own the bulk connections | Small reads share the read channel, so each would pay two hops, which cost more than the read. Connections would also stay on a busy thread. Not built. |
| Kernel TLS | The test machines' kernel has none, and the copy would still be on the loop. Not built. |
| **Lend the socket for one turn** | The loop keeps all waiting, deadlines and small messages. A ready socket goes to any free thread, which works until it would block. OpenSSL needs no lock, since one thread has the stream at a time. |

A turn first passes a semaphore on the loop, which is what orders bulk sends by priority and user. The receiver
sets `SO_RCVLOWAT`, or a slow network would cost a hand-over for each packet. A client with a single transfer
moves it itself. The simulator is untouched, because all of this lies below `Connection`.

## The bottlenecks, in the order in which they showed

| Found by | Cause | Change | Before and after, GB/s |
| --- | --- | --- | --- |
| The baseline | TLS and the kernel's copy on the loop | Lending | 1.07, 9.2 (quiet) |
| Reads of half chunks ran at half the speed | The loop cut the cells | Workers cut them | 3.6, 6.0 |
| One call to one owner was no faster on four cores | One connection is one thread at each end | Large calls spread over up to eight | 1.5, 3.7 (the second is quiet) |
| Reading the write path | The owner's loop copied every piece, and the caller's thread gathered every message | A large piece travels alone and is kept as it came. Workers do the other copies. | 1.2, 2.0 (quiet, with lending) |
| Giving the whole heap huge pages made disk reads 60% faster | Each read of 4 MiB faulted in a fresh buffer before the disk could begin | [The pool of huge pages](cold-reads.md) takes buffers of up to 10 MiB | 2.1, 3.1 |

Huge pages for the whole heap were not kept: they cost up to 20 MiB more resident memory on a cap of 256, and the
pool gains as much. I expected them to help writes too, and they did nothing there.

## Left

- **Writes into files in memory** reach 53 to 59% of their limit. `perf` puts 41% of the nodes' time in the threads
  that write the journal, and the largest part of that in waiting for the lock of the one file that they all write,
  which tmpfs takes exclusively. The copy into aligned buffers is 3%, so frames were not realigned to save it.
  Several open segments would avoid the lock, but were not built. A later profile, on 12 cores, showed a nearer limit:
  the client spends 2.5 core-seconds on each GiB, so its four cores could reach only about 64%.
- **Answers that must be cut** reached 60% of the rate of whole chunks, since they were copied into a fresh buffer.
  A cut of at least half a chunk, with rows of a KiB or more, is now sent from the image, and reaches about 90%.
  Smaller cuts are still copied, or whole images would stay pinned, uncounted, behind a slow reader. So are
  slices that are read ahead, whose cells the node inspects.
- **Reads from the disk** stay [below fio's rate](cold-reads.md#left).
- **`forecast` with 3,072 readers** stalled 90% in one run on the shared machine, with 89% of its reads ready and no
  node's loop saturated. It loaded 5.5 times Belady's bytes, and half of its prefetch went unused. The cause is not
  known. The first suspect is that reads from memory wait for the share of replies behind reads that load.
- **Waking a thread** is 10 to 20% of every profile on these virtual machines.

## A large cache

Half a million images make any walk over them a pause. `benchmarks/paths/large_cache.py` times the whole. The
first five below were found by reading. The others were found by sampling the loop's stack whenever one round
had lasted 2 ms, and comparing each such round's time with its time on the processor.

| Work | Now |
| --- | --- |
| The table of images rehashed as it grew | It is a B-tree. |
| Dropping a shard's or an array's images | A shard's images must vanish at once, or a node that regains the shard would serve stale ones. So the filter is kept as a ban that lookups test, while a sweep frees 256 in a turn. |
| Surveys, lists of hot chunks, and walks over the disk cache | They yield as they go. |
| Each `archived` record scanned every piece | One sweep, in turns, serves all the records that arrive meanwhile. |
| Freed pages went back to the kernel on the loop, 2% of the cap at a time | Another thread begins when half of the allowance is left. |
| Waking a worker blocked the loop for up to 60 ms | Workers wait on a semaphore. See below. |
| The policy's 127 hash tables filled in step, and all rehashed in one commit | One B-tree. |
| Listing a shard's dirty chunks, forgetting them, and seeking stragglers in the journal took 35 to 55 ms with 8 KiB chunks | They yield. Archived pieces vanish at once, and are freed in turns. |
| Closing a removed segment of the journal freed its pages | Another thread closes it. |
| Hundreds of small blocks were compressed in one round | After 1 MiB in a round, such work goes to other threads. |
| A burst of requests evicted thousands of images at once | A cache above 4 GiB keeps up to a 128th free. |
| Thousands of loads woke together, and a read from memory queued behind them | They start 16 to a round. |

Most long rounds had used almost no processor time, and stood in `pthread_cond_signal`. The guess was that each woken
worker took the loop's core, but `SCHED_BATCH`, a nice value of 10 and `SCHED_IDLE` changed nothing, and two thirds of
the cores were idle. So the loop was asleep, which fits glibc's condition variable: a signal can wait until the threads
that it woke earlier have run. With a semaphore, and the free 128th, a run with 10 GiB had 105 rounds over 8 ms and took
21 s. Before, it had 957 over 6 ms and took 32 s.

The pauses that remain in such a run are of three kinds. The kernel runs another thread on the loop's core, the
allocator returns or locks pages, or freed pages outrun the thread that returns them and the loop must do it.

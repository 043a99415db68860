# The independent check

The simulator runs the shipped logic, but was written by those who know the protocol, and has no
real disk, etcd or socket. So a second check was written from the promises and the manual alone,
without reading `src/`, the simulator or the Python package. It is in `tests/faults`. The list of
promises and the labels on findings are model-labelled.

## Promises, and what tests each

Those marked † were tested by scripts that are not kept.

| Promise | Test |
| --- | --- |
| An acknowledged write survives any one crash, pause or restart, and a loss of all power | Reads during the faults, and of everything at the end |
| A write is all or nothing, and overlapping writes have one order | Linearizability of boxes: 40 chunks, one chunk, 15 MB, strided, three arrays in a commit |
| A read gives what was acknowledged before it, or newer; so does each block of a stream | The same |
| A direct read is as fresh and whole as any other, in a forked child too | Cells that rest under polling and are then overwritten; children frozen amid their reads; a reader on each node's machine † |
| With `lease` 0 nothing rests on a clock | Such runs make no direct read |
| Tier moves, prefetch, compression and helper nodes change no answer | Evictions and flushes under load; three codecs; two crowds of 48 handles |
| A failover or a cut-off node may refuse, but never lies | Cuts that clients can cross |
| A node with an empty, old or damaged disk catches up first | Those disks, under load |
| So does an etcd member, even when its only companion lags | Empty and old disks, with `up`, and with `upwell etcd` † |
| After any error but `OutcomeUnknown` nothing changed | Such a write's value may never be seen |
| `OutcomeUnknown` and a killed client leave all or nothing, once | Such a write may take effect at any one time after its start, or never |
| A snapshot is one version, and a named one lasts over restarts | All its reads count as one read, made while it was taken |
| Appends from many clients get their own steps, in order; `shape`, `latest` and `wait` are fresh; a published step is whole | `step_check.py` |
| `drop` frees those steps and no others | The same |
| Open handles meet every acknowledged resize, drop and removal, and no client goes back to before one | `lives.py`; streams under way † |
| Lost data gives an error, never fill or old cells | Disasters: most disks wiped, all rolled back, archive objects deleted |
| A loss costs only its chunks; restoring the object or writing the cells mends them; write-back gives up a lost write in the end | Objects mislaid under load; the rest † |
| Indexing is NumPy's, on the direct path too | 30,000 random indices, on 9 types † |
| After `flush` the archive is enough | All node disks are deleted; then etcd's too, and `recover` runs |
| A rolling restart fails no request | Counted on separate machines |
| The cluster recovers by itself | After each fault on one machine, it must be healthy and take appends within two minutes |

Not tested here: attributes and renames under faults, xarray, the C and Fortran interfaces, import and
export, permissions, limits and memory caps; how long a failover takes; the report of `recover`;
`--trust-disk`; systemd itself; clocks that run at a wrong rate; sectors torn by a power cut; power loss
of the archive; an S3 other than SeaweedFS; writers on more than one machine; clusters of more than
about ten nodes.

## The checker

Each cell holds its write's id and its own position. A client reduces what it read to a bit mask
for each write that it saw, about 120 bytes for a read of any size. Of a row of equal answers, a polling
reader records only the first and last. The figures below count recorded operations.

Linearizability is hard to decide in general. But values are unique, so a read names its sources,
and the state is implied by which running writes have taken effect. The checker keeps those few
sets while it walks through time, so it is exact and takes linear time for a fixed number of writers.

It is itself tested in three ways. It catches 37 planted violations. It agrees with trying every
order, on 1,500 random histories. And it fails a real cluster whose nodes, etcd and archive were all
rolled back. [Testing](../docs/testing.md#long-fault-campaigns) has the command for a long run.

### Reaching a path is not testing it

A high `direct_reads` counter did not show that the load would notice a stale one. So readers were given
a `CLOCK_BOOTTIME` that was 1,000 s behind, which makes them trust a lease that has run out.

| Load | Direct reads | Caught |
| --- | --- | --- |
| One machine, pollers of random boxes | 35,320 | No |
| With 24 more pollers, of 12 small chunks that are rarely written (kept) | 102,451 | Yes |
| Separate machines, readers of random boxes | 5,337 | No |
| The same, with a reader that stays on each chunk | 5,618 | No |
| And a writer that rests for 3 s and then covers them all | 5,658 | Yes |

A reader must need the failed node alone, on a chunk that has rested, while a write covers it. Of the
runs on separate machines below, only the last had that load.

## Results

No run showed a lost, stale or torn cell, in 3,836,208 operations under 456 faults. Writing processes
were killed throughout. Each run was made once. Nodes' counters restart with them, so the direct reads
are lower bounds.

On one machine of 8 cores, two runs at a time:

| Code | Nodes and settings | Seed | Faults | Operations | Direct reads |
| --- | --- | --- | --- | --- | --- |
| `34a9c43` | 9 | 401 | 64, of 32 kinds | 590,909 | 440,701 |
| | 4, no leases, TLS | 402 | 32, of 32 kinds | 219,878 | 0 |
| | 4 | 403 to 405 | A pause, then one of the 3 disasters: 776 reads gave `DataLoss` | 63,858 | 55,151 |
| | 6 in three racks, TLS | 406 | 32, of 32 kinds | 254,970 | 265,294 |
| | 3 | 407 | 32 pauses, crashes and cuts | 156,290 | 135,277 |
| | 4, `disk` 64 MiB, `write_window` 3 s | 408 | 6 storms and losses of the archive | 104,024 | 47,020 |
| | 4, `memory` 4 MiB, TLS | 409 | 32, of 32 kinds | 250,627 | 23,165 |
| | 4, `lease` 3 s | 410 | 25 pauses, storms and moves. No final read: [see below](#faults-of-the-check-itself) | 177,298 | |
| | 3, with `upwell etcd` | | 14 crashes of etcd, most with an empty or old disk | 77,464 | |
| | 4, `failure_timeout` 200 ms | | A pause; then three disks wiped, and load until their writes were given up | 169,668 | |
| `068a8ee` | 9 | 501 | 32, of 32 kinds | 271,967 | 132,170 |
| | 4, `memory` 4 MiB, TLS | 502 | 32, of 32 kinds | 232,084 | 16,049 |
| | 4 | 503 | A pause, then most disks wiped | 20,390 | 35,186 |
| | 4, `lease` 3 s | 410 | The same 25 | 174,833 | 140,440 |

On 14 virtual machines (nine nodes in three racks, TLS, SeaweedFS as S3), set up by
[operations](../docs/operations.md), but with the units' commands run by a script. A loss of power
discards unsynced writes. Each node's machine also ran readers, as the node's user. Their times were
mapped to the writers' clock and rounded outwards, by 2 ms as a rule and under 5 ms where it was looked at.

| Code | Faults | Operations | Direct reads |
| --- | --- | --- | --- |
| `34a9c43` | 34 at random: power of a node, an etcd member, or all of either; pauses; partitions, also one-way; clocks off by an hour | 188,430 | 18,251 |
| | 15: all power, also with old disks; S3 cut off and paused; full, slow and wiped disks; a lossy network; clocks a day behind | 182,121 | 18,198 |
| | 9: nodes and racks cut off, paused or killed, some while their clocks went back; a node and an etcd member destroyed and replaced | 211,845 | 17,354 |
| | A rolling restart of all nine. No request failed. | 59,329 | 3,884 |
| | No leases, etcd on the nodes' machines. 24 at random, 4 of them the power of all at once | 115,627 | 0 |
| `068a8ee` | 14: most of the kinds above | 158,541 | 15,238 |
| | 15 pauses, crashes and cuts, most of a whole rack, some with jumps of the clocks | 156,055 | 16,844 |

## Findings

All were fixed before `068a8ee`, and seen to be.

1. **A dropped step came back.** While a drop or removal was committed but not yet acknowledged, and one
   node was paused, a handle got `Dropped` from the other nodes and then the old cells from that one, for
   up to a lease. No acknowledged change was missed. Now a client that was refused asks the log first.
   Different clients may still meet an unacknowledged edit in different orders, as
   [the protocol](../docs/protocol.md#write) says. The check first demanded one order of all clients,
   which was never promised; it now demands one of each.
2. Seven documented counters were absent from `status --json` until they first counted.
3. `status` began with "The data is safe" while it listed lost chunks. It now says `DAMAGED`.

### Faults of the check itself

Seed 410 first failed, for two reasons that lay in the check.

- An append of three steps, of unknown outcome, was held to be torn because nobody had read its middle
  step. The rule now asks that the append has room between its neighbours, and that no other lies inside it.
- New writers were given the addresses of the first four nodes, after all four had been drained. They
  never connected, and the run ended before its final read.

The changes were reviewed apart, against trying every placement on 5,808 histories, and found sound and
stricter. The demand for room came from that review. The steps of every run above were then judged again,
and passed.

## Earlier rounds

Two rounds, at `d351821` to `d9f5e3e` and at `5632ee8`, recorded about 4.1 million operations without a
violation. They came before direct reads. They found:

1. **Writes stayed refused after the cause had gone.** With small disks, short timeouts and an outage of
   the archive, abandoned writes kept their room. Fixed in `b300c69`, and guarded by
   `tests/cluster/test_backpressure.py`.
2. A node whose disk was full did not say so in its log. It now does, as this round saw.
3. The steps for deploying left out the bucket and its keys.

### Checks that were narrowed

Two of the [simulator's narrowings](simulation.md#checks-that-asked-too-much), and one of this check's
own, were reviewed and tried on real processes at `1be8cf9`. None hides a breach of the five promises.

| Narrowing | What is still demanded | What it left out, measured then |
| --- | --- | --- |
| No time limit for a cut from etcd alone | Right answers and recovery, in harsh runs and in `cut_from_etcd` | Over four cuts of 12 s of the committer, on a busy machine, the longest write took 3.0 to 3.2 s and the longest read 2.1 to 2.7 s. None failed. That is past the 3 s and 2 s set for a kill or a pause. |
| A scrub's warning is excused after garbled reads | Every cell is read back, also from the archive. No other problem is excused. | The simulator does not check that this warning ends. With a `scrub_period` of 10 s it ended 12 s after the objects were mended. |
| `a00a098` shortened the campaigns of `./run test` | The same checker, and every fault in long runs | An old disk and an unmounted archive left the short runs, and only the one that needs root still restores from the archive. |

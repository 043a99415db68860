# A client on a node's machine reads its memory

## The problem

With 99.8% of requests ready, the main job still stalled 0.79%. A profile of the whole machine showed
where a 320 µs read went. The client alone spent 190 µs of processor time on it: over a third in four
`sendmsg` calls, most of that in waking four nodes, and the rest in receiving and placing cells. The
nodes spent about as much again. No function was worth tuning. The request itself was the cost.

## Options

| Design | Outcome |
| --- | --- |
| Clients fetch their next box early, and owners hold writers off for a short lease | Not built. It would also help remote readers, but it is a cache in the client, which the workloads forbid, and it makes a read-modify-write loop wait out its own lease. A `stream` does the fetching for those who ask. |
| Images in a shared arena that clients map | Not built. It would save one copy, an estimated 70 of the 160 µs that remain. But every page touched would count in each client's resident memory, which batch systems kill by, and each purge in the node would interrupt all clients. |
| **A shared table of addresses, and `process_vm_readv`** | Built (`63c83d1`). It needs nothing of the allocator, and MPI libraries read their neighbours the same way. |

`forecast`, `small`, 36 s, seed 7, through Python, on 8 cores of a shared machine with the files in
memory. One run each, a quarter of an hour apart:

| | Stall share | Read p50, ms | p99 | Busy cores |
| --- | --- | --- | --- | --- |
| Requests | 0.69% | 0.32 | 5.0 | 2.5 |
| Direct reads | 0.39% | 0.21 | 0.74 | 1.7 |

The guess for the median was 0.1 ms. It is twice that because the cells are cold: the kernel takes
55 µs to copy whole rows, which are twice the bytes wanted, and 35 µs to pin their pages.

## Choices within it

- **The prefetcher must still hear of each read.** Sending that note would wake the node, which is the
  cost to be avoided. So notes go into a ring that the node polls every 4 ms while they come.
- **Hiding is by epoch where it can be.** A change of the map or the catalog raises one number. What is
  hidden comes back with the next request for it.
- **Young images are not shown.** The hot step's crowd then reaches the node as requests, so helper
  nodes work the same for every client.
- **Larger reads ask.** The first limit was 16 MiB, which was wrong: one thread copies twice, where
  four nodes cut at once. Medians of 200 reads in turn, from chunks of 2 MiB, in µs:

  | Read | 2 KiB | 128 KiB | 512 KiB | 2 MiB | 8 MiB | One cell over 10,000 steps |
  | --- | --- | --- | --- | --- | --- | --- |
  | Direct | 59 | 167 | 364 | 1,148 | 3,421 | 7,300 |
  | By request | 164 | 238 | 336 | 873 | 2,362 | 2,800 |

The simulator gives every client a window on every node in half of its runs, even across partitions.
Three sabotages of the window are caught by seeds 0, 14 and 283.

## What it does not do

It helps a workstation, and a job that shares a machine with its data. Readers on other machines, or
under another user, gain nothing, and neither do reads of Brinewater's real size, some MiB each. So the figures are given both ways.

## Why they were removed

They were a second copy of the freshness rule, needed the node's own uid, could not respect a user's
rights, and did nothing for a job on another machine. Read-ahead into the client replaces them. The last
commit that has them is `6d61921`, release 0.1.0.

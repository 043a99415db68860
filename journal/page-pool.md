# One pool of pages for large buffers

## The problem

In `forecast` at `real`, page faults and returning pages took 11% of the nodes' processor time: 83,000 faults a second, at about 3 µs each.
Every image that was loaded went into fresh pages, although another had just been evicted to make room for it. With fields of 17 MiB, writes spent 31% so.
The limit is no faults at all once the cache is full.

There were three causes.

- A full node lives at [its bound](resident-memory.md), and made room there by returning all of jemalloc's freed pages at once.
- jemalloc reuses freed pages only within one arena, and only if they hold the whole new buffer, rounded up by as much as a quarter.
- It returns a buffer of 8 MiB or more as soon as that is freed, on the thread that frees it. That is mostly the deciding thread.

## Options

| Option | Result |
| --- | --- |
| `thp:always` for jemalloc | One run gave 6% less on the nodes, and also 6% less on the clients, which it does not touch. It mends none of the causes. |
| Lists of spare buffers, one for each class of size | The prototype gained 17% for fields. But classes round up, which costs cache, and spares of one size cannot serve another. Its 256 MiB lay outside `memory`. |
| An arena that never returns its holes | Not built. It has no faults, but its holes come out of the cache, and a loop over 1.2 times memory feels each MiB. |
| Moving pages into place with `mremap` | Not built. Each move leaves another mapping, and a process may have only 65,530. |
| **Best fit by the page, among the resident pages first** | Chosen. |

`base/page_pool.h` serves every `Bytes` of 16 KiB to 128 MiB, in nodes and clients alike. Freed pages stay resident as spares, and neighbours join.
A buffer that no spare can hold is laid over a large one, so that only the difference is fresh.

At each of its checks, a node tells the pool how much the process may still grow, and counts the spares as room. So they fill what the cache and the
allowance leave, and cost no images. When a buffer needs fresh pages beyond that, its own thread returns as many spares: whole huge pages if there are any, or else the smallest slivers.

Huge pages bring two troubles. The first use of one makes all of it resident, so the pool counts the rest as spare. And the kernel's `khugepaged` slowly fills returned holes in again,
which the pool cannot see, so a node that is over its bound returns a few holes anew before it evicts.

It replaces two things: trimming images to the page by hand, and the client's own lists of spare buffers. Those took no lock, because a client may fork at any time.
The pool takes its lock around a fork instead. A first draft could have deadlocked there, since threads free buffers while they hold locks that another fork handler waits for.
So the pool's handler is registered first, and runs last. Direct reads and late cells keep their own few huge pages, which must stay contiguous and warm.

## Results

Eight nodes of 512 MiB served 192 jobs for 45 s on six cores, with files in memory. Other work shared the machine, so the clients' time is given too, since it should not change.

| | Nodes' faults a second | Nodes, ns a byte | Clients, ns a byte | Images, MiB | Peak over `memory`, MiB | On huge pages, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 82,700 | 2.43 | 1.44 | 463 to 475 | 36 to 42 | 12 to 16 |
| The pool | 3,200 | 2.30 | 1.61 | 469 to 480 | 46 to 49 | 286 to 376 |

In the profile, faults and returns fell from 11% of the nodes' time to 1%. The peak is higher because spares use the room that is there, and the bound is 64.

A first run of 21 s still showed 4% in faults, and misfits were suspected. But the caches were then still filling for the first time.

Three more seeds are in [the entry on the wire's cost](wire-cost.md#what-each-change-gains-in-the-main-job). There the nodes took 1.92, 1.74 and 1.82 times as long as the clients before, and 1.63, 1.61 and 1.76 times with the pool.

For writes, three nodes of 1 GiB took fields of 17 MiB with three copies, on six cores that their clients shared, and with files in memory. Two runs of 12 s each, in turn:

| | GB/s | Nodes, ns a byte | Deciding threads | Faults for each page written | The nodes' peaks together, GB |
| --- | --- | --- | --- | --- | --- |
| The start | 0.19, 0.24 | 19.7, 16.5 | 2.8, 2.4 | 5.1, 5.0 | 1.85, 1.92 |
| OpenSSL 3.5 | 0.25, 0.24 | 13.5, 16.9 | 1.9, 2.5 | 4.8, 4.8 | 1.83, 1.84 |
| That, and the pool | 0.32, 0.29 | 10.6, 12.1 | 1.1, 1.2 | 0.008, 0.009 | 2.18, 2.15 |

All these runs allowed as many spares as there were buffers in use. The limit is now a quarter of that, or 64 MiB. Neither that nor the clients' use of the pool has been timed.

# Which allocator the node uses

The `memory` setting caps the bytes that a node holds, but the kernel kills by resident memory. Chunks
are allocated on worker threads and freed on the event loop, which is the worst case for an allocator
with an arena for each thread.

One binary ran the demo's `forecast` workload on 8 nodes of 128 MiB, with the allocator swapped through
`LD_PRELOAD` and `MALLOC_CONF`. One run each, on a shared and busy 32-core machine, so CPU times are
rough. An idle node has 17 MiB resident.

| Allocator | Worst node's peak | Page faults, all nodes | CPU, all nodes |
| --- | --- | --- | --- |
| glibc | 422 MiB | 1.1 M | 66 s |
| glibc, one arena | 222 MiB | 0.6 M | 66 s |
| jemalloc, about its defaults | 247 MiB | 1.0 M | 64 s |
| **jemalloc, two arenas, pages returned after 1 s** | **180 MiB** | 1.9 M | 66 s |
| The same with one arena | 174 MiB | 1.7 M | 64 s |
| One arena, 0.2 s, splitting any free extent | 175 MiB | 2.8 M | 67 s |

jemalloc by itself was not the answer: as it comes, it did worse than glibc with one arena. What counts is
few arenas, and a background thread that returns freed pages soon. The extra faults did not show in CPU
time. Returning pages sooner bought nothing. Two arenas stay, as a hedge against contention at rates that
this workload does not reach; that was not measured.

The settings are in `src/cli/main.cpp`. The benchmark's driver did contend, and [has its own](step-bursts.md).

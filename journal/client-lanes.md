# A blocking call drives the event loop on its own thread

## The problem

A small warm read may take twice a bare TCP round trip. The usual client posts each call to an I/O
thread and sleeps until it is done. That adds two thread wake-ups, which is what a round trip over
loopback mostly consists of. The other usual client, with sockets for each thread, gives a process
with 1,500 readers 1,500 connections to each node.

## Options

A *lane* is an event loop with its own connections. A caller borrows an idle one, drives it until
its call is done, and gives it back. There are at most eight, and further calls go to an I/O thread.
So both designs are in the tree, and the second was measured by setting `kMaxLanes` to 0.

Reads of 128 bytes, 20,000 in each run, in turn with a blocking TCP echo. A shared 32-core virtual
machine, load about 30, three runs each:

| Design | p50, µs | p99, µs |
| --- | --- | --- |
| Bare TCP round trip | 50 to 61 (9 in one run) | 55 to 117 |
| Lanes | 65 to 74 | 135 to 161 |
| Every call on an I/O thread | 112 to 135 | 241 to 300 |

## What the ratio hides

That round trip is mostly the waking of an idle virtual core. With both ends pinned to one core it
takes 6.1 µs and the read 16.3 µs, which is 2.7 times as long. With the machine saturated they took
9 and 25 µs. So Upwell adds about 10 µs of work, client and node together, and meets the target only
where a round trip takes longer than that. The client makes three system calls for a read, and no
function of ours has 1% of its profile; the allocator has about 4%.

## What it costs

- Nothing happens on a lane between calls, so a hint, a probe or a map refresh may be left half
  done. Only a probe that someone waits for may mark a node as suspect, and snapshot renewals and
  streams run on I/O threads.
- A forked child cannot know what its parent's lanes were doing, so it leaks them. What it does
  keep, the map, shapes and reader models, is under a fixed set of locks that `fork` takes first.

## The limit on open files

Eight lanes and an I/O thread held 11 sockets to each node, so under `ulimit -n 1024` calls failed at 128 nodes, and so did the
program's own `open`. These options were reasoned about, and only the last was built.

| Option | Why not, or why |
| --- | --- |
| Raise the soft limit | A program that uses `select` breaks past 1,024, and the hard limit may be as low. |
| Close connections after some idle time | Nothing runs on an idle lane, and eight busy threads leave none idle. |
| Have a call wait for a free connection | Standing calls hold theirs for long, and a probe that waits makes a healthy node look silent. |
| **Divide two thirds of the limit among as many loops as can each reach every node** | It costs nothing where files are plenty. At its share, a loop's channels take each other's idle connections. |

Closing the least recently used connection is the worst rule for calls that visit all nodes in turn. So a node's only connection goes
last. A forked child used to inherit all of its parent's sockets, which left it no room. It now closes them.

# Fewer passes over a written byte

## The problem

With whole fields of 17 MiB and three copies, the nodes spent seven times the bare operations' 1.5 ns on a byte, and were what limited an ensemble.
After [the pool of pages](page-pool.md), a profile with files in memory gave 45% to files, 13% to TCP, 10% to copies, 7% to fresh pages and 4% to checksums.

## Changes

| Change | Share of the nodes' or writers' profile, before and after |
| --- | --- |
| A large plain piece has a frame to itself, and arrives in a buffer that lies as the frame will. A block is aligned for the disk cache. Both are then written from where they are. | Nodes' copies: 10% to 3% |
| A node keeps spare pages up to its bound on memory. With a quarter of those in use, each burst of write-back took fresh ones. | Nodes' page faults: 7% to under 1% |
| A piece is packed once for all its copies, and not once for two. It is packed from the writer's own cells if they lie side by side. | The packer's copies: 7.7% to 4.4% of the clients' |
| A pack's checksum uses the widest vectors, as the others do | Too small to tell |

No stored format changed. Padding a frame's head to a sector would suit packed pieces too, but a node of 0.6.0 would skip such frames in silence, so it would need a level.
Pieces under 4 MiB still share frames, because a frame each would cost more syncs.

**A wrong guess.** `std::ranges::copy` is a plain loop in this standard library, and made the aligned block dearer than the old one. `std::copy_n` is the library's own copy.

## Results

The changes were timed only together, against the commit before them and not against 0.6.0, on six cores of a busy machine with files in memory.
Three nodes with three copies took an ensemble's fields while readers followed and checked them, for 12 s, three times in turn.

| | GB/s each way | Nodes, ns a byte | Their deciding threads | Writers |
| --- | --- | --- | --- | --- |
| Before | 0.25, 0.35, 0.34 | 12.2, 10.7, 11.1 | 1.06, 0.93, 1.02 | 2.9, 2.6, 2.7 |
| After | 0.39, 0.37, 0.39 | 9.3, 9.5, 9.4 | 0.76, 0.84, 0.80 | 2.4, 2.6, 2.5 |

Unaligned tiles gained nothing that the noise would show. Lone writes of 4 KB to 1 MB took as long as before.

**The aims of 0.8 GB/s and 4 ns a byte are missed.** What is left of the nodes' time is 46% files, which a disk would not charge to the processor as memory does, and 17% TCP.
A field is still written to disk at least four times, since the cache does not adopt the journal's extents.

| Also tried | Result |
| --- | --- |
| A plain block of over 10 MiB becomes the image in the buffer that it was read into | Kept. It saves one pass of a read from disk, and was not timed. |
| The journal keeps as many emptied files as the last 5 s have used | Making and removing its files fell from 12% of the nodes' profile to 4%. Not kept: it shifts the simulator's random draws, and a scenario of a crawling disk then exceeds its limit, as it does with other seeds. |

## Why 4 ns a byte is out of reach with files in memory

One later run of the same job, on a machine whose other work took three quarters of the cores, gave 0.42 GB/s. The nodes spent 7.7 ns on each byte.

| Threads | ns a byte | The bytes that they handle for each one | For each of those |
| --- | --- | --- | --- |
| Writing the journal and the cache | 2.57 | 4.0 | 0.64 |
| Writing the archive | 0.92 | 1.36 | 0.68 |
| TCP and TLS | 2.30 | 3.95 | 0.58 |
| Checksums, parity and one copy into a block | 1.37 | | |
| Deciding | 0.44 | | |

The promises need three copies to come in and one to go out, three in the journals, and 1.13 in the archive. Bare TLS takes 0.43 ns at one end, and about 0.3 of a file's 0.64 is the copy itself. The rest is the kernel's new
pages. So with every file reused, and a cache that adopts the journal's extents, the network would take 1.7, files 1.2, and one checksum of each copy about 0.3. That is 3.2 before the store decides anything,
and 3.7 with today's deciding threads. The target needs all three changes to be perfect, and the second of them needs a new format for the cache. A real disk takes the files' copy off the processor, but this machine's cannot take 3 GB/s.

Reusing the journal's files was tried once more, and again not kept. The story of a crawling disk now passed, since [its cause was mended](busy-disk.md#a-disk-that-begins-to-crawl). But the standby then finished no
shard in a minute behind a flood of writers, which its own story forbids. That was not traced.

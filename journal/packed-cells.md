# One packed form of cells

## The problem

A written byte changed its form four times: LZ4 on the wire, plain cells in a merge, a mask in memory and zstd at rest. A node spent
seven times the bare limit on it, and every read from a disk paid for zstd again. LZ4 removed only the land.

## The design

[The form](../docs/internals/formats.md#the-packed-form) leaves out the land, and gives the differences between the other cells only the bits that they
need. A prototype had shown that for cells of 4 bytes, as one stream with a mask, written once for AVX-512 and once plainly. These things changed.

- **Bundles of 256 cells unpack alone.** No index is stored, since the check that a reader needs anyway finds each bundle.
- **Land is a list of edges,** unless a mask is shorter. By arithmetic, a mask and widths would have made noise with 30% land 0.75 of its size, which is more than
  LZ4's 0.74. With edges, and with bundles that hold noise as it is, it takes 0.72.
- **The logic is written once,** on Highway, for all four sizes of cell. Every processor gives the same bytes.
- **An array is marked as packed by a field of its own.** Clients of 0.4.0 refuse an array whose codec they do not know, so they are shown zstd. Below
  level 5 the log drops the field, and so nothing else needs a level, but for a write in the commit that creates its array. Older arrays stay as they were.
- **zstd competes on a sample of each block,** since categories and repeated rows need matches.
- **Noise stays masked in memory.** That takes as little room and is quicker to cut. The workloads' cells are noise, so their reads take the old path.
- **An answer is an excerpt:** the chunk's own bundles, with land in place of those that the cut misses. The node only copies. Packing the cut anew was not
  built, since it would cost about 0.3 ns a byte and save about 0.2.

## The codec alone

These are ns for each plain byte of a smooth ocean, the best of 40 passes on a busy Xeon, with clang.

| Vectors | Pack | Check | Unpack |
| --- | --- | --- | --- |
| AVX-512 | 0.18 | 0.03 | 0.09 to 0.15 |
| AVX2 | 0.26 to 0.32 | 0.03 | 0.13 to 0.18 |
| SSE4 | 0.28 | 0.03 | 0.27 |
| None, emulated | 0.80 | 0.05 | 1.0 |

GCC 12 does as well, but for the last row, where it takes 4.6 and 13. Arm was not tried.

These are plain size over stored size, for blocks of 1 MiB, by `storage_bench codecs`.

| Cells | zstd | Packed |
| --- | --- | --- |
| NEMO | 2.53 | 2.75 |
| OSTIA | 2.39 | 2.68 |
| The smooth ocean | 1.98 | 2.14 |
| Noise with land | 1.35 | 1.39 |
| Random bits, and uniform or normal floats | 1.00 | 1.00 |

With 12 bits kept, NEMO gives 5.48 and OSTIA 9.00. [zstd of differences](bit-rounding.md) still competes for such arrays, but their sizes in a cluster were not measured again.

## The whole paths

49 ranks wrote three steps of 393 MB to three nodes with TLS, on six cores of an EPYC that ran nothing else. Three readers then read them, and every cell was checked.
Figures are processor ns for each byte, as the median and range of three runs in turn. The scorecard's row `bulk` does the same.

| Path | 0.4.0 | Packed | Target |
| --- | --- | --- | --- |
| Write, client, first step | 3.58 (3.51 to 3.79) | 3.12 (2.95 to 3.25) | 1.0 |
| Write, client, later steps | 2.90 (2.53 to 3.10) | 2.17 (2.12 to 2.26) | 1.0 |
| Write, nodes, with all that follows | 12.1 (10.4 to 12.6) | 7.08 (7.03 to 7.14) | 2.2 |
| Read from memory, client | 0.97 (0.83 to 1.02) | 0.75 (0.74 to 0.77) | |
| Read from memory, nodes | 0.85 (0.80 to 0.93) | 0.60 (0.59 to 0.61) | |
| Read from disk, nodes | 2.92 (2.62 to 3.10) | 1.21 (1.12 to 1.25) | 0.6 |
| Read from the archive, nodes | 3.61 (3.42 to 3.75) | 2.08 (1.97 to 2.21) | 0.9 |
| Bytes that writers send; that readers get | 1.50; 0.73 | 0.94; 0.44 | |

**Every target is missed.** They were set on a machine where 0.4.0 took 8.3 in place of 12.1, but they would be missed at that scale too. The newer build also writes parity, which 0.4.0 lacks.

## Each change alone

One use of the form was switched off at a time. These runs shared the machine five at once, so they compare only with each other. "With it" comes
from the variants that leave that path alone. Figures are medians of three.

| Use | Path | Without it | With it |
| --- | --- | --- | --- |
| On the wire, in place of LZ4 | Write, client | 3.24 | 2.46 to 2.60 |
| | Write, nodes, until it is saved | 5.21 | 4.01 to 4.52 |
| At rest, in place of zstd | Write-back | 8.41 | 3.62 to 4.86 |
| | Read from disk; from the archive | 3.24; 4.24 | 1.34; 3.03 |
| | Bytes archived, with parity | 0.546 | 0.501 |
| In memory, while readers do not take it | Read from memory; from disk | 1.03; 1.96 | 1.32; 1.87 |
| To the reader | Read from memory, nodes; client | 1.32; 1.22 | 0.73; 0.83 |

So packed images alone cost time, and clients of 0.4.0 make the nodes pay that. They gain only together with packed answers, and by the room that they save.

Noise ran in that crowd too, while 0.4.0 had the machine to itself, so its times prove little: writes took 12.6 in place of 12.8, reads from disk 2.00 in place of 2.36, and reads from memory 0.99 in place
of 0.86. Runs in turn on another machine showed no steady difference in reads from memory. Writers send 1.45 bytes for each in place of 1.48.

Smaller steps were judged by single profiles on a busy machine.

| Step | Result |
| --- | --- |
| The check fetches 2 KiB ahead | Checking pieces fell from 4.6% of the nodes' time to 1.6%. |
| A merge is one job, in place of one for each piece | The deciding threads spend 0.08 to 0.14 on merges, in place of 0.3. |
| Mapping a new buffer's pages with one call | Dropped. It saves 0.15 a byte on new pages, but costs 0.08 on reused ones, which a busy node mostly has. |

## What it costs

A read that takes one cell from each row unpacks the whole chunk. Such a section of 2 MiB cost a node 770 to 800 µs in place of 460 to 630. A cut of 8 x 64 x 64 cost it 650 to 680 in place of 550 to 600.
For one of 8 x 170 x 160, the client spent 790 to 1,090 in place of 630 to 690. These are four runs in turn on a busy machine.

## What I got wrong

- The first sample let through cells that saved a sixteenth. Uniform floats then cost a whole pass of 0.22 ns a byte, for nothing.
- Highway's `Compress` took 0.78 to 1.4 with GCC. A table of our own takes a third of that or less. Its unused lanes first pointed outside the vector, which only the sanitized build noticed.
- Highway's own dispatch needs its shared library. conda-forge's builds of 1.1 to 1.4 need GCC 12's libgcc, so the wheel was refused. `bundles.cpp` now asks the compiler what the processor has.

## What is left

- A miss still reads and checksums a whole block. Only the unpacking follows the region.
- The profile of a write is flat now. New pages take 17% of the nodes' time, encryption 12% and packing 6%. A piece is still copied for the journal and for
  memory, and an image for its block, the disk cache and the archive.
- A client spends a fifth on encryption, and about a sixth each on TCP, on packing, and on plain copies, such as the one that lets a rank reuse its buffer.
- A lone cell could be found without unpacking the rest of its bundle.
- The simulator's chunks are too small, or its cells too wide, to be packed. Tests with real processes cover the form.

# Memory and answers without land

## The problem

A quarter to a half of an ocean model's cells are land, and hold one value. Memory kept them and every answer carried
them. With 37% more memory, which emulated leaving them out, first reads from the disk fell from 110 to 44.

## The roofline

With 30% land and cells of 4 bytes, a bit for each cell gives 0.73 of the size. A count for each 64 cells, which finds any
cell at once, makes that 0.75 in memory. Cutting should cost no more than a plain cold copy, which is 0.07 to 0.08 ns a byte.

## The design

`grid/chunk_cells.h` holds a chunk as fill, as plain cells, or as a value, a mask and the other cells. The kept cells of a
row lie together, so a node cuts a masked answer with one copy for each row, and only the client expands it.

- Land is the commonest repeated value among 256 samples, because files' fill values are often not the array's. A chunk
  without one costs only those samples, and stays as it was.
- A mask must save a sixteenth, and its runs must average 64 bytes. Scattered gaps would be slow to expand.
- A request says that it takes masks, so either end may be of 0.3.0. Both ways were tried against that release.
- Expanding is done by plain copies. Vector instructions were not tried: they could save 0.04 ns a byte of the client's 2 to 3.

## Measurements

These are chunks of 8 x 256 x 256 floats, and a cut of 8 x 170 x 160 from a cold one. Times are the best of five, in ns a byte.
NEMO's is a window of its real mask, and OSTIA's is its real band of latitudes, repeated.

| Land | Size in memory | Masking | Plain cut | Masked cut | Cut and expanded | Size on the wire | Placing; plain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 1 | 0.005 | 0.074 | | | 1 | |
| Squares of 16 cells | 0.78 | 0.12 | 0.078 | 0.10 | 0.11 | 0.74 | 0.078; 0.029 |
| NEMO | 0.78 | 0.12 | 0.067 | 0.11 | 0.08 | 0.91 | 0.068; 0.026 |
| OSTIA | 0.85 | 0.14 | 0.074 | | 0.12 | 1 | |

One client then read 800 KB at random from 800 MiB, on two nodes of 256 MiB with TLS. The host's load was 60 to 400 on 32
cores, and the older build lacked other changes too, so trust only the counts. Hedges put some images on both nodes, which
makes even those vary. Each is a single run.

| Land | Reads from memory, before; after | GB from the disk | Bytes sent for each byte read |
| --- | --- | --- | --- |
| NEMO | 57%; 71% | 0.82; 0.55 | 1; 0.87 |
| Squares | 52%; 64% | 0.86; 0.70 | 1; 0.74 |
| None | 39%; 52%, with 482 and 129 reads at the other node | 1.76; 1.48 | 1; 1 |

The scorecard's `land` row misses its 80%. It had 58% of reads from memory before, 51% until the second mend below, and 64%
since. Its 970 MiB of images should give about 84%. Images that hedges put on both nodes are the suspect, but that is not shown.

## What I got wrong

- The first cut from a cold image took 0.22 to 0.33 ns a byte, since it waited for memory at each row. Fetching eight rows ahead
  brought that to 0.08 to 0.12.
- The allocator rounds 1.53 MiB up to 1.75, out of pages that are still resident, so nodes with 480 MiB of plain images held only
  437 of masked ones. With the spare pages given back, they hold 452 to 472.
- The count of bytes read ahead in vain took a node's bytes on the wire from a client's bytes of cells. Both now count cells.

## What is left

- A read with a stride along its rows takes 9 to 11 ns a cell from a masked image, and 3 from a plain one.
- The cap counts real sizes, but the policy still weighs every chunk alike, though one that is mostly land is cheaper to keep.
- Before this change, a node that loads from its disk into a full memory spent 19% of its time on page faults and 6% on giving
  pages back. `Footprint` lets only 6 MiB of freed pages gather, which is the first suspect.

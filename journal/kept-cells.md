# Keeping cells in the client

## The problem

TensorStore and netCDF keep unpacked chunks in the reader's process. So the scorecard's row `interfaces/select`, which times a second pass, had us
3 to 22 times behind for points, maps and series. Read-ahead did not help: it serves only what a model foresees, and forgets a slice at its read.

The limit is the one exchange of datagrams with the notaries that promise 3 needs, and a copy. A read to the end of the ordering dimension also needs a barrier, since new steps are noted nowhere.

Two things made this more than a cache. A job that sweeps and never repeats must pay nothing, since 1,500 of them share machines. And there was to be no second rule for freshness.

## How kept cells are confirmed

A guess is confirmed by the version and the panel that its own answer names. A plain read's answer names no panel, and a read from a second layout is of another array altogether.

| Option | Verdict |
| --- | --- |
| Fetch as a guess whatever is to be kept | Each first read would then ask the notaries after the fetch, and layouts, the worst row, cannot be guessed. |
| Let every answer name the panel | A layout's cells are of the version of its cover, and nothing says which panel sat then. |
| Keep cells unconfirmed, and ask their nodes at the second read | A series asks about each of its chunks, so the second read would save little. |
| Ask for the panel beside the read | The answer may be newer than the cells, or from another run of a restored cluster. The read would have to give its version. |
| **Ask once, before the read** | Chosen. Any later read is at least that new, however it is made. So the read path is unchanged, and one answer serves a handle until a mark passes it. |

Only the first was cheap to build, and none but the last was built. The rule itself moved to `client/ahead/confirming.h`, which guesses and kept cells share.
We first meant to ask by a guess of no cells, which nodes of 0.6.0 would have answered. They refuse a read that names no chunk, so it is a new request, and a client keeps nothing from an old node.

## What is kept

| Option | Verdict |
| --- | --- |
| Whole chunks at the first touch, as the peers do | A point would cost 1.3 MB over the network, and a sweep of a region would fetch its surroundings. |
| Every result | Each sweeping job would copy all that it reads, and fill the whole bound. |
| Only what is read twice | Free for sweeps, but the second pass, which is the one that a user notices, gains nothing. |
| **What is read twice, and on trial what a reader with no pattern reads** | Chosen. Trials have an eighth of the shelf and are never replaced, so a reader that never repeats copies at most 32 MiB. |

Whole chunks are fetched as one rents or buys skis: once the round trips to a chunk have cost as much as its bytes, by the figure that read-ahead uses for a round trip.
Those trips are counted only for as long as a shelf that kept every chunk would hold it. Otherwise a reader of random points in an array far larger than the shelf would fetch chunks and lose them unread.

One kept box answers a read, and boxes are never joined. So its cells are of one version with no further argument.

Cells are kept for each handle, which spares any rule about which users and clusters may share them. A snapshot's are not kept: its guesses are handed over with no question,
which is tolerable for a moment after a release or a revocation, and not for ever.

One of its planted bugs, which keeps cells of a step that is not settled, went unnoticed at first. The scenario's repeated reads had been answered by guesses, so nothing was kept. It now lets them lapse.

## What it gains

**This has not been measured properly.** There is one run of `interfaces/select` before and one after, not in turn, on four cores with the nodes' directories in memory.
During the second, the machine had five times as many runnable threads as cores, and rows that keep nothing took up to 2.4 times as long. Times are in ms.

| Case | Before | Best peer then | After | Best peer then |
| --- | --- | --- | --- | --- |
| `point` | 0.252 | 0.062 | 0.078 | 0.187 |
| `map` | 0.436 | 0.154 | 0.262 | 0.235 |
| `point-xarray` | 1.39 | 0.40 | 0.74 | 0.48 |
| `map-xarray` | 1.44 | 0.48 | 0.75 | 1.12 |
| `series` | 10 | 1.4 | 5.5 | 2.6 |
| `series-layout` | 5.2 | 0.23 | 3.3 | 0.37 |
| `map-sweep`, which keeps nothing | 0.325 | 0.138 | 0.494 | 0.119 |
| `whole-variable`, which keeps nothing | 200 | 110 | 477 | 187 |

Both series still pass a barrier, which alone took 1.1 ms on that machine when it was less busy. So `series-layout` cannot come within 1.5 times its peer until a length can be confirmed without one.
A scenario shows that a sweep keeps nothing and sends no further request, but the main job and `scattered` were not timed.

## A find

A tester, which was a model, had threads read into one scratch buffer. Later reads, alone and into fresh memory, gave other steps' cells, since a box was read into the caller's buffer and copied
from there to the shelf. It now goes the other way, with as many copies.

## The other interfaces

Nothing was changed for these. One run before the change gave the following, beside the best peer's time.

| Case | ms | Best peer | Where the time goes, from a profile of the client on a busy machine |
| --- | --- | --- | --- |
| `append-long` | 16 | 0.21 | Of 12 ms, the commit takes 6.5, the listing 2.1 and the greatest label 2.2. After 100 steps it takes 10, so length hardly matters. A write of one cell takes 4. |
| `append` | 48 | 8.5 | Three quarters is the commit of 3.2 MB to 50 arrays, a ninth the listing and a ninth Python. The nodes' part was not profiled. |
| `write-5` | 75 | 26 | The three commits take over half, four listings a fifth, and encoding an eighth. |
| `dap-1`; `http-zarr-1` | 4,780; 2,089 | 1,156; 751 | Not profiled. The server reads with `read_ahead=0`, and lists only after its read. |

[The third round](interfaces.md#the-third-round-counting-what-etcd-is-asked) took a barrier or more from each append. An append could skip its listing and its labels by remembering them from the append before. That was not tried: no condition of the commit would notice a label that another client had overwritten meanwhile.

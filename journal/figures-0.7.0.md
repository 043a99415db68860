# The figures of 0.7.0

These are all the runs behind [Performance](../docs/performance.md). They took three fresh virtual machines of 32 AMD EPYC cores, with TLS and otherwise the default settings.
0.6.0 is 2028dc99, and ran in turn with the later commit. No run that is reported here had a wrong value or a failed call, but for one failover of 0.6.0.
The drivers of the main job, capacity, the busy disk and failover are the prototypes that took 0.6.0's figures. The scorecard's rows `main`, `capacity/*` and `disk/*` follow them, but were not run.

## The main job

This is `forecast` at `real` on the machine's disk, with seeds 7101 to 7103. The usual pace ran at b89e74d1, and four times that at a765bce7.

| Pace | Store | Stall, % | Median read, ms | 99th centile | Longest | Median step, ms | Longest | From the archive, GB | From disk | Busy cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.7.0 | 0.121, 0.124, 0.103 | 0.23, 0.21, 0.20 | 4.4, 3.8, 4.1 | 69, 331, 45 | 102, 96, 98 | 371, 2,146, 1,099 | 2.5, 2.5, 2.5 | 1.9, 4.0, 4.0 | 3.4, 2.9, 3.1 |
| 1 | 0.6.0 | 0.141, 0.666, 0.134 | 0.23, 0.24, 0.23 | 6.1, 12.9, 6.1 | 64, 1,270, 60 | 126, 140, 129 | 393, 1,561, 975 | 2.4, 3.7, 2.5 | 3.1, 9.0, 4.4 | 3.8, 4.7, 3.8 |
| 1 | The peer | 1.29, 1.28, 1.10 | 3.0, 3.1, 2.5 | 31, 30, 30 | 65, 58, 60 | 2,302, 2,338, 2,132 | 2,566, 2,810, 2,199 | 3.2, 2.5, 3.3 | | 4.7, 4.6, 3.9 |
| 4 | 0.7.0 | 0.55, 0.52, 0.76 | 0.22, 0.23, 0.27 | 5.0, 4.5, 6.1 | 66, 51, 348 | 109, 118, 141 | 159, 153, 421 | 3.7, 3.7, 5.0 | 13.8, 14.3, 11.9 | 10.3, 9.5, 11.9 |
| 4 | 0.6.0 | 1.43, 0.74, 1.14 | 0.35, 0.24, 0.33 | 11.3, 7.1, 9.0 | 172, 105, 118 | 261, 166, 225 | 1,186, 236, 1,180 | 3.7, 3.8, 5.1 | 22.2, 20.6, 22.1 | 15.3, 11.6, 14.4 |
| 4 | The peer | 6.4, 6.3, 8.6 | 4.8, 4.5, 6.0 | 26, 27, 31 | 65, 64, 67 | 2,684, 2,861, 3,548 | 2,926, 3,076, 3,944 | 3.6, 3.5, 2.5 | | 14.6, 13.8, 18.9 |

0.6.0 did not collapse at pace 4 on this disk, as it had on another. So only the capped disk below tests that cure.
The host was busier during 0.6.0's runs on that machine, most of all for the third seed. That flatters 0.7.0 at pace 4 and in capacity.

## Capacity and a busy disk

These have [the earlier method](capacity-0.7.0.md) and the same seeds, at a765bce7. The third seed of 0.7.0 ran at b89e74d1 on another machine, so not in turn.

| Release | Jobs | Stall, % | GB/s | ns a byte |
| --- | --- | --- | --- | --- |
| 0.6.0 | 576 | 0.33, 0.31, 0.54 | 4.1, 3.6, 3.9 | 3.9, 4.2, 4.6 |
| 0.6.0 | 672 | 1.3, 0.49, 2.1 | 4.7, 4.2, 4.6 | 4.4, 4.2, 5.0 |
| 0.6.0 | 864 | 8.3, 8.5, 30 | 5.9, 5.1, 4.8 | 4.9, 5.3, 6.0 |
| 0.7.0 | 864 | 0.87, 0.45, 0.85 | 6.1, 5.3, 6.0 | 3.2, 3.4, 3.2 |
| 0.7.0 | 960 | 1.7, 2.0 | 6.8, 6.0 | 3.3, 3.6 |
| 0.7.0 | 1,296 | 33, 27, 31 | 7.3, 6.6, 7.3 | 3.9, 4.3, 4.1 |

Behind 400 MB/s, 0.7.0 stalled 3.1 and 7.9%, and 0.6.0 74% in one run. The first periods of 3 s stalled 22, 2.7, 1.1 and 0.46%, and 43, 17, 4.6 and 0.48%.
[A trial with no spreading](cheaper-reads.md#the-busy-disk) had stalled 0.6 to 1.0% with other seeds, so the rule that was kept may be the worse one.

From the start of a pause of 2 s at 800 MB/s, periods of 2 s stalled 47, 55, 25, 12, 2.1, 1.9 and 0.99%, and 49, 40, 19, 6.2 and 0.55%. In one run, 0.6.0 never fell under 22%.

## Cases that ran side by side

These ran at dcc05282, with seeds from 7201, several at once on cores of their own, and with their files in memory. So they are rough.
The host was badly disturbed during the first seed, most of all for 0.6.0, whose `thrash` and `ensemble` did not finish. Time ran out in 0.7.0's third.

| Stall at `small`, by `upwell bench` on four cores, % | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| `cold` | 1.6, 0.78, 0.66 | 0.83, 1.2, 1.4 |
| `rush` | 4.6, 2.6 | 3.2, 3.4, 6.2 |
| `scattered` | 56, 23 | 45, 31, 29 |
| **`thrash`** | **2.8, 2.6** | Unfinished, 0.90, 0.69 |
| **`ensemble`** | **35, 38** | Unfinished, 12, 11 |

**`thrash` and `ensemble` are about three times worse than on 0.6.0.** Their 99th centiles rose from 3 to 48 ms or more, and from 149 at most to 363 or more.
The cause is not known. The shallower guesses at a busy disk are a suspect. Neither was repeated with all cores.
One later run of each at 252ee637, beside 0.6.0's on a busy machine, stalled 3.5% against 2.7 for `thrash`. `ensemble` stalled 52% against 41 on four cores, and 10.0% against 8.1 on eight.

| Case | 0.7.0 | 0.6.0, in its one disturbed run |
| --- | --- | --- |
| `load/distant`, eight cores: stall, %; 99th centile, ms | 0.31, 0.18, 0.20; 36, 20, 21 | 0.28; 25 |
| `load/lossy`, the same | 0.19, 0.22; 20, 22 | 0.82; 136 |
| `bulk/fields`, four cores, ns a byte: client; nodes | 3.3, 3.3; 12.3, 12.3 | 5.8; 21 |
| Its deciding threads; a read from disk | 0.94, 0.97; 1.2, 1.3 | 1.9; 4.7 |
| Its bytes to disk for each byte | 5, 5 | 4.5 |
| `bulk/tiles`: client; nodes | 2.6, 2.5; 9.3, 9.0 | 6.3; 18 |
| `ensemble/wake`, eight cores, s | 0.12, 0.28 | 25 |
| Failover on 16 cores, calm: longest step; read, s | 1.3, 1.2; 0.97, 1.1 | 8.7; 2.4 |
| The committer's machine is cut off, or in the second run that of etcd's leader | 2.7, 2.4; 1.3, 1.5 | 43; 40, and clients failed |
| It returns | 5.1, 5.3; 0.89, 1.2 | 13; 4.1 |

The warm rows `interfaces/*` ran once, on the disk. Of 46 cases, 18 took over 1.5 times the best peer's time:

- `append-long` took 34 times as long, `series-layout` 13, `append` 6.5, `dap-16` 5.5, `dap-1` and `write-5` 5.0, `archive-first-map` 4.4, `series` 3.5 and `restore` 3.0.
- `http-zarr-1`, `http-zarr-16`, `dap-point`, `write-1GB`, `archive-series` and `up-write-read` took 2.1 to 2.9 times.
- `dask-rechunk`, `whole-variable` and `dask-climatology` took 1.7 times.

## Not timed

- `interfaces/files` crashed with "NetCDF: Can't open HDF5 attribute", for an unknown reason.
- `newest` and one node's share of the ensemble ran, but mistakes in the script that printed them lost their figures.
- The first version, the cold interfaces and views, two failures at once, stalled disks of etcd, and any commit after b89e74d1.

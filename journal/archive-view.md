# Reading an archive with no cluster

Looking at a finished job's output took a copy of the whole archive, an etcd and nodes.

## The design

`upwell view` runs two ordinary nodes on one thread, as if they had recovered from the chosen point. Their log and disks
are in memory. The archive is wrapped so that it takes only their markers, also in memory. So no index can be rebuilt, and
the moment cannot change. Snapshots, second layouts, attached files and reductions needed no code of their own.

It is a separate process because the Python module links neither the nodes nor the S3 client, and because a fork would
lose its threads. A reader of the index alone would start sooner, but would repeat the rules for all of the above.

## Speed

A 512 MiB field with land, in chunks of 1 MiB, through xarray. Seconds, in three alternating runs on 32 cores at a load of
about 100, so only large differences count. Upwell bypasses the page cache. Each of its figures includes the nodes' start.

| Read | Upwell | Zarr, cold | Zarr, cached |
| --- | --- | --- | --- |
| All of it | 1.00 to 1.58 | 0.86 to 0.95 | 0.72 to 0.82 |
| Every other step, one at a time | 0.69 to 0.79 | 0.63 to 0.93 | 0.54 to 0.74 |
| One point's series | 0.47 to 0.51 | 0.18 to 0.20 | 0.14 to 0.15 |
| A maximum over time, with dask | 1.08 to 1.35 | 1.53 to 2.79 | 1.07 to 2.33 |

The start took 0.36 to 0.41 s of that. A failure timeout of 250 ms has since cut it to 0.21 to 0.24 s, and is not in the
table. Seeding the log with members that already serve would remove the rest.

## What is missing

The archive shows no trace of a write that is only in the nodes' journals, so the view cannot say that one is lacking.

# Reading ahead into the client: ask, recall or seal

## The problem

At 0.1.0 the nodes had the right blocks in memory for 99% of reads, and `forecast` still stalled 0.7 to
1.0% on one machine and 3.5 to 9.8% on separate ones. Every read waited for the network. Each handle
already knew its next boxes, so the cells could come early. The hard part is promise 3: cells that came
early must be known to be current when the read is made.

## Three ways to know

**Ask** sends the "unchanged" round at each read. It hides the transfer and needs no clock, but every read
still wakes two threads, and in Python gives up the GIL. It stays as what happens without a lease.

**Recall** has a member lease the cells to the reader, and get the lease back before it acknowledges a
piece on them. **Seal** has the log refuse writes to steps that have been quiet for 2 s, so that a member
can lease those without remembering to whom. A write there logs `unseal` and waits a lease out. Seal is
commit `7da13f9`, which the next commit removes.

What each costs a writer, by `benchmarks/overwrites.py`, in ms, as medians of three on a busy machine:

| Change | Recall: no reader | a live one | a stopped one | Seal: no reader | a live one | a stopped one |
| --- | --- | --- | --- | --- | --- | --- |
| A new step | 7 | 9 | 7 | 7 | 9 | 8 |
| An overwrite | 3 | 5 | 741 | 1,010 | 1,010 | 1,011 |
| 20 overwrites | 59 | 60 | 787 | 1,192 | 1,087 | 1,075 |
| A drop | 2 | 4 | 738 | 1,004 | 1,004 | 1,007 |

What each gives a reader, on a scaled-down `forecast`, one run each:

| | Recall | Seal |
| --- | --- | --- |
| Reads that were already there, of 18,475 | 18,104 | 18,079 |
| Their median wait | 38 µs | 38 µs |
| Reads of the newest step that were already there | 19 of 20 | 0 of 20 |

Recall won. Sweeps cannot tell the two apart. Seal cannot serve the newest step, which is not yet quiet,
and it charges a second for every first overwrite and every drop, even with no reader. Its second also adds
to a failover: one simulated seed in 100 then broke the bound on a write's wait. It sealed a prefix of the
steps, so a late write of new cells below that would have waited too. What Seal saves, a table of leases on
each member and a standing call from each client, did not show in any figure.

## Choices within Recall

- **A recall takes all of a client's leases.** The client only raises an epoch, so it keeps no list, a read
  checks one number, and a lease that is still on its way is void on arrival. The others are renewed.
- **A lease covers the array's breadth.** `a[t]` has a `:` in every other dimension, and any of those may
  grow. If the lease covered only cells, the commonest read in Python would always ask. So growth along
  those dimensions recalls leases, and growth along the ordering dimension never does.
- **Written means proved.** An image does not record which cells were written. A member leases cells that
  are published, covered by unarchived writes, or different from the fill value. So unpublished steps with
  a land mask ask, once they are archived. A flag in the image would mend that, at the price of a new format.
- **The node hears of a read afterwards.** A guess teaches the prefetcher nothing. One message then says that
  the slice was read, carries the hint, and gives the lease back, so a job that rewrites what it has just
  read meets no recall.
- **The reader does not wake the fetcher.** While a read is due, the fetcher looks a few times in each of the
  reader's pauses. The reader only takes the buffer and leaves a note.
- **Crowds do not guess.** Their reads must reach the owner to be seen, and then go to helpers.

## What remains

Shares of the jobs' time in `forecast`, in percent, with TLS, through the Python driver, on 32 quiet cores:

| Cause | `small` | `real` |
| --- | --- | --- |
| First reads that took under 15 ms | 0.018 | 0.032 |
| First reads that took longer, as from the archive | 0.022 | 0.017 |
| The next three reads, while the pattern is learned | 0.015 | 0.020 |
| Later reads that were already there | 0.034 | 0.009 |
| Later reads that took over 0.25 ms | 0.005 | 0.002 |
| Readers of the newest step | 0.000 | 0.001 |
| All | 0.094 | 0.080 |

Once most reads ask nobody, a process meets its nodes so seldom that first reads would pay for handshakes.
So blocking calls prefer the oldest lane, and that one connects to a cluster of up to 16 nodes while the
first array is opened. The table was measured with that, and its gain alone was not.

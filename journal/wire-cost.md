# What a byte costs on the wire

Jobs stall once the cores are full, so the main job's capacity is set by the processor time for each delivered byte.
This entry is about the part of it between a node's buffers and a client's: TLS, TCP and the threads that drive them.

## The limit

The machine is a virtual AMD EPYC (Zen 5) with 1 MiB of L2 cache for each core. Its kernel has no TLS. Other work ran on its
other cores throughout, and changed processor times by up to 15% between runs. A bare program sent answers of 512 KiB from cold memory
to cold memory over loopback, and encrypted them as TLS would. These are ns for each byte:

| | Node | Client |
| --- | --- | --- |
| TCP alone | 0.24 | 0.21 |
| With AES-GCM from OpenSSL 3.6 | 0.35 | 0.30 |
| With AES-GCM from OpenSSL 3.0, Debian 12's | 0.77 | 0.65 |

`openssl speed` gave 11.5 GB/s for 3.6, and 2.4 GB/s for 3.0, which has no code for VAES.

## Which library

The wheel and the conda package had OpenSSL 3.6 already. Only a checkout on Debian 12 was slow, and that is what every benchmark ran.

| Option | Why not, or why |
| --- | --- |
| AWS-LC, from the `awscrt` sources that the build fetches anyway | It seals a record without copying it first. But those sources leave out `libssl`, and conda-forge has no AWS-LC. |
| s2n-tls, from the same sources | Not built. It would replace all our handling of certificates and tickets. |
| conda-forge's shared OpenSSL | A Python process may have loaded the system's library of the same name first. And a checkout with root needs no micromamba. |
| Sealing records ourselves | A prototype gained 7%, but it is a record layer of our own, without key updates or a review. |
| Kernel TLS | This kernel lacks it, so it could be neither measured nor tested. |
| **Debian 13's sources of OpenSSL 3.5, linked statically** | apt checks their signature. They compile once, in about six processor minutes. |

The code still compiles against the headers of 3.0, so no compiler flag changed, and the sanitizers' builds keep testing 3.0.
The price is that a fix to OpenSSL reaches such a checkout only when it is built again.

## What each change gains in the main job

Eight nodes served 144 jobs of `forecast` at `real` on six cores, for 30 s, with files in memory. The builds ran in turn, with three seeds. The neighbours' load
changed between runs, and was lightest in the start's third run. No value was wrong.

| | Nodes, ns a byte | Clients, ns a byte | Stall, % |
| --- | --- | --- | --- |
| The start | 3.25, 2.98, 2.69 | 1.87, 1.73, 1.51 | 8.7, 9.6, 0.88 |
| OpenSSL 3.5 | 2.70, 2.51, 2.74 | 1.41, 1.44, 1.50 | 3.2, 2.1, 1.5 |
| That, and [the pool](page-pool.md) on the nodes | 2.75, 2.29, 2.37 | 1.68, 1.42, 1.35 | 5.1, 2.9, 0.71 |

## Records, system calls and threads

Changes of a few percent drown in that noise, and did so even in seven runs of a small rig, which differed by 25%. So all variants were started together,
and stopped and continued in turn every 40 ms. Two copies of one variant then agreed within 3%. The rig uses the real transport, and three clients that
ask for 570 kB at a time from cold memory, which is the main job's mean answer. Each row is one change to OpenSSL 3.5 with batches of 64 KiB, in two runs.

| Change | Node, % | Client, % | |
| --- | --- | --- | --- |
| jemalloc's threads cache the buffer that OpenSSL makes for each record | −6, −7, and later −9, −9 | It has no jemalloc in a job | Kept |
| Batches of 256 KiB | −7, −5, and later −10, −16 | −4, −2, and later −8, −17 | Kept |
| Sealing into a buffer of the pool, not one for each thread (at 256 KiB) | +1, 0 | −5, −7 | Kept. It also spares each of dozens of threads its 256 KiB. |
| `MSG_MORE` between batches | −4, −7 | +2, +2 | With the first two changes and the next, the node took 5% more than with none. |
| Leaving a lent socket with the poller | −3, −1 | −1, +1 | Not kept |
| CUBIC in place of this kernel's BBR | −4, −2 | −3, +1 | The site's choice |
| Reading ahead into our own buffer of 128 KiB | 0, −3 | +3, +3 | Failed |
| OpenSSL's read buffer at 17 KiB, not 64 | +1, +1 | +4, +6 | A node does this, to hold little for each writer. |

Batches had been at most a quarter of what was to go, so that a full socket leaves little waiting outside the count of memory. Now a whole message of up to
256 KiB may wait twice, which the bound on resident memory covers like any other uncounted buffer.

The wrong guess was about copies. OpenSSL moves all that it has read ahead to the front of its buffer before each record, which is one and a half copies of each byte.
Our own buffer made that one, and gained nothing: those moves stay within the nearest caches. Reading its source also showed that
3.5 ignores a new size for the read buffer after the handshake, so a node's attempt to change it for large messages was deleted.

Together, the kept changes took the node from 0.77 and 0.75 ns a byte to 0.64 and 0.57, and the client from 0.50 and 0.51 to 0.45 and 0.40.
In the same runs, the same transport without TLS took 0.31 and 0.18, and AES adds 0.09 to 0.14 at each end.

## Handshakes

A connection with a ticket, and its first call, cost the node 350 µs and the client 410, against 44 and 63 without TLS. Issuing no new ticket to a client
that showed a good one saved 10% at both ends. It was not kept: all of a run's processes would then lose their tickets together, after two hours.

## What stands in the way

The transport is now within about 1.5 times of plain TCP and AES. The rest is OpenSSL's copies into and out of its records, which its interface does not let us avoid.
In the main job, lending a socket to another thread costs about 5% of a node's time, and the deciding threads take two fifths of it. So fewer
requests for each read should gain more than anything here. Waking the thread that slept last, not first, is untried.

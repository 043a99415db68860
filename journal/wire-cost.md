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

# Installing without root, on RHEL 8

0.1.0's wheel needed glibc 2.35, and its source needed Debian 12 and root. Login nodes offer neither.

## The wheel

It is built with conda-forge's clang against a glibc 2.28 sysroot, so building needs no container. The
hard part was libstdc++: RHEL 8 has GCC 8's, and conda-forge's C++ libraries need newer ones.

| Option | Outcome |
| --- | --- |
| Carry a newer libstdc++ as a shared library | Not built. NumPy loads the system's into the same process, and the two would share their unique symbols. |
| Link everything statically | conda-forge's static Protocol Buffers needs an Abseil that it has only as shared libraries. |
| A hidden static libstdc++, static Abseil, spdlog as headers, and an old shared Protocol Buffers | Chosen. 3.21 misses by one symbol, so the wheel takes a 3.20.1 that GCC 10 built. |

conda-forge's xxHash lacks the dispatcher, and hashed 4 MiB at 17 GB/s against Debian's 76. AVX2 alone gave
45, so Upwell now compiles XXH3 for both AVX2 and AVX-512.

The test runs pip and the main job in a sandbox that holds only Python, glibc 2.28 and GCC 8's libstdc++.
Its kernel is the host's, so RHEL 8's kernel is untested.

## AWS's libraries on Debian

Debian has none of them. Requiring micromamba everywhere would have broken plain Debian, so the build
compiles the set that AWS publishes inside `awscrt`, pinned by hash. That takes half a minute, once.

## etcd

The wheel carries 3.4.16, the newest that conda-forge has. Debian 13's 3.5 needs glibc 2.34, so it serves
only the tests. No flag that skips the peers' address check is known to both 3.5 and 3.7, so Upwell asks
etcd for its version, and sets a variable for the older ones and the flag for the newer.

A log whose checksums fail counts as lost, and the member is rebuilt from the others. Counting it up to the
damage would let a member that cannot start win the roll call.

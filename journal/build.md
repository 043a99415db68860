# Halving the build

A clean build of 0.2.0, tests included, took 45 processor-minutes on 32 cores. A file of 26 lines expanded to 216,000,
so my guess was that parsing other libraries' headers took most of the time.

| Option | Result |
| --- | --- |
| A precompiled header of the standard library, Abseil, fmt, Boost and Protocol Buffers | The smallest file fell from 3.1 s to 1.9, and a test from 8.0 to 5.7. Three files of the node and the client gained nothing that showed through the noise. |
| **Compiling up to eight files of a folder together** | Chosen. The whole build takes 18 processor-minutes, although the code has grown by a tenth. |

The guess was wrong. A trace of one file showed the time in instantiating templates for the project's own types, and in
optimising them. Neighbouring files instantiate the same ones, and only compiling them together shares that work.

Groups never span folders, so a new file regroups only its own folder. `node.cpp` takes 30 s alone, and stays alone.

## What it costs

- An edit compiles its whole group, which takes up to 30 s where one file took 5 to 15.
- A private name must be unique in its folder. About fifteen were not.
- The compilation database lists groups, so clang-tidy, when run by hand, takes a file's flags from a neighbour. For the
  Python module it took nanobind's, so those files are compiled alone.

# A quicker check

`.ci/run` of 0.4.0 took 30 minutes on 32 cores, and finished work waited for it. Its fourteen stages ran one after another.
Some left most cores idle while clusters waited, and others filled them all. The aim was 15 minutes, without testing less.

The figures for single steps come from a machine that other builds were using, at a load of 50 to 100. So they are processor seconds,
mostly of single runs, and are higher than on a quiet machine.

Two whole runs were timed in fresh clones. In each, a step failed, but all steps ran.

| Code | ccache | The machine | Wall time | Processor time |
| --- | --- | --- | --- | --- |
| `75d94cdb` | Partly cold | Shared with other builds and clusters | 22 min 26 s | 372 min |
| `d4aad0ce` | Warm | Quiet | 11 min 24 s, with a test that hung for 5 min | 231 min |

No run with empty caches has been timed on a quiet machine. The hang was pytest's: with `CI` set, it shows the whole difference of two long byte strings, even for an expected failure.

## Where the time goes

| Work | Processor seconds | Does ccache spare it? |
| --- | --- | --- |
| Unit tests and simulations under AddressSanitizer | 6,600 | no |
| `pytest`, with the nodes and etcd | 4,150 | no |
| The build for AddressSanitizer | 3,400 | yes |
| The wheels, the conda recipe and the demo without root | 5,400 | mostly |
| clang-tidy 22 | 1,840 | yes |
| The new stage `newest`, with the nodes and etcd | 1,400 | no |
| The build for ThreadSanitizer | 950 | yes |
| Unit tests and simulations | 930 | no |
| The build with deliberate bugs, beyond what it shares with the release | 750 | yes |

My guess was that cluster tests mostly wait, so that a graph would leave only their longest chain. They do wait, but
their nodes and etcd still took 2,350 s. With cold caches the check is bound by the processors, however it is scheduled.

## What was changed

| Change | Its gain alone |
| --- | --- |
| Steps run as a graph | Cores no longer idle through `pytest`, `known_bugs` and the tails of builds. It saves no processor time. |
| ccache keeps clang-tidy's verdicts | 1,800 s with nothing kept, and 18 s with everything. |
| clang-tidy 22, which does not search system headers, in place of 19 | `edits.cpp` took 4.7 s in place of 12.9, of which parsing is 3.9. It also has 14 more checks. |
| ccache for the conda recipe and the demo, and across checkouts for the wheels | The recipe and the demo took 2,870 s together, and 480 in a fresh clone with full caches. The first wheel then took 150. |
| OpenBLAS's threads sleep at once in tests | Importing NumPy took 2.4 to 2.7 s on 32 cores, and now takes 0.15. Tests start many Pythons. |
| `gc.freeze()` once the tests are collected | The collection after each of 2,000 tests took 0.12 s, and now goes only through newer objects. |
| uv installs the packages for tests | 5 s for the same set in another environment. pip took most of the 94 s of a first `./run test layers`. |
| The sanitized build has `-O2`, and tests have no coverage for fuzzers | Ten seeds took 21.7 s in place of 24.2, though on somewhat newer code. The build took 3,170 s in place of 3,380. |
| Huge pages for clang's heap | One group of files took 11.5 and 10.4 s in place of 11.9 and 11.4. |
| The tools for tests are installed beside the first build | Not measured. |

## Choices

**Priorities, not fixed cores.** Fixed sets of cores would leave the clusters' share idle while they wait, and the check is
short of processors. So compilers and simulations run at a low priority. Unit tests that use real clocks do not. The whole of
`pytest` passed at a load of 65 to 95 on 32 cores.

**A scheduler of 100 lines, not ninja.** Debian 12's ninja has pools, but no order of priority, and no processor times.

**ccache as the cache of verdicts.** Wrappers for clang-tidy key on preprocessed text, which costs a run of the preprocessor
and drops `NOLINT` comments and macros unless told otherwise. ccache's depend mode hashes the very files that clang-tidy read.
By hand, a finding planted in a header, one in a source, and the removal of a `NOLINT` each failed a file that had passed.

**The disk limits the clusters.** Each takes 0.4 GB for etcd's preallocated logs. My first run filled a shared disk,
so there are 12 workers for `pytest` and four such steps at once. A disk in memory would have tested other code.
Finished tests also left 20 GB of those logs in one run of `pytest`, so each test's folder now loses them at its end.

## What was rejected

| Option | Why not |
| --- | --- |
| clang-tidy on groups of files | Some checks see only the main file, and nothing else shows that each file compiles alone. |
| A build of its own for the fuzzers | Simulations took 17.7 s in place of 23.7 with `-O2` and no coverage at all. That would save about 1,600 s, and a part of the second build alone took 1,600. |
| Shorter stacks for AddressSanitizer's allocations | No gain beyond the noise at 2, 4 or 8 frames. With 1 it no longer reported a leak. |
| jemalloc for clang | 3% alone. With huge pages it gained 12%, but it must be found and preloaded. |
| Precompiled headers | Headers took 6.3 of one group's 13.6 s, so this is the largest cut left for cold builds. I did not try it, since such a header holds its checkout's paths, and I expect checkouts to stop sharing objects. |

## What the work found

- **Tests depended on their order because of the product.** The last task of a write called `distributed.get_client()`, which makes
  a new client the default of its process. With workers that are threads, that is the user's process, and xarray then took its
  locks from a scheduler that was gone. The task now has a client of its own, and each Python test checks that the default is as it was.
  A run in shuffled order showed no other case.
- **No file could be imported or attached under conda-forge's Python**, which has no `os.memfd_create`. The first run of
  `newest` failed 525 times by that. The call now goes to the C library.
- `test_writes_as_numpy` could draw lists of points that do not broadcast, and failed in its own model. It now expects NumPy's refusal.

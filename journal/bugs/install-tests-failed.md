# Every test of `tests/install` failed in one run of CI

**Found** by CI, on the unreleased 0.4.0. The wheels, the conda recipe, the Git URL and the demo without root all failed, and every other
stage that builds passed.

**What is known.** The output that was kept ends amid the wheel's `Installing:` lines, before the error. So the compiler had finished. With nothing in the build
or in those tests changed, the stage passes in a fresh clone.

**Likely cause, not proved.** The disk was full. That stage makes four builds and several conda environments at once, and frees most of them when it ends. The
used space grew by 17 GB while it ran here, with other work beside it. The machine that failed still held many built checkouts.

**Fix.** None in the code. [Testing](../../docs/internals/testing.md) now says how much room the tests need.

# A run's calls gave its nest a blank step, or left its new hours unpublished

**Found** by a tester, which was a model.

**How it showed.** `run.resize` with a time put a step without one between the nest's hours. And a commit that stored the nest's hours and published the run's step left them unpublished for good.

**Cause.** A resize grew every member alike. A publish read only the times that were stored or appended.

**Fix.** A resize leaves alone a member that has times of its own and is given none. A publish sees the times that its transaction writes. Those of other parts cannot be read, so if a nest's times end before the step, the commit is refused when another part adds any.

**Left.** Nothing is refused if another rank writes the times of a nest that was made at its full length.

**Missed at first.** The first fix still grew members that seemed to be in step. Another tester, also a model, showed that every nest seems so until both have two times. After a restart, the same resize even erased such a member's withdrawn step. So the guess is gone, for any run that is given no time.
The cost: a program that resized a run with its times, and then wrote a member's time by index, gets `OutOfRange`. It must give the member's times too, or resize by length.

**Open.** A cycle with a coarser member never has `steps` steps in it, and so never finishes by itself. The log reads no times, and to pass over the member would free the last cycle on a guess. Call `finish()`.

**Tests.** Four in `tests/python/steps/test_nests.py`. The tester's script for `publish` prints "fine" but exits with 1, since it never waits for its second rank's refusal.

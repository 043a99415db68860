# Open: overwriting writer fails behind slow archive

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** A writer that goes round a ring of steps, faster than the archive, stops for 30 s and fails with
Unavailable, although the archive takes data all the time. A backlog that overwrites itself is
archived in one piece, so no room comes free until the whole checkpoint ends. No fault is
needed. Breaks docs/operations.md: "writers slow to the archive's rate, or fail if the archive
takes nothing at all".

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/admitted/overwriting_writer_fails_behind_slow_archive.py`, expected to fail.

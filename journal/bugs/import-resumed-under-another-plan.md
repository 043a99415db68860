# An import that another release finished had wrong dates

**Found by** a tester, which was a model, across an upgrade from 0.6.0.

**How it showed.** An import was killed, and the same command was run after the upgrade. It succeeded, and all its steps lay in the first millisecond of 1970.

**Cause.** It went on in the hidden arrays that the older release had made, whose time was in nanoseconds, and wrote seconds there. Only the files and the flags were compared.

**Fix.** Half-done work is resumed only by the same release, and only if it plans the same arrays: their shapes, types, chunks, fills and attributes. An export needed no change, since it compares every block that it keeps.

**Cost.** An import that is interrupted by an upgrade starts again.

**Test.** `test_an_import_starts_again_under_another_plan`.

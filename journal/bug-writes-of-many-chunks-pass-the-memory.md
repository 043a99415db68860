# Writes of very many chunks take a node past its memory

**Found by** a tester, which was a model, in 0.5.0. **It is open, and no fix has been tried.**

**How it showed.** Two writes of 240,000 small chunks each took nodes with 64 MiB of `memory` to over 200 MiB, where 128 are allowed.

**Cause,** by reading. `PieceStore::AwaitRoom` does not count the write that comes, and `NodeLimits::intents` does not depend on `memory`.

**Test.** `tests/known_bugs/memory`, which is expected to fail.

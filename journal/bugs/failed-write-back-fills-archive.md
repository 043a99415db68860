# A write-back that kept failing filled the archive

**Found** on 0.3.0 by a tester, which was a model (`storage/failing_write_back_fills_archive`).

**How it showed.** With no client active, the archive of a 49 MiB array grew by 21 MiB a second.

**Cause.** Each try uploaded its packs under new names, and the collector spares all that is uploaded for the present root.

**Fix.** The script's trigger is gone (`bugs/unreadable-pack.md`), but any other lasting failure did the same. So each try first
removes the objects of earlier ones whose root was never proposed. The uploads' own list would not do for that: it names all that
goes into the folder, also for a repair that runs beside it.

**Cost.** A request for each such object.

**Test.** `LastCopy.AWriteBackThatKeepsFailingLeavesNoMoreAndMoreBehind`.

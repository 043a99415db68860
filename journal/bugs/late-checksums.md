# A large source had no checksums when `attach` returned

A model drew this from 0.3.0's manual and reproduced it (`admitted/chmod_makes_attached_source_unreadable`,
`admitted/append_to_large_store_makes_old_steps_unreadable`, and row 14 of its list). A `chmod`, or an append that
wrote the last chunks again, made cells unreadable. Damage that left a file's times alone gave other cells.

**Cause.** Only a checksum from before a change can tell it from harm, and attaching took those of small sources only.
Checksums that were taken later were loaded only if a stamp differed, so after a restart they found no damage. A slow
survey in the background could also replace a batch's checksums by its own fewer ones.

**Fix.** Once the dataset stands, `attach` waits until the nodes have taken the missing checksums. A read loads its
batch's checksums whatever the stamp says. A survey adds to what is stored. [The earlier choice](../changed-sources.md)
remained for a while as `--checksum-later`, since a petabyte takes days. But it missed a change that kept a file's size and times, as
one through a memory map in a tmpfs does, so it was removed before any release had it.

**Cost.** Attaching reads a source in a directory once, and visits each chunk's place even if the store is sparse. The
second script's 1,000 chunks of 64 MiB took 122 s on a machine with a load of over 100. That is past the script's
limit of 100 s for a command, so it passed only in a copy that allows 500 s. A node's first read in a batch fetches
one more object from the archive, and so does each first read of a chunk that has no checksum.

**Test.** `test_a_large_source_has_its_checksums_when_attach_returns` in `tests/cluster/test_source_guards.py`, and
the scenario `Attached.AStoredChecksumFindsDamageUnderTheOldStampAfterARestart`. Three tests of the time before a
checksum now interrupt the wait. No test covers two surveys at once, and they can still collide between one load
and one store.

`--trust-times` still accepts whatever the user vouches for. A Zarr array that [0.2.0 attached](attached-by-0.2.0.md) goes by times until
`--refresh` or its first checksums, because nothing else was recorded of it (row 15). Refusing to read it would break
the promise that old data opens.

A call that may take an hour, as this one may, did not probe its node for that hour. It now does after a minute, so
that a hung node cannot hold `attach` up. That came from reading, and has no test.

`test_a_change_that_keeps_a_files_size_and_times_is_noticed` in `tests/cluster/test_attached.py` makes such a change. The name still
appears before the wait, so an `attach` that is killed then leaves a dataset that lacks checksums.

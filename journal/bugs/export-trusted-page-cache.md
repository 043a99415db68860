# An export that was run again after a failed sync was corrupt

**Found** on 0.3.0 by a tester, which was a model (`disks/export_rerun_after_failed_sync_is_corrupt`).

**How it showed.** The second run exited with 0 and replaced a sound store. After a remount, 3 of 8 chunks were corrupt.

**Cause.** Linux marks a page that it could not write as clean, and reports that once. The second run compared its cells with those
pages, and wrote nothing.

**Fix.** A run first syncs what an earlier one left, and drops it from the page cache. A node does the same with a file for which
direct I/O is refused.

**Cost.** A resumed export reads its earlier part from the disk.

**Test.** `test_a_resumed_zarr_export_does_not_take_the_page_cache_for_the_disk`.

# A worker of `import` crashed now and then

**Found** by a run of the whole test suite: a worker died with a segmentation fault in `test_a_second_run_scans_only_what_is_left_or_has_changed`.

**Cause.** A file that fell out of the cache of open files stayed open until Python's collector met it. That happened in a thread that was writing a block, while the
main thread was inside HDF5, which is not thread-safe. The fix of [the overtaken import](overtaken-import.md) made those threads allocate more, and so collect more often.

**Fix.** The cache closes a file as it drops it, in the thread that reads.

**Test.** `tests/python/files/test_open_files.py`.

The same run failed `test_a_member_from_before_a_recovery_does_not_lead_after_a_power_cut`. That test recovered from a member of etcd that could be one batch behind
when it was killed, and a node rightly refused that log. It now stops another member first, so that this one has every batch. Its checks are unchanged.

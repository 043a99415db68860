# `up` on a copy of a directory threw members out of the original's etcd

**Found** on 0.3.0 by a tester, which was a model (`operator/up_on_a_copy_breaks_the_running_original`).

**How it showed.** After a few tries on the copy, the original no longer started.

**Cause.** The copy has the same ports and secrets, and `up` took the original's answers for those of its own members.

**Fix.** `up` and `recover --dir` refuse if another process has the port of a member that is not running. If none of the
directory's processes runs, they check the nodes' ports too, since the original's nodes would take the copy's etcd for theirs.

A stopped original was harmed too if its archive lay outside the directory, since the copy's pulses outdated its log. So a
directory notes its own path, and refuses to start elsewhere while that path holds a cluster with the same archive.

**Cost.** The refusal takes 5 s, which a process that has just been killed gets to let go of its port.

**Tests.** `test_up_in_a_copy_of_the_directory_leaves_the_original_alone` and
`test_a_copy_of_the_directory_does_not_take_the_originals_archive`.

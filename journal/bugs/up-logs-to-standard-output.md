# `up` printed a line of log before the address

**Found** in the work on 0.4.0 by a tester, which was a model (`up_prints_log_before_address`).

**How it showed.** After a member of etcd had lost its data, `$(upwell up)` was no address.

**Cause.** Only `upwell node` sent its log to standard error. **Fix.** Every command now does, at no cost.

**Test.** `test_a_damaged_directory_is_kept`.

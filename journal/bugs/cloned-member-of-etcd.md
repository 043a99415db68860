# A clone ran under its original's identity in etcd

**Found** on 0.5.0 by a tester, which was a model.

**How it showed.** After any replacement, a machine was added by cloning another with its `etcd_dir`. A member's clone voted beside it, a partition gave two majorities, and the log forked.
A standby's clone took a place together with its original, and they removed each other for 50 s.

**Cause.** The directory's note of its host was believed before the machine's name, and nothing asked where that host was.

**Fix.** A noted host that is another machine is passed over, so the clone stands by under its own name. And before `upwell etcd` does anything, its host must be one of this machine's addresses, or a call to it with a
random number must come back here. So a clone with its original's `--member` or `--host` waits, also in a partition.
Debian gives a machine's name a loopback address, which a clone may keep. So the directory also notes the host name, and a machine whose former name leads here only by loopback waits too.

**Cost.** A member whose own name does not resolve waits until it does.

**Test.** `test_etcd_machines.py`, `a_clone_never_runs_under_its_originals_identity`.

**Left.** A clone that keeps its original's name and address, or whose original never ran this release and whose `/etc/hosts` is stale.

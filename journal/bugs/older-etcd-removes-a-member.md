# An etcd that could not run cost a sound member

**Found** on 0.4.0 by a tester, which was a model.

**How it showed.** With etcd 3.4 first on the PATH of a cluster that ran on 3.5, a restart removed the member and set its log aside. Its successor could not
start either, which left two members. A port that was taken did the same. After a full stop, the message advised `recover`.

**Cause.** Any exit of etcd was taken for bad data.

**Fix.** A member keeps its place if etcd's last words blame the version or the machine: a port, room, rights, limits or certificates. Nor is a member removed
while the local etcd is older than all of the others, since no successor could join.

**A bug of the first fix.** It read only the last line of etcd's log. A disk that really filled showed that etcd then panics, and ends with a stack trace. Traces are now
left out, also from the lines that an error quotes.

**Rejected.** Starting a new etcd on an empty directory, to see whether the program can run at all. It needs no list of phrases, but it misses the older version, and it
would pass for a running member in the roll call.

**Also.** etcdctl's warnings were joined to its output, and compared as if they were a value. One that sorted low made a sound member seem ahead of the others. They are now kept apart.

**Tests.** The last three in `tests/cluster/test_etcd_damage.py`.

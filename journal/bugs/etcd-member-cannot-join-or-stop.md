# A successor in etcd could not join, and a leader did not stop

**Found** on 0.5.0 by a tester, which was a model.

**A name that is gone.** An etcd that joins resolves every member's name, and the dead member was removed last. So once a retired machine's name was gone, its successor failed without end.
A newcomer now first removes any member that does not run and whose name does not resolve. The running majority has just committed a write, so it lacks nothing of that member's.

**A leader that hangs.** On SIGTERM, etcd's leader closes its port and then waits for a call to a dead member that has no timeout. With three members all calls failed meanwhile.
The process beside it now outlasts that signal, and kills etcd 5 s after its port has closed. A limit in the unit file would have helped only under systemd.

**A member that does no work** kept its place for as long as it answered on its port, as the journal admitted. The process beside it now kills it once it has failed its barriers for 30 s while a majority passed theirs.
It then rejoins, or is replaced. That costs each member two barriers every 5 s.

**Tests.** `test_etcd_machines.py` has one for each.

A review, also by a model, found three more by reading. They are mended. The first has `test_a_dead_learner_…`, which fails on 0.5.0. A test of the second would take over 90 s, and one of the third a real power cut.

- etcd takes one learner at a time, so a dead learner of another place blocked a newcomer. It is removed after 15 s of silence.
- A learner was given up after 90 s. It now has as long as its files keep changing.
- The marks `founding` and `trusted` were removed with no sync, and `--certify` deleted the members' key before it put the new folder in place.

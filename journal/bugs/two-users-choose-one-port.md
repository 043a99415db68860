# Two clusters that started at once chose the same port

**Found** by CI, where a node of `tests/install` could not listen: "Address already in use".

**Cause.** `upwell up` notes its ports in a folder of the user's under `/tmp`, and the nodes begin to listen seconds later. Another user, or a
container with its own `/tmp`, sees neither the note nor a socket meanwhile. The tests of the wheel start four such sandboxes at once. That this caused the
failure in CI is inferred, since it was seen only once.

**Fix.** `up` keeps a socket bound to each port that it has chosen. That lets the node listen, and turns away anybody who looks for a free port.
A stopped cluster's ports can still be taken by another user's, and `up` then says so. The sandboxes of the tests also get a network of their own.

**Test.** `test_chosen_ports_do_not_look_free_to_another_user_before_they_are_in_use` in `tests/cluster/test_up.py`.

# Open: token goes to another users listener

**Found** on 0.3.0 by a tester, which was a model.

**How it shows, and why.** On a cluster from `upwell up` (loopback, no TLS), one node stops and another Unix user listens
on its port. A client that names its credentials, by option or by UPWELL_CREDENTIALS, sends that
user the admin's token, if the stopped node is among its addresses. docs/security.md admits it.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/admitted/token_goes_to_another_users_listener.py`, expected to fail.

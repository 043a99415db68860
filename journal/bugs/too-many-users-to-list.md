# `user ls` failed within the limits

A tester, which was a model, found it in 0.7.0 (`limits/user_ls_fails_within_the_limits`). Once the users' rights took
24 MiB, the admin could no longer list them.

**Cause.** A node answered in one message.

**Fix.** The client asks for pages of 8 MiB, each after the last name that it has. A node of 0.7.0 ignores that and gives
all, and so does a new node for a client that does not ask.

**Cost.** A user who is added or revoked during a listing of several pages may or may not be in it.

**Test.** `Tokens.UsersAreListedThoughTheirRightsFillSeveralMessages` among the scenarios.

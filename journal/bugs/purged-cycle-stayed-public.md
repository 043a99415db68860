# A purged cycle stayed public

**Found** by a tester, which was a model. After one request for `/current/best`, its address gave a deleted and purged cycle for an hour.

**Cause.** The address is a snapshot that the server holds, and a purge touched only moments.

**Fix.** The server's snapshots have names that begin with `temporary-served-`. From level 6 on, a purge ends each of them that holds anything of its name, also under a former name. The address then
answers 410, and `/current` gives a new one. The server could have compared each request with the present instead, but it could not have told a purge from a cycle that merely expired.

**Test.** `test_a_purge_ends_the_addresses_that_hold_the_cycle`.

**Cost.** A purge ends the addresses of the whole public group. A request for `/current` makes one more call. A server of 0.5.0 behaves as before.

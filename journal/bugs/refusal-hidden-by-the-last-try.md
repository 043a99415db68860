# An old handle said "does not answer" in place of why it was turned away

CI found it on a loaded machine, in two tests of `tests/cluster/test_restored_clients.py`.

**Cause.** A call reports the obstacle of its last try. The deadline may cut that try short, or the node may close the
connection before its refusal is read, and either replaced the refusals before it. The first guess was that the client
was never told why. But 396 of 400 calls gave the refusal, two gave silence, and two a broken pipe.

**Fix.** `Retry` keeps a refusal by another cluster over later silence or a broken connection. All 400 then gave it.

**Test.** `ReadTest.SaysWhyItWasTurnedAwayThoughItsLastTryGetsNoAnswer`.

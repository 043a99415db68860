# Two clients met a drop in different orders

**Found by** the independent check, which a model wrote. It was narrowed to one order for each client instead.

**How it showed.** While a drop was not yet acknowledged, one client got `Dropped`, and another then still read those cells from a node that lagged.

**Cause.** An edit stages nothing, so a member with a lease does not know that it should look at the log.

**Fix.** [Leases are off by default](paused-clock-stale-read.md), so each read follows a barrier, which brings whatever any client has seen. A cluster that turns leases on
keeps the old behaviour, which the protocol's page describes. The fault tests' checker serves both, and still follows each client alone.

**Test.** `ADropThatOneReaderHasMetIsMetByEveryOther` in `tests/scenarios/no_leases_test.cpp`, which fails with leases on.

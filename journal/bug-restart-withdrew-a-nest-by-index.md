# A run's restart withdrew its nest's earlier hours

**Found** by a tester, which was a model, in 0.5.0.

**How it showed.** A 6-hourly run restarted from hour 12 with `unpublish(3)`. Its hourly nest lost hours 3 to 12, which were never written again. `drop` by index and `publish` made the same mistake.

**Cause.** A group's calls gave one index to all of its runs.

**Fix.** `StepsInMembers` reads the runs' times, and finds each member's steps for the three calls. A step stands for the member's times after the run's step before it.

| Case | What it does | Why |
| --- | --- | --- |
| A nest has hours between the last kept step and the first withdrawn one | Withdraws them | The group goes back to how it was at its last kept step. |
| A member has the run's rate and none of its times, as means have | Goes by index | One append gives each a step. |
| A group has no times, and its members have one rate | Goes by index | In a lagged ensemble that is the lead time. |
| A group has no times, and its members' rates differ | Refuses | No one time is meant. |

`latest`, `wait` and windows still count indices, since the log reads no cells. Each member keeps at least its window's number of its own steps.

**Cost.** These calls read each member's coordinate. On a busy machine, in turn with 0.5.0 and three times each, `publish` on 51 members of 10 variables took 67 to 118 ms, against 68 to 80.
On 3 members it took 11 to 17 ms, against 11 to 14.

**Tests.** `tests/python/test_nests.py`.

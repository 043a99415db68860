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

**Missed at first.** A second tester, also a model, showed that too much fell back to the index, and that `drop` then freed other hours.

- Any member with the run's rate and none of its times passed for means, and so did any member of one step. Means must have as many steps as the run, and lie between its times or wholly apart from them. A member of one step counts as means only for `publish`, which frees nothing. Going by time for all of them was tried in thought only: a program that publishes its means with its run would wait for ever.
- That rule made `publish` skip means if either side had its times stored ahead, as a third tester showed. Means that lie between the run's times need equal lengths only for a `drop` or `unpublish`, and only if their latest steps differ.
- Leads in hours and in minutes were not compared. They are converted. Leads beside dates are refused if their rates differ.
- Rates were compared only on the whole, so a member that slows down late passed. Each step up to the index is compared too, unless both have the same time there.
- A nest with two dates beside a counter went by index. The date that varies most decides, as in an append.
- A slice was cut to the length of the shortest member, and so freed nothing beside daily means. It goes by the run's own length.

**Tests.** `tests/python/steps/test_nests.py`.

# A published step still mixed two attempts

**Found** by testers, which were models. The first row was admitted in 0.7.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A variable that was published by itself kept old cells beside the rerun's. | Its `publish` took off its marks. | It keeps its cells, but the rerun's first write outdates them. |
| `keep_cells` at a doubted step let a later step mix. | The doubt was judged for each array. | It is judged for the run. |
| Members with their own times were published from two runs. | The log looked at one run at a time. | It compares the steps that one `unpublish` has withdrawn. |
| A restart from before the upgrade mixed. | Its steps had no marks. | The rise to level 8 gives them some. |
| A backup from amid a restart could not be restored. | Each copy got its marks before the next existed. | All get them at the end. |
| Hours were published out of order, by an ensemble or a rank. | Only a run's own plain `publish` checked its time. | Each run's is checked. A rank leaves it to the log, which sees whether another part gives a new time. |
| A write was acknowledged though its own commit freed it. | Another run's step in that commit counted as kept. | Each run is judged by itself. |

**Cost.** Forcing must be kept with `keep_cells`, and no longer by publishing it.

**Tests.** `tests/python/test_attempts.py`, `test_a_restart_that_is_under_way_goes_on_in_the_copy`, and `RestartBeforeTheUpgrade` in `log_test`.

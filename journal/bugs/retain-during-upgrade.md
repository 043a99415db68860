# `retain` during an upgrade freed more than it said

**Found** in 0.3.0 by a tester, which was a model (`upgrade/retain_during_upgrade_frees_more_than_it_says`).

**How it showed.** Beside a node of 0.2.0, `upwell retain` said that it freed nothing, and dropped seven steps.

**Cause.** The command assumed the new rule for windows, while the log applied the old one.

**Fix.** 0.4.0 cannot run beside 0.2.0, and refuses to commit at that level. A copy of the script that upgrades from 0.3.0,
with `--machine` for both releases, passes, because levels 3 and 4 move a window alike. The same mistake was there for
cycles, which level 3 expires by their numbers and not by their dates. So a new count of cycles is now refused until the
upgrade is finished.

**Cost.** `retain --cycles` must wait for the upgrade, unless it repeats or ends the setting.

**Test.** `References.OnlyLevel3DeletesCyclesByTheirNames` shows the two rules. The refusal was tried by hand on a mixed
cluster, since the tests have no programs of 0.3.0.

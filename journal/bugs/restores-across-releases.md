# Two restores went wrong across releases

**Found** by a tester, which was a model, in 0.5.0.

**An ensemble of 0.4.0 could not be restored.** That release's window could drop steps past the end of a late variable, and the restore asked the log to drop them again, which it refuses.
The restore cuts them to the length.

**A restore amid an upgrade swapped members and others.** The rise to level 5 infers every group's members, and replaced those that the copy had declared. Logs of 0.5.0 hold that rise, so its rule
cannot change. A cluster below level 5 refuses a group with inner groups from a later backup, and says to finish the upgrade.

**Tests.** `tests/scenarios/restore_across_levels_test.cpp`. The testers' scripts of upgrades wait for level 5, so copies that wait for level 6 were run.

# Tests that were replaced after 0.5.0

A model that wrote none of the changes read those to existing tests, from `f0f97230` to `fe3d5ec0`. It ran nothing. No seed's number was changed.

| Test | Why it changed | Verdict |
| --- | --- | --- |
| `BulkLoad.SlowsWithoutFailingForAnArchiveTwoSecondsAway` | It took 571 s against 533 after a fix. | **Weaker.** Its workload was tripled after it failed, so a slow stretch is averaged away. |
| `Parity.AFullArchiveIsFreedOfAnyDeadPackOfASet` | Parity stays until its successor is stored. | **Weaker, by design.** The case of 100 KiB gets 600 before any check. |
| `OldLog.APowerCutThatTakesOneNodeAndTheArchive...`, and three more of `OldLog` | A commit needs a spare bookmark. | **Weaker on availability, by design.** It asserts the opposite. Two others have four machines, and one sets `trust_log_through`. |
| `Freshness.ASilentOrLateNotary...` | Readers need every seat. | **Weaker, by design.** Barriers during the fault have no bound. |
| `WholePanel.*`, `test_notaries.py`, `Pauses` | The same. | As strict for the new rule. But `TheReturnOfOneEndsThatWait` is **weaker**: it kills where it rebooted. |
| `note-at-one-notary`, `notaries.pml` | The same. | **Weaker.** Upgrades still use majority panels, which lost this planted bug, their model and their stories of false words. |
| `test_the_checksums_of_an_undone_append_...` | An append's checksums lie in its parts. | **Weaker**, as the change's author says: it no longer reaches the separate checksums. |
| `DamagedEtcd*` | Reads go batch by batch. | **Slightly weaker.** `Flip` takes any error for damage, and `OneAgainstOneIsNoAnswer` no longer reads from batch 3. |
| The scripts `first_load_times_out_...` and `overwrites_with_drops_...` | They became `BulkLoad` stories. | These must pass, but are **weaker** in using no real processes. |
| `test_an_added_meaning_ends_only_an_address_...`, the readers' stateful model | Both are new. The reasons were not checked. | **Weaker** than at first: no `units`, no chunks of one step, and no restart beside a member that shares no time. |
| `test_a_view_has_the_cells_missing_...` | It is no longer expected to fail. | Its input is **narrower**: the file gained a fill value. |
| `Simulation.ReachesEveryTier...` | It runs on all cores. | Stricter, as seeds must pass too. But sanitized seeds get 600 s of CPU for 60. |
| Tests that recovered on a backup | That is refused, so they use `--from`. | As strict. |
| `test_collective.py`, `test_restart_after_drop.py`, `test_stored_datasets.py`, the declarations' model, `Moments`, `InquiryTest`, three error texts | The rules changed. | As strict for the new rules. |
| Rival exports and mirrors, the page cache test, `attach_interrupted` | Claims replaced locks, and checksums come first. | As strict. |
| `full_archive_is_not_freed_behind_a_backlog.py` | 72 MiB did not fit its set-up, so it stores 48. | As strict. It is still expected to fail. |
| `LostCells`, `FullArchive`, `Backups`, `test_source_guards.py`, `test_restored_clients.py` | History is on, or checks were added. | Stricter. |

Three were mended after this reading, with no second reader. `BulkLoad…TwoSecondsAway` has its first workload and limit again, and passes. `Freshness…` allows one barrier for each read.
`PanelOfLevel5` has a story of an operator's word. The fuzzer of datagrams still expected a majority, and now expects every seat.

## Still loosened from before

- `BulkLoad.SlowsToTheArchivesRateWithoutStopping`, `Paces.AReadTakesAtMostFiveMessages`, `test_a_series_at_a_point_...`, `FalseDeaths.CostNoBarrier...` and `Swap.*` are unchanged.
- `test_a_change_that_keeps_a_files_size_and_times_is_noticed` is too, but `test_a_large_source_has_its_checksums_as_soon_as_it_shows` covers its gap.
- `LastCopyInOnePass`, `LostManifests` and `ScrubReport` each still have a story without history. `Backups`, `Attached` and `Parity` keep it, but purge it. `LostCells` still spoils parity.
- `RandomOverwritesKeepTheArchiveWithinThreeTimesItsData` and `test_nodes_start_beside_a_damaged_member_on_any_machine` are unchanged.
- Reading cannot tell whether the stateful model has had longer runs, or untried platforms were tried.

# Undo, and room in the archive

The scripts are in `journal/testers/undo-room` of commit `5317a989`.

The tester was a model. In one short sitting it tried to break history and the operator's tools, at 2028dc99.

Each script exits with 1 while its fault is there, with 0 once it is fixed or with `control`, and with 2 if it failed itself.
Those with an archive of a fixed size mount it in a namespace of their own.

## Finds

Each failed at least twice, and passed with `control`. None lost or changed a live cell. The causes, in the docstrings, come from reading the code.
The three scripts about memory give each node 32 MiB, to reach the bound sooner.

| Script | Trigger | What you see |
| --- | --- | --- |
| `largest_delete_is_the_first_to_lose_its_undo.py` | A large group is deleted while history is at its bound in memory. | Its moment ends in the same commit, while 86 older ones stay. |
| `snapshots_leave_a_name_without_any_undo.py` | A top-level name has many named snapshots. | Each of its moments ends in the commit that takes it. |
| `history_gives_way_in_a_half_empty_archive.py` | An array of one chunk is overwritten on eight nodes. | 9 of 20 moments go, with 140 of 200 MiB free. |
| `small_history_gives_way_for_a_large_attribute.py` | Another name edits a long attribute. | A name that holds far less loses 8 of its 10 moments. |
| `idle_name_keeps_its_moments_and_others_lose_theirs.py` | One name has taken 10,000 moments and gone quiet. | Another keeps only 14 of 60, while the first keeps 9,985. |
| `longer_history_ends_a_moment_at_once.py` | An array without history takes a deleted array's name. The group then gets a longer history, or another user purges her own part of it. | The delete can no longer be undone. |
| `new_array_inherits_a_former_arrays_short_history.py` | A name is used again after an array with a short history has left it. | The new array has that short history too. |
| `date_mended_during_a_stop_hides_a_change.py` | The committer's date goes back, and is put right while the cluster is stopped. | An earlier time shows later cells, and a revert to it does nothing. |
| `history_in_shared_packs_jams_the_archive.py` | The archive fills while history shares its packs with live cells. | History goes, nothing comes free, and `flush` keeps failing. |
| `repaired_index_leaves_a_full_archive_jammed.py` | A shard's index is lost and repaired while writes wait for room. | The same, and `backup --no-flush` fails too. |

## What held

No fault was planted to prove these checkers. Both random ones gained options between their runs, so an early seed may now draw another story.

- `checker_full.py` passed with `1 100 damage`, `3 200 kills`, `7 150 tight`, `8 150 kills damage` and `12 90 damage`. That is 18,444 checked reads, 16 killed nodes, 50 backups, 11 that failed in a tight destination, and 5 recoveries.
- With `2 200 kills index`, its 3,398 reads were right too. But `recover` refused, since the archive had stayed full and its recovery point still named the lost index. That led to the last find.
- `checker_story.py` passed with `7 240` and `13 400`, and over a rolling upgrade from 0.5.0, with that release's client, with `9 240 old` and `11 400 old`. That is 1,231 calls, 2,657 moments, 144 reverts, 42 undone reverts and 742 answered times.
  Each run ended with a backup, a repair, a recovery, and a restore of its first backup. Times are not checked before the upgrade ends. One was wrong then, as the changelog allows.
- `checker_commands.py` ran with `absent`, `readonly`, `full` and `inodes`. `flush`, `drain`, `backup`, `repair`, `lost` and `evict` each ended within 36 s, and all cells were there afterwards. An absent or read-only archive cost no moment.
- By hand, a user could not purge everything, or purge or shorten the history of the group above hers. Empty names and malformed times and durations were refused.

## Not tried

S3, real quotas, attached files, three copies, several machines, pauses and partitions, concurrent writers, the bound of 256 MiB, and an upgrade with a full archive.

## Leads

- Seen once: in a full archive, two small overwrites after a large delete took the delete's moment with them, although the recovery point still held its cells.
- Seen once: an archive without free inodes cost one of eight moments, and write-back did not go on.
- Seen once: `keep_history(None)` of an inner array outlasted the replacement of its group, and held for a new array of that name.
- Seen once: a backup refused a time after its moment with "reaches back only to", and a later time.
- From reading: a date that is ahead at a start, and is then put right, makes the times of all earlier moments doubtful by as much.

# History gives way only on proof

**The problem.** In 0.5.0 a full archive could not be freed behind a backlog, so history had to go before the archive filled, on a forecast. Testers, which were models, broke each term of it.

| Script | What the forecast got wrong |
| --- | --- |
| `room/unmounted_archive_wipes_all_history` | It took the free room of a bare mount point for the archive's. |
| `room/a_revert_wipes_all_history_in_an_empty_archive` | It counted waiting writes before compression, clears included, and never asked whether the moments held anything. |
| `room/restarts_let_history_take_the_reserve` | It remembered the most room that there had been only until a restart. |
| `room/history_jams_an_archive_that_has_room`, `suspects/close_after_a_deletion_never_ends` | It left too little, or came too late. |

**The design.** [A full archive can be freed of its history](freeing-a-full-archive.md), so nothing needs forecasting. `HistoryRoom` forgets moments in two cases.

1. **The archive has refused write-back,** twice for one shard, and all that was freed earlier has been deleted. Up to half of history's bytes then go, and it looks again once those are deleted. This also works under a quota.
   A moment whose cells the recovery point still shows as present stays, since its end would free nothing.
2. **Less than a quarter of the room is free, and history holds more than is free.** The room is what the collector has listed plus what the verified archive says is free, so a restart changes nothing.
   On a large shared file system, other people's files therefore cost no history until very little is left.

`HeldRoom` reads the node's part of the index, and gives each stored image that only moments need to the newest of them. The oldest moments go first, by top-level name.
A name that holds under an eighth of what the largest does is spared, and under 256 KiB in all nothing goes. The audit and `status` name what gave way.

| Option | Why not |
| --- | --- |
| Mend the forecast: stored bytes, and the file system's size | Nobody knows the stored size of a write before it is encoded, and a quota cannot be seen. |
| Make writers wait until history has given way | The same guess decides when. |
| History never holds more than is free | A mistaken delete of 60% of an archive would lose its undo at once, with nobody wanting the room. |
| Only the first case | Every archive with a fixed size would run full, and stay so. |

**Cost.** Write-back stops for some seconds in each round of the first case. A count reads a node's whole index, only while room is short, and is followed by a rest twenty times as long.

**Tests.** `Room.*`, each with a visible size and with a quota.

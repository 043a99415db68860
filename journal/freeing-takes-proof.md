# Freeing takes proof

**The problem.** A tester, which was a model, let single objects of an archive fall out of sight for seconds, or give errors for good. Four times the store then destroyed the last copy of cells.
Each time it had concluded something from what a listing or a read *lacked*. So every place in the C++ code that deletes or overwrites was read against one rule: it must rest on something that was seen.

A short listing is harmless where the listing only supplies the candidates, since what it leaves out is merely not deleted. It is dangerous where an object's presence is what protects others: a hold, a mark, a point or a parity.

## In the cluster's archive

| What is deleted or overwritten | The proof | Changed |
| --- | --- | --- |
| Packs and pages, by the collector | They were uploaded before the logged point's root, and that root's index was read whole and does not name them. An unreadable page stops the collection. | |
| The base of a remnant | The point's list of losses does not name its revision. | [It was the absence of a hold.](bugs/collector-deleted-a-remnants-base.md) |
| Packs that a rebuild has taken up | The log's newest root does not name them either, and this node is not rebuilding. | It was the absence of the rebuild's mark, which now only guards against another node. |
| Objects from before a doubt | The root has no doubt. A doubt ends when the whole index was read and nothing is amiss. | |
| A set's parity | No needed pack is in the set, or a listed, whole set of a later generation has each that is. | |
| Dead packs of a set | No listed set that is needed has them. If a needed pack is neither listed nor in a listed set, all of its update stays. | The second part is new. |
| Objects in a full archive | Every stored point was read. A point that was seen once counts until a later one is seen. | It was one listing. |
| Undone writes | The operator has deleted both copies of the recovery's hold. | The hold had one copy. |
| Uploads of an abandoned update, and trial objects | This process made their random names, and never proposed a root with them. | |
| Old recovery points and bases | A later point has been confirmed by a pulse, and logged or lightened. | |
| Old pulses and spares | The log has a later pulse. | |
| Manifests | The point's catalog has passed the array's id, and does not have it. | |
| Notes of places, and of the log's address | The new place was checked, or the new note is stored. Losing one costs a check. | |
| Probes and ballast | Their names. They hold nothing. | |
| A pack, from its parity | The new bytes have the checksum that the set's header gives. | |
| A copy of a point or a manifest, from its twin | The twin's checksum is right. | |
| A pulse that is put again | It is empty, and all other objects were found. | |

`recover` deletes only its own pulse, when it backs off. `recover --from` empties a folder only beside its own mark. `repair` and the rebuilds delete nothing, and a pack that they cannot see leaves a doubt.

## In a backup

| What is deleted or overwritten | The proof | Changed |
| --- | --- | --- |
| A moment | `--keep` newer ones were seen, by a point or a stamp. | [A stamp without a point was a leftover.](bugs/backup-trusted-a-short-listing.md) |
| Packs, pages and manifests | This run has deleted a moment, and has read the point and the index of each that stays. | It freed in every run. |
| An object that the backup has | The new bytes are a whole pack, or sound pages from end to end. Or they include every byte of the old copy but those that failed their checksum. Or they hold each block that any moment needs. | [Any bytes replaced a copy that was not seen.](bugs/backup-trusted-a-short-listing.md) |
| Damaged parity | A later generation with all of its packs is stored. | One failed read deleted it. |
| A manifest | The new bytes have their checksum. | |

## In a cache

| What is dropped | The proof | Changed |
| --- | --- | --- |
| A piece | The log has a root past it, whose uploads a pulse has confirmed. | |
| A block | Its pack was listed in a whole set, and nobody has since found that pack bad. | [Errors from S3 did not count as bad.](bugs/last-copy-of-a-failing-pack.md) |
| A block that is the last copy | Its own checksum is wrong, or the log's root has it in another pack. | |

## What still rests on an absence

- A live pack is damaged without anyone knowing, and its parity is out of sight during a collection. Dead packs of the set may then go, and the parity is useless when it returns. That takes two bad objects of one set.
  Keeping all dead packs while any pack lacks parity was rejected, since a full archive could then never be freed.
- A deposed owner that has not heard of it collects during another node's rebuild, while the mark is out of sight.
- Both copies of a recovery's hold are out of sight. Deleting them is how an operator says that the undone writes may go, so only a new command could tell the two apart.
- All four objects that show one moment of a backup are out of sight, in a run that lowers `--keep` or finds its destination full.
- A backup's lock is out of sight, and a second backup starts. Neither deletes what a later point needs.
- Both copies of an object of checksums for attached files are out of sight, and it is stored again with fewer. A changed file is then noticed only by its stamp.

## Options for backups

| Option | Why not |
| --- | --- |
| An object that lists the moments | It can be out of sight like any other, and would be the only one that is overwritten. |
| Each moment names the one before | Nothing names the newest. |
| Puts with a condition | Directories and some servers have none, and a store that hides an object from reads may hide it from conditions. |
| Never store a damaged object that is older than the last moment | The first objects after each backup have that moment's revision, and a lightened point names later ones. So `--allow-missing` would have left out sound blocks. |

Freeing only in a run that deletes a moment is what covers a moment that is wholly out of sight: the count is then one short, so nothing expires.

## Two bad objects of one set

The archive is still the only home of older cells, and parity gives back one object of a set. What can be done within that design now is: a cached copy is archived again whichever way the packs fail, the set's other objects are kept, and the cells return when either object does.
Two objects that are destroyed for good, with no copy in a cache, lose their cells. No code can undo that. A second parity would move the limit to three, for twice the 15 to 20% that parity costs, and a new format.
It would not help against the usual cause, a lost volume, which takes many objects of a set at once. Only a backup, or a store that replicates, does.

## The simulator

A fifth of the harsh and reckless runs now hide a share of the objects, let them fail, or list them and not find them, for up to 20 s at a time. The fault has dice of its own. Nothing is destroyed, so every cell must be there in the end.
SIMRESULT
`SickBackups.KeepEveryMomentWholeWhateverIsOutOfSight` does the same to a backup of several moments, which the simulator's runs do not check.

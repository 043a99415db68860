# A backup's moments

## The problem

A backup held one recovery point. A dataset that was deleted by mistake lost its only copy at the next backup, which
usually runs at night, before anyone has noticed. The manual's answer was several destinations, each a whole copy.

## The design

Objects in the archive never change, and a recovery point names all that it needs. So a moment is just a point that
is not deleted, and moments share whatever did not change between them. The least that one can cost is the objects that
were replaced since, and that is what it costs. Pruning spares what any kept point's index names.

An empty object in `backup/`, stored twice, stamps each moment with its version and time. A repeat that finds nothing new adds no
moment, so an idle week does not push the past out. The one point of a backup from 0.3.0 becomes its first moment.

`--at` hides the other points behind the `Archive` interface. Restoring, listing and recovering therefore did not change.

## What was rejected

| Option | Why not |
| --- | --- |
| Every point in the folder is a moment | A backup that pauses, loses its lock and then stores its point would add a moment whose objects are gone. So an older point counts with a stamp, which is stored after the lock was seen to hold, or once its objects have been found. |
| Sparing all objects older than the oldest moment's successor | It needs no walk of the old indexes, but never frees what a deleted dataset held in a shard that is still written. |
| Reading every moment's blocks at each backup | It multiplies the time by up to the number of moments. Only the newest is read again. A restore checks what it reads. |

If a kept moment's point or index is damaged, nothing that it could need is deleted until it expires.

## A lost stamp

At first a point without a stamp was taken for such a late one, and the next backup deleted it with its objects. That was a guess: a tester, which was a model,
deleted one stamp and lost a moment. Storing stamps twice did nothing for a backup that 0.4.0 had made.

Now such a point gets the check for missing objects that `recover` makes, which reads its index. If it passes, it is a moment, and the next backup stamps it again.
If not, it is not listed and pushes no moment out. But it stays, with what is left of its objects, until `--keep` newer moments exist, when it would have expired anyway.

Only its time is lost, unless the old stamp is put back. Nothing else in a backup has a date, and a copy does not keep its files' times. `--at` used to pass over a moment without a
time, and so could give an older one than was asked for. It now refuses a time that the dated moments do not settle.

**Tests.** `Backups.FindAndKeepAMomentThatHasLostItsOnlyStamp`, `Backups.APointWhoseObjectsAreGoneIsNoMoment` and `test_a_moment_without_its_stamp_stays_and_no_time_passes_over_it`.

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
| Every point in the folder is a moment | A backup that pauses, loses its lock and then stores its point would add a moment whose objects are gone. So an older point counts only with a stamp, which is stored after the lock was seen to hold. |
| Sparing all objects older than the oldest moment's successor | It needs no walk of the old indexes, but never frees what a deleted dataset held in a shard that is still written. |
| Reading every moment's blocks at each backup | It multiplies the time by up to the number of moments. Only the newest is read again. A restore checks what it reads. |

If a kept moment's point or index is damaged, nothing that it could need is deleted until it expires.

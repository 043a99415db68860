"""One rank adds the step, and all write their tiles to -1. The others overwrite the step before.

Every rank is told that the write succeeded. The published step before is torn, and the new one is
published with one tile. Tickets do the same. Rank 0 alone adds the step in the Fortran manual too.
Breaks T1, B2 and W4 ("Edits apply in order, then writes"). docs/cycles.md advises a resize in each
part, but nothing refuses its absence, and a step's own number would have raised IndexError.
Cause: a part resolves -1 by itself (_commit.py, `Draft._plan`), and its condition on the shape is
checked and erased before the parts meet (src/client/write/write.cpp, `PlanPart`).
`control` resizes in every part.
"""

import numpy as np
from lib import CONTROL, cluster, main

import upwell


def shows_bug():
    with cluster() as (c, _):
        return overwrites(c, "collective") | overwrites(c, "tickets")


def overwrites(c, way):
    run = c.create_group(way)
    run.create_array("time", 0, "f8", dims="time")
    sst = run.create_array("sst", (0, 3), "f8", dims=("time", "x"))
    run.append({"time": 0, "sst": [1, 1, 1]})

    def fill(part, rank):
        if rank == 0 or CONTROL:
            part.resize(run, time={"time": [6]})
            part.publish(run, 1)
        part.write(sst, np.s_[-1, rank], 2)

    try:
        if way == "collective":
            key = c.new_key()
            ranks = [c.collective(key=key, rank=rank, ranks=3) for rank in range(3)]
            for rank, steps in enumerate(ranks):
                with steps.part() as part:
                    fill(part, rank)
            for steps in ranks:
                steps.wait()
        else:
            parts = [c.prepare() for _ in range(3)]
            for rank, part in enumerate(parts):
                with part:
                    fill(part, rank)
            c.commit([part.ticket for part in parts])
    except upwell.Error as error:
        print(way, "refused:", error)
        return sst[...].tolist() != [[1, 1, 1]]
    print(way, sst[...].tolist(), "latest:", run.latest())
    return sst[...].tolist() != [[1, 1, 1], [2, 2, 2]]


main(shows_bug)

"""A transaction that commits a step's ticket and adds the next step relabels the first instead.

A part adds hour 1 with its cells. The transaction that commits it also calls
`resize(run, time={"time": [2]})`, to make room for hour 2. The commit is accepted, but the run then
has only the hours 0 and 2, and hour 1's cells are stored under hour 2.

Promises: T12 (parts that write labels otherwise are refused), or else T13 and D2. The example in
docs/cycles.md relies on such a resize to label a step that its tickets left without a label. Here
the ticket has labelled it, so either a third step or a refusal would be right.

Cause: `SeriesArray` in src/api/append.cpp follows the transaction's own resizes, but not those in
its tickets, so both take step 1. `CheckAppendsAgree` in src/log/prepared.cpp compares only parts
that append with labels. The control makes the part's changes in the transaction itself.
"""

from typing import Any

import lib

import upwell


def shows_bug() -> bool:
    with lib.cluster() as (cluster, _):
        run = cluster.create_group("run")
        hours = run.create_array("time", 0, "float64", dims="time")
        sst = run.create_array("sst", 0, "float32", dims="time")
        run.append({"time": 0, "sst": 10})

        def add_hour_1(change: Any) -> None:
            change.resize(run, time=2)
            change.write(hours, 1, 1)
            change.write(sst, 1, 11)

        with cluster.prepare() as part:
            add_hour_1(part)
        try:
            with cluster.transaction() as change:
                add_hour_1(change) if lib.CONTROL else change.add_tickets([part.ticket])
                change.publish(run, 1)
                change.resize(run, time={"time": [2]})
        except upwell.InvalidArgument:
            return hours[:].tolist() != [0]
        print("hours", hours[:], "sst", sst[:], "published up to step", run.latest())
        return hours[:].tolist() != [0, 1, 2]


lib.main(shows_bug)

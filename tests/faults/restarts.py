"""A model that withdraws steps and appends them under other times. Each cell names its time."""

import contextlib

import numpy as np
from history import OK
from roles import Client, persist

import upwell

STEP, NAMES = (40, 40), ("a0", "a1")


class Restarter(Client):
    def restarter(self):
        group = self.group
        layout = {"dims": ("time", "y", "x"), "chunks": (2, 16, 16), "fill_value": 0}
        for name in *NAMES, "time":
            with contextlib.suppress(upwell.AlreadyExists):
                shape, options = (
                    ((0,), {"dims": ("time",)}) if name == "time" else ((0, *STEP), layout)
                )
                persist(lambda n=name, s=shape, o=options: group.create_array(n, s, "f8", **o))
        while True:
            with self.record.observe("restart"):
                latest = group.latest()
                if latest and self.rng.random() < 0.3:
                    group.unpublish(max(1, latest - self.rng.randrange(4)))
                    latest = group.latest()
                hour = self.rng.randint(1, 3) + (0 if latest is None else group["time"][latest])
                group.append({"time": [hour]} | {n: np.full((1, *STEP), hour) for n in NAMES})
            yield

    def inspector(self):
        while True:
            with self.record.observe("labels") as op, self.group.snapshot() as frozen:
                if "time" in frozen.list() and (latest := frozen.latest()) is not None:
                    steps = slice(max(0, latest - 4), latest + 5)
                    op.facts["latest"] = latest - steps.start
                    op.facts["hours"] = frozen["time"][steps].tolist()
                    for name in NAMES:
                        op.facts[name] = [np.unique(step).tolist() for step in frozen[name][steps]]
            yield


def check_labels(ops):
    """A step holds its own time's cells or none, and the newest published one holds them."""
    for op in ops:
        if op.kind == "labels" and op.outcome == OK and "hours" in op.facts:
            hours, latest = op.facts["hours"], op.facts["latest"]
            for name in NAMES:
                steps = zip(hours, op.facts[name], strict=True)
                if any(cells not in ([hour], [0]) for hour, cells in steps):
                    yield f"a step holds cells of another time: {op}"
                if op.facts[name][latest] != [hours[latest]]:
                    yield f"a published step lacks its cells: {op}"

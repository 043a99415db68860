"""Readers at the growing end of an array, who never ask for its length, and the check of them."""

import itertools
import math

from history import IDS_OF_A_CLIENT
from roles import Client, persist
from scenes import FILL, GARBAGE, decode, encode
from step_check import Peak, done


class Lookout(Client):
    def filler(self):
        """Writes step after step into an array that has its full length already."""
        array = self.arrays[0]

        def save(step, cells):
            with self.cluster.transaction() as change:
                change.write(array, step, cells)
                change.publish(array, step)

        for step in range(self.scene.length):
            with self.record.change("append", count=1, first=step) as op:
                persist(save, step, encode(op.id, self.scene.positions))
            yield

    def posts(self):
        """One point, on connections of its own, so only that point's node can tell it any news.
        They are renewed now and then, since a client keeps away from a node that once failed it."""
        number = next(self.record.ids) // IDS_OF_A_CLIENT % 100
        point, read_ahead = tuple(map(self.rng.randrange, self.scene.step)), number % 4 == 0
        for apart in itertools.cycle([number, number + 100]):
            cluster = persist(self.connect_apart, apart, "64MiB" if read_ahead else 0)
            array = persist(cluster.open, f"{self.scene.name}/a0")
            yield from [(array, point)] * self.rng.randint(20, 60)

    def peek(self, array, steps, point, **facts):
        with self.record.observe("tip", **facts) as op:
            cells = array[steps, *point].reshape(-1)
            op.facts["seen"] = decode(cells, self.scene.positions[point]).tolist()
        return op.facts.get("seen", [])

    def lookout(self):
        """Reads `a[-1]`, or else `a[first:]`."""
        first, newest_only = 0, self.rng.random() < 0.5
        persist(self.arrays[0].wait, 0)
        for array, point in self.posts():
            if newest_only:
                self.peek(array, -1, point)
            else:
                seen = self.peek(array, slice(first, None), point, first=first, to_the_end=True)
                first += max(0, len(seen) - 2)
            yield

    def watcher(self):
        """Reads the first step that it has not yet seen written."""
        step = 0
        for array, point in self.posts():
            while any(self.peek(array, step, point, first=step)):
                step += 1
            yield


def check_tips(ops):
    """Yields a sentence for each violation."""
    appends = {op.id: op for op in ops if op.kind == "append" and not op.refused}
    stops = {op.id: op.facts["first"] + op.facts["count"] for op in done(ops, "append")}
    known = Peak((appends[source].end, stop) for source, stop in stops.items())
    for op in done(ops, "tip"):
        seen, first, least = op.facts["seen"], op.facts.get("first"), known.before(op.start)
        written = [source for source in seen if source != FILL]
        if any(
            one == GARBAGE or one not in appends or appends[one].start > op.end for one in written
        ):
            yield f"cells that nobody had appended: {op}"
        elif first is None:
            if not written or stops.get(written[0], math.inf) < least:
                yield f"{least} steps were written before {op}"
        elif op.facts.get("to_the_end") and first + len(seen) < least:
            yield f"{least} steps were written before {op}"
        else:
            for step, source in enumerate(seen, first):
                if source == FILL and step < least:
                    yield f"step {step} was written before {op}"
                elif source in stops and not appends[source].facts["first"] <= step < stops[source]:
                    yield f"step {step} holds another step's cells: {op}"

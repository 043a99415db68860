"""Roles that read by other paths than a plain box: reductions, points and second layouts."""

import numpy as np
from roles import Client, persist
from scenes import BOTH, GARBAGE, Box, by_write

POINTS_IN_AN_ATOM = 2
LASTING_LAYOUT = {"time": 16, "y": 16, "x": 16}
PASSING_LAYOUT = {"time": 40, "y": 24, "x": 24}


class Analyst(Client):
    def reduce(self, box):
        """Over the rows of one row of atoms, so each answer should be its first or last cell."""
        box = Box(box.array, box.time, slice(box.rows.start, box.rows.start + 1), box.columns, BOTH)
        index = self.scene.index(box)
        positions = self.scene.positions[box.array][index]
        statistic, row = self.rng.choice([("min", 0), ("max", -1)])
        with self.record.observe("read", by=statistic) as op:
            found = self.arrays[box.array].reduce(statistic, over="y", index=index)
            cells = found[:, None] + positions - positions[:, [row]]
            self.note(op, box, np.where(found[:, None] == 0, 0, cells))

    def gather(self, box):
        """A few random points of each atom, in one read."""
        scene, bits = self.scene, self.scene.bits_of(box)
        atoms = np.mgrid[box.time, box.rows, box.columns, box.parity]
        steps, rows, columns, parities = np.repeat(atoms[..., None], POINTS_IN_AN_ATOM, -1)
        draw = np.random.default_rng(self.rng.getrandbits(64)).integers
        height, width = scene.atom
        rows = rows * height + draw(height, size=rows.shape)
        columns = columns * width + 2 * draw(width // 2, size=rows.shape) + parities
        with self.record.observe("read", by="points") as op:
            cells = self.arrays[box.array][steps, rows, columns]
            ids = scene.decode(cells, scene.positions[box.array][steps, rows, columns])
            op.facts["seen"] = by_write(bits, np.where(np.ptp(ids, axis=-1), GARBAGE, ids[..., 0]))

    def reducer(self):
        while True:
            self.reduce(self.scene.draw(self.rng))
            yield

    def gatherer(self):
        while True:
            self.gather(self.scene.draw(self.rng))
            yield

    def balancer(self):
        """Writes cells and their weights in one commit."""
        while True:
            with self.record.change("write", mask=1) as op, self.cluster.transaction() as change:
                for number, array in enumerate(self.arrays):
                    change.write(array, ..., self.scene.cells(self.scene.whole(number), op.id))
            yield

    def weigher(self):
        cells, weights = self.arrays
        while True:
            with self.record.observe("read", by="weights") as op:
                op.facts["seen"] = self.scene.weighed(cells.reduce("sum", weights=weights))
            yield

    def chronicler(self):
        """Reads most steps of one atom, which a layout with long chunks should answer."""
        steps, *others = self.scene.atoms
        while True:
            time = slice(self.rng.randrange(4), steps - self.rng.randrange(4))
            starts = map(self.rng.randrange, others)
            box = Box(0, time, *(slice(start, start + 1) for start in starts), BOTH)
            self.rng.choice([self.read, self.read, self.reduce, self.gather])(box)
            yield

    def designer(self):
        """Keeps one second layout, and adds and removes another again and again."""
        array = self.arrays[0]
        persist(lambda: array.add_layout(LASTING_LAYOUT, wait=False))
        while True:
            with self.record.change("layout"):
                if len(array.layouts) > 1:
                    array.remove_layout(PASSING_LAYOUT)
                else:
                    array.add_layout(PASSING_LAYOUT)
            yield

"""Roles that make sure of holding cells ahead, or an old map, when the cells are overwritten."""

import itertools
import time
from dataclasses import replace

from history import IDS_OF_A_CLIENT, OK
from roles import Client, persist
from scenes import BOTH, Box
from sources import DIMS


def alarm_path(records):
    return records / "alarm"


class Forerunner(Client):
    def walk(self, steps_in_a_read=1):
        """One place at step after step, round and round."""
        shape, steps = self.scene.draw(self.rng), self.scene.atoms[0] - 2
        for turn in itertools.count(self.rng.randrange(steps)):
            first = turn % steps
            yield replace(shape, time=slice(first, first + 2 * steps_in_a_read - 1, 2))

    def listed(self, box):
        """With its steps as a list, which makes a read of several boxes."""
        steps, *others = self.scene.index(box)
        return list(range(steps.start, steps.stop, steps.step)), *others

    def pacer(self):
        """Keeps to one pattern for long enough to be given whole batches."""
        while True:
            count = self.rng.choice([1, 1, 2])
            for box in itertools.islice(self.walk(count), 300):
                index = self.listed(box) if count > 1 else self.scene.index(box)
                with self.record.observe("read") as op:
                    self.note(op, box, self.arrays[0][index])
                yield

    def ambusher(self):
        """Sweeps, has another client overwrite one of its next steps, and reads on at once."""
        scene, array = self.scene, self.arrays[0]
        other = persist(persist(self.connect_apart, 0).open, array.name)
        with self.record.change("write", mask=scene.mask(scene.whole(0))) as op:
            other[...] = scene.cells(scene.whole(0), op.id)  # No notary speaks for new steps.
        while True:
            boxes = self.walk()
            for _ in range(10):
                for box in itertools.islice(boxes, 15):
                    before = array.stats().already_there
                    self.read(box)
                    holds = array.stats().already_there > before
                    yield
                coming = list(itertools.islice(boxes, self.rng.randint(1, 4)))
                with self.record.change("write", mask=scene.mask(coming[-1]), ambush=holds) as op:
                    other[scene.index(coming[-1])] = scene.cells(coming[-1], op.id)
                for box in coming:
                    self.read(box)

    def take(self, boxes, blocks):
        for box in boxes:
            with self.record.observe("read", streamed=True) as op:
                self.note(op, box, next(blocks))
            yield
            if op.outcome != OK:
                break

    def lister(self):
        while True:
            boxes = list(itertools.islice(self.walk(2), 100))
            yield from self.take(boxes, self.arrays[0].stream(map(self.listed, boxes)))

    def sampler(self):
        """Announces shuffled reads through xarray, as a data loader does."""
        import xarray as xr

        url = self.cluster.url(self.scene.name)
        data = persist(lambda: xr.open_dataset(url, engine="upwell", decode_cf=False))
        while True:
            boxes = [self.scene.draw(self.rng) for _ in range(100)]
            picks = [dict(zip(data.a0.dims, self.scene.index(box), strict=True)) for box in boxes]
            yield from self.take(boxes, (block.values for block in data.a0.upwell.stream(picks)))

    def computer(self):
        """Has dask read all blocks, and ambushes it. Each read counts from when its task began."""
        import xarray as xr
        from dask.callbacks import Callback

        scene, url, began = self.scene, self.cluster.url(self.scene.name), {}
        chunks = dict(zip(DIMS, (1, *scene.atom), strict=True))
        data = persist(
            lambda: xr.open_dataset(url, engine="upwell", decode_cf=False, chunks=chunks)
        )
        other = persist(persist(self.connect_apart, 0).open, self.arrays[0].name)

        def begin(key, *_):
            began[key] = time.monotonic_ns()

        def end(key, cells, _, state, __):
            if isinstance(key, str):  # It reads no block.
                return
            box = Box(0, *(slice(place, place + 1) for place in key[1:]), BOTH)
            with self.record.observe("read", by="dask") as op:
                op.start = began[key]
                self.note(op, box, cells)
            time.sleep(0.01)
            if len(state["ready"]) > 2 and self.rng.random() < 0.02:
                coming = state["ready"][-self.rng.randint(1, 3)]
                box = Box(0, *(slice(place, place + 1) for place in coming[1:]), BOTH)
                with self.record.change("write", mask=scene.mask(box)) as op:
                    other[scene.index(box)] = scene.cells(box, op.id)

        while True:
            before = data.upwell.stats().already_there
            with self.record.observe("compute") as op, Callback(pretask=begin, posttask=end):
                data.a0.data.compute(scheduler="threads", num_workers=2)
                op.facts["already_there"] = data.upwell.stats().already_there - before
            yield

    def sleeper(self):
        """Reads one atom only when woken, and so asks a node that the others have given up."""
        cluster = persist(self.connect_apart, next(self.record.ids) // IDS_OF_A_CLIENT % 100, 0)
        arrays = persist(self.scene.open, persist(cluster.open, self.scene.name))
        starts = map(self.rng.randrange, self.scene.atoms)
        box, heard = Box(0, *(slice(start, start + 1) for start in starts), BOTH), None
        while True:
            if heard != (heard := alarm_path(self.record.path.parent).stat().st_mtime_ns):
                self.read(box, arrays)
            yield

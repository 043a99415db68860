"""What each kind of client does. A role is a generator, which yields between operations."""

import contextlib
import time
from dataclasses import dataclass

import numpy as np
from history import OK
from scenes import Box, encode

import upwell


@dataclass(frozen=True)
class Site:
    """What there is beside the cluster."""

    sources: str = ""  # A directory or an S3 prefix that the nodes may attach.
    server: str = ""  # The address of `upwell serve`.
    token: str = ""
    timeout: float = 3  # Of every client.


def persist(call, *args):
    """Repeats a call that is safe to repeat, until it works."""
    while True:
        with contextlib.suppress(upwell.Unavailable, upwell.OutcomeUnknown):
            return call(*args)
        time.sleep(0.05)


class Client:
    def __init__(self, cluster, scene, recorder, rng, site=None):
        self.site = site
        self.cluster, self.scene, self.record, self.rng = cluster, scene, recorder, rng
        self.group = persist(cluster.open, scene.name)
        self.arrays = persist(scene.open, self.group)

    def connect_apart(self, number, read_ahead="256MiB"):
        """Handles share their connections and their map unless their options differ."""
        timeout = self.site.timeout + (number + 1) / 10**4
        return upwell.connect(self.cluster.address, timeout=timeout, read_ahead=read_ahead)

    def note(self, op, box, cells):
        op.end = time.monotonic_ns()
        op.facts["seen"] = self.scene.seen(box, cells)

    def read(self, box, arrays=None, **facts):
        with self.record.observe("read", **facts) as op:
            self.note(op, box, (arrays or self.arrays)[box.array][self.scene.index(box)])
        return op

    def read_steps(self, array, first, stop):
        with self.record.observe("steps", first=first, stop=stop) as op:
            op.facts["seen"] = self.scene.seen(self.arrays[array][first:stop])
        return op

    def writer(self):
        scene = self.scene
        while True:
            box = scene.draw(self.rng)
            with self.record.change("write", mask=scene.mask(box)) as op:
                self.arrays[box.array][scene.index(box)] = scene.cells(box, op.id)
            if self.rng.random() < 0.3:
                self.read(box)
            yield

    def transactor(self):
        scene = self.scene
        while True:
            boxes = [scene.draw(self.rng, array) for array in range(len(self.arrays))]
            mask = sum(map(scene.mask, boxes))
            with self.record.change("write", mask=mask) as op, self.cluster.transaction() as change:
                for box in boxes:
                    change.write(self.arrays[box.array], scene.index(box), scene.cells(box, op.id))
            yield

    def preparer(self):
        """Like `transactor`, in parts. Faults may come between them and their commit."""
        scene = self.scene
        while True:
            boxes = [scene.draw(self.rng, array) for array in range(len(self.arrays))]
            with self.record.change("write", mask=sum(map(scene.mask, boxes))) as op:
                tickets = []
                for box in boxes:
                    with self.cluster.prepare() as part:
                        part.write(
                            self.arrays[box.array], scene.index(box), scene.cells(box, op.id)
                        )
                    tickets.append(part.ticket)
                time.sleep(self.rng.choice([0, 0, 0.05, 0.5]))
                self.cluster.commit(tickets)
            yield

    def reader(self):
        while True:
            self.read(self.scene.draw(self.rng))
            yield

    def streamer(self):
        """Each block counts as a read that began when it was asked for, however early it came."""
        while True:
            shape, steps = self.scene.draw(self.rng), self.scene.atoms[0]
            times = [slice(t % steps, t % steps + 1) for t in range(max(steps, 8))]
            boxes = [Box(shape.array, t, shape.rows, shape.columns, shape.parity) for t in times]
            blocks = iter(self.arrays[shape.array].stream(map(self.scene.index, boxes)))
            for box in boxes:
                with self.record.observe("read", streamed=True) as op:
                    self.note(op, box, next(blocks))
                yield
                if op.outcome != OK:
                    break

    def snapshotter(self):
        """Most snapshots are brief. A named one is read again between them, for a long time."""
        while True:
            with self.record.observe("snapshot") as named:
                self.group.snapshot(f"s{named.id}")
            for _ in range(30):
                with contextlib.suppress(upwell.Unavailable, upwell.OutcomeUnknown):
                    yield from self.read_brief_snapshot()
                    if named.outcome == OK:
                        frozen = self.cluster.open(self.scene.name, snapshot=f"s{named.id}")
                        self.read(self.scene.draw(self.rng), self.scene.open(frozen), at=named.id)
                yield
            with contextlib.suppress(upwell.NotFound):
                persist(self.cluster.delete_snapshot, f"s{named.id}")

    def read_brief_snapshot(self):
        with contextlib.ExitStack() as stack:
            with self.record.observe("snapshot") as taken:
                frozen = stack.enter_context(self.group.snapshot())
            if taken.outcome == OK:
                arrays = self.scene.open(frozen)
                for _ in range(5):
                    self.read(self.scene.draw(self.rng), arrays, at=taken.id)
                    yield

    def appender(self):
        while True:
            count = self.rng.randint(1, 3)
            with self.record.change("append", count=count) as op:
                cells = np.stack([encode(op.id, self.scene.positions)] * count)
                cells = cells.view(self.scene.dtype)
                steps = self.group.append({f"a{n}": cells for n in range(len(self.arrays))})
                op.facts["first"] = steps.start
            yield

    def model(self):
        """Writes each step in two tiles, and then publishes it."""
        array = self.arrays[0]
        while True:
            step = persist(lambda: array.shape[0])
            with self.record.change("append", count=1, first=step) as op:
                cells = encode(op.id, self.scene.positions)
                persist(lambda step=step: array.resize(time=step + 1))
                for rows in slice(0, 20), slice(20, None):
                    persist(array.__setitem__, (step, rows), cells[rows])
                persist(array.publish, step)
            yield

    def ask_length(self, array):
        with self.record.observe("published") as op:
            latest = self.arrays[array].latest()
            op.facts["count"] = 0 if latest is None else latest + 1
        return op.facts.get("count")

    def follower(self):
        """Waits for the step after the newest, and reads it."""
        while True:
            array = self.rng.randrange(len(self.arrays))
            if (step := self.ask_length(array)) is not None:
                with self.record.observe("wait", step=step) as op:
                    self.arrays[array].wait(step, timeout=1)
                if op.outcome == OK:
                    self.read_steps(array, step, step + 1)
            yield

    def historian(self):
        while True:
            array = self.rng.randrange(len(self.arrays))
            with self.record.observe("shape") as op:
                op.facts["count"] = self.arrays[array].shape[0]
            if count := self.ask_length(array):
                first = self.rng.randrange(max(0, count - 2 * self.scene.kept), count)
                self.read_steps(array, first, min(count, first + 8))
            yield

    def dropper(self):
        while True:
            if (stop := (self.ask_length(0) or 0) - self.scene.kept) > 0:
                with self.record.change("drop", stop=stop):
                    self.group.drop(time=slice(0, stop))
                self.read_steps(0, stop - 1, stop)
                self.read_steps(0, stop, stop + 1)
            yield

    def janitor(self):
        """Moves data between tiers, which must change no answer."""
        while True:
            tier = self.rng.choice([None, None, "memory", "disk"])
            with self.record.observe("evict" if tier else "flush"):
                self.cluster.evict(tier) if tier else self.cluster.flush()
            yield

    def audit(self):
        """Reads all that there is, once."""
        for number, array in enumerate(self.arrays):
            if hasattr(self.scene, "whole"):
                yield self.read(self.scene.whole(number))
            else:
                count = self.ask_length(number)
                assert count, f"{self.scene.name} has no published step, or cannot say"
                kept = max((steps.stop for steps in array.dropped), default=0)
                yield self.read_steps(number, kept, count)

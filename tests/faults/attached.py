"""Attached datasets: one that is written over for a whole run, and others that come and go."""

from dataclasses import dataclass, replace

import numpy as np
import sources
from lives import CREATED, DROPPED, EXTENDED, LENGTHENED, WIDENED, WRITTEN, Life, check_lives
from resting import RestingClient
from scenes import EVEN, ORIGINAL, encode

import upwell

SPOILED = WIDENED  # The source changes or goes.
POSITIONS = np.arange(5 * 48 * 48).reshape(5, 48, 48)
PASSING = upwell.Unavailable, upwell.OutcomeUnknown
STEPS = 3  # Of the first file.


@dataclass(frozen=True)
class AttachedLife(Life):
    """Its number decides the formats, whether the first file ends in a chunk, and the spoiling."""

    place: str = ""

    @property
    def chunks(self):
        return 1 + self.number // 7 % 2, 32, 32

    def file(self, part):
        return f"{self.number}-{part}.{'nc' if self.number // 7 % 3 else 'zarr'}"

    def cells(self, stage):
        cells = encode(ORIGINAL, POSITIONS)
        for since, index in (WRITTEN, np.s_[:2, 20:40]), (EXTENDED, np.s_[STEPS - 1 :, :, 10:20]):
            if stage >= since:
                cells[index] = encode(self.number, POSITIONS[index])
        return cells if stage >= LENGTHENED else cells[:STEPS]

    def attach(self, cluster, name, part, steps):
        """A first attempt may have worked, and a second is then refused. An append reads the
        stored times, which a fault may keep from it."""
        cells = encode(ORIGINAL, POSITIONS[steps])
        path = sources.put(self.place, self.file(part), cells, self.chunks, steps.start)
        while name not in cluster or cluster[f"{name}/a0"].shape[0] < steps.stop:
            try:
                upwell.attach_files(path, cluster, name, append=bool(part), workers=1)
            except upwell.Error as error:
                from_fault = "within" in str(error) or "of the dataset" in str(error)
                if not isinstance(error, PASSING) and not from_fault:
                    raise

    def advance(self, client, stage):
        group, name = client.group, str(self.number)
        if stage in (CREATED, LENGTHENED):
            steps = slice(0, STEPS) if stage == CREATED else slice(STEPS, len(POSITIONS))
            if name not in group or group[f"{name}/a0"].shape[0] < steps.stop:
                self.attach(client.cluster, f"{client.scene.name}/{name}", stage, steps)
        elif stage == WRITTEN:
            group[f"{name}/a0"][:2, 20:40] = self.cells(stage)[:2, 20:40]
        elif stage == EXTENDED:
            group[f"{name}/a0"][STEPS - 1 :, :, 10:20] = self.cells(stage)[STEPS - 1 :, :, 10:20]
        elif stage == SPOILED and self.number // 7 % 5 < 2:
            sources.remove(self.place, self.file(CREATED))
        elif stage == SPOILED:
            sources.put(self.place, self.file(CREATED), POSITIONS[:STEPS] + 1, self.chunks)
        elif stage == DROPPED:
            group[name].drop(time=0)
        else:
            group.delete(name)


class Attacher(RestingClient):
    def overlayer(self):
        """Leaves the later steps alone, and the odd cells of the others."""
        scene = self.scene
        while True:
            box = scene.draw(self.rng)
            if box.time.stop <= scene.atoms[0] * 2 // 3:
                box = replace(box, parity=EVEN)
                with self.record.change("write", mask=scene.mask(box)) as op:
                    self.arrays[0][scene.index(box)] = scene.cells(box, op.id)
                yield

    def attacher(self):
        return self.keep(lambda number: AttachedLife(number, self.site.sources))


def spoiled_looks(ops):
    """Those that failed as they should: after the source was spoiled, and naming it."""
    stages = [op for op in ops if op.kind == "stage" and op.facts.get("stage") == SPOILED]
    spoiled = {op.facts["life"]: op.start for op in stages}
    for op in ops:
        if op.kind == "look" and op.outcome == "DataLoss":
            life = AttachedLife(op.facts["life"])
            if op.end > spoiled.get(life.number, op.end) and life.file(0) in op.facts["error"]:
                yield op


def check_attached(ops):
    return check_lives(ops, AttachedLife)

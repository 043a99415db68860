"""Arrays that one client takes from creation to removal, and the check of what others saw of them.

A life is a fixed row of stages, so a read's answer says between which two stages it took effect.
"""

import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np
from history import OK
from scenes import encode
from step_check import Peak

CREATED, WRITTEN, LENGTHENED, EXTENDED, WIDENED, DROPPED, REMOVED = STAGES = range(7)
INDICES = {"first": np.s_[0], "last": np.s_[-1], "all": np.s_[:], "edge": np.s_[1, :32, -4:]}
REPEATED = {CREATED: "AlreadyExists", REMOVED: "NotFound"}  # What a second attempt may meet.
POSITIONS = np.arange(3 * 48 * 48).reshape(3, 48, 48)


def digest(cells):
    return [*cells.shape, zlib.crc32(cells.tobytes())]


@dataclass(frozen=True)
class Life:
    """Every change of shape stays within the chunks that readers already have."""

    number: int

    def cells(self, stage):
        cells = np.zeros_like(POSITIONS)
        written = np.s_[: (stage >= WRITTEN) * 2 + (stage >= EXTENDED), :, :40]
        cells[written] = encode(self.number, POSITIONS[written])
        return cells[: 3 if stage >= LENGTHENED else 2, :, : 48 if stage >= WIDENED else 40]

    def advance(self, client, stage):
        """No stage undoes another, so each is safe to repeat."""
        group, name = client.group, str(self.number)
        time, _, x = dims = [f"{dim}{name}" for dim in "tyx"]  # Or the group's others must agree.
        if stage == CREATED:
            shape = self.cells(stage).shape
            group.create_array(name, shape, "int64", dims=dims, chunks=(4, 32, 32))
        elif stage == WRITTEN:
            group[name][:2, :, :40] = self.cells(stage)
        elif stage == LENGTHENED:
            group[name].resize(**{time: 3})
        elif stage == EXTENDED:
            group[name][2, :, :40] = self.cells(stage)[2]
        elif stage == WIDENED:
            group[name].resize(**{x: 48})
        elif stage == DROPPED:
            group[name].drop(**{time: 0})
        else:
            group.delete(name)

    def answer(self, stage, index):
        if stage == REMOVED:
            return "NotFound"
        if stage == DROPPED and index in ("first", "all"):
            return "Dropped"
        return digest(self.cells(stage)[INDICES[index]])


def check_lives(ops, kind=Life):
    """Yields a sentence for each violation."""
    lives = defaultdict(list)
    for op in ops:
        if op.kind == "stage" or (op.kind == "look" and op.outcome in (OK, "NotFound", "Dropped")):
            lives[op.facts["life"]].append(op)
    for number, own in lives.items():
        yield from check_life(kind(number), own)


def check_life(life, ops):
    stages = [op for op in ops if op.kind == "stage"]
    for op in stages:
        if op.refused and op.outcome != REPEATED.get(op.facts["stage"]):
            yield f"a stage was refused: {op}"
    answers = {index: [life.answer(stage, index) for stage in STAGES] for index in INDICES}
    looks = []
    for op in ops:
        if op.kind == "look":
            seen = op.facts.get("seen", op.outcome)
            if fitting := [stage for stage in STAGES if answers[op.facts["index"]][stage] == seen]:
                looks.append((op, fitting[0], fitting[-1]))
            else:
                yield f"no stage gives {op}"
    # An edit binds readers once it is acknowledged. Until then, it binds those that have met it.
    known = Peak((op.end, op.facts["stage"]) for op in stages if op.outcome == OK)
    possible = Peak((op.start, op.facts["stage"]) for op in stages)
    met = Counter()
    for op, earliest, latest in sorted(looks, key=lambda look: look[0].id):
        if latest < (reached := max(known.before(op.start), met[op.client])):
            yield f"stage {reached} was reached before {op}, which saw {latest}"
        met[op.client] = max(met[op.client], earliest)
        if earliest > possible.before(op.end):
            yield f"stage {earliest} had not begun by the end of {op}"

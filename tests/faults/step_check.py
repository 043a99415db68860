"""Checks the record of a growing array: append, publish, wait, shape and drop."""

import bisect
import itertools
import math
from collections import defaultdict

from history import OK


class Peak:
    """The highest of some values that were reached by a given time."""

    def __init__(self, points):
        points = sorted(points)
        self.times = [when for when, _ in points]
        self.peaks = [0, *itertools.accumulate((value for _, value in points), max)]

    def before(self, when):
        return self.peaks[bisect.bisect_left(self.times, when)]


def check_steps(ops):
    """Yields a sentence for each violation."""
    yield from check_contents(ops)
    yield from check_growth(ops)
    yield from check_drops(ops)


def done(ops, *kinds):
    return [op for op in ops if op.kind in kinds and op.outcome == OK]


def check_contents(ops):
    """Only published steps are read. Each must hold one append, whole and for ever."""
    appends = {op.id: op for op in ops if op.kind == "append"}
    claims = defaultdict(set)
    for op in done(ops, "append"):
        for step in range(op.facts["first"], op.facts["first"] + op.facts["count"]):
            claims[step].add(op.id)
    for op in done(ops, "steps"):
        if len(op.facts["seen"]) != op.facts["stop"] - op.facts["first"]:
            yield f"published steps are missing from {op}"
        for step, source in enumerate(op.facts["seen"], op.facts["first"]):
            if source not in appends or appends[source].refused or appends[source].start > op.end:
                yield f"step {step} holds fill, a mixture or a refused append: {op}"
            else:
                claims[step].add(source)
    places = defaultdict(list)
    for step, sources in sorted(claims.items()):
        if len(sources) > 1:
            yield f"step {step} belongs to several appends: {sorted(sources)}"
        for source in sources:
            places[source].append(step)
    claimed = [-1, *sorted(claims), math.inf]
    for source, steps in places.items():
        span, count = steps[-1] - steps[0] + 1, appends[source].facts["count"]
        below = claimed[bisect.bisect_left(claimed, steps[0]) - 1]
        above = claimed[bisect.bisect_right(claimed, steps[-1])]
        split = any(source not in claims.get(step, {source}) for step in range(steps[0], steps[-1]))
        if split or not span <= count < above - below:
            yield f"append {source} of {count} steps lies at {steps}"


def check_growth(ops):
    def reached(op):
        if op.kind == "wait":
            return op.facts["step"] + 1
        return op.facts.get("first", 0) + op.facts["count"]

    known = Peak((op.end, reached(op)) for op in done(ops, "append", "published", "wait"))
    sent = sorted(
        (op.start, op.facts["count"]) for op in ops if op.kind == "append" and not op.refused
    )
    totals = itertools.accumulate(count for _, count in sent)
    possible = Peak(zip((start for start, _ in sent), totals, strict=True))
    for op in done(ops, "append", "published", "shape", "wait"):
        found = op.facts["first"] if op.kind == "append" else reached(op)
        if op.kind != "wait" and found < known.before(op.start):
            yield f"{known.before(op.start)} steps were published before {op}"
        if reached(op) > possible.before(op.end):
            yield f"only {possible.before(op.end)} steps had been sent by the end of {op}"


def check_drops(ops):
    drops = [op for op in ops if op.kind == "drop" and not op.refused]
    certain = Peak((op.end, op.facts["stop"]) for op in drops if op.outcome == OK)
    possible = Peak((op.start, op.facts["stop"]) for op in drops)
    for op in ops:
        if op.kind == "steps" and op.outcome == OK and op.facts["first"] < certain.before(op.start):
            yield f"dropped steps were read by {op}"
        if op.outcome == "Dropped" and op.facts.get("first", 0) >= possible.before(op.end):
            yield f"nobody had dropped the steps of {op}"

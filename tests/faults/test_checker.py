"""The checker passes sound histories, and catches every kind of planted violation."""

import itertools
import math
import random

import numpy as np
import pytest
from attached import SPOILED, AttachedLife, check_attached
from box_check import check_boxes
from browsers import check_addresses, check_holders
from edges import check_tips
from history import OK, UNKNOWN, Op
from lives import DROPPED, LENGTHENED, REMOVED, WIDENED, WRITTEN, Life, check_lives
from operators import DENIED, check_users
from ranks import check_ranks
from scenes import FILL, GARBAGE, ORIGINAL, SCENES, encode
from step_check import check_steps
from verdict import check_outcomes


def write(number, start, end, mask, outcome=OK):
    return Op(number, "write", start, end, outcome, {"mask": mask})


def read(start, end, seen, **facts):
    return Op(1000 + start, "read", start, end, OK, {"seen": list(seen.items()), **facts})


def op(kind, start, outcome=OK, **facts):
    return Op(start, kind, start, start + 1, outcome, facts)


def steps(start, first, seen):
    return op("steps", start, first=first, stop=first + len(seen), seen=seen)


FIRST, SLOW = write(1, 0, 1, 0b11), write(2, 2, 90, 0b11)
SNAPSHOT = Op(7, "snapshot", 3, 4, OK)
BAD_BOXES = {
    "lost write": [FIRST, read(5, 6, {FILL: 0b11})],
    "stale read": [FIRST, write(2, 2, 3, 0b11), read(5, 6, {1: 0b11})],
    "torn read": [FIRST, SLOW, read(5, 6, {1: 0b01, 2: 0b10})],
    "new then old": [FIRST, SLOW, read(5, 6, {2: 0b01}), read(7, 8, {1: 0b10})],
    "read from the future": [read(5, 6, {2: 0b11}), write(2, 7, 8, 0b11)],
    "cells disagree on order": [
        *(write(1, 0, 3, 0b11), write(2, 0, 3, 0b11)),
        *(read(5, 6, {1: 0b01}), read(7, 8, {2: 0b10})),
    ],
    "readers disagree on order": [
        *(write(1, 0, 9, 0b01), write(2, 0, 9, 0b10)),
        *(read(1, 8, {1: 0b01, FILL: 0b10}), read(2, 8, {FILL: 0b01, 2: 0b10})),
    ],
    "refused write shows": [write(1, 0, 1, 0b11, "Unavailable"), read(5, 6, {1: 0b11})],
    "half of a killed client's write": [
        write(1, 0, math.inf, 0b11, UNKNOWN),
        *(read(5, 6, {1: 0b01}), read(7, 8, {FILL: 0b10})),
    ],
    "write applied twice": [
        *(write(1, 0, 1, 0b11, UNKNOWN), read(2, 3, {1: 0b11})),
        *(write(2, 4, 5, 0b11), read(6, 7, {1: 0b11})),
    ],
    "write outside its box": [write(1, 0, 1, 0b01), read(5, 6, {1: 0b11})],
    "invented value": [read(5, 6, {3: 0b11})],
    "stale snapshot": [FIRST, SNAPSHOT, read(5, 6, {FILL: 0b11}, at=7)],
    "snapshot sees later write": [SNAPSHOT, write(2, 5, 6, 0b11), read(8, 9, {2: 0b11}, at=7)],
    "snapshot changes": [FIRST, SLOW, SNAPSHOT, read(5, 6, {1: 1}, at=7), read(8, 9, {2: 1}, at=7)],
}
APPEND, NEXT = op("append", 10, first=0, count=2), op("append", 20, first=2, count=1)
BAD_STEPS = {
    "two appends share a step": [APPEND, Op(11, "append", 10, 12, OK, {"first": 1, "count": 2})],
    "appends out of order": [
        op("append", 10, first=1, count=1),
        op("append", 20, first=0, count=1),
    ],
    "published step holds fill": [APPEND, steps(30, 0, [10, FILL])],
    "refused append shows": [op("append", 10, "Unavailable", count=1), steps(30, 0, [10])],
    "append applied twice": [APPEND, steps(30, 0, [10, 10, 10, 10])],
    "half an append": [
        *(op("append", 10, UNKNOWN, count=2), op("append", 20, first=1, count=1)),
        steps(30, 0, [10, 20]),
    ],
    "an append inside another": [
        *(op("append", 10, UNKNOWN, count=3), op("append", 20, first=1, count=1)),
        steps(30, 0, [10, 20, 10]),
    ],
    "no room for an append": [
        *(op("append", 10, UNKNOWN, count=3), op("append", 20, first=2, count=1)),
        steps(30, 1, [10, 20]),
    ],
    "stale shape": [APPEND, op("shape", 30, count=1)],
    "stale latest": [APPEND, op("published", 30, count=0)],
    "wait ends early": [op("wait", 5, step=0), APPEND],
    "dropped step is read": [APPEND, op("drop", 20, stop=1), steps(30, 0, [10])],
    "too much is dropped": [APPEND, op("drop", 20, stop=1), op("steps", 30, "Dropped", first=1)],
}


def stage(start, number, outcome=OK):
    return op("stage", start, outcome, life=1, stage=number)


def look(start, index, number):
    """It sees what that stage shows."""
    answer = Life(1).answer(number, index)
    if isinstance(answer, str):
        return op("look", start, answer, life=1, index=index)
    return op("look", start, life=1, index=index, seen=answer)


BAD_LIVES = {
    "old last step": [stage(10, LENGTHENED), look(20, "last", WRITTEN)],
    "old width": [stage(10, WIDENED), look(20, "edge", LENGTHENED)],
    "dropped step is read": [stage(10, DROPPED), look(20, "first", WIDENED)],
    "removed array is read": [stage(10, REMOVED), look(20, "last", DROPPED)],
    "array goes too early": [stage(10, DROPPED), look(20, "last", REMOVED), stage(30, REMOVED)],
    "dropped step comes back": [
        stage(10, DROPPED, UNKNOWN),
        *(look(20, "all", DROPPED), look(30, "first", WIDENED)),
    ],
    "array vanishes": [stage(10, WRITTEN, "NotFound")],
    "cells of no stage": [stage(10, WRITTEN), op("look", 20, life=1, index="all", seen=[2, 0])],
    "wrong step is dropped": [stage(10, DROPPED), op("look", 20, "Dropped", life=1, index="last")],
}


@pytest.mark.parametrize("name", BAD_LIVES)
def test_a_planted_violation_of_a_life_is_caught(name):
    assert list(check_lives(BAD_LIVES[name]))


def test_a_sound_life_passes():
    history = [stage(10, WIDENED), look(20, "first", WIDENED), stage(30, DROPPED)]
    history += [look(30, "all", WIDENED), look(40, "all", DROPPED), look(50, "last", WIDENED)]
    assert not list(check_lives(history))


@pytest.mark.parametrize("name", BAD_BOXES)
def test_a_planted_violation_of_boxes_is_caught(name):
    assert list(check_boxes(BAD_BOXES[name]))


@pytest.mark.parametrize("name", BAD_STEPS)
def test_a_planted_violation_of_steps_is_caught(name):
    assert list(check_steps(BAD_STEPS[name]))


def test_sound_steps_pass():
    history = [APPEND, NEXT, steps(30, 0, [10, 10, 20]), op("drop", 40, stop=1)]
    history += [op("steps", 50, "Dropped", first=0), op("shape", 60, count=3)]
    assert not list(check_steps(history))


TWO_APPENDS = [op("append", 10, first=0, count=2), op("append", 20, first=2, count=1)]
BAD_TIPS = {
    "old last step": op("tip", 30, seen=[10]),
    "last step is fill": op("tip", 30, seen=[FILL]),
    "old length": op("tip", 30, first=1, to_the_end=True, seen=[10]),
    "written step is fill": op("tip", 30, first=2, seen=[FILL]),
    "another step's cells": op("tip", 30, first=1, seen=[20]),
    "step from the future": op("tip", 15, seen=[20]),
    "misplaced cell": op("tip", 30, first=2, seen=[GARBAGE]),
}


@pytest.mark.parametrize("name", BAD_TIPS)
def test_a_planted_violation_at_the_growing_end_is_caught(name):
    assert list(check_tips([*TWO_APPENDS, BAD_TIPS[name]]))


def test_sound_reads_at_the_growing_end_pass():
    history = [op("tip", 15, seen=[10]), op("tip", 16, first=2, seen=[FILL])]
    history += [op("tip", 30, seen=[20]), op("tip", 31, first=1, to_the_end=True, seen=[10, 20])]
    assert not list(check_tips(TWO_APPENDS + history))


def test_the_middle_of_an_append_of_unknown_outcome_may_go_unread():
    history = [op("append", 10, UNKNOWN, count=3), op("append", 20, first=3, count=1)]
    assert not list(check_steps([*history, steps(30, 0, [10]), steps(40, 2, [10])]))


def test_an_error_is_excused_only_during_its_fault():
    fault = Op(1, "corrupt_archive", 10, 20, OK, {"excuses": ["DataLoss"]})
    assert not list(check_outcomes([op("read", 15, "DataLoss")], [fault]))
    assert list(check_outcomes([op("read", 25, "DataLoss")], [fault]))
    assert list(check_outcomes([op("stage", 25, UNKNOWN)], []))
    assert not list(check_outcomes([Op(1, "stage", 25)], []))  # Its client was killed.


def test_a_user_is_served_until_its_revocation_and_not_after():
    def violations(start, outcome):
        return list(check_users([op("revoke", 10, user="a"), op("read", start, outcome, user="a")]))

    assert not violations(5, OK) + violations(10, OK) + violations(10, DENIED)
    assert not violations(15, DENIED)
    assert violations(15, OK)
    assert violations(5, DENIED)


def test_an_address_gives_one_write_in_each_cell():
    def violations(seen, address):
        first = read(1, 2, {FILL: 0b001, 1: 0b010}, address="")
        return list(check_addresses([first, read(3, 4, seen, address=address)]))

    assert not violations({1: 0b010, 2: 0b100}, "") + violations({2: 0b111}, "/at/7")
    assert violations({2: 0b010}, "")
    assert violations({1: 0b001}, "")


def test_some_address_must_last_for_a_read():
    outrun = [op("read", start, "Outrun", address=f"/at/{start}") for start in range(30)]
    assert list(check_addresses(outrun))
    assert not list(check_addresses([*outrun, read(40, 41, {1: 1}, address="/at/40")]))


def test_a_name_gives_its_holder_and_is_free_only_while_it_changes_hands():
    def violations(start, outcome=OK, numbers=()):
        changes = [op("usurp", 10, number=1), op("usurp", 20, number=2)]
        return list(check_holders([*changes, op("holder", start, outcome, numbers=numbers)]))

    assert not violations(15, OK, [1]) + violations(25, OK, [2]) + violations(20, "NotFound")
    assert violations(25, OK, [1])
    assert violations(15, OK, [2])
    assert violations(20, OK, [1, 2])
    assert violations(25, "NotFound")


def test_a_spoiled_source_may_give_an_error_that_names_it_but_no_other_cells():
    life = AttachedLife(7)
    stages = [op("stage", 10 * (stage + 1), life=7, stage=stage) for stage in range(SPOILED + 1)]

    def violations(start, outcome, **facts):
        ops = [*stages, op("look", start, outcome, life=7, index="first", **facts)]
        return [*check_attached(ops), *check_outcomes(ops, [])]

    assert not violations(55, OK, seen=life.answer(SPOILED, "first"))
    assert not violations(55, "DataLoss", error=f"{life.file(0)} has gone")
    assert violations(55, OK, seen=life.answer(0, "first"))
    assert violations(55, "DataLoss", error="something has gone")
    assert violations(45, "DataLoss", error=f"{life.file(0)} has gone")


def test_fill_in_an_attached_array_shows_in_the_record():
    scene = SCENES["overlaid"]
    box = scene.whole(0)
    assert scene.seen(box, scene.cells(box, ORIGINAL)) == [(FILL, scene.mask(box))]
    assert scene.seen(box, 0 * scene.cells(box, ORIGINAL)) == [(GARBAGE, scene.mask(box))]


def test_weights_of_another_write_show_in_the_record():
    scene = SCENES["weighed"]
    cells = scene.cells(scene.whole(0), 5)
    for write, seen in (5, 5), (6, GARBAGE):
        assert scene.weighed((cells * scene.cells(scene.whole(1), write)).sum()) == [(seen, 1)]


@pytest.mark.parametrize("name", ["wide", "trio", "deep"])
def test_one_wrong_cell_shows_in_the_record(name):
    scene, rng = SCENES[name], random.Random(1)
    for _ in range(30):
        box = scene.draw(rng)
        cells = scene.cells(box, 5)
        assert scene.seen(box, cells) == [(5, scene.mask(box))]
        assert GARBAGE in dict(scene.seen(box, np.roll(cells, 1)))
        place = rng.randrange(cells.size)
        for wrong in 0, scene.cells(box, 4).flat[place], cells.flat[place] ^ 1:
            cells.flat[place] = wrong
            assert GARBAGE in dict(scene.seen(box, cells))


def random_history(rng):
    """Six operations on three atoms. Reads see any write that covers the atom."""
    spans = [(start, start + rng.randint(1, 12)) for start in rng.sample(range(10), 6)]
    outcomes = rng.choices([OK, UNKNOWN], [3, 1], k=3)
    ops = [write(n + 1, *spans[n], rng.randint(1, 7), outcomes[n]) for n in range(3)]
    for span in spans[3:]:
        seen = {}
        for atom in rng.sample([1, 2, 4], rng.randint(1, 2)):
            source = rng.choice([FILL] + [w.id for w in ops[:3] if w.facts["mask"] & atom])
            seen[source] = seen.get(source, 0) | atom
        ops.append(read(*span, seen))
    return ops


def replays(order):
    cells = dict.fromkeys([1, 2, 4], FILL)
    for each in order:
        if each.kind == "write":
            cells |= {atom: each.id for atom in cells if atom & each.facts["mask"]}
        elif any(cells[a] != w for w, mask in each.facts["seen"] for a in cells if a & mask):
            return False
    return not any(b.outcome == OK and b.end < a.start for a, b in itertools.combinations(order, 2))


def test_the_search_agrees_with_trying_every_order():
    rng, verdicts = random.Random(1), []
    for _ in range(1500):
        ops = random_history(rng)
        verdicts.append(any(map(replays, itertools.permutations(ops))))
        assert verdicts[-1] == (not list(check_boxes(ops))), ops
    assert 100 < sum(verdicts) < 1400


def test_no_rank_is_refused_a_write_that_committed():
    assert not list(check_ranks([op("write", 1, ranks=[UNKNOWN, OK])]))
    assert list(check_ranks([op("write", 1, ranks=["Unavailable", OK])]))


@pytest.mark.parametrize("wrong", ["land in the sea", "sea on land", "zero on land"])
def test_a_wrong_coast_shows_in_the_record(wrong):
    scene = SCENES["shore"]
    cells = scene.cells(box := scene.whole(0), 8)
    cells[..., 1::2] = scene.cells(box, 12)[..., 1::2]
    assert [write for write, _ in scene.seen(box, cells)] == [8, 12]
    place = np.flatnonzero(np.isnan(cells) != (wrong == "land in the sea"))[5]
    sea = encode(8, place).view(scene.dtype)
    cells.flat[place] = {"land in the sea": np.nan, "sea on land": sea, "zero on land": 0}[wrong]
    assert GARBAGE in dict(scene.seen(box, cells))


def test_cells_that_were_not_rounded_show_in_the_record():
    scene = SCENES["rounded"]
    cells = scene.cells(box := scene.whole(0), 8)
    rounded = (cells.view(np.int64) + 2048 & ~4095).view(scene.dtype)
    assert scene.seen(box, rounded) == [(8, scene.mask(box))]
    assert scene.seen(box, cells) == [(GARBAGE, scene.mask(box))]

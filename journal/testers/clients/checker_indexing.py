"""Any index, through handles with old shapes, against NumPy (W6, W10).

Arguments: SEED SECONDS, and `plant` to prove that a wrong cell is caught.
"""

import collections
import time

import numpy as np
from lib import NUMBERS, PLANT, cluster, main

import upwell

SEED, SECONDS = NUMBERS or (1, 30)
rng = np.random.default_rng(SEED)


def pick(items):
    return items[rng.integers(len(items))]


def index(shape):
    items = []
    for dim, n in enumerate(shape[: rng.integers(len(shape) + 2)]):
        ends = [pick([None, int(rng.integers(-n - 2, n + 3))]) for _ in range(2)]
        cut = slice(*ends, pick([None, None, 2, -1, -3]))
        points = rng.integers(-n, n, pick([0, 1, 3, 3, (2, 1), (2, 3), ()]))
        mask = rng.random(shape[dim : dim + pick([1, 1, 2])]) < 0.6
        small = abs(points).astype("u1")
        items.append(pick([cut, cut, cut, int(rng.integers(-n, n + 1)), points, small, mask]))
    while rng.random() < 0.25:
        items.insert(rng.integers(len(items) + 1), pick([None, None, ..., ..., True, False]))
    return tuple(items)


def outcome(call, *args):
    try:
        return call(*args)
    except (IndexError, ValueError, TypeError, OverflowError):
        return "refused"


def in_transaction(c, array, key, value):
    with c.transaction() as change:
        change.write(array, key, value)


def check():
    counts, end = collections.Counter(), time.monotonic() + SECONDS
    with cluster() as (c, _):
        other = upwell.connect()
        while time.monotonic() < end and counts["wrong"] < 10:
            counts["arrays"] += 1
            name, shape = f"a{counts['arrays']}", rng.integers(1, 8, rng.integers(1, 5)).tolist()
            model = np.zeros(shape, pick(["f8", "i2", "u1", "U4", "c8"]))
            chunks = rng.integers(2, 10, len(shape)).tolist()
            first = c.create_array(
                name, shape, model.dtype, chunks=chunks, fill_value=model.flat[0]
            )
            handles = [first, other[name]]
            for _ in range(100):
                array, key = pick(handles), index(model.shape)
                way = pick(["read", "stream", "write", "transaction"] * 3 + ["grow"])
                counts[way] += 1
                want = outcome(model.__getitem__, key)
                if way == "grow":
                    grown = np.zeros([n + pick([0, 1]) for n in model.shape], model.dtype)
                    grown[tuple(map(slice, model.shape))] = model
                    array.resize((model := grown).shape)
                    continue
                if way == "read":
                    got = outcome(array.__getitem__, key)
                elif way == "stream":
                    got = outcome(next, array.stream([key]))
                else:
                    value = rng.integers(0, 300, np.shape(want)[pick([0, 0, 1, 9]) :])
                    value = pick([value.astype(model.dtype), value.astype(">f4"), value.tolist()])
                    changed = model.copy()
                    want = outcome(changed.__setitem__, key, value)
                    model = model if want or PLANT else changed
                    if way == "write":
                        got = outcome(array.__setitem__, key, value)
                    else:
                        got = outcome(in_transaction, c, array, key, value)
                if type(got) is not type(want) or not np.array_equal(got, want):
                    counts["wrong"] += 1
                    print("WRONG", way, model.shape, model.dtype, key, repr(got), repr(want))
                    break
    print(dict(counts))
    return counts["wrong"]


main(check)

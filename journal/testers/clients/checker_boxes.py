"""C++ reads of unsorted, repeated and empty boxes, and large weighted reductions (R1, N2, N5).

The boxes go through the package's binding of `Array::Read` and `Stream`, since Python's own indices
are always sorted and distinct. Arguments: SEED SECONDS, and `plant` to prove the comparison.
"""

import collections
import time

import numpy as np
from lib import NUMBERS, PLANT, cluster, main

from upwell import _native

SEED, SECONDS = NUMBERS or (1, 30)
rng = np.random.default_rng(SEED)


def pick(items):
    return items[rng.integers(len(items))]


def span(n):
    start = int(rng.integers(n))
    return pick([(0, n, 1), (start, int(rng.integers(start, n)) + 1, pick([1, 1, 2, 7]))])


def cut(box):
    return tuple(slice(*own) for own in box)


def reads_right(array, model):
    count = pick([2, 5, 40, 300])
    boxes = np.array([[span(n) for n in model.shape]] * count)
    for dim in rng.permutation(3)[: pick([2, 3] if count > 5 else [1, 2, 3])]:
        boxes[:, dim, 0] = rng.integers(min(pick([3, 999]), model.shape[dim]), size=count)
        boxes[:, dim, 1] = boxes[:, dim, 0] + 1
    if rng.random() < 0.3:
        dim = rng.integers(3)
        boxes[rng.integers(count), dim] = pick([(1, 1, 1), span(model.shape[dim])])
    want = np.concatenate([model[cut(box)].ravel() for box in boxes])
    if rng.random() < 0.5:
        array._native.read(boxes, got := np.empty_like(want), 0, any_steps=False)
    else:
        (stream := _native.Stream(array._native)).declare_boxes(boxes)
        got = stream.take_boxes(boxes, want.dtype, want.shape, _native.FreshShape.NONE)
    return np.array_equal(got, want + PLANT, equal_nan=True)


def reduces_right(array, model):
    index, over = cut(map(span, model.shape)), tuple(d for d in range(3) if rng.random() < 0.6)
    cells = model[index].astype(float)
    shape = [pick([1, n]) for n in cells.shape]
    weights = np.resize([0.0, 1, 2, 1], shape)  # So that different weights have equal bytes.
    counted = np.where(np.isnan(cells), 0, weights)
    total, mass = np.nansum(cells * counted, over, keepdims=True), counted.sum(over, keepdims=True)
    spread = np.nansum((cells - total / mass) ** 2 * counted, over, keepdims=True) / mass
    statistic, want = pick([("sum", total), ("mean", total / mass), ("std", np.sqrt(spread))])
    got = array.reduce(statistic, over, index=index, weights=weights)
    return np.allclose(got, want.squeeze(over), equal_nan=True)


def check():
    counts, end = collections.Counter(), time.monotonic() + SECONDS
    with cluster() as (c, _):
        while time.monotonic() < end and not counts["wrong"]:
            counts["arrays"] += 1
            shape = pick([(40, 60, 60), (40, 60, 60), (3, 800, 800), (200, 9, 30)])
            chunks = [pick([n, n // 3 + 1, n // 7 + 1]) for n in shape]
            options = {"chunks": chunks, "codec": pick(["packed", "packed", "zstd"])}
            array = c.create_array("a", shape, "f4", order=f"dim_{pick([0, 0, 2])}", **options)
            model = np.full(shape, np.nan, "f4")
            for turn in range(6):
                with c.transaction() as change:
                    for index in (cut(map(span, shape)) for _ in range(3)):
                        model[index] = rng.integers(99, size=model[index].shape)
                        change.write(array, index, model[index])
                if turn == 2 and rng.random() < 0.4:
                    array.add_layout([shape[0], shape[1] // 4, shape[2] // 5])
                    counts["layouts"] += 1
                if turn == 3:
                    c.flush()
                    c.evict(pick(["memory", "disk"]))
                for test in [reads_right] * 12 + [reduces_right] * 4:
                    counts[test.__name__] += 1
                    if not test(array, model):
                        counts["wrong"] += 1
                        print("WRONG", test.__name__, shape, options)
            c.delete("a")
            c.purge("a")
    print(dict(counts))
    return counts["wrong"]


main(check)

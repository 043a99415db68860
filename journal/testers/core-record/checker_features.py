"""Records clients that mix the core's features under faults, and then judges the record.

Two loads run at once, each in processes of its own:

- Mixers. Each owns one array at a time, of a random type, codec, rounding, rank, ordering
  dimension, chunks and partition. It sends writes of any index, transactions, tickets (also held
  over other changes), collective writes, appends, resizes, drops, windows, layouts, snapshots,
  renames, deletes, purges and reverts. A second connection reads by any index, sweeps, keeps
  streams open over the changes, and reduces, also in snapshots and moments. NumPy judges them.
- Racers. Two overwrite the same steps with stamps, while others sweep them with read-ahead. No
  read may be torn, stale, from the future, or older than one that had ended before it began.

The judge is then given spoiled copies of the record, and must catch each. With faults, run it as
root: it moves into network and process namespaces of its own. Exits with 1 after a violation.
"""

import argparse
import bisect
import contextlib
import copy
import heapq
import itertools
import json
import math
import os
import pickle
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import warnings
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from time import monotonic as now
from typing import Any

import lib
import numpy as np

import upwell

Op = dict[str, Any]
TYPES = ["f4", "f4", "f4", "f8", "f8", "f2", "i2", "i4", "i8", "u1", "c8", "c16", "S3"]
CHANGES = {
    "write": 8, "transaction": 2, "tickets": 2, "held": 2, "collective": 1, "append": 3,
    "resize": 3, "drop": 2, "retain": 0.5, "publish": 1, "layout": 1.5, "snapshot": 1.5,
    "revert": 3, "rename": 0.5, "delete": 0.5, "rest": 0.4, "purge": 1, "flush": 1,
}  # fmt: skip
FAULTS = (
    "kill,pause,cut,restart,old-disk,empty-disk,datagrams,etcd-kill,etcd-pause,etcd-old-disk,"
    "tiers,kill-all,handoff,copies"
)
STEPS = 12  # Of the racers' array.
warnings.simplefilter("ignore")


def cells(spec: Op, seed: int, shape: tuple[int, ...]) -> Any:
    """Noise, smooth fields or fill, with or without land, so that each stored form is met."""
    rng, count = np.random.default_rng(seed), math.prod(shape)
    smooth = rng.integers(1, 90) + np.arange(count) // 7 % 30
    values = (smooth if seed % 2 else rng.uniform(1, 120, count)).astype(spec["dtype"])
    if seed % 3 == 0:
        values[np.arange(count) // rng.integers(1, 300) % 3 != 1] = spec["fill_value"]
    if seed % 13 == 0:
        values[:] = spec["fill_value"]
    return values.reshape(shape)


def rounded(spec: Op, values: Any) -> Any:
    if not spec["keep_bits"]:
        return values
    bits = values.reshape(-1).view(f"u{values.itemsize}")
    lost = np.finfo(values.dtype).nmant - spec["keep_bits"]
    new = ((bits + (1 << lost - 1)) >> lost << lost).view(values.dtype).reshape(values.shape)
    return np.where((values != values) | (values == spec["fill_value"]), values, new)


def weights_of(query: Op, shape: tuple[int, ...]) -> Any:
    lengths = [n if d in query["weighted"] else 1 for d, n in enumerate(shape)]
    return np.random.default_rng(query["seed"]).integers(0, 5, lengths).astype(float)


def digest(values: Any) -> Any:
    values = np.asarray(values)
    values = values.astype("S3") if values.dtype.kind == "S" else values
    return values.shape, zlib.crc32(values.tobytes())


def sample(values: Any) -> Any:
    flat = np.asarray(values, float).ravel()
    return [*np.shape(values), np.nansum(flat), np.isnan(flat).sum(), *flat[:: flat.size // 9 + 1]]


class State:
    """One version of an array. It shares its cells with others until it is written."""

    def __init__(self, spec: Op) -> None:
        self.spec, self.axis = spec, spec["dims"].index("time")
        self.cells = np.full(spec["shape"], spec["fill_value"], spec["dtype"])
        self.dropped, self.used, self.published, self.window = frozenset(), 0, 0, 0

    def steps(self, key: Any) -> set[int]:
        lengths = [-1 if d == self.axis else 1 for d in range(self.cells.ndim)]
        steps = np.arange(self.cells.shape[self.axis], dtype="u2").reshape(lengths)
        taken = np.broadcast_to(steps, self.cells.shape)[key]
        return set(np.flatnonzero(np.bincount(np.ravel(taken))).tolist())

    def grow(self, shape: tuple[int, ...]) -> None:
        old, self.cells = self.cells, np.full(shape, self.spec["fill_value"], self.cells.dtype)
        self.cells[tuple(map(slice, old.shape))] = old

    def after(self, op: Op) -> "State":
        new, kind, shape = copy.copy(self), op["kind"], self.cells.shape
        if "shape" in op or "parts" in op:
            new.grow(op.get("shape", shape))
        for key, seed, lengths in op.get("parts", ()):
            new.cells[key] = rounded(self.spec, cells(self.spec, seed, lengths))
            new.used = max(new.used, max(new.steps(key), default=-1) + 1)
        if "publishes" in op:
            new.published = max(new.published, op["publishes"] + 1)
            new.used = max(new.used, new.published)
        if kind == "drop":
            new.dropped |= set(op["steps"])
        if kind == "retain":
            new.window = op["steps"]
        if new.window:
            new.dropped |= set(range(new.published - new.window))
        return new

    def answer(self, query: Op) -> Any:
        if query["kind"] == "entry":
            return self.cells.shape, sorted(self.dropped), self.published
        key = query["key"]
        if query["kind"] == "outer":
            key = np.ix_(*(np.arange(n)[k] for n, k in zip(self.cells.shape, key, strict=True)))
        if self.dropped and self.dropped & self.steps(key):
            return "Dropped"
        if query["kind"] != "reduce":
            return digest(self.cells[key])
        values, over, how = self.cells[key].astype(float), query["over"], query["statistic"]
        weights = weights_of(query, values.shape) if query["weighted"] else 1.0
        weights = weights * ((values == values) & (values != self.spec["fill_value"]))
        if how in ("min", "max"):
            return sample(getattr(np, f"nan{how}")(np.where(weights, values, np.nan), over))
        values = np.where(weights, values, 0)
        total, weight = (values * weights).sum(over), weights.sum(over)
        spread = (weights * (values - np.expand_dims(total / weight, over)) ** 2).sum(over)
        results = {"sum": total, "mean": total / weight, "std": np.sqrt(spread / weight)}
        return sample(results.get(how, (weights != 0).sum(over)))


class Model:
    """An array's present state, and those of its snapshots and moments."""

    def __init__(self, spec: Op) -> None:
        self.states: dict[Any, State] = {None: State(spec)}

    def apply(self, op: Op) -> None:
        old = self.states[None]
        self.states[None] = self.states[op["to"]] if op["kind"] == "revert" else old.after(op)
        self.states |= dict.fromkeys(op.get("keeps", ()), old)


class Client:
    def __init__(self, root: Path, name: str, seed: int) -> None:
        self.root, self.name, self.rng = root, name, random.Random(f"{seed} {name}")
        self.file = (root / f"{name}.record").open("wb", buffering=0)
        self.cluster, self.other = upwell.connect(), upwell.connect(timeout=31)

    def call(self, op: Op, send: Callable[[], Any]) -> bool:
        op |= {"began": now(), "outcome": "ok"}
        try:
            op["got"] = send()
        except upwell.OutcomeUnknown as error:
            op |= {"outcome": "unknown", "error": repr(error)}
        except (upwell.Unavailable, upwell.TimedOut) as error:
            op |= {"outcome": "refused", "error": repr(error)}
        except Exception as error:
            if isinstance(error, upwell.Dropped) and "view" in op:
                op["got"] = "Dropped"
            else:
                op |= {"outcome": "raised", "error": repr(error)}
        self.file.write(pickle.dumps(op | {"ended": now()}))
        return op["outcome"] == "ok"

    def rounds(self) -> Iterator[int]:
        return itertools.takewhile(lambda _: not (self.root / "stop").exists(), itertools.count(1))


class Racer(Client):
    def run(self) -> None:
        array, rng = self.cluster["race"], self.rng
        for number in self.rounds():
            if self.name.startswith("writer"):
                first, stamp = rng.randrange(STEPS), number * 10 + int(self.name[-1])
                steps = range(first, min(STEPS, first + rng.choice((1, 1, 4))))
                send = partial(array.__setitem__, slice(steps.start, steps.stop), stamp)
                self.call({"kind": "stamp", "steps": steps, "stamp": stamp}, send)
                time.sleep(rng.uniform(0, 0.12))
                continue
            blocks = array.stream(range(STEPS)) if number % 4 == 0 else None
            for step in range(STEPS):
                if not self.call(
                    {"kind": "look", "step": step}, partial(self.look, array, blocks, step)
                ):
                    break
                time.sleep(0.008)
        self.call({"kind": "early"}, lambda: array.stats().already_there)

    def look(self, array: Any, blocks: Any, step: int) -> list[int]:
        return np.unique(next(blocks) if blocks else array[step]).tolist()


class Mixer(Client):
    def run(self) -> None:
        for number in self.rounds():
            self.path = f"{self.name}-{number}"
            if self.call({"kind": "create", "array": self.path, "spec": self.draw()}, self.create):
                for _ in itertools.islice(self.rounds(), 45):
                    if not self.change() or not all(self.ask() for _ in range(4)):
                        break
            with contextlib.suppress(upwell.Error):
                self.views = self.stream = None
                self.cluster.delete(self.path)
                self.cluster.purge(self.path)

    def draw(self) -> Op:
        rng = self.rng
        rank, dtype = rng.choice((1, 2, 2, 3, 3, 3, 4, 5, 8)), rng.choice(TYPES)
        most = [0, 0, rng.choice((40, 6000)), rng.choice((12, 90)), 14, 6, 0, 0, 2][rank]
        dims = [f"d{d}" for d in range(rank)]
        dims[rng.choice((0, rng.randrange(rank)))] = "time"
        shape = [rng.randint(4, 30) if d == "time" else rng.randint(most // 2, most) for d in dims]
        chunks = [
            rng.choice((1, 1, 2, 3, 8, 10)) if d == "time" else rng.randint(n // 3 + 1, n + 2)
            for d, n in zip(dims, shape, strict=True)
        ]
        self.spec = {
            "shape": shape, "dtype": dtype, "dims": dims, "chunks": chunks, "order": "time",
            "codec": rng.choice(("packed", "packed", "packed", "zstd", "lz4", "none")),
            "partition": rng.choice((None, rng.sample(dims, rng.randint(1, rank)))),
            "keep_bits": rng.choice((None, 3, 7)) if dtype[0] == "f" else None,
            "fill_value": {"f": rng.choice((np.nan, -9)), "S": b"-"}.get(dtype[0], 125),
        }  # fmt: skip
        return self.spec

    def create(self) -> None:
        self.model, self.held, self.stream, self.moments = Model(self.spec), None, None, {}
        self.array = self.cluster.create_array(self.path, **self.spec)
        self.views = {None: self.other[self.path]}

    def span(self, length: int, fixed: bool = False) -> slice:
        rng = self.rng
        start, stop = sorted(rng.sample(range(length + 1), 2))
        plain = [slice(0, length), slice(start, stop), slice(start, stop, rng.choice((2, 3, 7)))]
        loose = [slice(None), slice(None), slice(start, None), slice(stop - 1, None, -2)]
        return rng.choice(plain if fixed else plain + loose)

    def key(self, shape: tuple[int, ...], fixed: bool = False) -> tuple[Any, ...]:
        rng = self.rng
        count = rng.choice((0, 0, 0, 2, 25))

        def item(length: int) -> Any:
            if count and rng.random() < 0.6:
                return [rng.randrange(length) for _ in range(count)]
            if rng.random() < 0.25:
                return rng.randrange(0 if fixed else -length, length)
            return self.span(length, fixed)

        return tuple(map(item, shape))

    def parts(self, state: State, count: int, fixed: bool = False) -> list[Any]:
        keys = (self.key(state.cells.shape, fixed) for _ in range(40))
        kept = itertools.islice((k for k in keys if not state.dropped & state.steps(k)), count)
        return [(key, self.rng.getrandbits(30), np.shape(state.cells[key])) for key in kept]

    def fill(self, change: Any, parts: list[Any]) -> None:
        for key, seed, lengths in parts:
            change.write(self.array, key, cells(self.spec, seed, lengths))

    def prepare(self, part: Any) -> bytes:
        with self.cluster.prepare() as change:
            self.fill(change, [part])
        return change.ticket

    def change(self) -> bool:
        rng, state = self.rng, self.model.states[None]
        (kind,) = rng.choices(list(CHANGES), list(CHANGES.values()))
        op: Op = {"kind": kind, "array": self.path}
        shape, length = list(state.cells.shape), state.cells.shape[state.axis]
        if kind == "resize" or (kind == "transaction" and rng.random() < 0.4):
            op["shape"] = tuple(n + rng.choice((0,) * len(shape) + (1, 2)) for n in shape)
        if kind in ("write", "transaction", "tickets", "collective"):
            op["parts"] = self.parts(state.after(op), 1 if kind == "write" else 3)
        elif kind == "held" and self.held:
            op["parts"] = self.held[0]
        elif kind == "append":
            shape[state.axis] = rng.choice((1, 1, 3))
            key = (*[slice(None)] * state.axis, slice(length, None))
            op["parts"] = [(key, rng.getrandbits(30), tuple(shape))]
            shape[state.axis] += length
            op |= {"shape": tuple(shape), "publishes": shape[state.axis] - 1}
        elif kind == "drop" and state.used:
            first = rng.choice((0, rng.randrange(state.used)))
            op["steps"] = range(first, min(state.used, first + rng.choice((1, 2, 4))))
        elif kind == "retain":
            op["steps"] = rng.choice((0, length, max(1, length - 3)))
        elif kind == "publish":
            op["publishes"] = rng.randrange(length)
        elif kind == "revert" and self.moments:
            op["to"] = rng.choice(list(self.moments))
        elif kind in ("drop", "revert"):
            return True
        if done := self.call(op, partial(self.send, op, state)):
            self.model.apply(op)
        return done

    def send(self, op: Op, state: State) -> None:
        array, cluster, rng, kind = self.array, self.cluster, self.rng, op["kind"]
        op["keeps"] = []
        if kind == "write":
            for key, seed, lengths in op["parts"]:
                array[key] = cells(self.spec, seed, lengths)
        elif kind in ("transaction", "resize"):
            with cluster.transaction() as change:
                if "shape" in op:
                    change.resize(array, **dict(zip(array.dims, op["shape"], strict=True)))
                self.fill(change, op.get("parts", []))
        elif kind == "tickets":
            cluster.commit([self.prepare(part) for part in op["parts"][::-1]][::-1])
        elif kind == "held" and self.held:
            cluster.commit(self.held[1])
            self.held = None
        elif kind == "held":
            parts = self.parts(state, 2, fixed=True)
            self.held = parts, [self.prepare(part) for part in parts]
        elif kind == "collective":
            key = f"{self.path} {rng.random()}"
            ranks = [cluster.collective(key=key, rank=rank, ranks=2) for rank in (0, 1)]
            for rank, parts in zip(ranks, ([], op["parts"]), strict=True):
                with rank.part() as change:
                    self.fill(change, parts)
            with ranks[0], ranks[1]:
                pass
        elif kind == "append":
            array.append(cells(self.spec, *op["parts"][0][1:]))
        elif kind == "drop":
            array.drop(time=op["steps"])
        elif kind == "retain":
            array.retain(op["steps"] or None)
        elif kind == "publish":
            array.publish(op["publishes"])
        elif kind == "layout" and len(array.layouts) > 1:
            array.remove_layout(array.layouts[0])
        elif kind == "layout":
            sizes = zip(array.dims, state.cells.shape, strict=True)
            chunks = {d: rng.randint(n // 4 + 1, n) for d, n in sizes}
            array.add_layout(chunks | {"time": rng.choice((16, 64))}, wait=rng.random() < 0.7)
        elif kind == "snapshot":
            op["keeps"] = [f"snapshot {rng.random()}"]
            self.views[op["keeps"][0]] = self.views[None].snapshot()
        elif kind == "revert":
            cluster.revert(self.path, at=self.moments[op["to"]])
        elif kind == "purge":
            cluster.purge(self.path)
            self.views = {name: own for name, own in self.views.items() if name not in self.moments}
            self.moments, self.stream = {}, None
        elif kind == "flush":
            cluster.flush()
            with contextlib.suppress(upwell.Unavailable):  # It needs every node.
                cluster.evict(rng.choice(("memory", "disk")))
        elif kind == "rename":
            cluster.rename(self.path, self.path + "-away")
            cluster.rename(self.path + "-away", self.path)
        elif kind == "delete":
            cluster.delete(self.path)
            cluster.revert(self.path, at=cluster.history(self.path)[0])
        else:
            time.sleep(2.2)  # Layouts catch up.
        listed = cluster.history(self.path)
        if kind not in ("rename", "delete") and listed and listed[0].version > self.newest:
            op["keeps"].append(listed[0].version)
            self.moments[listed[0].version] = listed[0]
            self.views[listed[0].version] = self.other.open(self.path, at=listed[0])
        self.newest = listed[0].version if listed else 0
        if len(self.views) > 6:
            del self.views[rng.choice(list(self.views)[1:])]
        new = self.model.states[op["to"]] if kind == "revert" else state.after(op)
        if kind in ("revert", "delete") or new.dropped != state.dropped:
            self.held = None
        if np.less(new.cells.shape, state.cells.shape).any():
            # A known bug: handles and streams do not expect a shape to shrink.
            self.stream, _ = None, self.views[None].shape

    newest = 0

    def ask(self) -> bool:
        rng = self.rng
        view = rng.choice(list(self.views)) if rng.random() < 0.35 else None
        handle, state = self.views[view], self.model.states[view]
        shape, axis = state.cells.shape, state.axis
        kind = rng.choice(("read", "read", "series", "outer", "reduce", "sweep", "stream", "entry"))
        query: Op = {"kind": kind, "array": self.path, "view": view}
        key = list(self.key(shape, fixed=kind in ("sweep", "stream") and rng.random() < 0.5))
        if kind in ("series", "reduce", "outer"):
            key = [self.span(n) for n in shape]
        for d, n in enumerate(shape):
            if kind == "series":
                point = rng.choice((rng.randrange(n), rng.choices(range(n), k=3)))
                key[d] = slice(None) if d == axis else point
            elif kind == "outer" and rng.random() < 0.5:
                key[d] = rng.choices(range(n), k=4)
        if state.dropped & state.steps(tuple(key)) and rng.random() < 0.85:
            first = stop = rng.choice(
                [t for t in range(shape[axis]) if t not in state.dropped] or [0]
            )
            while first and first - 1 not in state.dropped:
                first -= 1
            stop = min((t for t in state.dropped if t > stop), default=shape[axis])
            key[axis] = slice(first, stop)
        query["key"] = tuple(key)
        keys = [(*key[:axis], step, *key[axis + 1 :]) for step in range(shape[axis])]
        keys = [own for own in keys if own[axis] not in state.dropped]
        if kind == "entry":
            return self.call(query, partial(self.entry, handle))
        if kind == "sweep":
            return all(self.call(query | {"key": k}, partial(handle.__getitem__, k)) for k in keys)
        if kind == "stream":
            return self.take(handle, view, keys)
        if kind == "reduce" and handle.dtype.kind in "fiu":
            some = [tuple(d for d in range(len(shape)) if rng.random() < 0.6) for _ in range(2)]
            query |= {
                "over": some[0],
                "weighted": rng.choice(((), some[1])),
                "seed": rng.getrandbits(30),
            }
            query["statistic"] = how = rng.choice(("sum", "mean", "min", "max", "count", "std"))
            weights = (
                weights_of(query, state.cells[tuple(key)].shape) if query["weighted"] else None
            )
            send = partial(handle.reduce, how, some[0], index=tuple(key), weights=weights)
            return self.call(query, lambda: sample(send()), digests=False)
        query["kind"] = "read" if kind == "reduce" else kind
        source = handle.oindex if kind == "outer" else handle
        return self.call(query, partial(source.__getitem__, tuple(key)))

    def call(self, op: Op, send: Callable[[], Any], digests: bool = True) -> bool:
        return super().call(
            op,
            (lambda: digest(send())) if digests and "key" in op and op["kind"] != "entry" else send,
        )

    def entry(self, handle: Any) -> Any:
        latest = handle.latest()
        dropped = [step for run in handle.dropped for step in run]
        return handle.shape, dropped, 0 if latest is None else latest + 1

    def take(self, handle: Any, view: Any, keys: list[Any]) -> bool:
        """One stream stays open over the changes, so its cells have mostly come before them."""

        def blocks() -> Iterator[Any]:
            yield from handle.stream(keys)

        view, left, source = self.stream = self.stream or (view, list(keys), blocks())
        for _ in range(min(3, len(left))):
            query = {"kind": "stream", "array": self.path, "view": view, "key": left.pop(0)}
            if not self.call(query, partial(next, source)):
                return False
            if query["got"] == "Dropped":
                left.clear()
                break
        self.stream = self.stream if left else None
        return True


def judge_array(ops: list[Op]) -> list[str]:
    model, found = Model(ops[0]["spec"]), []
    for op in (op for op in ops[1:] if op["outcome"] == "ok"):
        if "view" not in op:
            model.apply(op)
            continue
        wanted, got = model.states[op["view"]].answer(op), op["got"]
        if isinstance(wanted, list) and isinstance(got, list) and len(wanted) == len(got):
            right = np.allclose(got, wanted, rtol=1e-9, atol=1e-6, equal_nan=True)
        else:
            right = got == wanted
        if not right:
            kind = "weighted reduce" if op.get("weighted") else op["kind"]
            found.append(f"WRONG {kind}: {op}, not {wanted}, in {ops[0]['spec']}")
    return found


def judge_race(ops: list[Op]) -> list[str]:
    """A write is in effect once it is acknowledged or seen. It then hides all that were before."""
    writes = {op["stamp"]: op for op in ops if op["kind"] == "stamp" and op["outcome"] != "refused"}
    writes[0] = {"began": -2, "ended": -1, "outcome": "ok", "steps": range(STEPS)}
    done = {s: op["ended"] if op["outcome"] == "ok" else math.inf for s, op in writes.items()}
    found, looks = [], []
    for op in (op for op in ops if op["kind"] == "look" and op["outcome"] == "ok"):
        write = writes.get(stamp := op["got"][0])
        if len(op["got"]) > 1:
            found.append(f"TORN: {op}")
        elif not write or write["began"] > op["ended"] or op["step"] not in write["steps"]:
            found.append(f"NEVER WRITTEN: {op}")
        else:
            done[stamp] = min(done[stamp], op["ended"])
            looks.append(op)
    for step in range(STEPS):
        own = sorted((done[s], op["began"]) for s, op in writes.items() if step in op["steps"])
        floors = list(itertools.accumulate((began for _, began in own), max))
        for op in (op for op in looks if op["step"] == step):
            if done[op["got"][0]] < floors[bisect.bisect_left(own, (op["began"],)) - 1]:
                found.append(f"STALE: {op}")
    return found


def plant(arrays: list[list[Op]], race: list[Op]) -> dict[str, bool]:
    """Whether the judge catches each spoiled record. `arrays` are those that it has passed."""

    def caught(spoil: Callable[[Op], Op]) -> bool:
        for ops in arrays[:25]:
            with contextlib.suppress(IndexError, KeyError, ValueError):  # It no longer fits.
                if judge_array([op | spoil(op) for op in ops]):
                    return True
        return False

    def raced(word: str, kind: str, spoil: Callable[[Op], Op]) -> bool:
        place = [i for i, op in enumerate(race) if op["kind"] == kind and op["outcome"] == "ok"]
        chosen = set(place[len(place) // 3 :][:20])
        spoiled = [op | spoil(op) if i in chosen else op for i, op in enumerate(race)]
        return any(line.startswith(word) for line in judge_race(spoiled))

    def only(kind: str, spoil: Callable[[Op], Op]) -> Callable[[Op], Op]:
        return lambda op: spoil(op) if op["kind"] == kind else {}

    return {
        "a lost write": caught(
            only("write", lambda op: {"parts": [(k, s + 1, n) for k, s, n in op["parts"]]})
        ),
        "half a transaction": caught(only("transaction", lambda op: {"parts": op["parts"][:1]})),
        "tickets out of order": caught(only("tickets", lambda op: {"parts": op["parts"][::-1]})),
        "a snapshot that moves": caught(only("read", lambda op: {"view": None})),
        "other weights": caught(only("reduce", lambda op: {"seed": 1})),
        "a stale read": raced("STALE", "look", lambda op: {"began": 1e12, "ended": 1e12}),
        "a torn read": raced("TORN", "look", lambda op: {"got": [0, *op["got"]]}),
        "a read of the future": raced("NEVER", "look", lambda op: {"began": 0, "ended": 0}),
        "a refused write seen": raced("NEVER", "stamp", lambda op: {"outcome": "refused"}),
    }


def report(root: Path) -> list[str]:
    ops, arrays = [], defaultdict(list)
    for path in root.glob("*.record"):
        with path.open("rb") as file, contextlib.suppress(EOFError):
            while True:
                ops.append(pickle.load(file))
    for op in ops:
        arrays[op.get("array")].append(op)
    race = arrays.pop(None)
    verdicts = {name: judge_array(own) for name, own in arrays.items()}
    found = [*judge_race(race), *itertools.chain(*verdicts.values())]
    found += [f"RAISED {op['kind']}: {op}" for op in ops if op["outcome"] == "raised"]
    planted = plant([own for name, own in arrays.items() if not verdicts[name]], race)
    print(len(ops), "calls on", len(arrays) + 1, "arrays:", dict(Counter(op["kind"] for op in ops)))
    print(
        "racers' reads that had come early:", sum(op["got"] for op in race if op["kind"] == "early")
    )
    print("failed:", Counter(op["error"][:150] for op in ops if "error" in op).most_common(9))
    print(f"longest call: {max(op['ended'] - op['began'] for op in ops):.1f} s")
    print("planted and caught:", planted)
    return found + [f"MISSED: {what}" for what, caught in planted.items() if not caught]


def run(*words: object, **options: Any) -> str:
    return subprocess.check_output(
        list(map(str, words)), text=True, timeout=120, stderr=subprocess.PIPE, **options
    )


@contextlib.contextmanager
def dropping(*rules: str) -> Iterator[None]:
    assert os.getpid() == 1, "rules belong in this script's own namespace"
    lines = [
        "table ip faults {",
        "chain c {",
        "type filter hook input priority 0",
        *rules,
        "}",
        "}",
    ]
    run("nft", "-f", "-", input="\n".join(lines) + "\n")
    try:
        yield
    finally:
        run("nft", "delete", "table", "ip", "faults")


def delay_datagrams(rng: random.Random, seconds: float) -> int:
    """Half of all datagrams do not arrive in time. Each comes twice more, up to a second late."""
    due: list[tuple[float, bytes]] = []
    sent, end = 0, now() + seconds
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800)) as tap,
        socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as out,
        dropping("meta l4proto udp ip ttl != 7 numgen random mod 2 == 0 drop"),
    ):
        while now() < end or due:
            if select.select([tap], [], [], 0.0005)[0]:
                packet = bytearray(tap.recv(1500))
                if packet[9] == socket.IPPROTO_UDP and packet[8] != 7 and now() < end:
                    packet[8], packet[26:28] = 7, b"\0\0"  # Marks the copy, and needs no checksum.
                    for delay in rng.sample((0, 0, 0.001, 0.004, 0.009, 0.03, 0.2, 1), 2):
                        heapq.heappush(due, (now() + delay, bytes(packet)))
            while due and due[0][0] <= now():
                out.sendto(heapq.heappop(due)[1], ("127.0.0.1", 0))
                sent += 1
    return sent


class Faults:
    def __init__(self, folder: Path, copies: int, rng: random.Random) -> None:
        self.folder, self.copies, self.rng = folder, copies, rng

    def signal(self, names: list[str], number: int) -> None:
        """Only this cluster's processes are in the namespace. Each names its directory."""
        assert os.getpid() == 1
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (process / "cmdline").read_text().split("\0")
                if any(str(self.folder / name) in words for name in names):
                    os.kill(int(process.name), number)

    def settle(self) -> list[Op]:
        for _ in range(200):
            with contextlib.suppress(subprocess.CalledProcessError):
                status = json.loads(run("upwell", "status", "--json"))
                if status["healthy"] and not status["shards_moving"]:
                    return [node for node in status["nodes"] if node["state"] == "up"]
            time.sleep(0.3)
        raise RuntimeError(f"the cluster did not heal: {status['summary']}")

    def inject(self, kind: str) -> object:
        nodes, outage = self.settle(), self.rng.choice((0.3, 2, 5))
        chosen = self.rng.sample(nodes, self.copies - 1)
        names = [f"node-{node['id']}" for node in chosen]
        if kind.startswith("etcd"):
            names = [f"etcd-{n}" for n in self.rng.sample(range(1, 2 * self.copies), len(names))]
        if kind == "handoff":
            run("upwell", "add-node", "--dir", self.folder)
            return run("upwell", "drain", chosen[0]["id"])
        if kind == "copies":
            return [
                run("upwell", "rebalance", "--copies", n) for n in (5 - self.copies, self.copies)
            ]
        if kind == "datagrams":
            return delay_datagrams(self.rng, 6)
        if kind == "tiers":
            run("upwell", "flush")
            run("upwell", "evict", "--tier", tier := self.rng.choice(("memory", "disk")))
            return tier
        if kind == "cut":
            ports = ",".join(node["address"].split(":")[1] for node in chosen)
            with dropping(f"th dport {{ {ports} }} drop", f"th sport {{ {ports} }} drop"):
                time.sleep(outage)
            return ports
        if kind.endswith("pause"):
            self.signal(names, signal.SIGSTOP)
            time.sleep(outage)
            self.signal(names, signal.SIGCONT)
            return names
        for name in names if kind == "old-disk" else ():
            subprocess.call(
                ["cp", "-a", "--sparse=always", self.folder / name, self.folder.parent / name],
                stderr=subprocess.DEVNULL,
            )
            time.sleep(2)
        names = (
            [path.name for path in self.folder.glob("*-[0-9]*")] if kind == "kill-all" else names
        )
        if kind == "restart":
            self.signal(names, signal.SIGTERM)
            time.sleep(3)
        self.signal(names, signal.SIGKILL)
        time.sleep(outage)
        for name in names if kind.endswith("disk") else ():
            shutil.rmtree(self.folder / name)
            if kind == "old-disk":
                shutil.move(self.folder.parent / name, self.folder / name)
        run("upwell", "up", "--dir", self.folder)
        return names


def drive(root: Path, args: argparse.Namespace) -> None:
    flags = {"copies": 3} if args.copies == 3 else {}
    flags |= (
        {"memory": "32MiB", "disk": "256MiB", "checkpoint_interval": "2s"} if args.small else {}
    )
    flags |= {"archive_rate": args.archive_rate} if args.archive_rate else {}
    rng, counts = random.Random(args.seed), Counter()
    with upwell.local_cluster(args.copies + 2, directory=root / "c", **flags) as cluster:
        os.environ["UPWELL_CREDENTIALS"] = str(root / "c/credentials/admin")
        os.environ["UPWELL_CLUSTER"] = cluster.url("x").split("/")[2]
        race = cluster.create_array("race", (STEPS, 64), "i8", dims=("time", "x"), chunks=(1, 16))
        race[:] = 0
        names = [
            "writer1",
            "writer2",
            "reader1",
            "reader2",
            *(f"mixer{n}" for n in range(args.mixers)),
        ]
        words = [sys.executable, "-B", __file__, "--seed", str(args.seed), "--record", root]
        clients = [subprocess.Popen([*words, "--client", name]) for name in names]
        faults, end = Faults(root / "c", args.copies, rng), now() + args.seconds
        try:
            for kind in itertools.cycle(rng.sample(args.faults, len(args.faults))):
                time.sleep(1.5)
                if now() > end:
                    break
                counts[kind] += 1
                if isinstance(copied := faults.inject(kind), int):
                    counts["late copies of datagrams"] += copied
        finally:
            print("faults:", dict(counts))
            (root / "stop").touch()
            statuses = [client.wait(120) for client in clients]
        assert not any(statuses), "a client has crashed"


def shows_bug() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--copies", type=int, default=2, help="with 3, two fail at once")
    parser.add_argument("--mixers", type=int, default=3)
    parser.add_argument("--small", action="store_true", help="small tiers, frequent checkpoints")
    parser.add_argument("--archive-rate", help="as in 1MiB/s")
    parser.add_argument("--faults", type=lambda text: text.split(","), default=FAULTS)
    parser.add_argument("--record", type=Path, help="only judge the record in this folder")
    parser.add_argument("--client", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.client:
        (Mixer if "mixer" in args.client else Racer)(args.record, args.client, args.seed).run()
        os._exit(0)
    if not args.record and os.getpid() != 1:
        own = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*own, sys.executable, "-B", *sys.argv])
    root = args.record or Path(tempfile.mkdtemp(prefix="features-"))
    if not args.record:
        run("ip", "link", "set", "lo", "up")
        try:
            drive(root, args)
        finally:
            shutil.move(root / "c/logs", root / "logs")
            shutil.rmtree(root / "c")
    kinds = Counter()
    for line in report(root):
        kinds[kind := line.split(":")[0]] += 1
        if kinds[kind] <= 3:
            print(line.replace("np.float64", "")[:1500])
    print("violations:", dict(kinds), f"in {root}" if kinds else "")
    if not kinds and not args.record:
        shutil.rmtree(root)
    return bool(kinds)


lib.main(shows_bug)

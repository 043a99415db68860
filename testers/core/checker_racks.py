#!/usr/bin/env python3
"""Records what clients send and get back on a deployed site under faults, and checks the record. lib.py has the site.

Runs. Each writer owns one forecast at a time, and sends it boxes, points, transactions, tickets, collective steps, appends,
publishes, restarts, drops, windows, layouts and reverts. So its states form one known sequence. Each answer (boxes, series,
gathers, reductions, sweeps, streams, shapes, waits, snapshots, moments) must be that of ONE state, from the last one that was
acknowledged or seen before the call to the last one begun before its end. Each refusal must be the model's.
Registers. Many writers, and the ranks of two processes, overwrite rows that span many shards. Each row must be linearizable.
Also checked: appends by many clients with retries, that no call fails under a fault that the manual says is outlasted, that no
call hangs or outlasts its timeout, and that no process ends by itself. Traffic comes in bursts, with lulls for everybody.

`--calm` needs no root: it runs the same clients quickly on a local cluster, while that flushes and evicts.
`--old` starts on $UPWELL_LAST_RELEASE, keeps some of its clients, and upgrades between the faults.
Exits 1 on a violation, or if one that was planted in the record is missed."""
import argparse, bisect, copy, json, math, os, random, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, zlib
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from time import monotonic as now
sys.path.insert(0, str(Path(__file__).resolve().parent))
import lib
import numpy as np

STOP, TIMEOUT, UPGRADED, CALM, WINDOW, RANK0, RANK1 = range(7)
Y, ROWS, RANKS = 16, 14, 3  # The last two rows have many writers. RANKS is for each of two processes.
CHUNKS = [((1, 8, 16), ("y", "x")), ((3, 16, 32), ("y", "x")), ((8, 8, 32), ("y", "x")), ((1, 8, 64), ("time", "y")), ((2, 8, 32), ("time",)), ((4, 4, 64), ("y",))]
KINDS = (["box"] * 5 + ["txn", "txn", "tickets", "collective", "points", "widen", "attr", "layout", "rest", "retain", "drop", "grow"] + ["append"] * 6 +
         ["ranks-step", "ticket-step", "publish", "revert", "unpublish"] * 2)
sl = lambda k: tuple(slice(*v) if isinstance(v, list) else v for v in k)
digest = lambda v: f"{np.shape(v)}{zlib.crc32(np.ascontiguousarray(v, np.float64).tobytes())}"
cells = lambda n, shape: np.random.default_rng(n).integers(1, 2**18, shape, dtype=np.int32)
size = lambda k: tuple(len(range(*v)) for v in k)


# ------------------------------------------------------------------------------------------------ the model of a run
class Refused(Exception):
    pass


class State:
    """`stale` steps lose their cells at the next write. `mixed` ones were left behind by the other variable, and cannot be published."""
    def __init__(self, x):
        self.x, self.y, self.steps, self.attr, self.keep, self.restart = x, Y, {"a": [], "b": []}, 0, 0, None
        self.pub, self.withdrawn, self.dropped = set(), set(), set()
        self.stale, self.mixed, self.unwritten = ({"a": set(), "b": set()} for _ in range(3))

    n = property(lambda self: len(self.steps["a"]))

    def after(self, op, states=()):
        if op["k"] == "revert":
            return states[op["to"]]
        s, k, n = copy.copy(self), op["k"], op["n"]
        s.pub, s.withdrawn, s.dropped = set(s.pub), set(s.withdrawn), set(s.dropped)
        s.steps, s.stale, s.mixed, s.unwritten = ({v: copy.copy(d[v]) for v in "ab"} for d in (s.steps, s.stale, s.mixed, s.unwritten))
        blank = lambda: np.zeros((s.y, s.x), np.int32)
        while s.n < op.get("grows", 0):
            for v in "ab":
                s.unwritten[v].add(len(s.steps[v])), s.steps[v].append(blank())
        parts = [(v, range(*key[0]), sl(key[1:]), cells(n * 8 + i, size(key))) for i, (v, key) in enumerate(op.get("parts", ()))]
        parts += [("a", [t], (y, x), [value]) for t, y, x, value in zip(*op["at"], cells(n, len(op["at"][0])))] if k == "points" else []
        written = {v: {t for w, steps, *_ in parts if w == v for t in steps} for v in "ab"}
        if (written["a"] | written["b"]) & s.dropped - s.withdrawn:
            raise Refused("Dropped")
        revived = (written["a"] | written["b"]) & s.dropped
        begun = revived | written["a"] & s.stale["a"] | written["b"] & s.stale["b"]
        for v in "ab":
            emptied = revived | written[v] & s.stale[v]
            s.mixed[v] = (s.mixed[v] | begun & s.stale[v] - s.unwritten[v]) - emptied
            s.stale[v], s.unwritten[v] = s.stale[v] - emptied, (s.unwritten[v] | emptied) - written[v]
            for t in emptied:
                s.steps[v][t] = blank()
        s.dropped -= revived
        for v, steps, key, values in parts:
            for t, value in zip(steps, values):
                s.steps[v][t] = s.steps[v][t].copy()
                s.steps[v][t][key] = value
        for t in op.get("publishes", ()):
            if t not in s.dropped and (t in s.mixed["a"] or t in s.mixed["b"]):
                raise Refused("InvalidArgument")
            s.pub.add(t), s.withdrawn.discard(t), [d[v].discard(t) for d in (s.stale, s.mixed, s.unwritten) for v in "ab"]
            s.restart = None if s.restart is not None and s.restart <= t else s.restart
        if k == "unpublish":
            later = set(range(op["t"], s.n))
            s.pub, s.withdrawn, s.restart = s.pub - later, s.withdrawn | later, None if op["keep"] else op["t"]
            for v in "ab":
                s.stale[v], s.mixed[v] = (s.stale[v] - later, s.mixed[v] - later) if op["keep"] else (s.stale[v] | later, s.mixed[v])
        elif k == "widen":
            s.y, s.steps = op["y"], {v: [np.pad(step, ((0, op["y"] - self.y), (0, 0))) for step in s.steps[v]] for v in "ab"}
        elif k == "drop":
            s.dropped |= set(range(*op["steps"]))
        s.keep, s.attr = op.get("steps") if k == "retain" else s.keep, n if k in ("txn", "attr") else s.attr
        if s.keep and s.pub and (k in ("retain", "drop") or "publishes" in op or "grows" in op):  # These move the window.
            s.dropped |= set(range(max(s.pub) + 1 - s.keep))
        if (ends := [max(written[v]) for v in "ab" if written[v] & begun]) and s.dropped >= set(ends):
            raise Refused("Dropped")
        return s

    def answer(self, q):
        k = q["k"]
        if k in ("shape", "latest", "dropped", "attr", "wait", "times"):
            return str({"shape": (self.n, self.y, self.x), "latest": max(self.pub, default=None), "dropped": sorted(self.dropped), "attr": self.attr,
                        "wait": None if q.get("t") in self.pub else "TimedOut", "times": list(range(0, 6 * self.n, 6))}[k])
        key = tuple(map(np.array, q["at"])) if k == "gather" else sl(q["key"])
        try:
            steps = np.arange(self.n)[key[0]]
            def of(v):
                if k == "gather":
                    return np.array([self.steps[v][t][y, x] for t, y, x in zip(steps, *key[1:])])
                if not steps.shape:
                    return self.steps[v][steps][key[1:]]
                return np.array([self.steps[v][t][key[1:]] for t in steps]).reshape(len(steps), *np.empty((self.y, self.x), bool)[key[1:]].shape)
            got = of(q["name"]).astype(np.int64)
        except IndexError:
            return "IndexError"
        if got.size and self.dropped & set(np.ravel(steps).tolist()):
            return "Dropped"
        if k == "reduce" and q["stat"] != "sum" and 0 in [got.shape[axis] for axis in q["over"]]:
            return "empty"
        return digest((got * of("b")).sum(axis=(1, 2)) if k == "weighted" else getattr(got, q["stat"])(axis=tuple(q["over"])) if k == "reduce" else got)


# ------------------------------------------------------------------------------------------------ the clients
def shared(root, mode="r+"):
    return np.memmap(root / "flags", np.float64, mode, shape=16).view(np.ndarray), np.memmap(root / "slots", np.int64, mode, shape=(64, 4)).view(np.ndarray)


def together(do, items):
    def guarded(item):
        try:
            do(item)
        except Exception:
            traceback.print_exc(), os._exit(3)
    threads = [threading.Thread(target=guarded, args=[item]) for item in items]
    [t.start() for t in threads], [t.join() for t in threads]


class Client:
    def __init__(self, root, number, seed):
        import upwell
        self.u, self.root, self.number, self.rng, self.seed = upwell, root, number, random.Random(f"{seed}/{number}/{os.getpid()}"), seed
        self.flags, self.slots = shared(root)
        self.fd = os.open(root / f"client{number}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.old, self.serial, self.connections, self.lock, self.open = "keep_cells" not in upwell.Array.unpublish.__code__.co_varnames, os.getpid() * 10**5, 0, threading.Lock(), {}
        signal.signal(signal.SIGUSR1, lambda *_: [self.log({**op, "hangs": True}) for op in list(self.open.values())])
        threading.Thread(target=self.tell_waits, daemon=True).start()
        self.cluster = self.connect()

    def tell_waits(self):
        while not time.sleep(0.5):
            self.slots[self.number % 32 + 32, 0] = now() - min((op["b"] for op in list(self.open.values())), default=now())

    def log(self, op):
        os.write(self.fd, json.dumps(op).encode() + b"\n")

    def new_id(self):
        with self.lock:
            self.serial += 1
            return self.serial

    def call(self, how, do, **more):
        op = {"how": how, "by": self.number, "old": self.old, "b": now(), "o": "ok", **more}
        self.open[id(op)] = op
        if "id" in op:
            self.log({**op, "o": "unknown"})
        try:
            result = do()
        except Exception as error:
            result, op["o"], op["error"] = None, "unknown" if isinstance(error, self.u.OutcomeUnknown) else "refused", f"{type(error).__name__}: {error}"[:330]
        op["e"] = now()
        del self.open[id(op)]
        return op, result

    def retry(self, do, how="open"):
        while True:
            op, result = self.call(how, do)
            self.log(op)
            if op["o"] == "ok":
                return result
            if self.flags[STOP]:
                raise SystemExit
            time.sleep(0.2)

    def connect(self, **options):
        """Connections with the same arguments are one."""
        self.connections += 1
        timeout = float(self.flags[TIMEOUT]) + self.connections * 1e-3
        return self.retry(lambda: self.u.connect(timeout=timeout, **options), "connect")

    def rest(self, usual):
        """Bursts, trickles and lulls, at the same times in all processes."""
        phase = random.Random(f"{self.seed}/{now() // 2.3}").choice((0.2, 0.5, 1, 1, 1, 3, 3, None))
        time.sleep(usual / 8 if self.flags[CALM] else 2.3 - now() % 2.3 if phase is None else self.rng.expovariate(1 / (usual * phase)))

    def area(self, y, x, stride=True):
        r = self.rng
        return [[*sorted(r.sample(range(n + 1), 2)), r.choice((1, 1, 1, 3)) if stride else 1] if r.random() < 0.7 else [0, n, 1] for n in (y, x)]

    def plan(self, k, n, s, run, moments):
        """A request of that kind for the model, and the function that sends it. None if there is none now."""
        r, c, g, a, op = self.rng, self.cluster, run["g"], run["a"], {"k": k, "n": n}
        renews = not self.old and self.flags[UPGRADED]
        live = [t for t in range(s.n) if t not in s.dropped or t in s.withdrawn and renews]
        again = sorted(s.withdrawn & set(live))
        whole = lambda t, count=1: [[t, t + count, 1], [0, s.y, 1], [0, s.x, 1]]
        def box():
            t0 = t1 = r.choice(again[:3] if again and r.random() < 0.6 else live[-2:] if r.random() < 0.4 else live)
            for _ in range(r.choice((1, 1, 2, 9))):
                t1 += t1 in live
            return [[t0, t1, 1], *self.area(s.y, s.x)]
        if not live and k not in ("append", "revert", "unpublish", "grow"):
            return None
        if k in ("box", "txn", "tickets", "collective"):
            op["parts"] = [(v, box()) for v in ("ab" if k == "collective" else r.choices("ab", k=1 if k == "box" else 3))]
        elif k in ("append", "ranks-step", "ticket-step"):
            t = again[0] if again and r.random() < 0.75 else r.choice(again) if again and r.random() < 0.7 else s.n
            count = r.choice((1, 1, 3)) if k == "append" and (t == s.n or {t, t + 1, t + 2} <= set(again)) else 1
            cut = r.randrange(1, s.y)
            tiles = [(v, [[t, t + 1, 1], [*rows, 1], [0, s.x, 1]]) for rows in ((0, cut), (cut, s.y if r.random() < 0.7 else cut + 1)) for v in "ab"]
            op.update(grows=t + count, publishes=list(range(t, t + count)), parts=[(v, whole(t, count)) for v in "ab"] if k == "append" else tiles)
            if s.keep and count > s.keep or s.keep and t < max(s.pub, default=0) + 1 - s.keep:
                return None
        elif k == "grow":
            op["grows"] = s.n + 1
        elif k == "points":
            op["at"] = [list(v) for v in zip(*{(r.choice(live[-6:]), r.randrange(s.y), r.randrange(s.x)) for _ in range(30)})]
        elif k == "publish":
            op["publishes"] = [again[0] if again and r.random() < 0.7 else r.choice(live)]
        elif k == "unpublish":
            op.update(t=max(0, s.n - r.choice((1, 2, 3, 5, 9, 14))), keep=not renews or r.random() < 0.2)
            if s.restart is not None or not s.n or not renews and (s.keep or s.dropped & set(range(op["t"], s.n))):
                return None
        elif k == "widen":
            op["y"] = s.y + r.choice((1, 3))
        elif k == "drop":
            t = r.choice(live[:3] if r.random() < 0.7 else live)
            op["steps"] = [t, min(s.n, t + r.choice((1, 1, 4)))]
            if op["steps"][1] > max(set(range(s.n)) - s.unwritten["a"] - s.unwritten["b"], default=-1) + 1 or not renews and s.withdrawn:
                return None
        elif k == "retain":
            op["steps"] = r.choice((0, 0, 3, 7, 16)) if renews or not s.withdrawn else 0
        elif k == "revert":
            if not moments:
                return None
            moment, op["to"] = r.choice(list(moments.values())[-r.choice((1, 3, 8, 99)):])
        elif k == "rest":  # Lets layouts catch up, and readers fetch ahead.
            return time.sleep(r.choice((0.3, 1.5)))
        value = lambda i: cells(n * 8 + i, size(op["parts"][i][1]))
        fill = lambda change, i: change.write(run[op["parts"][i][0]], sl(op["parts"][i][1]), value(i))
        is_new = op.get("grows", 0) > s.n
        def do():
            if k == "box":
                run[op["parts"][0][0]][sl(op["parts"][0][1])] = value(0)
            elif k == "txn":
                with c.transaction() as change:
                    [fill(change, i) for i in range(3)], change.set_attrs(a, {"n": n})
            elif k in ("tickets", "ticket-step"):
                tickets = []
                for i, (v, _) in enumerate(op["parts"]):
                    with c.prepare() as part:
                        is_new and part.resize(run[v], time=s.n + 1), fill(part, i)
                    tickets.append(part.ticket), time.sleep(r.choice((0, 0, 0, 0.3)) * (not self.flags[CALM]))
                with c.transaction() as change:
                    change.add_tickets(tickets)
                    is_new and change.resize(g, time={"time": [6 * s.n]}), k == "ticket-step" and change.publish(g, op["publishes"][0])
            elif k in ("collective", "ranks-step"):
                key, errors = c.new_key(), []
                ranks = [c.collective(key=key, rank=i, ranks=2) for i in (0, 1)]
                for i, rank in enumerate(ranks):
                    with rank.part() as part:
                        is_new and part.resize(g, time={"time": [6 * s.n]})
                        [fill(part, j) for j in ((i,) if k == "collective" else (2 * i, 2 * i + 1))], k == "ranks-step" and part.publish(g, op["publishes"][0])
                for rank in ranks:
                    try:
                        rank.wait()
                    except Exception as error:
                        errors.append(error)
                if len(errors) == 1 and not isinstance(errors[0], self.u.OutcomeUnknown):
                    raise AssertionError(f"RANKS DISAGREE: one was acknowledged, and one got {errors[0]!r}")
                if len(errors) == 2:  # One plain refusal says that nothing changed.
                    raise min(errors, key=lambda e: (isinstance(e, self.u.OutcomeUnknown), isinstance(e, self.u.Unavailable)))
            elif k == "points":
                a.vindex[tuple(op["at"])] = cells(n, len(op["at"][0]))
            elif k == "append":
                got = g.append({"time": [6 * t for t in op["publishes"]], "a": value(0), "b": value(1)})
                assert list(got) == op["publishes"], f"the append took {got}"
            elif k == "layout":
                layouts = a.layouts
                with suppress(self.u.AlreadyExists):
                    a.remove_layout(layouts[0]) if len(layouts) > 1 else a.add_layout({"time": r.choice((4, 16, 64)), "y": 8, "x": s.x // 4}, wait=False)
            else:
                {"grow": lambda: g.resize(time={"time": [6 * s.n]}), "widen": lambda: g.resize(y=op["y"]), "drop": lambda: g.drop(time=slice(*op["steps"])),
                 "publish": lambda: g.publish(op["publishes"][0]), "retain": lambda: g.retain(op["steps"] or None), "attr": lambda: a.attrs.update(n=n),
                 "unpublish": lambda: g.unpublish(op["t"], **{} if self.old else {"keep_cells": op["keep"]}), "revert": lambda: c.revert(run["name"], at=moment)}[k]()
        return op, do

    @staticmethod
    def handles(g):
        return {"g": g, **{v: g[v] for v in ("a", "b", "time")}}

    def writer(self):
        r, c, epoch = self.rng, self.cluster, self.new_id()
        name, x = f"e{epoch}", r.choice((64, 64, 64, 2048))
        def make():
            with suppress(self.u.AlreadyExists):
                c.create_array(f"{name}/time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
            for v in "ab":
                chunks, partition = r.choice(CHUNKS)
                with suppress(self.u.AlreadyExists):
                    c.create_array(f"{name}/{v}", (0, Y, x), "int64", dims=("time", "y", "x"), chunks=(*chunks[:2], chunks[2] * x // 64), partition=partition, fill_value=0)
            return self.handles(c[name])
        run, states, moments = {**self.retry(make), "name": name}, [State(x)], {}
        self.log({"run": name, "x": x})
        for n in range(1, 90 if x == 64 else 35):
            s, k = states[-1], "append" if n < 7 else "layout" if n == 7 else r.choice(KINDS)
            self.slots[self.number] = epoch, s.n, s.y, x
            if self.flags[STOP]:
                break
            if not (planned := self.plan(k, n, s, run, moments)):
                continue
            try:
                then, expected = s.after(planned[0], states), None
            except Refused as refusal:
                expected = str(refusal)
            done, _ = self.call(k, planned[1], g=name, op=planned[0], id=n, expected=expected, calls=5 if "ticket" in k else 2 if k in ("collective", "ranks-step", "layout", "revert") else 1)
            self.log(done)
            if done["o"] == "unknown" or done["o"] == "ok" and expected or done.get("error", "").startswith("Assertion"):
                return time.sleep(2)
            listed = self.retry(lambda: c.history(name), "history")
            fresh = [m for m in reversed(listed) if m.version not in moments]
            self.log({"g": name, "moments": [m.version for m in fresh], "state": len(states) - 1, "after": done, "lacks": sorted(set(moments) - {m.version for m in listed}),
                      "needs": done["o"] == "ok" and (k == "drop" and then.dropped != s.dropped or k == "revert" and (then.n, then.pub, then.attr) != (s.n, s.pub, s.attr))})
            moments |= {m.version: (m, len(states) - 1) for m in fresh}
            if done["o"] == "ok":
                states.append(then)
            self.rest(0.12)

    def ask(self, name, run, q, get=None, **more):
        def do():
            k, a = q["k"], run[q.get("name", "a")]
            one = run["g"] if q.get("g") else a
            try:
                if get:
                    return digest(get())
                if k in ("shape", "latest", "dropped", "attr", "wait", "times"):
                    return str({"shape": lambda: a.shape, "latest": one.latest, "attr": lambda: run["a"].attrs.asdict().get("n", 0), "times": lambda: run["time"][:].tolist(),
                                "dropped": lambda: [t for steps in a.dropped for t in steps], "wait": lambda: one.wait(q["t"], q.get("for", 0.05))}[k]())
                if k in ("reduce", "weighted"):
                    got = a.reduce(q["stat"], tuple(q["over"]), index=sl(q["key"])) if k == "reduce" else a.reduce("sum", (1, 2), index=sl(q["key"]), weights=run["b"])
                    return digest(got)
                return digest(a.vindex[tuple(q["at"])] if k == "gather" else a[sl(q["key"])])
            except (self.u.Dropped, IndexError, self.u.TimedOut) as error:
                return "IndexError" if isinstance(error, IndexError) else type(error).__name__
            except ValueError as error:
                if "empty selection" not in str(error):
                    raise
                return "empty"
        op, got = self.call(q["k"], do, g=name, q=q, **more)
        self.log({**op, "got": got})
        return op["o"] == "ok" and got[0] == "("

    def query(self, n, x):
        r = self.rng
        k = r.choice(["read"] * 4 + ["series"] * 3 + ["last", "whole", "gather", "reduce", "reduce", "weighted", "shape", "latest", "dropped", "attr", "wait", "times"])
        t0 = max(0, n - r.choice((1, 1, 2, 3, 5, 8, 12, 20)))
        q = {"k": k, "name": "a" if k in ("series", "weighted") else r.choice("ab"), "g": r.random() < 0.5, "t": max(0, n - r.randrange(4))}
        q["key"] = {"series": [[max(0, n - r.choice((6, 9, 14, 40))), r.choice((None, n))], r.randrange(Y), r.randrange(x)], "last": [-1, [0, 8], [0, 16]],
                    "whole": [[max(t0, n - 3), None], [None], [None]]}.get(k) or [[t0, r.randint(t0 + 1, min(n, t0 + 4)), 1], *self.area(Y, x, k != "weighted")]
        if k == "gather":
            q["at"] = [[r.randrange(low, high) for _ in range(20)] for low, high in ((t0, n), (0, Y), (0, x))]
        return {**q, "stat": r.choice(("sum", "max", "min")), "over": r.choice(([0], [1, 2], [0, 1, 2]))}

    def reader(self):
        def one(i):
            r, cluster, held, frozen = self.rng, self.connect(), {}, []
            while not self.flags[STOP]:
                epoch, n, _, x = self.slots[r.choice((0, 0, 0, 1, 2))].tolist()
                if not n:
                    time.sleep(0.05)
                    continue
                name, dice = f"e{epoch}", r.random()
                run = held[name] = held.get(name) or self.retry(lambda: self.handles(cluster[name]))
                if dice < 0.05:  # A sweep, learned or declared, whose next steps are overwritten meanwhile.
                    area, v = self.area(Y, x) if r.random() < 0.7 else [[None], [None]], r.choice("ab")
                    keys = [[t, *area] for t in range(max(0, n - 12), n + 1)][::r.choice((1, 1, -1))] * r.choice((1, 2))
                    handle = self.retry(lambda: cluster[f"{name}/{v}"])
                    blocks = r.random() < 0.4 and self.retry(lambda: handle.stream([sl(k) for k in keys if k[0] < n]))
                    for key in [k for k in keys if k[0] < n or not blocks]:
                        time.sleep(r.choice((0.005, 0.06)) / (1 + 3 * self.flags[CALM]))
                        q = {"k": "stream" if blocks else "sweep", "name": v, "key": key}
                        if not self.ask(name, {"g": handle, v: handle}, q, blocks and (lambda: next(blocks))) and blocks:
                            break
                elif dice < 0.065:
                    snap = f"s{self.new_id()}"
                    op, got = self.call("snapshot", lambda: self.handles(run["g"].snapshot(snap if dice < 0.055 else None)), g=name, takes=snap)
                    self.log(op), got and frozen.append((name, got, n, x, {"snap": snap}, dice < 0.055))
                elif dice < 0.085:
                    if listed := self.retry(lambda: cluster.history(name), "history"):
                        moment = r.choice(listed[:r.choice((1, 5, 99))])
                        frozen.append((name, self.retry(lambda: self.handles(cluster.open(name, at=moment))), n, x, {"moment": moment.version}, False))
                elif dice < 0.3 and frozen:
                    name, run, n, x, which, _ = r.choice(frozen)
                    self.ask(name, run, self.query(n, x), **which)
                else:
                    self.ask(name, run, self.query(n, x))
                if len(frozen) > 6:
                    *_, which, lasts = frozen.pop(r.randrange(7))
                    lasts and self.log(self.call("release", lambda: cluster.delete_snapshot(which["snap"]))[0])
                self.rest(0.05)
        together(one, range(2))

    def put(self, how, row, do, **more):
        ident = more.pop("id", None) or self.new_id()
        self.log(self.call(how, lambda: do(ident), row=row, id=ident, **more)[0])

    def small(self):
        """Writers with a connection each, whose writes the nodes combine."""
        def one(row):
            rows = self.retry(lambda cluster=self.connect(): cluster["rows"])
            while not self.flags[STOP]:
                to = row if self.rng.random() < 0.6 else ROWS - self.rng.choice((1, 2))
                self.put("small", to, lambda ident: rows.__setitem__(to, ident))
                time.sleep(0.1 - now() % 0.1), self.rest(0.08)
        together(one, range(self.number % 2 * 6, self.number % 2 * 6 + 6))

    def ranks(self):
        """Half of a model's ranks. They overwrite a field, in turn by small and large parts."""
        half = self.number % 2
        self.retry(lambda: lib.until((self.root / "key").exists))
        def join(i):
            cluster = self.connect()
            return self.retry(lambda: (cluster["field"], cluster["wide"])), cluster.collective(key=(self.root / "key").read_text(), rank=RANKS * half + i, ranks=2 * RANKS)
        own = [join(i) for i in range(RANKS)]
        for n in range(1, 10**6):
            def one(i):
                (field, wide), steps = own[i]
                def do(ident):
                    with steps.part() as part:
                        part.write(wide if n % 16 == 0 else field, RANKS * half + i, ident)
                        n % 3 or part.set_attrs(field, {"n": n})
                    steps.wait()
                late = random.Random(f"{self.seed}/{n}")  # With a short window, a rank is now and then later than that.
                if self.flags[WINDOW] < 60 and late.randrange(12 * 2 * RANKS) == RANKS * half + i:
                    time.sleep(late.uniform(0, 0.6) * self.flags[TIMEOUT])
                self.put("rank", "wide" if n % 16 == 0 else "field", do, id=n, rank=RANKS * half + i)
            while self.flags[RANK0 + 1 - half] < n - 1:  # As MPI's barrier.
                time.sleep(0.004)
                if self.flags[STOP] and self.flags[RANK0 + 1 - half] % 1 == 0 and self.flags[RANK0 + 1 - half] < n - 1:
                    return
            if self.flags[STOP] and (time.sleep(0.3), self.flags[RANK0 + 1 - half] < n - 0.5)[1]:
                return
            self.flags[RANK0 + half] = n - 0.5
            together(one, range(RANKS))
            self.flags[RANK0 + half] = n
            self.rest(0.1)

    def holder(self):
        """Tickets that wait through faults, for most of a window or, with a hold, for longer."""
        def one(i):
            cluster, r = self.connect(), self.rng
            held = self.retry(lambda: cluster["held"])
            while not self.flags[STOP]:
                ident, holds = self.new_id(), i == 0
                def prepare(cut):
                    with cluster.prepare() as part:
                        part.write(held, cut, ident)
                    return part.ticket
                with cluster.hold_parts() if holds else suppress():
                    began, tickets = now(), [self.retry(lambda: prepare(cut), "prepare") for cut in (np.s_[:, :100], np.s_[:, 100:])]
                    end = began + self.flags[WINDOW] * (r.uniform(0.5, 1.5) if holds else r.uniform(0, 0.3))
                    while now() < end and not self.flags[STOP]:
                        time.sleep(0.1)
                    self.put("held-commit" if holds else "late-commit", "held", lambda _: cluster.commit(tickets), id=ident, prepared=began, lasts=holds)
        together(one, range(3))

    @staticmethod
    def sea():
        """A smooth field with noise and land. Any whole number below 4,096 can be added to it exactly."""
        y, x = np.ogrid[:512, :1024]
        field = (np.round((np.sin(y / 40) * np.cos(x / 70) + 1) * 900 + np.random.default_rng(0).integers(0, 200, (512, 1024))) / 2048).astype("f4")
        return np.where((y // 37 + x // 91) % 4 == 0, np.float32("nan"), field)

    def bulk(self):
        """Large writes of floats, which are packed, and take pooled buffers."""
        sea, big = self.sea(), self.retry(lambda: self.cluster["big"])
        for ident in range(1, 4096):
            if self.flags[STOP]:
                return
            t = self.rng.choice((0, 0, 1, 2, 3, 4, 5))
            self.put("bulk", f"big{t}", lambda _: big.__setitem__(t, sea + ident), id=ident), self.rest(0.7)

    def scanner(self):
        """Looks at each answer again later, and at the buffer of a read that has failed."""
        sea = self.sea()
        def one(i):
            r, big, kept, t = self.rng, self.retry(lambda cluster=self.connect(): cluster["big"]), [], 0
            while not self.flags[STOP]:
                t, area = (t + 1) % 6, sl(self.area(512, 1024) if i or not kept or t == 0 else kept[-1][2])
                out = np.zeros(sea[area].shape, "f4") if r.random() < 0.4 else None
                op, got = self.call("scan", lambda: big.read((t, *area), out=out))
                if op["o"] == "ok" and not np.isnan(sea[area]).all():
                    op["saw"] = [(f"big{t}", np.unique((got - sea[area])[~np.isnan(sea[area])]).tolist()[:4] + ["land"] * (not np.isnan(got[np.isnan(sea[area])]).all()))]
                if (got := out if got is None else got) is not None:
                    kept.append((got, zlib.crc32(got.tobytes()), [[k.start, k.stop, k.step] for k in area]))
                if len(kept) > 8 and zlib.crc32((old := kept.pop(0))[0].tobytes()) != old[1]:
                    op["error"] = "An earlier answer has changed"
                self.log(op), self.rest(0.12)
        together(one, range(2))

    def follower(self):
        """Waits for the step that is to come."""
        epoch, n, *_ = self.slots[0].tolist()
        if epoch:
            self.ask(f"e{epoch}", self.retry(lambda: self.handles(self.cluster[f"e{epoch}"])), {"k": "wait", "t": n, "g": self.rng.random() < 0.5, "for": 2.5})
        time.sleep(0.05)

    def look(self, arrays, name, rows=slice(None)):
        op, got = self.call("watch", lambda: arrays[name][rows])
        if op["o"] == "ok":
            lines = dict(zip(range(ROWS)[rows], got)) if name == "rows" else {name: got}
            op["saw"] = [(row, np.unique(line).tolist()) for row, line in lines.items()]
        self.log(op)

    def watcher(self):
        def one(i):
            cluster = self.connect()
            arrays, t = self.retry(lambda: {name: cluster[name] for name in ("rows", "field", "wide", "held")}), 0
            while not self.flags[STOP]:
                t = (t + 1) % ROWS
                self.look(arrays, "rows", slice(t, t + 1)) if i else self.look(arrays, self.rng.choices(("rows", "field", "wide", "held"), (10, 10, 1, 2))[0])
                self.rest(0.02)
        together(one, range(2))

    def appender(self):
        """An append is safe to retry."""
        g, label = self.retry(lambda: self.cluster["log"]), self.new_id()
        for tries in range(9):
            op, got = self.call("shared-append", lambda: g.append({"number": label, "v": np.full((8, 32), label)}), label=label)
            if tries and op.get("error", "").startswith(("InvalidArgument", "AlreadyExists")):
                op["repeat"] = op.pop("error")
            self.log({**op, "step": got and got.start})
            if op["o"] != "unknown":
                break
        self.rest(0.4)

    def final(self):
        c = self.cluster
        def check(name):
            run = self.handles(c[name])
            for which, run in [({}, run)] + [({"moment": m.version}, self.handles(c.open(name, at=m))) for m in c.history(name)[::9]]:
                ends = [0, *(t for steps in run["a"].dropped for t in (steps.start, steps.stop)), None]
                for q in [{"k": k} for k in ("shape", "latest", "dropped", "attr", "times")] + [{"k": "final", "name": v, "key": [list(steps)]} for v in "ab" for steps in zip(ends[::2], ends[1::2])]:
                    self.ask(name, run, q, **which)
        names = [n for n in c if n[0] == "e" and f"{n}/b" in c]
        together(lambda i: [check(name) for name in names[i::3]], range(3))
        for name in ("rows", "field", "wide", "held"):
            self.look(c, name)
        v = c["log/v"][:]
        self.log({"end": True, "labels": c["log/number"][:].tolist(), "min": v.min((1, 2)).tolist(), "max": v.max((1, 2)).tolist()})

    def first(self):
        c = self.cluster
        for name, shape, chunks in (("rows", (ROWS, 64), (2, 8)), ("field", (2 * RANKS, 256), (4, 32)), ("wide", (2 * RANKS, 72000), (4, 9000)), ("held", (2, 256), (2, 16))):
            c.create_array(name, shape, "int64", chunks=chunks, fill_value=0, partition=("dim_1",))[:] = 0
        c.create_array("big", (6, 512, 1024), "f4", chunks=(1, 256, 1024), partition=("dim_0", "dim_1"))[:] = self.sea()
        c["big"].keep_history(None)
        c.create_group("log", steps="number"), c.create_array("log/number", 0, "int64", dims="number")
        c.create_array("log/v", (0, 8, 32), "int64", dims=("number", "y", "x"), chunks=(2, 8, 16))
        (self.root / "key").write_text(c.new_key())


# ------------------------------------------------------------------------------------------------ the checker
def judge_run(x, writes, reads, listings):
    found, states, applied = [], [State(x)], []
    for w in sorted(writes, key=lambda w: w["id"]):
        if w["o"] != "refused" and not w["expected"]:
            states.append(states[-1].after(w["op"], states)), applied.append(w)
        elif w["o"] == "ok":
            return [f"NOT REFUSED with {w['expected']}: {w}"]
    begun, acked = [w["b"] for w in applied], [w["e"] if w["o"] == "ok" else math.inf for w in applied]
    window = lambda r: range(bisect.bisect_left(acked, r["b"]), bisect.bisect_right(begun, r["e"]) + 1)
    snaps, moments = {r["takes"]: set(window(r)) for r in reads if "takes" in r}, {v: one["state"] for one in listings for v in one["moments"]}
    for one in listings:
        if one["lacks"] or one["needs"] and not one["moments"] or one["moments"] and one["after"]["o"] == "refused":
            found.append(f"MOMENTS {one}")
    ends, floors = [], []
    for r in sorted((r for r in reads if r["o"] == "ok" and "q" in r), key=lambda r: r["e"]):
        may = sorted(snaps.get(r["snap"], ())) if "snap" in r else [moments.get(r["moment"], len(states) - 2)] if "moment" in r else window(r)
        if r["got"] == "TimedOut" and "for" in r["q"]:  # It must still be unpublished when the time is up.
            may = window({**r, "b": r["b"] + r["q"]["for"] - 0.01})
        fits = [i for i in may if states[i].answer(r["q"]) == r["got"]]
        if not fits:
            others = [i for i, s in enumerate(states) if s.answer(r["q"]) == r["got"]]
            found.append(f"WRONG {r['how']} {r}: the states {list(may)} after {[applied[i - 1]['op']['k'] for i in may if i]} give {[states[i].answer(r['q']) for i in may][:3]}; it fits {others[:1]}..{others[-1:]}")
        elif "snap" in r:
            snaps[r["snap"]] = set(fits)
        elif "moment" not in r:
            n = bisect.bisect_left(ends, r["b"])
            floor, by = floors[n - 1] if n else (0, None)
            if max(fits) < floor:
                found.append(f"BACKWARDS {r} fits {fits}, and misses {[w['op']['k'] for w in applied[max(fits):floor]]}, which was seen by {by}")
            ends.append(r["e"]), floors.append(max(floors[-1] if floors else (0, None), (min([i for i in fits if i >= floor] or fits), r), key=lambda f: f[0]))
    return found


def judge_rows(calls, watches, window):
    """Each value has a zone in time, from the first end to the last beginning among its write and its reads. See Gibbons and Korach."""
    found, shares, seen = [], defaultdict(list), defaultdict(lambda: defaultdict(list))
    for call in calls:
        shares[call["row"], call["id"]].append(call)
    for r in watches:
        for row, values in r["saw"]:
            found += [f"TORN row {row}: {values} at {r['b']}"] * (len(values) > 1)
            seen[row][values[0]].append(r)
    zones = defaultdict(list)
    for row, ident in {*shares, *((row, i) for row in seen for i in seen[row])}:
        parts, reads = shares.get((row, ident)) or [{"b": -2, "e": -1, "o": "ok"}] * (ident == 0), seen[row].get(ident, [])
        outcomes = {p["o"] for p in parts}
        lacks = not parts or "rank" in parts[0] and len(parts) < 2 * RANKS
        if ("refused" in outcomes or lacks) and (reads or "ok" in outcomes):
            found.append(f"REFUSED BUT APPLIED row {row}: {parts}")
        elif reads or "ok" in outcomes:
            b, e = max(p["b"] for p in parts), min(p["e"] if p["o"] == "ok" else p.get("e", math.inf) + window for p in parts)
            found += [f"FROM THE FUTURE row {row}: {ident}"] * (min([e, *(r["e"] for r in reads)]) < b)
            zones[row].append((min([e, *(r["e"] for r in reads)]), max([b, *(r["b"] for r in reads)]), ident))
    for row, own in zones.items():
        lasting = sorted(z for z in own if z[0] < z[1])
        found += [f"NO ONE ORDER row {row}: {one} and {other}" for one, other in zip(lasting, lasting[1:]) if other[0] < one[1]]
        for z in own:
            i = bisect.bisect_left(lasting, (z[1],)) - 1
            found += [f"STALE row {row}: {lasting[i]} hides {z}"] if z[0] >= z[1] and i >= 0 and z[0] < lasting[i][1] else []
    return found


def judge_log(ops, end):
    found, count, tries = ["TORN an appended step is not its label's"] * (not end["labels"] == end["min"] == end["max"]), Counter(end["labels"]), defaultdict(list)
    for op in ops:
        "label" in op and tries[op["label"]].append(op)
    for label, own in tries.items():
        sure = own[-1]["o"] == "ok" or "repeat" in own[-1]
        if not sure <= count[label] <= any(op["o"] != "refused" for op in own) or own[-1]["o"] == "ok" and end["labels"][own[-1]["step"]:][:1] != [label]:
            found.append(f"APPEND is stored {count[label]} times: {own}")
    return found


def judge_time(calls, faults, timeout, window=60, show=True):
    found, table = [], defaultdict(lambda: [0, 0, 0.0, "", Counter()])
    for op in calls:
        during = [f for f in faults if f["b"] < op["e"] and op["b"] < f["e"] + 0.5]
        row = table[during[0]["kind"] if during else "no fault"]
        error = op.get("error", "")
        failed = error and not (op.get("expected") and error.startswith(op["expected"]))
        row[0], row[1] = row[0] + 1, row[1] + bool(failed)
        if op["e"] - op["b"] > row[2] and "for" not in op.get("q", ()):
            row[2:4] = op["e"] - op["b"], f"{op['how']} {op['o']} at {op['b']:.1f}"
        if failed:
            row[4][f"{op['how']}: {error}"[:260]] += 1
            if not error.startswith(("Unavailable", "OutcomeUnknown", "TimedOut")):
                found.append(f"ERROR {error[:18]} {op}")
            elif "prepared" in op and error.startswith("TimedOut") and not op["lasts"] and op["e"] - op["prepared"] > window - 2:
                pass  # The manual lets a ticket end then.
            elif (timeout >= 30 or error.startswith("TimedOut")) and not any(f["kind"].partition("@")[0] in BEYOND for f in during):
                found.append(f"FAILED {op['how']} with {[f['kind'] for f in during]}: {op}")
        if op["e"] - op["b"] > timeout * op.get("calls", 1) * 1.5 + 2 + op.get("q", {}).get("for", 0) + 0.6 * timeout * ("rank" in op and window < 60):
            found.append(f"OUTLASTS its timeout, {op['how']} {op['e'] - op['b']:.1f} s, with {[f['kind'] for f in during]}: {op}")
    for kind, (n, failed, longest, how, errors) in sorted(table.items()) * show:
        print(f"  {kind:22} x{sum(f['kind'] == kind for f in faults)} {n:6} calls {failed:4} failed, longest {longest:5.1f} s ({how})", *(f"\n      {c} {e}" for e, c in errors.most_common(3)))
    return found


def report(root, faults):
    flags = shared(root)[0]
    ops = [json.loads(line) for log in root.glob("client*.jsonl") for line in log.read_text().split("\n")[:-1]]
    found, ops = [f"HANGS {op}" for op in ops if "hangs" in op], [op for op in ops if "hangs" not in op]
    writes, reads, listings, calls = defaultdict(dict), defaultdict(list), defaultdict(list), [op for op in ops if "e" in op]
    for op in ops:
        if "op" in op:
            writes[op["g"]][op["id"]] = op
        elif "g" in op:
            (listings if "moments" in op else reads)[op["g"]].append(op)
    widths = {op["run"]: op["x"] for op in ops if "run" in op}
    for name, x in widths.items():
        found += judge_run(x, writes[name].values(), reads[name], listings[name])
    puts, watches = list({(op["row"], op["id"], op.get("rank")): op for op in ops if "row" in op}.values()), [op for op in ops if "saw" in op]
    end = next((op for op in ops if "end" in op), None)
    found += judge_rows(puts, watches, flags[WINDOW]) + (judge_log(calls, end) if end else ["NO FINAL read"])
    print("calls:", len(calls), dict(Counter(op["how"] for op in calls)), dict(Counter(op["o"] for op in calls)), "by old clients:", sum(op["old"] for op in calls),
          "in snapshots:", sum("snap" in op for op in calls), "at moments:", sum("moment" in op for op in calls), "runs:", len(widths), "faults:", len(faults))
    found += judge_time(calls, faults, flags[TIMEOUT], flags[WINDOW])

    name = max(widths, key=lambda n: len(reads[n]) * (widths[n] == 64))
    ws, rs = list(writes[name].values()), [r for r in reads[name] if r["o"] == "ok"]
    spoil = lambda change, ws=ws: judge_run(64, ws, [change(r) for r in rs[:600]], listings[name])
    mid = next(w for w in watches[len(watches) // 2:] if w["saw"][0][0] == "field")
    planted = {
        "stale reads": lambda: spoil(lambda r: {**r, "b": r["b"] + 1e4, "e": r["e"] + 1e4} if "q" in r else r),
        "reads from the future": lambda: spoil(lambda r: {**r, "b": 0, "e": 1} if "q" in r else r),
        "a wrong reduction": lambda: spoil(lambda r: {**r, "got": "(1,)7"} if r["how"] == "reduce" else r),
        "a moment of another state": lambda: judge_run(64, ws, rs, [{**one, "state": 0} for one in listings[name]]),
        "a snapshot that moves": lambda: any(judge_run(64, writes[n].values(), [{**r, "b": 0, "e": 1} if "takes" in r else r for r in reads[n]], listings[n]) for n in widths if widths[n] == 64),
        "a restart that keeps old cells": lambda: any(judge_run(64, [{**w, "op": {**w["op"], "keep": True}} for w in writes[n].values()], reads[n], listings[n]) for n in widths if widths[n] == 64)
        or not any(w["op"].get("keep") is False for n in widths for w in writes[n].values()),
        "an old row": lambda: judge_rows(puts, watches + [{**mid, "b": mid["b"] + 1e4, "e": mid["e"] + 1e4}], 60),
        "a torn row": lambda: judge_rows(puts, [{**mid, "saw": [("field", [0, 1])]}], 60),
        "a refused rank": lambda: judge_rows([{**p, "o": "refused"} if p.get("rank") == 1 else p for p in puts], watches, 60),
        "a lost append": lambda: end and judge_log(calls, {k: v[1:] for k, v in end.items() if k != "end"}),
        "a late call": lambda: judge_time([{**calls[0], "e": calls[0]["b"] + 999}], [], 30, show=False),
        "a needless failure": lambda: judge_time([{**calls[0], "error": "Unavailable"}], [], 30, show=False)}
    missed = [what for what, judge in planted.items() if not judge()]
    print(f"planted {len(planted)} violations; missed: {missed}")
    return found + [f"MISSED {what}" for what in missed]


# ------------------------------------------------------------------------------------------------ the faults
ON_ONE = ("crash", "crash-machine", "power", "pause", "pause-node", "isolate", "mute", "deaf", "cut-peers", "cut-pair", "firewall", "lossy", "resets", "wipe", "old-disk", "stutter",
          "no-large-in", "no-large-out", "disk-hangs", "no-etcd", "no-clients")
OTHERS = ("rolling", "no-udp", "tiers", "kill-clients", "etcd-crash", "drain", "copies", "none")
BEYOND = ("power-all", "archive-away", "cut-clients", "blackout-lagging", "blackout-long-gone")  # The manual lets calls fail in these.


def inject(site, rng, kind, outage, note, clients):
    """A kind may end in @committer, @leader or @seat, and with three copies may begin with two-."""
    status = site.settle()
    kind, _, aim = kind.partition("@")
    m = site.leader() if aim == "leader" or kind == "etcd-crash" else 1 if aim == "first" else rng.choice(site.where({"seat": "notary_now", "": "machine"}.get(aim, aim), status))
    struck = [m] + [rng.choice([k for k in site.machines if k != m])] * kind.startswith("two-")
    if kind.startswith("rack-"):
        struck, kind = [k for k in site.machines if site.racks[k] == site.racks[m]], kind.removeprefix("rack-")
        if len(site.machines) and status["copies"] == 3 and len(set(site.racks.values())) >= 5:
            struck.append(rng.choice([k for k in site.machines if k not in struck]))
    kind, peers = kind.removeprefix("two-"), [k for k in site.machines if k not in struck]
    both = lambda hosts: [pair for k in struck for h in hosts for pair in ((h, k), (k, h))]
    def wait():
        """A fault that holds up a call lasts until that call could fail."""
        end, waits = now() + 45, shared(site.top)[1][32:, 0]
        time.sleep(outage)
        while outage >= 7 and waits.max() >= 4 and now() < end and kind not in BEYOND:
            time.sleep(0.5)
    def copy_disk():
        site.signal(site.of(m), signal.SIGSTOP), lib.sh("fsfreeze", "-f", site.top / f"disk-{m}")
        lib.sh("cp", "--sparse=always", site.image(m), site.top / "old.img"), lib.sh("fsfreeze", "-u", site.top / f"disk-{m}"), site.signal(site.of(m), signal.SIGCONT)
    note.update(b=now(), machines=struck)
    if kind == "old-disk":
        copy_disk(), site.settle(), time.sleep(2)
    if kind in ("blackout-lagging", "blackout-long-gone"):
        # One member of etcd lags, or has long been gone. All lose power, one disk goes back, and the newest member returns last.
        m = struck[0] = m if m <= 3 else rng.randint(1, 3)
        gone, late = rng.sample([k for k in (1, 2, 3) if k != m], 2)
        if kind == "blackout-long-gone":
            site.power_off(gone), time.sleep(12), site.kill(name := ("node", site.where("committer", site.status())[0])), site.start(*name), time.sleep(2)
        copy_disk(), time.sleep(1.5)
        with site.cut([p for k in site.machines if k != gone for p in ((k, gone), (gone, k))]):
            time.sleep(rng.choice((0.3, 2.5))), site.power_off(*[k for k in site.machines if k in site.mounted])
        (site.top / "old.img").rename(site.image(m)), site.power_on(*[k for k in site.machines if k != late]), time.sleep(12), site.power_on(late)
    elif kind == "stop":
        names = site.of(*struck)
        site.stop(*names), wait(), [site.start(*name) for name in names]
    elif kind == "old-disks":
        site.signal(site.of(*struck), signal.SIGSTOP)
        for k in struck:
            lib.sh("fsfreeze", "-f", site.top / f"disk-{k}"), lib.sh("cp", "--sparse=always", site.image(k), site.top / f"old-{k}.img"), lib.sh("fsfreeze", "-u", site.top / f"disk-{k}")
        site.signal(site.of(*struck), signal.SIGCONT), site.settle(), time.sleep(2), site.power_off(*struck), wait()
        [(site.top / f"old-{k}.img").rename(site.image(k)) for k in struck], site.power_on(*struck)
    elif kind in ("crash", "crash-machine", "etcd-crash"):
        names = [name for name in site.of(*struck) if kind == "crash-machine" or name[0] == ("node" if kind == "crash" else "etcd")]
        site.kill(*names), wait(), [site.start(*name) for name in names]
    elif kind in ("power", "wipe", "old-disk", "power-all"):
        struck = site.machines if kind == "power-all" else struck
        site.power_off(*struck), wait()
        kind == "old-disk" and (site.top / "old.img").rename(site.image(m))
        kind == "wipe" and [site.new_disk(k) for k in struck]
        for k in rng.sample(struck, len(struck)):
            site.power_on(k)
    elif kind == "pause":
        with site.paused(*struck):
            wait()
    elif kind in ("pause-node", "stutter"):
        for end in [now() + outage]:
            while now() < end:
                site.signal(names := [("node", k) for k in struck], signal.SIGSTOP), time.sleep(outage if kind == "pause-node" else rng.uniform(0.1, 1.3))
                site.signal(names, signal.SIGCONT), time.sleep(0.05)
    elif kind in ("firewall", "lossy", "resets", "no-udp"):
        rule = {"firewall": "tcp dport 7400 drop", "lossy": "numgen random mod 100 < 15 drop", "no-udp": "meta l4proto udp drop",
                "resets": "meta l4proto tcp numgen random mod 100 < 3 reject with tcp reset"}[kind]
        with site.filtered({k: [rule] for k in struck + [101] * (kind == "no-udp")}):
            wait()
    elif kind in ("no-large-in", "no-large-out"):  # As when its switch port lacks jumbo frames.
        with site.filtered({k: [f"ip {'d' if kind == 'no-large-in' else 's'}addr {lib.ip(one)} meta length > 1400 drop" for one in struck] for k in [*site.machines, *lib.CLIENTS]}):
            wait()
    elif kind == "disk-hangs":
        [lib.sh("fsfreeze", "-f", site.top / f"disk-{k}") for k in struck], wait(), [lib.sh("fsfreeze", "-u", site.top / f"disk-{k}") for k in struck]
    elif kind == "no-etcd":
        with site.filtered({k: ["tcp sport 2379-2380 drop", "tcp dport 2379-2380 drop"] for k in struck}):
            wait()
    elif kind == "drain":  # The machine is retired, and added again with an empty directory.
        lib.sh(lib.NEW, "drain", f"n{m}", "--timeout=60s"), lib.until(lambda: ("node", m) not in site.running, 30), site.ended.remove(next(e for e in site.ended if e[:2] == (("node", m), 0)))
        shutil.rmtree(site.dir("node", m)), site.start("node", m)
    elif kind == "copies":
        [lib.sh(lib.NEW, "rebalance", "--copies", n, "--timeout=60s") for n in ((3, 2) if status["copies"] == 2 else (2, 3))]
    elif kind in ("rolling", "upgrade"):
        for k in rng.sample(site.machines, min(3, len(site.machines))) if kind == "rolling" else [next(k for k in rng.sample(site.machines, len(site.machines)) if site.binaries["node", k] != lib.NEW)]:
            is_last = kind == "upgrade" and sum(site.binaries["node", one] != lib.NEW for one in site.machines) == 1  # Then etcd follows, as in the manual.
            for name in [("node", k)] + [("etcd", one) for one in site.with_etcd if is_last or kind == "rolling" and one == k]:
                site.stop(name)
                site.binaries[name] = lib.NEW if kind == "upgrade" else site.binaries[name]
                site.start(*name), time.sleep(0.5), site.settle()
    elif kind == "tiers":
        lib.sh(lib.NEW, "flush", "--timeout=60s"), lib.sh(lib.NEW, "evict", "--tier=disk")
    elif kind == "archive-away":
        site.archive.rename(site.top / "away"), wait(), (site.top / "away").rename(site.archive)
    elif kind == "kill-clients":
        clients(("writer", "small", "reader"))
    elif kind == "none":
        wait()
    else:
        with site.cut({"isolate": both(peers + [*lib.CLIENTS]), "mute": both(peers + [*lib.CLIENTS])[1::2], "deaf": both(peers + [*lib.CLIENTS])[::2], "cut-peers": both(peers),
                       "cut-pair": both([rng.choice([k for k in site.where("committer", status) if k != m] or peers)]), "cut-clients": both([102]), "no-clients": both(lib.CLIENTS)}[kind]):
            wait()
    note["healed"] = now()


def drive(root, args, faults):
    site, rng, failures, running = lib.Site(root), random.Random(args.seed), [], {}
    flags = shared(root, "w+")[0]
    flags[[TIMEOUT, UPGRADED, CALM, WINDOW]] = args.timeout, not args.old, args.calm, args.window
    roles = [("writer", 102, 0), ("writer", 103, 1), ("writer", 102, 0), ("reader", 101, 0), ("reader", 103, 1), ("reader", 101, 0)]
    roles += [("small", 102, 0), ("small", 103, 1), ("ranks", 102, args.seed % 2), ("ranks", 103, args.seed % 2), ("watcher", 101, 0), ("watcher", 101, 1), ("appender", 102, 0), ("appender", 103, 1),
              ("holder", 103, 1), ("follower", 101, 0), ("bulk", 102, 0), ("scanner", 101, args.seed % 2)]
    def start(number, role, host, old):
        python = f"{lib.LAST_RELEASE}/.venv/bin/python" if old and args.old else sys.executable
        with open(root / f"client{number}.log", "a") as log:
            return subprocess.Popen([*([] if args.calm else site.on(host)), python, "-B", __file__, "--client", root, str(number), role, str(args.seed)], stdout=log, stderr=log)
    def restart(kinds):
        for number, role in enumerate(roles):
            if role[0] in kinds:
                running[number].kill(), running[number].wait()
                running[number] = start(number, *role)
    try:
        if args.calm:
            os.environ["UPWELL_CLUSTER"] = lib.sh(lib.NEW, "up", "--dir", root / "c", "--nodes", args.machines, "--memory=64MiB", "--disk=256MiB", *args.node.split()).strip()
            os.environ["UPWELL_CREDENTIALS"] = str(root / "c/credentials/admin")
        else:
            site.found(args.machines, args.members, racks=args.racks, flags=[f"--write-window={args.window}s", *args.node.split()], binary=f"{lib.LAST_RELEASE}/build/upwell" if args.old else lib.NEW)
        assert start(50, "first", 101, 1).wait(60) == 0
        running.update({number: start(number, *role) for number, role in enumerate(roles)})
        time.sleep(4)
        deadline, plan = now() + args.seconds, list(args.faults)
        if args.old:
            plan = [kind for _ in site.machines for kind in (plan.pop(), "upgrade")] + plan
        while args.calm and now() < deadline:
            time.sleep(rng.uniform(0.3, 2)), lib.sh(lib.NEW, "flush", "--timeout=60s"), lib.sh(lib.NEW, "evict", "--tier", rng.choice(("disk", "memory")))
        while not args.calm and plan and now() < deadline:
            faults.append(note := {"kind": plan.pop(0), "b": math.inf, "e": math.inf})
            try:
                inject(site, rng, note["kind"], outage := rng.choice(args.outages), note, restart)
                status = site.settle()
                flags[UPGRADED] = all(n.get("level_now") == 7 for n in status["nodes"] if n["state"] == "up")
            except RuntimeError as error:
                failures.append(f"{note}: {error}"), site.settle(30)
            note["e"] = now()
            print(f"{note['b']:.3f} {note['kind']} {note.get('machines')} for {outage} s; whole after {now() - note['b']:.1f} s; {len(site.where('notary_now', status))} seats {status['summary'][2:]}", flush=True)
            time.sleep(1)
    except (Exception, KeyboardInterrupt):
        failures.append(f"stopped: {traceback.format_exc()[-900:]}")
    try:
        flags[STOP], deadline = 1, now() + args.timeout + 15
        for number, process in running.items():
            with suppress(subprocess.TimeoutExpired):
                process.wait(max(0, deadline - now()))
            if process.returncode != 0:
                process.send_signal(signal.SIGUSR1), time.sleep(0.3), failures.append(f"client {number} {roles[number]} ended with {process.returncode}")
        flags[TIMEOUT] = 30
        lib.sh(lib.NEW, "flush", "--timeout=60s"), lib.sh(lib.NEW, "evict", "--tier=disk")
        running[51] = start(51, "final", 101, 0)
        running[51].wait(120)
    except (RuntimeError, subprocess.SubprocessError) as error:
        failures.append(str(error))
    finally:
        flags[TIMEOUT] = args.timeout
        for process in running.values():
            process.kill(), process.wait()
        if args.calm:
            lib.sh(lib.NEW, "down", "--dir", root / "c", check=False), shutil.rmtree(root / "c", ignore_errors=True)
        else:
            site.close()
    return failures + [f"{name} ended by itself with {code} at {at}" for name, code, at in site.ended if name[0] == "node"]  # A member of etcd ends when it is replaced.


def main():
    if sys.argv[1:2] == ["--client"]:
        root, number, role, seed = sys.argv[2:]
        me = Client(Path(root), int(number), int(seed))
        getattr(me, role)()
        while role not in ("first", "final", "ranks", "bulk") and not me.flags[STOP]:
            getattr(me, role)()
        return 0
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=float, default=180, help="no new fault starts after this")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--machines", type=int, default=5)
    parser.add_argument("--racks", default="")
    parser.add_argument("--members", type=int, default=3, help="of etcd; five give three copies")
    parser.add_argument("--faults", type=lambda text: text.split(","), help="in this order; by default all, shuffled by the seed")
    parser.add_argument("--outages", type=lambda text: [float(s) for s in text.split(",")], default=[0.6, 2.5, 4, 7])
    parser.add_argument("--timeout", type=float, default=30, help="the clients'; a short one tests that their errors are honest")
    parser.add_argument("--window", type=int, default=60, help="the write window, in seconds")
    parser.add_argument("--node", default="--checkpoint-interval=5s", help="more flags for `upwell node`")
    parser.add_argument("--calm", action="store_true"), parser.add_argument("--old", action="store_true"), parser.add_argument("--keep", action="store_true")
    parser.add_argument("--judge", type=Path, help="only judge the record in this directory")
    args = parser.parse_args()
    kinds = [f"{two}{k}{aim}" for k in ON_ONE for aim in ("@committer", "@leader", "@seat") for two in ["two-" * (args.members == 5 and k != "old-disk")]] + [*OTHERS, "power-all", "archive-away", *BEYOND[3:] * (args.members == 3)]
    if args.racks:
        args.machines = len(args.racks)
        kinds = [f"rack-{k}{aim}" for k in ("crash", "crash-machine", "power", "pause", "pause-node", "isolate", "mute", "deaf", "cut-peers", "firewall", "lossy", "resets", "wipe", "stutter", "disk-hangs", "no-etcd") for aim in ("@committer", "@leader")] + ["old-disk@seat", "tiers", "kill-clients", "power-all"]
    args.faults = args.faults or random.Random(args.seed).sample(kinds, len(kinds))
    if args.judge:
        root, failures, faults = args.judge, [], json.loads((args.judge / "faults.json").read_text())
    else:
        sys.argv += ["--seed", str(args.seed)]
        args.calm or lib.go_apart()
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        root, faults = Path(tempfile.mkdtemp(prefix="record-")).resolve(), []
        print(f"seed {args.seed}; record in {root}; clock {now():.3f} is {time.strftime('%T', time.gmtime())}", flush=True)
        failures = drive(root, args, faults)
        (root / "faults.json").write_text(json.dumps(faults))
    print(*(f"FAILURE {f}\n" for f in failures[:12]), end="", flush=True)
    found, kinds = report(root, faults), Counter()
    for line in found:
        kinds[kind := " ".join(line.split()[:2]).split("{")[0]] += 1
        if kinds[kind] <= 3:
            print("VIOLATION", line[:1000])
    print("FAIL" if found or failures else "PASS", len(found), dict(kinds))
    if not (found or failures or args.judge or args.keep):
        shutil.rmtree(root, ignore_errors=True)
    return int(bool(found or failures))


if __name__ == "__main__":
    sys.exit(main())

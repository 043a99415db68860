#!/usr/bin/env python3
"""Random writes, restarts, drops, widenings, reverts, renames, purges and snapshots, while nodes flush, evict, and are killed.

checker_history.py SEED SECONDS [plant] [known]. Each name has one writer, which reads all of it after each call. Cells must follow
from the last state and the call. A refused call changes nothing. Moments and snapshots keep the state that they were taken of, and
a revert brings it back. A time that is answered shows the cells of then. Without `known` it mostly avoids
reverted_cells_come_back_after_a_rerun.py, overwrite_after_overlapping_parts_has_no_history.py and revert_keeps_cells_written_after_a_boundary.py."""
import contextlib, os, random, signal, subprocess, sys, threading, time, traceback, json
from collections import Counter
import lib
import numpy as np

FILL = -1


def runs_of(n, dropped):
    ends = [0, *(t for r in dropped for t in (r.start, min(r.stop, n))), n]
    return [(a, b) for a, b in zip(ends[::2], ends[1::2]) if a < b]


def look(a, r=None):
    """Cells with the steps first."""
    shape, dropped, o = a.shape, a.dropped, a.dims.index("time")
    cells = np.moveaxis(np.full(shape, -9, "i4"), o, 0)
    for t0, t1 in runs_of(shape[o], dropped):
        key = [slice(None)] * 3
        key[o] = slice(t0, t1)
        cells[t0:t1] = np.moveaxis(a[tuple(key)], o, 0)
        if r:  # A series, which a second layout may serve, and a sum.
            y, x = r.randrange(cells.shape[1]), r.randrange(cells.shape[2])
            key = [y, x]
            key.insert(o, slice(t0, t1))
            assert (a[tuple(key)] == cells[t0:t1, y, x]).all(), f"SERIES {t0}:{t1},{y},{x} {a[tuple(key)]} {cells[t0:t1, y, x]}"
    return {"cells": cells, "dropped": {t for d in dropped for t in d}, "latest": a.latest(), "attr": a.attrs.asdict().get("n")}


def differs(one, other):
    if one.keys() != other.keys():
        return f"arrays {list(one)} and {list(other)}"
    for v in one:
        for k in ("dropped", "latest", "attr"):
            if one[v][k] != other[v][k]:
                return f"{v} {k}: {one[v][k]} and {other[v][k]}"
        p, q = one[v]["cells"], other[v]["cells"]
        if p.shape != q.shape:
            return f"{v} shape: {p.shape} and {q.shape}"
        if (p != q).any():
            at = tuple(np.argwhere(p != q)[0].tolist())
            return f"{v} {(p != q).sum()} cells, first {at}: {p[at]} and {q[at]}"


def subject(c, seed, count, log, end):
    import upwell
    r, name = random.Random(seed), f"s{seed}"
    lone, big = r.random() < 0.3, r.random() < (0.9 if "big" in sys.argv else 0.12)
    Y, X = (48, 48) if big else (r.choice((1, 3, 4)), r.choice((3, 4, 8)))
    thin = not big and (r.random() < 0.4 or "thin" in sys.argv)  # Steps are filled by points and tiles.
    Y, X = (16, 16) if thin else (Y, X)
    o = r.choice((0, 0, 0, 1, 2))
    def put(steps, *rest):
        rest = list(rest)
        rest.insert(o, steps)
        return tuple(rest)
    names, timed = [""] if lone else ["a", "b"][: r.choice((1, 2))], not lone and r.random() < 0.6
    path = lambda v, top=None: f"{top or name}/{v}".rstrip("/")
    timed and c.create_array(f"{name}/time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
    for v in names:
        chunks = (1, 1, 2) if big else (r.choice((1, 2, 4)), r.choice((8, 16)), 16) if thin else (r.choice((1, 1, 2, 3, 8)), r.choice((1, 2, 4)), r.choice((2, 4, 16)))
        c.create_array(path(v), put(0, Y, X), "int32", dims=put("time", "y", "x"), chunks=put(*chunks), fill_value=FILL)
        log.append(f"{name} {v} chunks {chunks} order {o} timed {timed} {Y}x{X}")
    top, arrays = c[name], {v: c[path(v)] for v in names}
    handles = lambda h: {v: h[v] if v else h for v in names}
    view = lambda hs, r=None: {v: look(h, r) for v, h in hs.items()}
    state, moments, snaps, kept, unpublished, serial = view(arrays), {}, {}, True, False, 0
    times, tainted = [], set()
    weights = {k: w * r.choice((0, 1, 1, 1, 3)) for k, w in dict(write=6, txn=2, tickets=1, ranks=0.5, grow=2, widen=2, publish=2, unpublish=2, drop=2, retain=1, revert=4, revert_one=1, delete=0.7,
               rename=0.7, replace=0.3, purge=0.3, history=0.2, snap=1, unsnap=0.5, layout=0.7, attr=1, scatter=0.3 + 3 * big, flush=0.3).items()} | {"append": 3}
    weights |= dict(write=25, grow=6, append=0.5, revert=4, txn=4) if thin else {}
    for n in range(1, 30 if big else 90):
        if lib.now() > end:
            break
        k = "append" if n < 4 else r.choices(list(weights), list(weights.values()))[0]
        T, y, x = state[names[0]]["cells"].shape
        if not T and k not in ("append", "revert"):
            continue
        def box():
            t = r.randrange(T)
            if thin:
                t, side = max(0, T - r.randint(1, 4)), r.choice((1, 1, 4, 8))
                tile = lambda m: slice(at := side * r.randrange(m // side), at + side)
                return slice(t, t + 1 if side == 1 and "known" not in sys.argv or r.random() < 0.5 else T), tile(y), tile(x)
            cut = lambda m: slice(0, m) if r.random() < 0.4 else slice(*sorted(r.sample(range(m + 1), 2)), r.choice((1, 1, 2)))
            return slice(t, min(T, t + r.choice((1, 1, 1, 2, 5))), r.choice((1, 1, 1, 2))), cut(y), cut(x)
        writes, note, target, before, steps = [], "", None, [state], None
        def new_moments(of):
            listed = c.history(name)
            for m in listed:
                moments.setdefault(m.version, (m, of))
            for version in set(moments) - {m.version for m in listed}:
                del moments[version]
        one = arrays[r.choice(names)] if r.random() < 0.3 else top
        r.random() < 0.02 and time.sleep(1.05)
        began = time.time()
        try:
            if k in ("write", "txn", "tickets", "ranks"):
                writes = [(r.choice(names), box(), n * 100 + i) for i in range({"write": 1, "ranks": 1}.get(k, 3))]
                if k == "write":
                    arrays[writes[0][0]][put(*writes[0][1])] = writes[0][2]
                elif k == "txn":
                    with c.transaction() as ch:
                        [ch.write(arrays[v], put(*key), value) for v, key, value in writes]
                elif k == "ranks":
                    with c.collective() as rank, rank.part() as ch:
                        [ch.write(arrays[v], put(*key), value) for v, key, value in writes]
                else:
                    tickets = []
                    for v, key, value in writes:
                        with c.prepare() as p:
                            p.write(arrays[v], put(*key), value)
                        tickets.append(p.ticket)
                    c.commit(tickets)
            elif k == "scatter":
                live, v = [t for t in range(T) if t not in state[names[0]]["dropped"]] or [0], r.choice(names)
                writes = [(v, tuple(slice(i, i + 1) for i in (r.choice(live), r.randrange(y), r.randrange(x))), n * 100 + i % 100) for i in range(r.choice((70, 300)))]
                with c.transaction() as ch:
                    [ch.write(arrays[v], put(*key), value) for v, key, value in writes]
            elif k == "append":
                values = {v: np.full((y, x), n * 100, "i4") for v in names}
                hour = 6 * (r.randrange(T + 1) if unpublished and r.random() < 0.7 else T)
                steps = top.append(values[""]) if lone else top.append(values | ({"time": hour} if timed else {}))
                writes, note = [(v, (slice(steps.start, steps.stop), slice(None), slice(None)), n * 100) for v in names], hour
            elif k == "grow":
                top.resize(time={"time": [6 * T]} if timed else T + r.choice((1, 3)))
            elif k == "widen":
                top.resize(**(note := r.choice(({"y": y + r.choice((1, 2))}, {"x": x + r.choice((1, 4))}))))
            elif k == "publish":
                one.publish(note := r.randrange(T))
            elif k == "unpublish":
                note, unpublished = (r.randrange(T), r.random() < 0.25), True
                one.unpublish(note[0], keep_cells=note[1])
            elif k == "drop":
                one.drop(time=(note := slice(t := r.randrange(T), min(T, t + r.choice((1, 2, 4))))))
            elif k == "retain":
                one.retain(note := r.choice((None, 1, 2, 4)))
            elif k == "attr":
                arrays[r.choice(names)].attrs["n"] = n
            elif k in ("revert", "revert_one") and moments:
                moment, old = r.choice([moments[m] for m in sorted(moments)][-r.choice((1, 3, 6, 99)):])
                v = r.choice(names)
                if "known" not in sys.argv and any(old[w]["dropped"] for w in names) and any(s[v]["cells"].shape[1:] != old[v]["cells"].shape[1:] for s in [state, *(s for m, s in moments.values() if m.version > moment.version)]) and unpublished:
                    continue
                note, target = (moment.version, moment.what, v), old if k == "revert" else {**state, v: old[v]}
                c.revert(name if k == "revert" else path(v), at=moment)
            elif k in ("delete", "rename", "replace") and kept:
                if k == "replace":
                    c.create_array(f"{name}-x", 3, "i4"), c.rename(f"{name}-x", name, replace=True)
                else:
                    c.delete(name) if k == "delete" else c.rename(name, f"{name}-x")
                moment = c.history(name)[0]
                moments[moment.version] = moment, state
                r.random() < 0.3 and c.flush()
                moment, target = moments[r.choice(sorted(moments)[-2:])] if k != "rename" and ("known" in sys.argv or not unpublished) else (moment, state)
                note = moment.version
                c.revert(name, at=moment)
                for m in c.history(name):
                    m.version in moments or gone.add(m.version)
            elif k == "purge":
                c.purge(name)
            elif k == "history":
                top.keep_history(None if kept else "1d")
                kept = not kept
            elif k == "snap":
                snaps[f"{name}-{n}"] = handles(top.snapshot(f"{name}-{n}")), state
            elif k == "unsnap" and snaps:
                c.delete_snapshot(one := r.choice(list(snaps))), snaps.pop(one)
            elif k == "layout":
                a = arrays[r.choice(names)]
                a.remove_layout(a.layouts[0]) if a.layouts and r.random() < 0.3 else a.add_layout({"time": r.choice((4, 16)), "y": 8 if big else 1, "x": 8 if big else 2}, wait=r.random() < 0.3)
            elif k == "flush":
                c.flush(), c.evict(r.choice(("disk", "memory")))
            else:
                continue
            refused = None
        except (upwell.Dropped, upwell.InvalidArgument, upwell.OutOfRange, upwell.AlreadyExists, upwell.LimitExceeded) as error:
            refused = f"{type(error).__name__}: {error}"
            if k in ("delete", "rename", "replace"):
                raise
        log.append(f"{n} {k} {note} {writes[:3] or ''} {refused or ''}")
        count[k + (" refused" if refused else "")] += 1
        now = view(arrays, r)
        if "plant" in sys.argv and n == 20:
            now[names[0]]["cells"][-1, 0, 0] = 77
        if k == "revert_one" and not refused:  # The group's window may apply to it again.
            for v in names:
                gone_now = sorted(now[v]["dropped"] - target[v]["dropped"])
                target[v] = {**target[v], "dropped": target[v]["dropped"] | set(gone_now), "cells": target[v]["cells"].copy()}
                target[v]["cells"][[t for t in gone_now if t < len(target[v]["cells"])]] = -9
        if refused or target or k in ("purge", "history", "snap", "unsnap", "layout", "flush"):
            assert not (why := differs(now, state if refused or not target else target)), f"{'REFUSED BUT CHANGED' if refused else 'STATE'} {why}"
        else:
            for v in names:
                old, got = state[v]["cells"], now[v]["cells"]
                assert all(np.greater_equal(got.shape, old.shape)), "SHRUNK"
                same, empty, touched = np.full(got.shape, FILL, "i4"), np.full(got.shape, FILL, "i4"), set()
                same[: len(old), :y, :x] = old
                same[sorted(state[v]["dropped"])] = FILL
                for w, key, value in writes:
                    if w == v:
                        same[key] = empty[key] = value
                        touched |= set(range(len(got))[key[0]])
                assert k in ("drop", "retain", "publish", "append", "grow", "unpublish") or now[v]["dropped"] <= state[v]["dropped"], "DROPPED"
                for t in set(range(len(got))) - now[v]["dropped"]:
                    may_empty = unpublished and (t in touched or k in ("append", "grow"))
                    assert (got[t] == same[t]).all() or may_empty and (got[t] == empty[t]).all(), f"CELLS of {v!r} step {t}: {got[t].tolist()[:4]} and not {same[t].tolist()[:4]}"[:600]
        if len(writes) > 1 and k != "append" and "known" not in sys.argv:
            tainted |= {t for _, key, _ in writes for t in range(T)[key[0]] if any((s["cells"][t] <= FILL).all() for s in state.values())}
        times.append((began, state))
        for when, then in times[-1:] + [r.choice(times)] * (r.random() < 0.2):  # What was there at a time that is answered.
            with contextlib.suppress(upwell.NotFound):
                shown = view(handles(c.open(name, at=when)))
                count["times read"] += 1
                for v in shown if kept else ():
                    p, q = then[v]["cells"], shown[v]["cells"]
                    assert all(np.greater_equal(q.shape, p.shape)), "TIME shows a smaller shape"
                    q = q[: len(p), : p.shape[1], : p.shape[2]]
                    wrong = set(np.argwhere((p > FILL) & (p != q) & (q != -9))[:, 0].tolist()) - tainted
                    assert not wrong, f"TIME {began - when:.1f} s ago shows other cells of {v!r} in steps {wrong}"
                    assert then[v]["attr"] == shown[v]["attr"], "TIME shows other attributes"
        listed = [m for m in c.history(name) if m.version not in gone]
        moments = {m.version: moments.get(m.version, (m, state)) for m in listed}
        log[-1] += f" -> {now[names[0]]['cells'].shape} dropped {sorted(now[names[0]]['dropped'])} newest moment {max(moments, default=0)}"
        state = now
        if r.random() < 0.3 and moments:
            m, then = r.choice(list(moments.values()))
            assert not (why := differs(view(handles(c.open(name, at=m)), r), then)), f"MOMENT {m} {why}"
            count["moments read"] += 1
        if r.random() < 0.3 and snaps:
            assert not (why := differs(view((one := r.choice(list(snaps.values())))[0], r), one[1])), f"SNAPSHOT {why}"
            count["snapshots read"] += 1
    c.flush(), c.evict("disk")
    for what, hs, then in [("END", arrays, state), *(("SNAPSHOT", *one) for one in snaps.values()), *((f"MOMENT {m}", handles(c.open(name, at=m)), s) for m, s in list(moments.values())[::3])]:
        assert not (why := differs(view(hs, r), then)), f"AT THE END {what} {why}"
    [c.delete_snapshot(one) for one in snaps], c.delete(name), c.purge(name)


gone = set()  # Moments in which the name was away.


def work(first, end):
    import upwell
    c, count = upwell.connect(), Counter()
    for seed in range(first, first + 10**4):
        if lib.now() > end:
            break
        log = []
        try:
            subject(c, seed, count, log, end)
            count["names"] += 1
        except Exception as error:
            count["FAILED"] += 1
            open(f"{os.environ.get('OUT', '/tmp')}/history-{seed}.log", "w").write("\n".join(log) + "\n" + traceback.format_exc())
            print(f"VIOLATION seed {seed}: {type(error).__name__}: {str(error)[:260]} AFTER {log[-1][:160]}", flush=True)
    print(f"{count['names']} names, {sum(count.values())} calls and looks, {count['revert']} reverts, {count['FAILED']} failed", flush=True)
    return int(count["FAILED"] > 0)


def story(local):
    seed, seconds, r, faults = int(sys.argv[1]), float(sys.argv[2]), random.Random(sys.argv[1]), Counter()
    local.up("--nodes=4", "--shards=8", "--checkpoint-interval=2s", "--memory=96MiB")
    end = lib.now() + seconds
    workers = [subprocess.Popen([sys.executable, "-B", __file__, "work", str(seed * 10**5 + i * 10**4), str(end), *sys.argv[3:]]) for i in range(3)]
    while lib.now() < end - 5:
        time.sleep(r.uniform(4, 14))
        node, kind = r.randint(1, 4), r.choice(("kill", "kill", "pause", "stop"))
        local.signal(node, {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}[kind]), time.sleep(r.uniform(0.3, 2.5))
        local.signal(node, signal.SIGCONT) if kind == "pause" else lib.until(lambda: not local.pid(node))
        local.up()
        faults[kind] += 1
    lib.say(dict(faults))
    return any([w.wait() for w in workers])


if sys.argv[1] == "work":
    from concurrent.futures import ThreadPoolExecutor
    sys.exit(max(ThreadPoolExecutor(4).map(lambda i: work(int(sys.argv[2]) + 1000 * i, float(sys.argv[3])), range(4))))
lib.apart(story, limit=int(sys.argv[2]) + 120)

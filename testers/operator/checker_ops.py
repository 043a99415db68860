"""Two clusters get the same random calls. One also gets operators' actions. SEED SECONDS [op,op] [plant]"""
from lib import *
import checker_runs as runs, random, collections, re, numpy as np, upwell, xarray as xr
from concurrent.futures import ThreadPoolExecutor
seed, secs = int(sys.argv[1]), int(sys.argv[2]); N = 30; M = 1 if 'attached' in sys.argv else 4
OPS = sys.argv[3].split(",") if len(sys.argv) > 3 else ["recover", "from", "repair", "repair"]
def pages(shard):
    by = collections.defaultdict(list)
    for p in shard.glob("0*"):
        if re.fullmatch(r"[0-9a-f]+-[0-9a-f]{16}", p.name):
            d = p.read_bytes()
            if bytes.fromhex(p.name[-16:])[::-1] not in d[-96:]: yield p
def story(B):
    A = Site(B.top / "A"); src = B.top / "src"; src.mkdir(); R = random.Random(seed)
    fl = ["--shards=2", f"--sources={src}"]
    a, b = A.up(*fl), B.up(*fl); pool = ThreadPoolExecutor(4)
    logs, bad, dead, cnt = collections.defaultdict(list), [], set(), collections.Counter()
    ids = range(seed * 100, seed * 100 + N)
    for i in ids:
        if i % M: continue
        r = random.Random(i); v = np.arange(16, dtype="i4").reshape(4, 4) + 1
        ds = xr.Dataset({k: (("time", "x"), v) for k in "uv"}, {"time": ("time", np.arange(4) * 6, {"units": "hours since 2027-01-06"})})
        ch = r.choice([(1, 4), (1, 2), (3, 2)])
        ds.to_netcdf(src / f"{i}.nc", unlimited_dims=["time"], encoding={k: {"chunksizes": ch, "_FillValue": -1} for k in "uv"})
        for c in (a, b): upwell.attach_files(str(src / f"{i}.nc"), c, f"r{i}")
        logs[i].append(f"attached {ch}")
    def prep(i):
        if i % M == 0: return
        for c in (a, b):
            runs.make(c, f"r{i}", random.Random(i))
            for t in range(3): c[f"r{i}"].append({k: 6 * t if k == "time" else t if k == "s" else [t] * 4 for k in c[f"r{i}"]})
        logs[i].append(f"{sorted(a[f'r{i}'])} {a[f'r{i}/u'].chunks}")
    list(pool.map(prep, ids)); marks = collections.defaultdict(list)
    def fail(i, kind, d):
        dead.add(i); bad.append(kind); say(i, kind, "; ".join(logs[i]), "\n      ", str(d)[:700])
    def cmp(i, kind):
        if i in dead: return
        d = runs.differences(runs.dump(a, f"r{i}"), runs.dump(b, f"r{i}")); cnt["dumps"] += 1
        d = [x for x in d if "upwell" not in x.split(":")[0] and " attrs:" not in x or "attrs" in sys.argv]
        if d: fail(i, kind, d)
    def play(i, turn):
        r, n = random.Random(f"{i}/{turn}"), f"r{i}"
        for j in range(r.randint(2, 7)):
            if i in dead: return
            p = r.random()
            if p < .06: t = f"C.purge('{n}')"; marks[i].clear()
            elif p < .12:
                k = f"junk{turn}x{j}"; marks[i].append(k); t = f"(g.create_array('{k}', 1, 'i4', dims='j'), g.delete('{k}'))"
            elif p < .2 and marks[i]:
                k = r.choice(marks[i]); t = f"(C.revert('{n}', at=[m for m in C.history('{n}') if '{k}' in str(m.what) and 'delet' in str(m.what)][-1]), g.delete('{k}'))"
            else:
                t = runs.call(r, a[n])
                if r.random() < .2: t = re.sub(r", \d{3}\)", ", -1)", t)
            def out(c):
                try: eval(t, {"g": c[n], "C": c})
                except (upwell.Error, ValueError, IndexError, TypeError, KeyError) as e: return type(e).__name__ + ": " + str(e)[:200]
                return "done"
            x, y = out(a), out(b); cnt["calls"] += 1
            if x == "done" or x != y or t[0] == "[": logs[i].append(runs.short(t)[:60])
            if x[:12] != y[:12]: return fail(i, "OUTCOME", (x, y))
        cmp(i, "AFTER CALLS")
    def past(i):
        out = {}
        for m in b.history(f"r{i}")[:3]:
            try: out[str(m.time)] = runs.plain(b, b.open(f"r{i}", at=m))
            except upwell.Error as e: out[str(m.time)] = repr(e)
        return out
    turn = 0; era = 0
    while time.monotonic() - T0 < secs:
        turn += 1; list(pool.map(lambda i: play(i, turn), ids)); op = R.choice(OPS)
        before = list(pool.map(past, ids)); B.run("flush"); arch = B.home / "archive"
        if "plant" in sys.argv: b[f"r{ids[1]}/u"][0, 0] = 5
        if op == "from": shutil.rmtree(B.top / "bk", ignore_errors=True); B.run("backup", B.top / "bk")
        if op == "restore":
            shutil.rmtree(B.top / "bk2", ignore_errors=True); B.run("backup", B.top / "bk2")
            def one(i):
                if i in dead or "o" in b[f"r{i}"]: return
                d = B.run("restore", B.top / "bk2", f"r{i}", "--as", f"x{i}", check=False); cnt["restores"] += 1
                if d.returncode: return fail(i, "RESTORE FAILS", d.text)
                d = [x for x in runs.differences(runs.dump(b, f"r{i}"), runs.dump(b, f"x{i}")) if " attrs:" not in x and "upwell" not in x]
                b.delete(f"x{i}")
                if d: fail(i, "RESTORED", d)
            list(pool.map(one, ids))
        elif op != "flush":
            time.sleep(1.5); B.command("down", "--dir", B.home)
            if op == "from": shutil.rmtree(arch); arch.mkdir(mode=0o700)
            if op in ("recover", "from"):
                t = B.command("recover", "--dir", B.home, "--discard-etcd", *(["--from", B.top / "bk"] * (op == "from"))).text
                if "Neither" not in t: say(op, "lists", t.count("chunk(s)"), "arrays")
                for d in B.home.glob("discarded-etcd-*"): shutil.rmtree(d)
                for d in B.home.glob("node-*/aside-*"): d.unlink()
            if op == "repair":
                for s in arch.glob("shards/*"):
                    for p in list(pages(s)): p.unlink(); cnt["pages"] += 1
            B.command("up", "--dir", B.home)
            if op == "from": b = B.connect()
            if op == "repair":
                d = B.run("repair", check=False)
                if d.returncode: say("repair:", d.text[:900])
            B.run("evict", "--tier=disk", check=False)
        cnt[op] += 1
        for i in ids: logs[i].append(op.upper())
        list(pool.map(lambda i: cmp(i, "AFTER " + op), ids))
        for i, x, y in zip(ids, before, pool.map(past, ids)):
            if x != y and i not in dead: fail(i, "HISTORY " + op, [(k, str(x.get(k))[:200], str(y.get(k))[:300]) for k in x if x.get(k) != y.get(k)])
        say(op, dict(cnt), len(dead))
        if op == "repair" and d.returncode: break
    return bad
main(story, secs + 150)

"""Sums a trial's trace."""
import bisect, collections as C, heapq, json, pickle, sys
from pathlib import Path
d = Path(sys.argv[1]); run = json.loads((d / "run").read_text().splitlines()[-1])
origin, warm, calls = pickle.loads((d / "calls").read_bytes())
end = 3 * warm; T = end - warm; MB = 1.49
head, *jobs = map(json.loads, (d / "w").read_text().splitlines())
side = head["array"]["chunks"][3]; K = (256 // side) ** 2
ops = {j["client"]: iter([o["read"] for o in j["ops"] if "read" in o]) for j in jobs}; true = C.defaultdict(list)
for c, kind, step, b, e, think in sorted(calls, key=lambda c: c[3]):
    if step is not None: continue
    v, t, _, y, x = next(ops[c])
    for i in range(y[0] // side, (y[1] - 1) // side + 1):
        for j in range(x[0] // side, (x[1] - 1) // side + 1): true[t[0], v[0] * 8 + i * 4 + j].append(e)
for v in true.values(): v.sort()
def wanted(k, a, b): i = bisect.bisect(true[k], a); return i < len(true[k]) and true[k][i] < b + 0.6
def cls(s): return "h" if s < 115 else "r" if s < 192 else "n"
n = C.Counter(); per = []; mem = []
def belady(reads, cap):
    nxt, last = [0] * len(reads), {}
    for i in reversed(range(len(reads))): nxt[i] = last.get(reads[i][1], 1e9 + i); last[reads[i][1]] = i
    held, heap, loads = {}, [], 0
    for (t, k), x in zip(reads, nxt):
        loads += k not in held and warm <= t < end and k[0] < 192
        held[k] = x; heapq.heappush(heap, (-x, k))
        while len(held) > cap:
            y, v = heapq.heappop(heap)
            if held.get(v) == -y: del held[v]
    return loads
out = C.Counter(); st = C.defaultdict(list)
for f in sorted(d.glob("[0-9]*")):
    ev = [(w[0], float(w[1]) - origin, (int(w[2]), int(w[3])), *map(int, w[4:])) for w in map(str.split, f.read_text().splitlines()) if len(w) == 8]
    R = C.defaultdict(list); gone = {}; born = {}; staged = set(); loads = 0; ms = []; seen = set()
    for w, t, k, a, b, c, e in ev:
        if w == "R": R[k].append(t)
    for w, t, k, a, b, c, e in ev:
        if w[0] in "DA": a *= K
        on = warm <= t < end
        if w == "E":
            gone[k] = t
            if k in born and born[k][1] and not wanted(k, born[k][0], t): n[("guessed_" if a else "unused_") + cls(k[0])] += MB
        if w == "S":
            staged.add(k); n["spec" if a else "staged"] += on * MB
        if w == "A":
            n["A_" + cls(k[0])] += on * a / 1e6; n["A_again"] += on * (k in seen) * a / 1e6; seen.add(k)
        if w == "L": born[k] = t, on and a > 0
        if not on: continue
        if w == "M": ms.append((a, b, c, e))
        if w[0] == "D": n[w] += a / 1e6
        if w == "Dget": st["busy"].append(b); st["lead"].append(c); st["pays"].append(100 * e)
        if w == "C": n["copied"] += MB
        if w == "R":
            n["R"] += 1; n["Rdetour"] += not b; n["Rmiss_" + cls(k[0])] += not c
        if w == "L" and a > 0:
            loads += 1; n[f"L{'?da'[a]}_{cls(k[0])}"] += MB
            n["Lpre"] += MB * (b == 5); n["Lnonowner"] += MB * (not c); n["Lexcerpt"] += MB * e
            if k in staged and a == 1: n["Lstaged"] += MB; staged.discard(k)
            if k in gone:
                for s in (0.3, 1.5, 5): n[f"re<{s}"] += MB * (t - gone[k] < s)
    if not ms: continue
    cap = sum(m[3] for m in ms) / len(ms)
    n["belady"] += MB * belady([(t, k) for w, t, k, a, b, *_ in ev if w == "R" and b], round(cap))
    per.append(f"{loads * MB / T:.0f}/{cap:.0f}/{min(m[3] for m in ms)}")
    mem.append([sum(m[i] for m in ms) / len(ms) / 1e6 for i in range(3)])
s = run["store_timed"]
print("stall", run["stall_share"], list(run["stall_share_from"].values()), "step", run["step_ms"]["p50"], "cores", run["busy_cores"], "len", run["length_s"], "wrong", run["wrong_reads"], run["failed_ops"])
print("GB", {k: round(K * s.get(k + "_bytes", 0) / 1e9, 2) for k in ("device", "loaded", "archive_read", "journal_written", "disk_read", "disk_cache_written")}, "helped", s["helped_reads"])
print(" ".join(f"{k}={v / T:.0f}" for k, v in sorted(n.items())))
print("node", *per, "img/limit/used", *(round(sum(x)) for x in zip(*mem)), *(f"{k}={sum(v) / len(v):.0f}" for k, v in st.items()))
W = C.Counter(); nth = C.Counter(); total = 0; period = warm / 3
for c, kind, step, b, e, think in sorted(calls, key=lambda c: c[3]):
    if step is not None: continue
    nth[c] += 1
    if b < warm: continue
    total += e - b + think
    W[kind[0] + ("1" if nth[c] == 1 else "2-4" if nth[c] < 5 else "5+") + ("S" if b % period < period / 5 else "")] += e - b
print("wait%", " ".join(f"{k}={100 * v / total:.2f}" for k, v in sorted(W.items())), "ms", run["wait_ms"])

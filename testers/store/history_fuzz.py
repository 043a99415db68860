"""Random commits of several parts, against a table: moments' cells and reverts. Arguments: seconds, seed, [upgrade]."""
from lib import *
import upwell, numpy as np, random, threading
secs, seed = int(sys.argv[1]), int(sys.argv[2])
def one(c, n, pause):
    r = random.Random(n); T, Y, X = r.choice([(4, 16, 16), (6, 70, 3), (2, 130, 2), (20, 8, 10)]); name = f"a{n}"
    grouped = r.random() < .4
    path = name + "/v" if grouped else name
    a = c.create_array(path, (T, Y, X), "i4", chunks=(r.choice([1, 2]), 32, 8), dims=("t", "y", "x"), fill_value=0)
    m = np.zeros((T, Y, X), "i4"); log = []; known = {}; k = 0
    def span(n):
        p = r.random()
        if p < .3: return slice(0, n)
        i = r.randrange(n)
        return slice(i, i + 1) if p < .75 else slice(i, r.randint(i + 1, n))
    for _ in range(r.randint(3, 14)):
        before = m.copy(); p = r.random(); over = False
        if p < .72:
            boxes = [(span(T), span(Y), span(X)) for _ in range(r.choice([1, 1, 1, 2, 3, 5]))]
            with c.transaction() as t:
                for b in boxes:
                    k += 1; t.write(a, b, k); m[b] = k; over |= bool(before[b].any())
            log.append(boxes)
        elif p < .78: a.attrs["k"] = k = k + 1; log.append("attr")
        elif p < .82 and not grouped:
            T += 1; a.resize((T, Y, X)); m = np.concatenate([m, np.zeros((1, Y, X), "i4")]); log.append("grow")
        elif known:
            v = r.choice(list(known)); h = [x for x in c.history(name) if x.version == v]
            if not h: continue
            log.append(("revert", v)); c.revert(name, at=h[0]); m = known[v].copy(); T = len(m)
        h = c.history(name); new = [x for x in h if x.version not in known]
        for x in new: known[x.version] = before; log.append(("moment", x.version))
        if over and not h: return "no moment", (T, Y, X), log
        if not np.array_equal(a[...], m): return "cells", (T, Y, X), log
        pause()
    for x in c.history(name):
        if not np.array_equal(c.open(path, at=x)[...], known[x.version]): return "moment", x.version, log
    if h := c.history(name):
        x = r.choice(h); c.revert(name, at=x)
        if not np.array_equal(a[...], known[x.version]): return "last revert", x.version, (T, Y, X), log
def story(site):
    up = "upgrade" in sys.argv
    if up: site.binary = old()
    site.found(3, checkpoint_interval="2s"); c = site.connect(); bad = []; count = [0]; end = time.monotonic() + secs
    def work(w):
        n = seed * 10**6 + w * 10**4
        while time.monotonic() < end:
            n += 1
            try: got = one(c, n, lambda: time.sleep(.3 if up and w % 2 else .01))
            except Exception as e: got = traceback.format_exc()[-400:]
            count[0] += 1
            if got: bad.append(got); say(n, "BAD", site.levels(), str(got)[:90 if up else 1500])
    ts = [threading.Thread(target=work, args=[w], daemon=True) for w in range(8)]; [t.start() for t in ts]
    if up:
        site.binary = NEW
        for m in site.machines: time.sleep(secs / 6); site.restart("node", m); say("upgraded", m, site.levels())
    [t.join() for t in ts]; say(count, "stories", len(bad), "bad", site.levels(), site.status()["summary"])
    return bad
main(story)

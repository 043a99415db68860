"""One bad object in a backup at a time, under further backups. Every moment must stay readable. SEED SECONDS"""
from lib import *
import random, re, collections, numpy as np, upwell
seed, secs = int(sys.argv[1]), int(sys.argv[2])
def story(site):
    R, G = random.Random(seed), np.random.default_rng(seed); c = site.up("--shards=1"); cnt = collections.Counter(); bad = []
    now = G.integers(1, 2**31, (16, 40000), "int32"); a = c.create_array("a", now.shape, "int32", chunks=(1, 40000)); a.keep_history(None); a[:] = now
    bk = site.top / "bk"; moments = []; KEEP = 4; turn = 0; hurt = None
    while time.monotonic() - T0 < secs:
        turn += 1
        with c.transaction() as t:
            for i in R.sample(range(16), R.choice([2, 4, 8, 12])):
                now[i] = G.integers(1, 2**31, 40000, "int32"); t.write(a, i, now[i])
        quick = R.random() < .3
        d = site.run("backup", bk, f"--keep={KEEP}", *["--quick"] * quick, check=False); cnt["backups"] += 1
        if d.returncode: say("BACKUP FAILS", hurt, d.text); bad.append(1)
        else: moments = [*moments, (int(re.search(r"version (\d+)", d.text)[1]), now.copy())][-KEEP:]
        for v, want in moments:
            try: ok = np.array_equal(upwell.open_archive(bk, at=v, timeout=5)["a"][:], want)
            except upwell.Error as e: ok = repr(e)
            cnt["reads"] += 1
            if ok is not True: say(turn, "quick" * quick, "moment", v, "of", [m[0] for m in moments], hurt, ok); bad.append(1)
        if turn % 5 == 4:
            if turn > 5: 
                shutil.rmtree(site.top / "x", ignore_errors=True)
            p = R.choice(sorted(bk.glob("shards/*/0*"))); how = R.choice(["gone", "flip", "cut"]); data = bytearray(p.read_bytes()); hurt = turn, how, p.name[:70], len(data)
            if how == "gone": p.unlink()
            elif how == "cut": p.write_bytes(data[: len(data) // 2])
            else: data[len(data) // 2] ^= 255; p.write_bytes(data)
            cnt[how] += 1; pend = 0
        if turn % 10 == 8: shutil.rmtree(bk); moments = []; hurt = None; turn = 0
    say(dict(cnt)); return bad
main(story, secs + 100)

"""probe: KIND HOW"""
import s3lib as lib, sys, os, signal, time, numpy as np, upwell
from s3lib import say, command
KIND, HOW = sys.argv[1:3]
def story(s):
    c = s.up("--shards=1", "--checkpoint-interval=1h", timeout=5); G = np.random.default_rng(0)
    v = G.integers(1, 2**31, (8, 2**15), "i4"); a = c.create_array("a", v.shape, "i4", chunks=(1, 2**15)); a[:] = v; c.flush()
    old = set(s.s3.names("archive/a/")); s.s3.refuse = lambda m, k, b: m == "PUT" and "/recovery/" in k and lib.refusal(503, "SlowDown")
    a[2:6] = G.integers(1, 2**31, (4, 2**15), "i4"); s.run("flush", "--timeout=3s", check=False, timeout=6)
    for pid in s.nodes().values(): os.kill(pid, signal.SIGKILL)
    command("down", "--dir", s.dir); s.s3.refuse = lambda *a: None
    packs = s.s3.packs(); plain = s.s3.names("archive/a/shards/", r"-[0-9a-f]{16}$")
    bad = {"later": [k for k in packs if k not in old], "pack": [k for k in packs if k in old], "page": [k for k in plain if k in old and k not in packs],
           "point": s.s3.names("archive/a/recovery/"), "pulse": s.s3.names("archive/a/cluster/")[::-1]}[KIND][0]
    s.s3.sick = lambda k: k == bad and HOW
    say(KIND, HOW, "recover", (r := command("recover", "--dir", s.dir, "--discard-etcd", check=False, timeout=150))[0], r[1][-300:])
    say("up", command("up", "--dir", s.dir, check=False)[0])
    say("read", np.array_equal(lib.read(upwell.connect(s.address)["a"]), v))
    for f in ([], ["--allow-missing"]): say("backup", f, (r := s.run("backup", s.top / "bk", *f, check=False))[0], r[1][-200:])
lib.main(story, 330)

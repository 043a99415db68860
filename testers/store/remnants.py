"""Remnants whose base only the log holds, amid many kinds of edits. Argument: none, recover, restart, backup."""
import time, sys
import s3lib as lib
import numpy as np, upwell
from s3lib import *
mode = (sys.argv[1:] or [""])[0]
def story(s):
    c = s.up("--shards=2", "--checkpoint-interval=1s", timeout=15)
    kinds = "plain snap_over snap_del del_revert over_revert rename twice snap_twice drop_revert del_purge".split()
    rng = np.random.default_rng(0); A = {}; W = {}
    for k in kinds:
        A[k] = c.create_array(k, (2, 2**14), "int32", chunks=(1, 2**14), dims=("t", "x")); A[k][:] = W[k] = rng.integers(1, 2**31, (2, 2**14), "int32")
        c.flush()
    c.evict("disk"); packs = s.s3.packs(); par = s.s3.names("archive/a/shards/", "parity"); say(len(par), "parity", s.s3.names("archive/a/shards/")[-3:])
    s.s3.refuse = lambda m, key, b: m == "GET" and key in packs + par and refusal(500, "InternalError")
    for k in kinds: A[k][:, 0] = W[k][:, 0] = 7
    s.run("flush", "--timeout=120s"); say("remnants", s.s3.names("archive/", "/hold-"))
    for k in kinds: c.purge(k)
    c.flush()
    R = {k: (lambda k=k: c[k][...]) for k in kinds}
    snaps = {}
    for k in "snap_over", "snap_del", "snap_twice":
        c.snapshot(k, keep="s_" + k) if False else None
        snaps[k] = A[k].snapshot(); R[k] = lambda k=k: snaps[k][...]
    A["snap_over"][:] = 5; c.purge("snap_over"); c.delete("snap_del"); c.purge("snap_del")
    A["snap_twice"][:, 1] = 9; c.purge("snap_twice")
    c.delete("del_revert"); A["over_revert"][:] = 5; c.rename("rename", "rename2"); R["rename"] = lambda: c["rename2"][...]
    A["twice"][:, 1] = W["twice"][:, 1] = 9; c.purge("twice"); A["drop_revert"].drop(t=slice(0, 1))
    c.delete("del_purge"); c.purge("del_purge"); del R["del_purge"]
    for k in "del_revert", "over_revert", "drop_revert": R[k] = lambda k=k: c.open(k, at=c.history(k)[0])[...]
    s.run("flush", "--timeout=120s")
    if mode in ("recover", "restart"):
        for k in snaps: del R[k]
        command("down", "--dir", s.dir)
        if mode == "recover": say(command("recover", "--dir", s.dir, "--discard-etcd", check=False))
        c = s.up("--shards=2", "--checkpoint-interval=1s", timeout=15)
    x = c.create_array("x", 4, "i4")
    for i in range(12): x[:] = i; c.purge("x"); s.run("flush", "--timeout=60s"); time.sleep(1.5)
    say(len(set(packs) - set(s.s3.packs())), "of", len(packs), "packs deleted")
    s.s3.refuse = lambda *_: None
    say("healthy", within(45, lambda: s.status()["healthy"]), s.summary()[:300])
    bad = False
    for k in R:
        try: got = R[k](); ok = np.array_equal(got, W[k])
        except upwell.Error as e: got, ok = e, False
        say(k, ok or repr(got)[:200]); bad |= not ok
    return bad
lib.main(story)

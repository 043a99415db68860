"""One pack of writes that a recovery undoes gives 500. `recover` gives no report, and every later backup fails.

Nothing needs the pack, and its set has parity. `recover --dir` recovers, then exits with 1 and lists no lost region, though
the nodes' disks show them too. From then on `upwell backup` fails, also with `--allow-missing`. Its error does not say
that the object is only held, or that `shards/*/hold-*` may be deleted.

It breaks P1 (any one object may be missing or damaged), V16 (it lists the regions) and V3.
Cause: `AddArchivedLater` in src/recovery/recovery_losses.cpp fails with `ListPacks`. `ShardCopier::ReadOriginal` in
src/recovery/shard_copier.cpp returns the error of a held object, which has no `blocks`, and tries no parity.
With `control`, the pack is missing instead.
"""
import os, signal, numpy as np, s3lib as lib
from s3lib import command, say


def story(s):
    cluster, random = s.up("--shards=1", "--checkpoint-interval=1h"), np.random.default_rng(0)
    array = cluster.create_array("a", (8, 2**15), "i4", chunks=(1, 2**15))
    array[:] = random.integers(1, 2**31, array.shape, "i4")
    cluster.flush()
    earlier = s.s3.packs()
    # Write-back gets ahead of the recovery point.
    s.s3.refuse = lambda method, key, _: method == "PUT" and "/recovery/" in key and lib.refusal(503, "SlowDown")
    array[2:6] = random.integers(1, 2**31, (4, 2**15), "i4")
    s.run("flush", "--timeout=3s", check=False, timeout=6)
    for pid in s.nodes().values():
        os.kill(pid, signal.SIGKILL)
    command("down", "--dir", s.dir)
    s.s3.refuse = lambda *_: None
    bad = next(key for key in s.s3.packs() if key not in earlier)
    s.s3.sick = lambda key: key == bad and ("away" if lib.CONTROL else "500")
    results = [command("recover", "--dir", s.dir, "--discard-etcd", check=False)]
    command("up", "--dir", s.dir)
    results += [s.run("backup", s.top / "backup", *flags, check=False) for flags in ([], ["--allow-missing"])]
    for code, text in results:
        say(code, text[-250:])
    return any(code for code, _ in results)


lib.main(story)

"""Backups, restores, recoveries and repairs, with the archive and the backups in a faulty S3.

Arguments: SEED SECONDS, and `plant` to spoil the model. Each kept moment is compared with a NumPy
model, while one object of the backup is missing, cut short or damaged."""

import contextlib
import random
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator

import numpy as np
from bucket import Buckets
from lib import BINARY, Site, command, main, say

import upwell

SEED, SECONDS = map(int, sys.argv[1:3])
BACKUP = "s3://backups/b"
FLAGS = "--archive=s3://archive/a", "--checkpoint-interval=1s", "--scrub-period=10s"


@contextlib.contextmanager
def one_bad_object(s3: Buckets, prefix: str, rng: random.Random) -> Iterator[str]:
    with s3.lock:
        key = rng.choice([key for key in s3.names(prefix) if s3.objects[key]])
        sound = s3.objects.pop(key)
        at = rng.randrange(len(sound))
        bad = rng.choice([None, sound[:at], sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1 :]])
        if bad is not None:
            s3.objects[key] = bad
    try:
        yield key
    except Exception:
        say("the bad object:", key, len(sound), bad and len(bad))
        raise
    with s3.lock:
        if s3.objects.get(key) == bad:
            s3.objects[key] = sound


def story(site: Site) -> bool:
    s3, rng, counts, moments = Buckets(), random.Random(SEED), Counter(), {}
    noise = np.random.default_rng(SEED)
    cluster = site.up(*FLAGS)
    model = noise.integers(1, 2**31, (32, 32768), "int32")
    cluster.create_array("a", model.shape, "int32", chunks=(1, 16384))[:] = model
    s3.fault_rate = 0.01

    def back_up(kill: bool) -> None:
        words = [BINARY, "backup", BACKUP, "--keep=3", "--cluster", site.address]
        words += ["--quick"] * (rng.random() < 0.3)
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
            if kill:
                time.sleep(rng.uniform(0, 3))
                process.kill()
            text = process.communicate()[0].decode()
        if process.returncode == 0:
            moments[int(re.search(r"version (\d+)", text)[1])] = model.copy()
        elif process.returncode > 0:
            say("backup failed:", text.strip()[:200])

    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        for _ in range(rng.randrange(1, 4)):
            box = np.s_[(t := rng.randrange(32)) : t + rng.randrange(1, 14), rng.randrange(30000) :]
            model[box] = noise.integers(1, 2**31, model[box].shape, "int32")
            cluster["a"][box] = model[box]
        model[0, 0] += "plant" in sys.argv
        if rng.random() < 0.7:
            cluster.purge("a")
        deeds = {"backup": 8, "quota": 2, "killed": 0.5, "damage": 3, "recover": 1, "from": 0.7}
        (deed,) = rng.choices(list(deeds), list(deeds.values())) if moments else ["backup"]
        counts[deed] += 1
        seen = []
        if deed == "damage":
            site.run("flush", "--timeout=60s")
            with one_bad_object(s3, "archive/", rng):
                site.run("evict", "--tier=disk", check=False)
                if rng.random() < 0.5:
                    back_up(False)
                site.run(rng.choice(["repair", "lost"]), "--timeout=60s")
                seen.append((cluster["a"][:], model))
        elif deed in ("recover", "from"):
            site.run("flush", "--timeout=60s")
            site.down()
            time.sleep(8)  # For the requests that land late.
            source = []
            if deed == "from":
                version = max(moments)
                model, source = moments[version], ["--from", BACKUP, "--at", version]
                for key in s3.names("archive/"):
                    del s3.objects[key]
            command("recover", "--dir", site.dir, "--discard-etcd", *source)
            cluster, moments = site.up(*FLAGS), {}
            for key in s3.names("backups/"):
                del s3.objects[key]
            seen.append((cluster["a"][:], model))
        else:
            if deed == "quota":
                s3.quotas["backups"] = s3.size("backups") + rng.randrange(3_000_000)
            back_up(deed == "killed")
            s3.quotas.clear()
            listed = command("backup", BACKUP, "--list")[1]
            moments = {v: cells for v, cells in moments.items() if re.search(rf"\b{v}[ ,]", listed)}
            for version, cells in moments.items():
                with one_bad_object(s3, "backups/", rng):
                    if rng.random() < 0.6:
                        seen.append((upwell.open_archive(BACKUP, at=version)["a"][:], cells))
                        continue
                    site.run("restore", BACKUP, "a", "--as=copy", "--at", version)
                    seen.append((cluster["copy"][:], cells))
                    cluster.delete("copy")
                    cluster.purge("copy")
        counts["comparisons"] += len(seen)
        if not all(np.array_equal(*pair) for pair in seen):
            say("wrong cells after", deed)
            return True
    say(dict(counts), dict(s3.faults))
    return False


main(story, SECONDS + 170)

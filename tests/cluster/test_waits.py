"""An operator learns why a job was slow, after it has ended."""

import json
import os
import subprocess
import sys

import numpy as np
from harness import upwell

JOB = """
import os, sys, upwell
array = upwell.connect(sys.argv[1], read_ahead=0)[sys.argv[2]]
array[3]
print(array.stats().waited_s["archive"], flush=True)
array[3]  # The report has left by the time that this is answered.
os._exit(0)
"""


def test_an_ended_job_is_listed_with_its_array_and_tier(make_cluster):
    cluster = make_cluster(archive_latency="100ms", prefetch="off")
    store = cluster.connect()
    for name in ("sst", "ice"):
        store.create_array(name, (8, 64), "f4", chunks=(1, 64))[:] = np.arange(64)
    store.flush()
    store.evict("disk")
    waited = {}
    for job, name in [("41", "sst"), ("42", "ice")]:
        words = [sys.executable, "-c", JOB, cluster.address, name]
        waited[job] = float(subprocess.check_output(words, env=os.environ | {"SLURM_JOB_ID": job}))

    def waits(*words):
        return json.loads(upwell("waits", "--cluster", cluster.address, "--json", *words).stdout)

    (row,) = waits("--job=42")
    assert (row["array"], row["archive"]["reads"]) == ("ice", 1)
    assert abs(row["archive"]["waited_s"] - waited["42"]) < 1e-5 < 0.1 < waited["42"]
    assert {row["job"] for row in waits(f"--user={row['user']}")} == {"41", "42"}
    assert waits("--user=nobody") == []
    assert " s in 1 reads" in upwell("waits", "--cluster", cluster.address, "--job=41").stdout

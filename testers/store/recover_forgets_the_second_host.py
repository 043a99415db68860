"""Containers on two hosts. After `recover`, writes are acknowledged on one host while the other is still down.

It breaks B11 (two machines wherever the cluster has two). Before the recovery, or with `machine` set, they are refused.
Cause: `BeginEra` clears each node's `member`, and `SpansKernels` in src/log/state/node_units.cpp skips such nodes, so
kernels stop counting, and each container is a machine.
With `control`, the containers name their hosts in `machine`. With `old`, the release is 0.7.0.
"""
import time, sys, os
import nslib as lib
from nslib import say
def story(s):
    import upwell
    if "old" in sys.argv: lib.BINARY = os.environ["UPWELL_LAST_RELEASE"] + "/build/upwell"
    s.kernels = {4: "A", 5: "A", 6: "B", 7: "B"}
    if lib.CONTROL:
        for m, host in s.kernels.items(): s.flags["node", m] = [f"--machine={host}"]
    s.found(members=3, nodes=range(4, 8), init=["--founders", 2 if lib.CONTROL else 4])
    sea = s.connect(timeout=12).create_array("sea", (2, 64), "int64", chunks=(1, 1), fill_value=0)
    sea[0] = 1; s.run("flush", check=True); s.kill(*s.running)
    for m in 1, 2, 3: s.wipe("etcd", m); lib.sh(*s.words("etcd", m), "--found"); s.start("etcd", m)
    s.run("recover", "--config", s.config, check=True)
    for m in 4, 5: s.start("node", m)
    time.sleep(6)
    try: sea[1] = 2
    except (upwell.Unavailable, upwell.OutcomeUnknown) as error:
        say("with B down, the write is not acknowledged:", error); return False
    status = s.status(); say("with B down, the write is acknowledged;", {k: status[k] for k in ("safe", "spare_failures")}, status["summary"])
    return True
lib.main(story)

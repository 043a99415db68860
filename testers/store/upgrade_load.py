"""A rolling upgrade under the record's load, with kills, pauses and jumps of the wall clock in the mixed state."""
import time, sys, os, random, signal
import nslib as lib
from nslib import say
def story(s):
    new = lib.BINARY; lib.BINARY = os.environ["UPWELL_LAST_RELEASE"] + "/build/upwell"; r = random.Random(sys.argv[1])
    if int(sys.argv[1]) % 2: s.kernels = {1: "A", 2: "B", 3: "C", 4: "A"}
    s.found(founders=4, members=3); load = lib.Load(s); errors = []
    for m in r.sample(range(1, 5), 4):
        s.stop(("node", m)); s.binaries[m] = new; s.start("node", m); s.run("status", "--wait=40s"); errors += load.report(f"upgraded {m}")
        v = r.choice([s.committer(), m]); how = r.choice(["kill", "pause", "unplug"])
        if how == "kill": s.kill(("node", v)); time.sleep(4); s.start("node", v)
        elif how == "pause": s.signal(s.of(v), signal.SIGSTOP); s.unplug(v); time.sleep(7); s.plug(v); s.signal(s.of(v), signal.SIGCONT)
        else: s.unplug(v); time.sleep(7); s.plug(v)
        time.sleep(2); s.run("status", "--wait=40s"); errors += load.report(f"{how} {v}")
    errors += load.end(); say(s.summary(), {n.get("level_now") for n in s.status()["nodes"]}); return errors or load.wrong
lib.main(story)

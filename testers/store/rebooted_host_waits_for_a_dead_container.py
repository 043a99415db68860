"""Containers on one host. It reboots, and a new container takes the place of one that stays down. All writes then wait.

Nodes 4, 5 and 6 are containers of one host. After a reboot, 6 stays down, and new containers start beside 4 and 5. If a
new one registers first, the old boot id passes for a second host for good, and no write is taken until 6 is drained.
Cause: `NoteReboot` in src/log/state/node_units.cpp ends a kernel only if the new boot id is unknown. A new node makes it
known and has no former id, so nodes 4 and 5 no longer end theirs.
With `control`, 4 and 5 start first. With `old`, the release is 0.7.0. It exits with 2 if the wrong node won the race.
"""
import time, sys, os
import nslib as lib
from nslib import say
def story(s):
    import upwell
    if "old" in sys.argv: lib.BINARY = os.environ["UPWELL_LAST_RELEASE"] + "/build/upwell"
    s.troubled = True
    s.kernels = dict.fromkeys(range(1, 10), "A")
    s.found(founders=3, members=3, machines=9, nodes=range(4, 7))
    sea = s.connect(timeout=15).create_array("sea", (2, 64), "int64", chunks=(1, 1), fill_value=0)
    sea[0] = 1
    s.power_off(1, 2, 3, 4, 5, 6); s.plug(*s.machines)
    for m in 1, 2, 3: s.start("etcd", m)
    s.delay("sync", 0.3, 4, 5); s.delay("archive", 0.1, 4, 5)  # So that the new ones win the race.
    for machines in ((4, 5), (7, 8, 9)) if lib.CONTROL else ((7, 8, 9), (4, 5)):
        for m in machines: s.start("node", m)
        time.sleep(3)
    time.sleep(2); s.delay("sync", 0, 4, 5); s.delay("archive", 0, 4, 5)
    time.sleep(8); say("registered:", {m: s.log("node", m).rpartition("registered as")[2].split("\n")[0] for m in (4, 5, 7, 8, 9)})
    first = min((4, 5, 7, 8, 9), key=lambda m: int(s.log("node", m).rpartition(", member ")[2].split()[0]))
    assert lib.CONTROL or first > 6, "an old node won the race; run it again"
    say(s.summary()); s.tail("node", 7, 4)
    try: sea[1] = 2
    except (upwell.Unavailable, upwell.OutcomeUnknown) as error:
        say("the write fails:", error); say(s.summary()); return True
    say("the write is acknowledged")
lib.main(story)

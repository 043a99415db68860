"""Three machines of 0.7.0 lose power, and two come back with the new release. Overwrites then wait for the third.

It breaks O8 (it serves once all machines but one are back).
Cause: `Notary::Open` in src/node/replica/notary.cpp now puts `HardwareId()` into `home_`, so no seat that 0.7.0 took is
recognised, and "half have the same address and the original files" never holds. It needs a host whose id is not empty.
With `control`, the new release runs throughout. With `old`, 0.7.0 does.
"""
import time, sys, os
import nslib as lib
from nslib import say
def story(s):
    import upwell
    new, old = lib.BINARY, os.environ["UPWELL_LAST_RELEASE"] + "/build/upwell"
    lib.BINARY = new if lib.CONTROL else old
    s.found(founders=3, members=3)
    sea = s.connect(timeout=30).create_array("sea", (2, 64), "int64", chunks=(1, 1), fill_value=0)
    sea[0] = 1; lib.until(lambda: len(s.notaries()) == 3); time.sleep(3)
    s.power_off(1, 2, 3)
    for m in 1, 2: s.binaries[m] = old if "old" in sys.argv else new
    s.power_on(1, 2); began = lib.now()
    lib.until(lambda: sum(n["state"] == "up" for n in s.status()["nodes"]) == 2); say("two nodes are up")
    try: sea[0] = 2
    except (upwell.Unavailable, upwell.OutcomeUnknown) as error:
        say("the overwrite fails:", error); say(s.summary()); return True
    say(f"the overwrite is acknowledged after {lib.now() - began:.0f} s")
lib.main(story)

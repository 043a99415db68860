"""After one rack has been off for a minute and is back, the loss of another rack stops the cluster, while `status --check` was content.

Six machines in three racks, with one member of etcd in each, set up as docs/operations.md says. Rack a is off for 60 s, so its member's
place goes to rack b or c. Rack a returns, `status` says healthy, and the member stays where it is. When the rack with two members then
fails, reads and writes fail. If the first outage lasts only 5 s (`control`), no call fails.

Promise: K1 (no call fails when one of three or more racks fails).
Cause: src/etcd/succession.cpp. A place goes to a rack that has a member if no other machine stands by, and only dead members are
ever replaced. Margin::AdviceOnRacks (src/client/catalog/margin.cpp) gives only advice, which `healthy` and `--check` overlook."""
import re, subprocess, time
import lib


def story(site):
    site.found(machines=6, members=3, racks="abcabc")
    field = site.connect().create_array("field", (64, 64), "int64", chunks=(1, 64), partition=("dim_0",))
    field[:] = 1
    site.power_off(1, 4), time.sleep(5 if lib.CONTROL else 60)
    field[:] = 2
    site.power_on(1, 4), site.settle(), time.sleep(40)
    status = site.settle()
    lib.say("`status --check` exits with", subprocess.run([lib.NEW, "status", "--check"], capture_output=True).returncode, status["summary"])
    lib.say(*[line for line in lib.sh(lib.NEW, "status").splitlines() if "rack" in line])
    named = re.search(r'in the rack \\?"(\w)', str(status))
    rack = named[1] if named else "b"
    site.power_off(*[m for m in site.machines if site.racks[m] == rack]), lib.say("rack", rack, "is off")
    try:
        field[:] = 3
        assert (field[:] == 3).all()
    except Exception as error:
        lib.say(f"{type(error).__name__}: {error}")
        return True


lib.main(story)

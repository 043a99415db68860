"""A machine that dies in quarantine keeps its place there, so the next one that clients cannot reach fails all writes.

Six machines. Clients cannot reach one, so it is put in quarantine, and is then switched off. The others stand in, and `status` says
safe, with one failure to spare. Half a minute later clients cannot reach another machine. It is never taken out, and writes fail
after 30 s. If the first was switched off without having been in quarantine (`control`), no write fails.

Promises: K8 (as many machines as `spare_failures` says may fail, with no call failed), O5.
Cause: Quarantine::Review (src/placement/quarantine.cpp) counts SILENT and CRASHED as still sick, so a dead node is never released.
CanBeSpared counts it against the limit of nodes / 8 + 1."""
import threading, time
import lib


def story(site):
    site.found(machines=6, members=3, standby=False)
    site.connect().create_array("field", (256, 1024), "int64", chunks=(4, 1024), partition=("dim_0",))[:] = 0
    first, second = [m for m in (4, 5, 6) if m not in site.where("committer")][:2]
    ends, failures, waits = threading.Event(), [], [0]
    def job(number):
        own = site.connect(timeout=30 + number / 1000)["field"]
        while not ends.wait(1):
            began = lib.now()
            try:
                own[:] = number
                waits.append(lib.now() - began)
            except Exception as error:
                failures.append(f"{type(error).__name__}: {error}"), ends.set()
    [threading.Thread(target=job, args=[number], daemon=True).start() for number in range(1, 9)], time.sleep(3)
    no_clients = lambda m: site.filtered({m: [f"ip saddr {lib.ip(254)} drop"]})
    if not lib.CONTROL:
        with no_clients(first):
            lib.until(lambda: any("in quarantine: clients" in site.log("node", m) for m in site.machines), 25)
            time.sleep(1), site.power_off(first)
    else:
        site.power_off(first)
    time.sleep(30)
    status = site.status()
    lib.say(f"n{first} is off.", *status["summary"])
    assert status["safe"] and status["spare_failures"] == 1 and not failures, failures
    waits[:] = [0]
    with no_clients(second):
        lib.say(f"no client reaches n{second}"), ends.wait(45)
        lib.say(f"{len(failures)} writes failed, and the longest other took {max(waits):.1f} s.", *failures[:1])
    return bool(failures)


lib.main(story)

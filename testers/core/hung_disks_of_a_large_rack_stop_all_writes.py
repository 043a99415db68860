"""If the disks of a rack that has most of the machines hang, no node is taken out, and all writes fail.

Five machines in three racks, three of them in rack a, with one member of etcd in each rack. Rack a's disks hang, as when its storage
array stops. Writes fail after 30 s, for as long as that lasts. If rack a loses its power instead (`control`), they go on after 6 to 9 s.

Promises: K1 (no call fails when one of three or more racks fails), O37.
Cause: FailureDetector::DiskIsBad (src/placement/failure_detector.cpp). If `most_lag`, a lag is put down to load however long it is,
also if the disks do no work, and all lie in one rack."""
import time
import lib


def story(site):
    site.found(machines=5, members=3, racks="abcaa", standby=False)
    field = site.connect().create_array("field", (64, 64), "int64", chunks=(1, 64), partition=("dim_0",))
    field[:] = 1
    site.settle()
    rack = (1, 4, 5)
    freeze = lambda flag: [lib.sh("fsfreeze", flag, site.top / f"disk-{m}") for m in rack if not lib.CONTROL]
    site.power_off(*rack) if lib.CONTROL else freeze("-f")
    began = lib.now()
    try:
        field[:] = 2
        lib.say(f"the write took {lib.now() - began:.1f} s")
    except Exception as error:
        lib.say(f"{type(error).__name__}: {error}", site.status()["summary"])
        return True
    finally:
        freeze("-u")


lib.main(story)

"""A `restore` or an `import` that outlasts a plain `recover` succeeds, and its copy has fill in place of 40% of its steps.

The job has copied some steps by the recovery point, and more after it. It is suspended (or has a long timeout) while etcd
is lost and the operator recovers by the manual. It then goes on from where it was, gives the copy its name, and exits
with 0. Nothing marks the steps that the recovery undid. With `import --replace`, this would take a sound dataset's place.
The argument `import` runs an import in place of the restore.

It breaks V5 (a restore "appears only when whole"), F2 (so does an import) and R4 (never fill for lost cells).
Cause: clients outlast a recovery, and the last commit of `Restore` in src/recovery/restore.cpp, like the import's, only
checks that the staged arrays exist. It should also expect the era, or the `restarts` that `RestartAllArrays` raises.
The control flushes just before etcd is lost, so the recovery undoes nothing.
"""
from lib import *
import numpy as np, upwell, xarray as xr
def story(site):
    site.found(3, checkpoint_interval="1h"); cluster = site.connect()
    cells = np.arange(1, 401, dtype="i4")[:, None] + np.zeros((400, 2**16), "i4")
    if "import" in sys.argv:
        xr.Dataset({"u": (("time", "x"), cells)}).to_netcdf(site.top / "a.nc", encoding={"u": {"zlib": True, "chunksizes": (1, 2**16)}})
        words = [Path(sys.executable).with_name("upwell"), "import", site.top / "a.nc", "--name", "copy"]
    else:
        cluster.create_array("run/u", cells.shape, "i4", chunks=(1, 2**16))[:] = cells
        site.run("backup", site.top / "backup")
        words = [NEW, "restore", site.top / "backup", "run", "--as", "copy", "--timeout=120s"]
    job = site.spawn("job", [*words, *site.target()])

    def written():
        for name in cluster.list(hidden=True):
            if name.startswith(".staging") and name.endswith("/u"):
                return int((cluster[name][:, 0] > 0).sum())
        return 0

    def creep_until(count):  # Stands for a copy that takes hours.
        while True:
            os.killpg(job.pid, signal.SIGSTOP)
            assert job.poll() is None, site.log("job")
            if (now := written()) >= count:
                return now
            os.killpg(job.pid, signal.SIGCONT)
            time.sleep(0.01)

    count = creep_until(1)
    cluster.flush()
    later = creep_until(count + 150)
    say(count, "steps were copied by the recovery point, and", later, "by now")
    if CONTROL:
        cluster.flush()
    time.sleep(1)
    site.kill()
    for m in site.members:
        shutil.rmtree(site.dir("etcd", m))
    site.found_etcd()
    site.command("recover", "--config", site.config)
    for m in site.machines:
        site.start("node", m)
    site.run("status", "--wait=60s")
    os.killpg(job.pid, signal.SIGCONT)
    code = job.wait(150)
    say(code, site.log("job").splitlines()[-2:])
    if code:
        return False
    wrong = (site.connect()["copy/u"][:] != cells).any(axis=1).sum()
    say(wrong, "of 400 steps of the copy hold other cells")
    return wrong > 0
main(story)

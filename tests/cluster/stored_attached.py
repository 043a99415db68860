"""Makes tests/stored/VERSION-attached.tar.xz: the backup of a cluster, and the files that it has
attached. Run it with that release's Python, and with its command in UPWELL_BINARY.

    python tests/cluster/stored_attached.py tests/stored/VERSION-attached.tar.xz
"""

import contextlib
import fcntl
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import xarray as xr
from harness import LocalCluster

import upwell

SOURCES = Path("/tmp/upwell-stored-sources")  # A manifest holds absolute paths.
SETTINGS = {"nodes": 3, "shards": 6, "memory": "32MiB", "disk": "32MiB"}
STORED_STEPS, WRITTEN = 7, (1, 2, 3)
# Unpacking gives every file a new change time. 0.2.0 accepts that for a Zarr store only if it has
# been refreshed since, so these were refreshed by nodes that saw their sources in the year 2200.
REFRESHED = ["zarr2", "zarr3", "sharded"]
_CLOCK_AHEAD = """
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  int failed = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME && !strcmp(thread, "upwell-source")) now->tv_sec = 7258118400;
  return failed;
}"""


@contextlib.contextmanager
def sources_in(folder):
    """Makes `SOURCES` a link to it, once no other test needs that."""
    with open(f"{SOURCES}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        SOURCES.unlink(missing_ok=True)
        SOURCES.symlink_to(folder)
        try:
            yield folder
        finally:
            SOURCES.unlink()


def dataset():
    """A Zarr store leaves out the chunks that are NaN here."""
    cells = np.arange(12 * 6 * 8, dtype="f4").reshape(12, 6, 8)
    cells[:4, :3] = np.nan
    return xr.Dataset({"v": (("time", "y", "x"), cells)}, {"time": np.arange(12)})


def save_sources(folder):
    stored, chunks = dataset().isel(time=slice(STORED_STEPS)), {"chunks": (2, 3, 4)}
    stored.to_netcdf(folder / "netcdf3", format="NETCDF3_64BIT", unlimited_dims="time")
    stored.to_netcdf(folder / "netcdf4", encoding={"v": {"zlib": True, "chunksizes": (2, 3, 4)}})
    stored.to_zarr(folder / "zarr2", zarr_format=2, encoding={"v": chunks})
    stored.to_zarr(folder / "zarr3", encoding={"v": chunks})
    stored.to_zarr(folder / "sharded", encoding={"v": chunks | {"shards": (4, 3, 8)}})
    stored.to_zarr(folder / "copied", encoding={"v": chunks})


def make(path):
    with tempfile.TemporaryDirectory(dir="/tmp") as directory, sources_in(f"{directory}/sources"):
        os.chdir(directory)
        (sources := Path("sources").absolute()).mkdir()
        save_sources(sources)
        cluster = LocalCluster(Path("cluster").absolute())
        try:
            cluster.up(**SETTINGS, sources=sources)
            for name in sorted(os.listdir(sources)):
                upwell.attach_files(f"{SOURCES}/{name}", cluster.connect(), name)["v"][WRITTEN] = -1
            cluster.down()
            compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "ahead.so"]
            subprocess.run(compiler, input=_CLOCK_AHEAD, text=True, check=True)
            os.environ["LD_PRELOAD"] = os.path.abspath("ahead.so")
            cluster.up()
            for name in REFRESHED:
                upwell.refresh_files(cluster.connect()[name])
            cluster.run("backup", "archive")
        finally:
            cluster.down()
        with tarfile.open(path, "w:xz") as bundle:
            for name in ("archive", "sources"):
                bundle.add(name, filter=_anonymous)


def _anonymous(entry):
    """It keeps whole seconds, as plain tar does."""
    return entry.replace(uid=0, gid=0, uname="", gname="", mtime=int(entry.mtime), deep=False)


if __name__ == "__main__":
    make(Path(sys.argv[1]).absolute())

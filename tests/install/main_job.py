"""What a new user does with an installed Upwell. It gives up root first, if it has it."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

NOBODY = 65534

if os.geteuid() == 0 and "STAY_ROOT" not in os.environ:
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(NOBODY)

with tempfile.TemporaryDirectory() as home:
    os.chdir(home)
    os.environ["HOME"] = home
    import xarray

    import upwell

    assert Path(upwell.__file__).is_relative_to(sys.prefix)
    with upwell.local_cluster(nodes=2) as cluster:
        array = cluster.create_array("a", 3, "int8")
        array[1] = 7
        assert array[:].tolist() == [0, 7, 0]
    assert "upwell" in xarray.backends.list_engines()
    for workload in sys.argv[1:]:
        subprocess.run([Path(sys.prefix, "bin/upwell"), "bench", workload], check=True)
    print(os.confstr("CS_GNU_LIBC_VERSION"))

"""A user who may read only `public` learns names, lengths and source paths of arrays that it may
not list.

Three ways: `upwell status` quotes a failed read of a private attached array, with its file's
path; a refusal on an open handle gives the private name that the array was renamed to; and the
refusal of a dimension's length names a private sibling and its length. `status` hides such
names in sweeps and advice. docs/security.md, "Users": --read lets a user list only that group.
The control leaves out the three events.
"""

import contextlib
import os
import tempfile
import time

import lib
import numpy as np
import xarray as xr

import upwell


def check():
    with tempfile.TemporaryDirectory() as files, lib.site(sources=files) as site:
        admin = site.connect()
        credentials = site.add_user("guest", "--read", "public", "--write", "shared/mine")
        guest, seen = site.connect(credentials=credentials), []
        xr.Dataset({"v": ("x", np.arange(1000.0))}).to_netcdf(f"{files}/SECRET-file.nc")
        assert site.run("attach", f"{files}/SECRET-file.nc", "--name", "SECRET-set").returncode == 0
        admin.create_array("shared/SECRET-sibling", 77, "u1", dims="x")
        admin.create_array("public/draft", 4, "u1")
        handle = guest["public/draft"]
        if not lib.CONTROL:
            os.remove(f"{files}/SECRET-file.nc")
            admin.evict("disk")
            admin.rename("public/draft", "SECRET-new-name")
        with contextlib.suppress(upwell.DataLoss):
            admin["SECRET-set/v"][:]
        length = 77 if lib.CONTROL else 3
        for call in (
            lambda: handle[:],
            lambda: guest.create_array("shared/mine", length, "u1", dims="x"),
        ):
            try:
                call()
            except upwell.Error as error:
                seen.append(str(error))
        time.sleep(1)
        seen += site.run("status", "--credentials", credentials).stdout.splitlines()
        assert not any("SECRET" in name for name in guest.list())
        return "\n".join(line for line in seen if "SECRET" in line)


lib.main(check)

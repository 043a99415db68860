"""One user's layout of a large, empty array stops every other layout of the cluster from being
built.

A node builds one claim at a time, to its end, and walks every slab of it even where nothing was
ever written. So `add_layout` of a tiny array never returns, and `status` says that all is well.
docs/series.md: add_layout returns when the layout is built, and the nodes keep layouts up. The
control leaves out the large array's layout.
"""

import time

import lib


def check():
    with lib.site() as site:
        ana = site.connect(credentials=site.add_user("ana", "--write", "scratch/ana"))
        dims = ("time", "y", "x")
        large = ana.create_array(
            "scratch/ana/mosaic", (4096, 2**20, 2**20), "uint8", dims=dims, chunks=(1, 1024, 1024)
        )
        if not lib.CONTROL:
            large.add_layout(chunks={"time": 64, "y": 64, "x": 64}, wait=False)
        time.sleep(2)
        small = site.connect().create_array("sst", (16, 8, 8), "f4", dims=dims, chunks=(1, 8, 8))
        small[:] = 1
        small.add_layout(chunks={"time": 16, "y": 2, "x": 2}, wait=False)
        began = time.monotonic()
        while not small.layouts[0].built:
            if time.monotonic() > began + 40:
                said = site.run("status").stdout.splitlines()[0]
                return f"a layout of 4 KiB is not built after 40 s: {small.layouts}; status: {said}"
            time.sleep(0.2)
        print(f"built in {time.monotonic() - began:.1f} s")
    return None


lib.main(check)

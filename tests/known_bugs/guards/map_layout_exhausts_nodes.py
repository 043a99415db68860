"""One `add_layout` makes nodes take many times their `memory`, again after every restart.

An array is chunked for series, (1024, 1, 1), on a grid of 3000 x 3000. A user who may write
only there adds a layout of whole maps, of 8.6 MiB each. The builder's slab is never smaller
than one step of a target chunk, so it reads 9 million source chunks at once, in the node's own
process. The layout is in the log, so the nodes do the same when they start again.
docs/limits.md: a node stays within `memory` plus 64 MiB, and docs/series.md: building takes at
most a sixteenth of it. The control's array has chunks of (4, 500, 500).
"""

import time

import lib

import upwell

BOUND_MIB = 128 + 64


def watch(site):
    site.peak = dict.fromkeys(site.names, 0)
    end, waits, failures = time.monotonic() + 15, [], 0
    while (began := time.monotonic()) < end and max(site.peak.values()) < 1500:
        try:
            site.connect()["forecast"][:] = 1
        except upwell.Error:
            failures += 1
        waits.append(time.monotonic() - began)
        time.sleep(0.1)
    print(f"another user's writes: {len(waits)}, failed {failures}, slowest {max(waits):.1f} s")
    print("peaks in MiB:", site.peak, "ended:", site.dead(), flush=True)
    return max(site.peak.values())


def check():
    with lib.site(memory="128MiB") as site:
        ana = site.connect(credentials=site.add_user("ana", "--write", "scratch/ana"))
        dims = ("time", "lat", "lon")
        chunks = (4, 500, 500) if lib.CONTROL else (1024, 1, 1)
        array = ana.create_array(
            "scratch/ana/ice", (1024, 3000, 3000), "u1", dims=dims, chunks=chunks
        )
        site.connect().create_array("forecast", (8, 8), "u1", chunks=(1, 8))
        try:
            array.add_layout(chunks={"time": 1, "lat": 3000, "lon": 3000}, wait=False)
        except upwell.LimitExceeded:
            return None
        first = watch(site)
        site.down()
        if first <= 2 * BOUND_MIB:
            return None
        site.up()
        again = watch(site)
        return f"a node took {first} MiB, and {again} after a restart; its bound is {BOUND_MIB}"


lib.main(check)

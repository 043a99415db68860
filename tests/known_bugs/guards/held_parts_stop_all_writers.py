"""One idle client with `hold_parts` stops every other user's writes, for up to six hours.

A user who may write only in `scratch/ana` prepares parts under a hold until the nodes refuse
more, and then does nothing. Its parts may take all the room for unarchived writes, and never
expire. The model's writes fail for as long as it lives, here five times `write_window`, and
`status` names no user. docs/wire.md, "Limits", and docs/security.md: a stuck or greedy
connection cannot exhaust a node. The control prepares the same parts with no hold.
"""

import contextlib
import time

import lib
import numpy as np

import upwell


def check():
    with lib.site(disk="64MiB", write_window="4s") as site:
        ana = site.connect(credentials=site.add_user("ana", "--write", "scratch/ana"), timeout=2)
        form = {
            "shape": (1000, 1024, 1024),
            "dtype": "u1",
            "chunks": (1, 128, 1024),
            "codec": "none",
        }
        model = site.connect(timeout=3).create_array("forecast", **form)
        own = ana.create_array("scratch/ana/a", **form)
        cells = np.random.default_rng(0).integers(0, 255, (1024, 1024), "u1")
        with contextlib.nullcontext() if lib.CONTROL else ana.hold_parts():
            with contextlib.suppress(upwell.Error):
                for step in range(100):
                    with ana.prepare() as part:
                        part.write(own, step, cells)
            end = time.monotonic() + 20
            while time.monotonic() < end:
                try:
                    model[:4] = cells
                    return None
                except upwell.Error as error:
                    last = error
            return f"no write of the model worked in 20 s: {last}"


lib.main(check)

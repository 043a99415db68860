"""An overwrite of a restored array gets no moment, so the old cells cannot be put back.

The array was written whole, in one call, and has land: some chunks are all NaN. It is backed up and
restored. In the copy, an overwrite leaves no line in `history`, `open(at=)` shows the new cells,
and `revert --at` exits with 0 and says that nothing was overwritten.

Promises: U1, U4 and U6. The admitted exception is a step that the user is still writing in over 32
pieces. Here the user wrote one piece, and the restore had ended.
Cause: `Restorer::CopyShard` in src/recovery/restore.cpp writes chunk by chunk and skips those of
fill, and nothing ends the fillings that this leaves (src/log/written_regions.cpp), since
`StepStatesOf` publishes and unpublishes the steps in one commit.

With `control`, the original is overwritten instead."""

import time
from datetime import UTC, datetime

import numpy as np
from lib import CONTROL, Site, main, say


def story(site: Site) -> bool:
    cluster = site.up()
    cells = np.ones((2, 160, 160), "float32")
    cells[:, :16, :16] = np.nan
    shape = {"dims": ("time", "y", "x"), "chunks": (1, 16, 16)}
    cluster.create_array("sst", cells.shape, "float32", **shape)[:] = cells
    site.run("backup", site.top / "backup")
    for x in range(96, 160, 16):  # The cluster does notice the 32 chunks that were restored first.
        site.run("restore", site.top / "backup", "sst", f"--as=copy{x}")
        name = "sst" if CONTROL else f"copy{x}"
        time.sleep(1)
        then = datetime.now(UTC)
        time.sleep(1)
        cluster[name][1, 150:, x] = 0
        say("moments:", len(cluster.history(name)))
        say("revert:", site.run("revert", name, "--at", then.isoformat(), check=False))
        say("the overwritten cell was 1, and is", cell := cluster[name][1, -1, x])
        if cell != 1:
            return True
    return False


main(story)

"""A user whose `--attach` place lies in a folder of its own replaces the place by a link, and so
attaches and reads files that it has no right to. The place was a plain folder when the right
was given. The nodes read with their own permissions, so the files may have mode 0600. Exits 1
if the user gets the other folder's cells. With `control` the link lies inside the place.
"""

import numpy as np
import xarray as xr
from lib import CONTROL, Local, attempt, main

import upwell


def story(folder):
    place, private = folder / "data/home/ana/results", folder / "data/private"
    place.mkdir(parents=True), private.mkdir(mode=0o700)
    xr.Dataset({"v": (("time", "x"), np.full((2, 4), 42.0))}).to_netcdf(private / "a.nc")
    cluster = Local(folder).up("--sources", folder / "data")
    print(
        cluster.do(
            "user",
            "add",
            "ana",
            "--out",
            folder / "ana",
            "--read",
            "ana",
            "--write",
            "ana",
            "--attach",
            place,
        ).stderr
    )
    if CONTROL:
        link = place / "link"
    else:
        place.rmdir()
        link = place
    link.symlink_to(private)
    ana = cluster.connect(credentials=str(folder / "ana"))
    print(repr(attempt(lambda: upwell.attach_files(str(link / "a.nc"), ana, "ana/got", workers=1))))
    got = attempt(lambda: ana["ana/got/v"][:])
    print(repr(got))
    return not isinstance(got, Exception)


if __name__ == "__main__":
    main(story)

"""After a recovery, `at=` answers for a time whose changes were lost, with older cells.

A cell is 1, is flushed, and is then overwritten with 2 and with 3. etcd is lost, and the cluster is
recovered. A user asks for a time at which the cell was 2. `open(at=)` gives 1, and `revert --at`
exits with 0 and says that nothing has been overwritten since. `recover --from` does the same, for
all times since the backup.

Promise: U6 (a time that history no longer reaches raises `NotFound`).
Cause: `BeginEra` in src/recovery/recovery.cpp notes no gap in history, so `FirstMomentSince` in
src/node/operator/history_service.cpp takes the lost span for one without changes.

With `control`, etcd is not lost."""

import shutil
import time
from datetime import UTC, datetime

from lib import CONTROL, Site, command, main, say

import upwell


def story(site: Site) -> bool:
    array = site.up().create_array("sea", (4,), "int32")
    array[:] = 1
    site.run("flush")
    array[:] = 2
    time.sleep(1)
    then = datetime.now(UTC)
    time.sleep(1)
    array[:] = 3
    site.down()
    if not CONTROL:
        for folder in site.dir.glob("etcd-?"):
            shutil.rmtree(folder)
        command("recover", "--dir", site.dir)
    try:
        cell = site.up().open("sea", at=then)[0]
    except upwell.NotFound:
        return False
    say("the cell was 2 then, and reads as", cell)
    say(site.run("revert", "sea", "--at", then.isoformat(), check=False))
    return cell != 2


main(story)

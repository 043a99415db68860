"""`upwell keep-history sea 1M`, meant as a month, erases all history older than one minute.

It prints nothing and exits with 0. NumPy, ISO 8601 and systemd all write months so. A rate such as
`10Gb/s` is refused for being as ambiguous, though it destroys nothing.

Promise: B15 (after an operator's slip, the store destroys no data by itself).
Cause: `ParseDuration` ignores the unit's case. `KeepHistoryOf` in src/cli/history_commands.cpp says
neither what it understood nor what that frees, as the other commands that free data do.

With `control`, the time is `30d`."""

import time

from lib import CONTROL, Site, main, say


def story(site: Site) -> bool:
    cluster = site.up()
    cluster.create_array("sea", (4,), "int32")[:] = 1
    cluster["sea"][:] = 2
    say(site.run("keep-history", "sea", "30d" if CONTROL else "1M", check=False))
    time.sleep(65)
    say("moments after 65 s:", len(cluster.history("sea")))
    return not cluster.history("sea")


main(story)

"""A `flush` that is waiting when etcd is lost returns success after `recover`, although its writes are gone.

The archive is away, so the flush of an acknowledged write waits. etcd is lost, and the operator recovers by the manual
within the client's timeout. The same call then returns with no error, and the array has its older cells. A job that
takes the flush as its proof, and deletes its input, has lost the data.

It breaks O15: "`flush` returns only when every acknowledged write is in the archive".
Cause: `Administer` in src/client/catalog/admin.cpp sends the old life's ticket again. `AdminService::Admin` in
src/node/committer/admin_service.cpp refuses only a ticket above the log's version, and `BeginEra` sets `recoverable` above
every old one. A ticket within `found.undone()` should fail.
The control starts etcd again with its data.
"""
from lib import *
import upwell
from concurrent.futures import ThreadPoolExecutor
def story(site):
    site.found(3, checkpoint_interval="1h"); c = site.connect(timeout=60); a = c.create_array("a", 4, "i4"); a[:] = 1; c.flush()
    a[:] = 2
    away = site.archive.with_name("away"); site.archive.rename(away); time.sleep(1)
    flush = ThreadPoolExecutor(1).submit(c.flush); time.sleep(3); assert not flush.done(), flush.exception()
    site.kill(); away.rename(site.archive)
    if CONTROL:
        for m in site.members: site.start("etcd", m)
    else:
        for m in site.members: shutil.rmtree(site.dir("etcd", m))
        site.found_etcd(); say(site.command("recover", "--config", site.config).text)
    for m in site.machines: site.start("node", m)
    error = flush.exception(100); got = site.connect()["a"][0]
    say("the flush gave", repr(error) if error else "success", "and the array holds", got)
    return error is None and got != 2
main(story)

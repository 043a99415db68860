"""One user's snapshots make every named snapshot of the cluster unreadable and unreleasable, for
good.

A user who may write only in `scratch/ana` takes 25,000 named snapshots of its own array, with
names of 1,022 bytes. That is 6% of the catalog's limit. To open or release a snapshot by name,
a client lists all of them in one message, which now passes 24 MiB. So nobody can open the
forecast's snapshot, and neither the user nor the admin can release any, even after the user is
revoked and the cluster restarted. docs/limits.md: the catalog holds 512 MiB, named snapshots
included, and any such name is safe; docs/security.md: the admin's token can release any
snapshot. The control takes 2,000.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import lib

import upwell


def name_of(number):
    return f"scratch/ana/{number:010}" + "x" * 1000


def check():
    with lib.site(memory="256MiB") as site:
        sst = site.connect().create_array("forecast/sst", 4, "u1")
        sst[:] = 1
        sst.snapshot("issued")
        sst[:] = 2
        credentials = site.add_user("ana", "--write", "scratch/ana")
        clients = [site.connect(credentials=credentials, timeout=60) for _ in range(8)]
        own = [ana.create_array(f"scratch/ana/a{n}", 1, "u1") for n, ana in enumerate(clients)]

        def take(number):
            with contextlib.suppress(upwell.LimitExceeded):
                own[number % 8].snapshot(name_of(number))

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(take, range(2_000 if lib.CONTROL else 25_000)))
        assert site.run("user", "revoke", "ana").returncode == 0
        site.down()
        site.up()
        admin, failures = site.connect(timeout=30), []
        admin.delete("scratch/ana")
        calls = {
            "open": lambda: admin.open("forecast/sst", snapshot="issued")[:],
            "snapshots": admin.snapshots,
            "delete_snapshot": lambda: admin.delete_snapshot(name_of(0)),
        }
        for what, call in calls.items():
            try:
                call()
            except upwell.LimitExceeded as error:
                failures.append(f"{what}: {error}")
        if (done := site.run("snapshots", "--release", name_of(1))).returncode != 0:
            failures.append(done.stderr.strip())
        print("status --check gives", site.run("status", "--check").returncode)
        return "\n".join(failures)


lib.main(check)

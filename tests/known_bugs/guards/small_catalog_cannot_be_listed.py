"""With 5% of the catalog's limit in use, nobody can list the cluster, and the group cannot be
deleted.

A user who may write only in `scratch/ana` makes 72 arrays with 500 kB of attributes each,
within all limits. A listing is one message of at most 24 MiB, so the admin's `cluster.list()`,
`upwell ls` and even `upwell delete scratch/ana --recursive` fail with "an answer ... is too
large; ask for less". `status` gives no warning. docs/limits.md: the catalog holds 512 MiB. The
control makes 8 arrays.
"""

import base64
import os

import lib

import upwell


def check():
    with lib.site(memory="256MiB") as site:
        ana = site.connect(credentials=site.add_user("ana", "--write", "scratch/ana"), timeout=60)
        for number in range(8 if lib.CONTROL else 72):
            history = base64.b64encode(os.urandom(375_000)).decode()
            ana.create_array(f"scratch/ana/a{number}", 1, "u1", attrs={"history": history})
        failures = []
        try:
            site.connect().list()
        except upwell.LimitExceeded as error:
            failures.append(f"list(): {error}")
        for words in (["ls"], ["delete", "scratch/ana", "--recursive"]):
            if (done := site.run(*words)).returncode != 0:
                failures.append(done.stderr.strip())
        return "\n".join(failures)


lib.main(check)

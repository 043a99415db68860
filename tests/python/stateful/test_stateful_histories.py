"""A quick, seeded share of the stories in `stateful.histories`."""

from collections import Counter

import upwell
from commands import command
from stateful.histories import OWN, Story


def test_times_purges_and_reverts_keep_their_promises_across_rights(tmp_path):
    with upwell.local_cluster(nodes=2, shards=4) as admin:
        rights = f"--write={OWN}", "--read=prod"
        command(admin, "user", "add", "ana", "--out", tmp_path / "ana", *rights)
        user = upwell.connect(admin.address, credentials=tmp_path / "ana")
        counts = sum((Story(admin, user, seed).play() for seed in range(6)), Counter())
    assert counts["a revert reaches outside"] and counts["purge"] and counts["a time is answered"]

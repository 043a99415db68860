"""Opens the declared datasets and the history that 0.5.0 stored. See stored_declared.py."""

import json
import subprocess

from harness import ROOT
from stored_cluster import SETTINGS, unpack
from stored_datasets import look
from stored_declared import names, shown

BUNDLE = ROOT / "tests/stored/0.5.0-declared.tar.xz"
SEEN = json.loads(subprocess.check_output(["tar", "-xOf", BUNDLE, "seen.json"]))


def test_the_log_replays_to_the_same_state_and_history(make_cluster):
    unpack(BUNDLE, cluster := make_cluster(**SETTINGS))
    for _ in range(2):
        cluster.up()
        db = cluster.connect()
        for name, then in SEEN.items():
            now = shown(db, name)
            assert now["now"] == then["now"], name
            assert now["moments"] == then["moments"], name
        cluster.run("flush")
        cluster.down()


def test_its_backup_is_restored_whole(cluster, tmp_path):
    subprocess.run(["tar", "-xf", BUNDLE, "--no-same-owner", "-C", tmp_path, "backup"], check=True)
    for name in names("archived"):
        cluster.run("restore", tmp_path / "backup", name)
        assert look(cluster.connect(), name) == SEEN[name]["now"], name

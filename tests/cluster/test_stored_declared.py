"""Opens the declared datasets and the history that releases stored. See stored_declared.py."""

import json
import subprocess

import pytest
from harness import ROOT
from stored_cluster import SETTINGS, unpack
from stored_datasets import look
from stored_declared import published, shown


@pytest.fixture(params=["0.5.0", "0.6.0", "0.7.0"])
def bundle(request):
    return ROOT / f"tests/stored/{request.param}-declared.tar.xz"


@pytest.fixture
def seen(bundle):
    return json.loads(subprocess.check_output(["tar", "-xOf", bundle, "seen.json"]))


def test_the_log_replays_to_the_same_state_and_history(make_cluster, bundle, seen):
    unpack(bundle, cluster := make_cluster(**SETTINGS))
    for _ in range(2):
        cluster.up()
        db = cluster.connect()
        for name, then in seen.items():
            now = shown(db, name)
            assert now["now"] == then["now"], name
            assert now["moments"] == then["moments"], name
            assert now.get("published") == then.get("published"), name
        cluster.run("flush")
        cluster.down()


def test_its_backup_is_restored_whole(cluster, bundle, seen, tmp_path):
    subprocess.run(["tar", "-xf", bundle, "--no-same-owner", "-C", tmp_path, "backup"], check=True)
    for name in (name for name in seen if name.startswith("archived-")):
        cluster.run("restore", tmp_path / "backup", name)
        assert look(cluster.connect(), name) == seen[name]["now"], name
        if "published" in seen[name]:
            assert published(cluster.connect(), name) == seen[name]["published"], name

"""Opens the ensembles, windows and cycles that 0.4.0 stored. See stored_datasets.py."""

import json
import shutil
import subprocess

import pytest
from dataset_stories import DAYS, STORIES, TURNS, Cycles, run
from harness import ROOT, LocalCluster, upwell
from stored_cluster import NODES, SETTINGS, unpack
from stored_datasets import ROOTS, look

import upwell as package

BUNDLE = ROOT / "tests/stored/0.4.0-datasets.tar.xz"
SEEN = json.loads(subprocess.check_output(["tar", "-xOf", BUNDLE, "seen.json"]))
ARCHIVED = ROOTS[0]
# Their windows keep more than they did in 0.4.0, until their members are declared.
KEEP_MORE = {"NewMember", "NewMemberBeforeTheStart", "RenamedMember"}
# In 0.4.0, these windows of so many steps passed over the members that had another window.
WAIT_LONGER = {
    "Window": 3,
    "MembersWithWindows": 3,
    "SlowMemberKeepsAll": 2,
    "ClimatologyBesideMembers": 3,
}


def stored_cluster(directory):
    cluster = LocalCluster(directory)
    try:
        cluster.up(**SETTINGS)
        unpack(BUNDLE, cluster)
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def stored(tmp_path):
    yield from stored_cluster(tmp_path / "stored")


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    """Each story is changed by one test."""
    for cluster in stored_cluster(tmp_path_factory.mktemp("upgraded")):
        cluster.up()
        yield cluster


def assert_is_whole(db, root):
    for name in STORIES:
        path = f"{root}/{name}"
        assert look(db, path) == SEEN["stored"][path], path
        if name not in ("Cycles", "EnsembleAlongStep"):  # There, 0.4.0 gave a climatology's.
            assert db[path].latest() == SEEN["latest"][path], path


def assert_goes_on(db, root, name):
    """It has every step that 0.4.0 had after the same calls, and as a rule no other."""
    story = STORIES[name](db, root)
    for turn, then in zip(TURNS, SEEN["turns"][story.path], strict=True):
        before = look(db, story.path)
        story.go_on(turn)
        now = look(db, story.path)
        for path, array in then.items():
            assert array["cells"].items() <= now[path]["cells"].items(), (turn, path, now[path])
            assert now[path]["latest"] == array["latest"], (turn, path)
            if name in WAIT_LONGER and story.group[path].retained_steps == WAIT_LONGER[name]:
                behind = range(story.group.latest() + 1 - WAIT_LONGER[name])
                assert now[path]["dropped"] == sorted({*before[path]["dropped"], *behind})
            elif name not in KEEP_MORE:
                assert now[path] == array, (turn, path)


def test_the_cluster_opens_whole_and_stays_so_after_a_checkpoint(stored):
    for _ in range(2):
        stored.up()
        db = stored.connect()
        for root in ROOTS:
            assert_is_whole(db, root)
            assert look(db, root, f"{root}/before") == SEEN["snapshots"][root]
        stored.run("flush")
        stored.down()


@pytest.mark.parametrize("name", STORIES)
def test_programs_go_on_and_free_no_step_that_they_kept_before(upgraded, name):
    for root in ROOTS:
        assert_goes_on(upgraded.connect(), root, name)


def test_its_archive_alone_recovers_them(stored):
    for name in [*NODES, "etcd-1", "etcd-2", "etcd-3"]:
        shutil.rmtree(stored.dir / name)
    upwell("recover", "--dir", stored.dir)
    stored.up()
    assert_is_whole(db := stored.connect(), ARCHIVED)
    for name in STORIES:
        assert_goes_on(db, ARCHIVED, name)


@pytest.fixture
def backup(tmp_path):
    subprocess.run(["tar", "-xf", BUNDLE, "--no-same-owner", "-C", tmp_path, "backup"], check=True)
    return tmp_path / "backup"


def test_its_backup_opens_whole(backup):
    assert_is_whole(db := package.open_archive(backup), ARCHIVED)
    assert look(db, ARCHIVED, f"{ARCHIVED}/before") == SEEN["snapshots"][ARCHIVED]


def test_its_backup_is_restored_whole(backup, cluster):
    cluster.run("restore", backup, ARCHIVED)
    assert_is_whole(db := cluster.connect(), ARCHIVED)
    for name in STORIES:
        assert_goes_on(db, ARCHIVED, name)


def test_cycles_pause_until_they_are_declared(stored):
    stored.up()
    db = stored.connect()
    stories = [Cycles(db, root) for root in ROOTS]
    for story in stories:
        assert story.path in stored.run("status").stdout
        story.go_on(0)
        with pytest.raises(package.InvalidArgument, match="set_cycles"):
            story.group.retain_cycles(2)
        assert list(story.group) == [*DAYS[:5], "static"]

        story.group.set_cycles("%Y-%m-%d", steps=2)
        assert story.path not in stored.run("status").stdout
        assert list(story.group) == [DAYS[0], *DAYS[3:5], "static"]  # The first was restored.
        run(story.group, DAYS[5], 2, day=DAYS[5])
        assert list(story.group) == [DAYS[0], *DAYS[4:6], "static"]


def test_a_window_that_waits_for_a_climatology_is_reported(stored):
    stored.up()
    story = STORIES["ClimatologyBesideMembers"](stored.connect(), ARCHIVED)
    for turn in TURNS:
        story.go_on(turn)
    assert f"'{story.path}' waits for all" in stored.run("status", check=False).stdout
    story.group.set_members("m*")
    assert look(story.db, story.path) == SEEN["turns"][story.path][-1]

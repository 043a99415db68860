"""A mirror loses no commit of another writer to a directory, where Icechunk itself can."""

import contextlib
import functools
import itertools
import os
from pathlib import Path

import icechunk
import numpy as np
import pytest
import zarr
from mirrored import Killed, new_run, of_copy, of_source, repository, store_of

import upwell
from upwell._files import placing

on_both_file_systems = pytest.mark.parametrize("can_exchange", [True, False], ids=["local", "nfs"])


@pytest.fixture
def mirror(store, name, tmp_path):
    """Makes the next update, which has work to do. After a recheck it compares the copy."""
    run, hours = new_run(store, name, 0), itertools.count(1)

    def update(**options):
        run.append({"time": next(hours), "sst": np.ones((3, 3))})
        upwell.mirror_files(run, tmp_path, icechunk=True, **options)
        if options:
            np.testing.assert_equal(of_copy(store_of(tmp_path, True)), of_source(run))

    update()
    return update


def tip_of(folder):
    return folder / "repo" if (folder / "repo").exists() else folder / "refs/branch.main/ref.json"


def commit_by_hand(folder, branch="main"):
    session = repository(folder).writable_session(branch)
    zarr.open_group(session.store).attrs["note"] = os.urandom(4).hex()
    return session.commit("by hand")


def held_up_commit(folder):
    """Its id, and the last step that Icechunk takes for it, once it has compared the tip."""
    tip, last = tip_of(folder), folder / "held up"
    before, commit = tip.read_bytes(), commit_by_hand(folder)
    tip.rename(last)
    tip.write_bytes(before)
    return commit, functools.partial(last.replace, tip)


def history(folder, branch="main"):
    return [commit.id for commit in repository(folder).ancestry(branch=branch)]


def at_steps_of_a_swap(patch, can_exchange, deeds):
    """Calls `deeds[n]` just before the nth step that changes the tip's file, or what it was."""
    count = itertools.count()

    def stepwise(real):
        def step(*paths, **options):
            if any(str(path).endswith((".tip", ".spare")) for path in paths):
                deeds.pop(next(count), lambda: None)()
            return real(*paths, **options)

        return step

    patch.setattr(
        placing, "exchange", stepwise(placing.exchange) if can_exchange else lambda *_: False
    )
    for owner, call in ((os, "link"), (Path, "rename"), (Path, "unlink")):
        patch.setattr(owner, call, stepwise(getattr(owner, call)))


def test_a_commit_between_icechunks_comparison_and_its_write_stays(mirror, tmp_path, monkeypatch):
    reset, commits = icechunk.Repository.reset_branch, []

    def in_two_steps(own, branch, tip, from_snapshot_id):
        assert own.lookup_branch(branch) == from_snapshot_id
        commits.append(commit_by_hand(tmp_path))
        reset(own, branch, tip)

    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        patch.setattr(icechunk.Repository, "reset_branch", in_two_steps)
        mirror()
    assert history(tmp_path)[:1] == commits
    with pytest.raises(FileExistsError, match="someone else has changed"):
        mirror()
    mirror(recheck=True)
    assert history(tmp_path)[1:2] == commits


@on_both_file_systems
def test_a_commit_stays_whenever_it_lands_and_the_mirror_is_killed(mirror, tmp_path, can_exchange):
    def kill():
        patch.setattr("upwell._mirror.tip_file.TipFile.settle", lambda _: None)
        raise Killed

    for lands_at in range(4):
        for kill_at in itertools.count(lands_at + 1):
            commit, land = held_up_commit(tmp_path)
            deeds = {lands_at: land, kill_at: kill}
            with pytest.MonkeyPatch.context() as patch, contextlib.suppress(OSError, Killed):
                at_steps_of_a_swap(patch, can_exchange, deeds)
                mirror()
            deeds.pop(lands_at, lambda: None)()
            with pytest.raises(FileExistsError, match="someone else has changed"):
                mirror()
            mirror(recheck=True)
            assert history(tmp_path)[1] == commit, (lands_at, kill_at)
            if deeds:
                break
    assert [path.name for path in (tmp_path / ".upwell-mirror").iterdir()] == ["ledger.json"]


def test_a_commit_to_another_branch_stays_and_stops_no_later_update(mirror, tmp_path, monkeypatch):
    repository(tmp_path).create_branch("own", history(tmp_path)[0])
    commits = []
    with monkeypatch.context() as patch, contextlib.suppress(OSError):
        at_steps_of_a_swap(
            patch, True, {0: lambda: commits.append(commit_by_hand(tmp_path, "own"))}
        )
        mirror()
    mirror()
    assert history(tmp_path, "own")[:1] == commits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")
def test_a_mirrors_commit_outlasts_a_writer_that_has_compared_the_tip(mirror, tmp_path):
    _, land = held_up_commit(tmp_path)
    mirror()
    own = history(tmp_path)[0]
    land()
    assert own in history(tmp_path)

"""A revert or a purge changes only what its caller may write, and a revert can be undone whole."""

import numpy as np
import pytest
from commands import command
from undoing.test_history import append, contents, make_run

import upwell


@pytest.fixture
def outside(store, name):
    """Another top-level name."""
    yield (path := f"{name}-outside")
    if path in store:
        store.delete(path)
    store.purge(path)


@pytest.fixture
def add_user(store, name, tmp_path):
    def add(*rights):
        command(store, "user", "add", name, "--out", tmp_path / "user", *rights)
        return upwell.connect(store.address, credentials=tmp_path / "user")

    yield add
    command(store, "user", "revoke", name)


def test_a_user_does_not_revert_what_was_deleted_in_anothers_group(store, name, outside, add_user):
    user = add_user(f"--write={name}", f"--read={outside}")
    make_run(user, f"{name}/run")
    store.rename(f"{name}/run", f"{outside}/run")
    store.delete(f"{outside}/run")
    with pytest.raises(upwell.PermissionDenied):
        user.revert(name, at=user.history(name)[0])
    store.revert(outside, at=store.history(outside)[0])
    assert len(store[f"{outside}/run/sst"]) == 4


@pytest.mark.parametrize("keeps_none", [False, True])
def test_a_users_purge_spares_former_names_of_others(store, name, outside, add_user, keeps_none):
    user = add_user(f"--write={name}")
    run = make_run(store, f"{outside}/run")
    before = contents(run)
    run["sst"][0] = -1
    store.rename(f"{outside}/run", f"{name}/run")
    user[name].keep_history(None) if keeps_none else user.purge(name)
    assert contents(store.open(f"{outside}/run", at=store.history(outside)[-1])) == before


def test_a_purge_of_a_moved_group_spares_what_had_left_it(store, name, outside):
    for last in ("raw", "keep", "junk"):
        store.create_array(f"{outside}/{last}", 3, "int32")[:] = 7
    store[f"{outside}/keep"][:] = 0
    store.rename(f"{outside}/keep", f"{name}/keep")
    store.delete(f"{outside}/raw")
    store.rename(outside, f"{name}/trash/project")
    store.purge(f"{name}/trash")
    then = store.open(outside, at=store.history(outside)[-1])
    assert {path: then[path][0] for path in then.list()} == {"keep": 7, "raw": 7}


def test_a_revert_gives_no_attributes_to_a_group_above_its_rights(store, name, outside, add_user):
    user = add_user(f"--write={name}/own", f"--read={name}")
    store.create_group(name, attrs={"result": "under embargo"})
    user.create_array(f"{name}/own/x", 3, "int32")[:] = 1
    user.delete(f"{name}/own")
    store.rename(name, outside)
    user.revert(f"{name}/own", at=user.history(f"{name}/own")[-1])
    assert dict(user[name].attrs) == {} and user[f"{name}/own/x"][0] == 1


def take_a_case_back(store, name, outside):
    """Reverts too far. Gives what the two names held before that."""
    make_run(store, f"{name}/old")["sst"].add_layout({"time": 8, "x": 1})
    make_run(store, f"{name}/new")["sst"][0] = -1
    store.rename(f"{name}/old", f"{outside}/storm")
    store[f"{outside}/storm"].attrs["note"] = "for the report"
    store.delete(f"{outside}/storm/ice")
    before = contents(store[name]), contents(store[f"{outside}/storm"])
    store.revert(name, at=store.history(name)[-1])
    assert list(store[name]) == ["new", "old"] and list(store[outside]) == []
    return before


def test_the_undo_of_a_revert_moves_out_again_what_that_took_back(store, name, outside):
    before = take_a_case_back(store, name, outside)
    reverted = contents(store[name])
    for _ in range(2):
        store.revert(name, at=store.history(name)[0])
        assert (contents(store[name]), contents(store[f"{outside}/storm"])) == before
        store.revert(name, at=store.history(name)[0])
        assert contents(store[name]) == reverted and list(store[outside]) == []


@pytest.mark.parametrize("obstacle", ["in use", "has ended", "has changed"])
def test_an_undo_that_cannot_move_it_out_is_refused(store, name, outside, obstacle):
    take_a_case_back(store, name, outside)
    moment = store.history(name)[0]
    if obstacle == "in use":
        store.create_group(f"{outside}/storm")
    elif obstacle == "has ended":
        store.purge(outside)
    else:
        append(store[f"{name}/old"], 4)
    with pytest.raises(upwell.InvalidArgument, match=obstacle):
        store.revert(name, at=moment)
    assert list(store[name]) == ["new", "old"]


def test_a_revert_takes_nothing_from_a_name_without_history(store, name, outside):
    make_run(store, f"{name}/run")
    store.create_group(outside).keep_history(None)
    store.rename(f"{name}/run", f"{outside}/run")
    with pytest.raises(upwell.InvalidArgument, match="could not be undone"):
        store.revert(name, at=store.history(name)[0])


def test_the_times_alone_go_back_after_a_slip_but_not_after_a_restart(store, name):
    run = make_run(store, name)
    run["time"][:] = 0
    run.revert("time", at=run.history()[0])
    np.testing.assert_array_equal(run["time"], [0, 6, 12, 18])
    run.unpublish(2)
    moment = run.history()[0]
    for step in (1.5, 2.5):
        append(run, step)
    with pytest.raises(upwell.InvalidArgument, match=f"other labels.*revert '{name}' as a whole"):
        run.revert("time", at=moment)

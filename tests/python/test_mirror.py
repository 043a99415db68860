"""`upwell mirror` into a directory. test_buckets.py has the same in S3."""

import contextlib
import functools
import http.server
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
import tensorstore
import xarray as xr
import zarr
from harness import wait_until
from mirrored import (
    MISSING,
    check_no_half_step,
    new_run,
    of_copy,
    of_source,
    play,
    repository,
    store_of,
    survives,
    watched,
)

import upwell
from upwell._mirror import mirroring

pytestmark = pytest.mark.filterwarnings("ignore:Object at .upwell-mirror")
both_kinds = pytest.mark.parametrize("icechunk", [False, True], ids=["zarr", "icechunk"])
UPWELL = Path(sys.executable).with_name("upwell")


@pytest.fixture
def target(tmp_path):
    return tmp_path / "copy"


def files(folder):
    found = (path for path in folder.rglob("*") if ".upwell-mirror" not in path.parts)
    return {str(p.relative_to(folder)): hash(p.read_bytes()) for p in found if p.is_file()}


def chunks_sent(group, target, **options):
    with watched() as keys:
        upwell.mirror_files(group, target, **options)
    return sorted(key for key in keys if "/c/" in key)


@pytest.mark.parametrize("seed", range(3))
@both_kinds
def test_the_copy_follows_any_changes_and_kills(store, name, tmp_path, target, seed, icechunk):
    root = play(store, name, target, seed + 10 * icechunk, icechunk, rounds=16)
    if not icechunk:
        upwell.mirror_files(root, tmp_path / "fresh")
        assert files(target) == files(tmp_path / "fresh")


@both_kinds
def test_a_first_copy_may_be_killed_at_every_step(store, name, tmp_path, icechunk):
    run = new_run(store, name, 0, 6)
    for kill_at in itertools.count():
        target = tmp_path / str(kill_at)
        update = functools.partial(upwell.mirror_files, run, target, icechunk=icechunk)
        if survives(kill_at, update):
            break
        if (target / "zarr.json").exists():
            np.testing.assert_equal(of_copy(target), of_source(run))
        update()
        np.testing.assert_equal(of_copy(store_of(target, icechunk)), of_source(run))
    assert kill_at > 5


@both_kinds
def test_an_update_may_be_killed_at_every_step(store, name, tmp_path, target, icechunk):
    growing, restarted, *_ = (new_run(store, f"{name}/{run}", 0, 6, 12) for run in "abcd")
    upwell.mirror_files(root := store[name], target, icechunk=icechunk)
    before = of_source(root)
    growing.drop(time=0)
    restarted.unpublish(1)
    for run, hour in [(growing, 18), (restarted, 3), (restarted, 9)]:
        run.append({"time": hour, "sst": np.full((3, 3), hour)})
    for gone in "cd":
        store.delete(f"{name}/{gone}")
    new_run(store, f"{name}/c", 1)
    for holder in (root, growing["sst"]):
        holder.attrs["issued"] = 1
    after = of_source(root)
    for kill_at in itertools.count():
        copy = shutil.copytree(target, tmp_path / str(kill_at))
        update = functools.partial(upwell.mirror_files, root, copy, icechunk=icechunk)
        if survives(kill_at, update):
            break
        check_no_half_step(seen := of_copy(store_of(copy, icechunk)), [before, after])
        is_issued = any("issued" in attrs for attrs, *_ in seen.values())
        if icechunk or is_issued:
            np.testing.assert_equal(seen, after if is_issued else before)
        update()
        np.testing.assert_equal(of_copy(store_of(copy, icechunk)), after)
    assert kill_at > (2 if icechunk else 30)


@pytest.mark.parametrize("archived", [False, True])
def test_it_reads_and_sends_only_what_changed(store, name, target, archived, monkeypatch):
    run = new_run(store, name, *range(8))
    upwell.mirror_files(run, target)
    reads, read = [], upwell.Array.__getitem__
    monkeypatch.setattr(upwell.Array, "__getitem__", lambda *a: reads.append(a) or read(*a))
    for change, expected in [
        (lambda: run["sst"].__setitem__((3, 2, 1), -1), ["sst/c/3/1/0"]),
        (lambda: run["sst"].__setitem__((4, slice(2)), np.nan), ["sst/c/4/0/0"]),
        (
            lambda: run.append({"time": 8, "sst": np.ones((3, 3))}),
            ["sst/c/8/0/0", "sst/c/8/1/0", "time/c/0"],
        ),
        (lambda: run.attrs.update(title="new"), []),
    ]:
        change()
        if archived:
            store.flush()
        reads.clear()
        assert chunks_sent(run, target) == expected
        assert sum(array.ndim == 3 for array, _ in reads) == sum("sst" in key for key in expected)
    with watched() as keys:
        upwell.mirror_files(run, target)
    assert keys == reads == []
    np.testing.assert_equal(of_copy(target), of_source(run))


@both_kinds
def test_a_name_may_pass_between_arrays_and_groups(store, name, target, icechunk):
    root = store.create_group(name)
    for path, shape in [("a", 2), ("a/c", 2), ("a", ()), ("a/c", ()), ("a", 2), ("a", ())]:
        root.create_array(path, shape, "int16")[...] = 1
        upwell.mirror_files(root, target, icechunk=icechunk)
        np.testing.assert_equal(of_copy(store_of(target, icechunk)), of_source(root))
        store.delete(f"{name}/a")


def test_a_new_step_of_long_chunks_sends_no_old_one(store, name, target):
    run = store.create_group(name)
    run.create_array("v", (0, 200, 200), "f4", dims=("time", "y", "x"), chunks=(100, 20, 20))
    for step in range(3):
        run.append({"v": np.full((200, 200), step)})
        assert chunks_sent(run, target) == [f"v/c/{step}/0/0"]


def test_steps_wait_until_they_are_published(store, name, target, caplog):
    run = new_run(store, name)
    run.resize(time={"time": [0, 6, 12]})
    run["sst"][:] = 1
    new_run(store, f"{name}/.hidden", 0)

    def copied(**options):
        upwell.mirror_files(run, target, **options)
        return xr.load_dataset(target, engine="zarr")["sst"]

    assert len(copied()) == 0
    assert f"{name!r} has published no step" in caplog.text
    assert copied(unpublished=True).sum() == 27
    run.publish(1)
    sst = copied()
    assert sst.attrs[MISSING] == "time=0:1"
    np.testing.assert_equal(sst.values[:, 0, 0], [np.nan, 1])
    assert not (target / ".hidden").exists()


@both_kinds
def test_a_dataset_of_many_types_equals_its_export(store, name, tmp_path, target, icechunk):
    data = xr.Dataset(
        {
            "packed": (("time", "x"), [[1.5, np.nan], [2, 3]]),
            "turned": (("x", "time"), [[1j, 2], [3, 4]]),
            "text": ("time", np.array(["a", "bé"], object)),
            "flag": ("x", [True, False]),
            "height": 2.0,
        },
        {"time": xr.date_range("2027-01-06", periods=2), "x": [b"p", b"q"]},
    )
    data["packed"].encoding = {"dtype": "i2", "scale_factor": np.float32(0.5), "_FillValue": -1}
    upwell.to_upwell(data.isel(time=[0]), store.url(name))
    for change in (
        lambda: None,
        lambda: upwell.to_upwell(data.isel(time=[1]), store.url(name), append_dim="time"),
        lambda: store[name]["packed"].attrs.update(missing_value=np.int16(4)),
    ):
        change()
        upwell.mirror_files(store[name], target, icechunk=icechunk)
        upwell.export_files(store[name], tmp_path / "export.zarr", replace=True)
        copy = xr.load_dataset(store_of(target, icechunk), engine="zarr", consolidated=not icechunk)
        xr.testing.assert_identical(copy, xr.load_dataset(tmp_path / "export.zarr"))


def test_missing_steps_never_pass_for_values(store, name, target):
    run = store.create_group(name)
    kinds = {
        "packed": ("i2", {"scale_factor": 0.01, "add_offset": 273.15}),
        "narrow": ("i2", {"scale_factor": np.float32(0.01)}),
        "unsigned": ("i1", {"_Unsigned": "true", "valid_max": np.int8(-2)}),
        "coded": ("i1", {"dtype": "bool"}),
        **{dtype: (dtype, {}) for dtype in ("bool", "u1", "i4", "i8", "u8", "f4")},
    }
    for key, (dtype, attrs) in kinds.items():
        run.create_array(key, (0, 2), dtype, dims=("time", "x"), fill_value=0, attrs=attrs)
    for _ in range(3):
        run.append({key: np.array([0, 253]).astype(own[0]) for key, own in kinds.items()})
    whole = xr.load_dataset(run)
    upwell.mirror_files(run, target)
    assert zarr.open_array(target / "u1").dtype == "u1"
    run.drop(time=0)
    upwell.mirror_files(run, target)
    for key, copy in xr.load_dataset(target, engine="zarr").items():
        assert copy[0].isnull().all(), key
        expected = run[key][1:] if key == "coded" else whole[key][1:]
        np.testing.assert_array_equal(copy[1:], expected, key)
    run["i8"][1] = np.iinfo("i8").min
    with pytest.raises(ValueError, match=r"i8' holds .* give it a missing_value"):
        upwell.mirror_files(run, target)


def test_a_gap_that_is_filled_does_not_send_the_array_again(store, name, target):
    run = store.create_group(name)
    run.create_array("flag", 2, "u1", dims="time", chunks=1)[:] = 1
    for step in (1, 0):
        run.publish(step)
        assert chunks_sent(run, target) == [f"flag/c/{step}"]


def test_an_inner_group_brings_its_coordinates(store, name, target):
    run = new_run(store, name)
    run.create_array("nest/ice", (0, 2), "f4", dims=("time", "k"))
    for hour in (0, 6):
        run.append({"time": hour, "sst": np.ones((3, 3)), "nest/ice": [hour, 1]})
        upwell.mirror_files(run["nest"], target)
    copy = xr.load_dataset(target, engine="zarr", decode_times=False)
    assert copy["time"].values.tolist() == copy["ice"].values[:, 0].tolist() == [0, 6]


def test_it_opens_from_a_host_that_cannot_list(store, name, target):
    new_run(store, f"{name}/a/b", 0, 6)
    store.create_group(f"{name}/empty")
    upwell.mirror_files(store[name], target)

    class Host(http.server.SimpleHTTPRequestHandler):
        def list_directory(self, _):
            self.send_error(403)

    handler = functools.partial(Host, directory=target)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as host:
        threading.Thread(target=host.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{host.server_port}"
        try:
            tree = xr.open_datatree(url, engine="zarr", consolidated=True).load()
            inner = xr.load_dataset(f"{url}/a/b", engine="zarr", consolidated=True)
            sst = tensorstore.open({"driver": "zarr3", "kvstore": f"{url}/a/b/sst/"}).result()
            np.testing.assert_equal(sst.read().result(), store[f"{name}/a/b/sst"][:])
        finally:
            host.shutdown()
    for copy in (tree["a/b"].to_dataset(), inner):
        xr.testing.assert_identical(copy, xr.load_dataset(store[f"{name}/a/b"]))
    codecs = json.loads((target / "a/b/sst/zarr.json").read_text())["codecs"]
    assert codecs[-1]["configuration"]["shuffle"] == "shuffle"


@both_kinds
def test_it_leaves_other_places_alone(store, name, tmp_path, icechunk):
    own, other = (new_run(store, f"{name}/{run}", 0) for run in "ab")
    upwell.export_files(own, tmp_path / "export.zarr")
    upwell.mirror_files(other, tmp_path / "other", icechunk=icechunk)
    upwell.mirror_files(own, tmp_path / "kind", icechunk=not icechunk)
    for place, why in [
        ("export.zarr", "neither empty nor a mirror"),
        ("other", f"mirror of '{name}/b'"),
        ("kind", f"is the {'Zarr' if icechunk else 'Icechunk'} mirror"),
    ]:
        with watched(kill_at=0), pytest.raises(FileExistsError, match=why):
            upwell.mirror_files(own, tmp_path / place, icechunk=icechunk, recheck=True)


def test_it_spares_files_that_others_put_beside_its_own(store, name, target):
    new_run(store, f"{name}/a", 0)
    upwell.mirror_files(store[name], target)
    (target / "b").mkdir()
    for folder in "ab":
        (target / folder / "index.html").write_text("ours")
    store.delete(f"{name}/a")
    upwell.mirror_files(store[name], target)
    new_run(store, f"{name}/b", 0)
    with pytest.raises(FileExistsError, match="copy/b is not this mirror's"):
        upwell.mirror_files(store[name], target)
    assert sorted(files(target)) == ["a/index.html", "b/index.html", "zarr.json"]
    assert not (target / "a/sst").exists()


def test_a_damaged_ledger_is_refused_or_harmless(store, name, target):
    upwell.mirror_files(run := new_run(store, name, 0), target)
    sound, random = (
        (ledger := target / ".upwell-mirror/ledger.json").read_bytes(),
        np.random.default_rng(0),
    )
    refused = 0
    for at in random.integers(len(sound), size=200):
        ledger.write_bytes(
            sound[:at] + random.choice([b"", b"7", b"[", b'"', b"\xff"]) + sound[at + 1 :]
        )
        try:
            assert survives(0, lambda: upwell.mirror_files(run, target))
        except (ValueError, FileExistsError) as error:
            refused += 1
            assert str(target) in str(error)
    assert refused > 150


def test_recheck_mends_only_what_is_wrong(store, name, target):
    upwell.mirror_files(run := new_run(store, name, 0, 6), target)
    sound = files(target)
    (target / "sst/c/0/0/0").write_bytes(b"torn")
    for key in ("sst/c/1/1/0", "zarr.json"):
        (target / key).unlink()
    assert chunks_sent(run, target, recheck=True) == ["sst/c/0/0/0", "sst/c/1/1/0"]
    assert files(target) == sound


def test_each_update_of_icechunk_is_one_commit_on_its_own(store, name, target):
    run = new_run(store, name)
    for hour in (0, 6, None):
        if hour is not None:
            run.append({"time": hour, "sst": np.ones((3, 3))})
        upwell.mirror_files(run, target, icechunk=True)
    assert len([*repository(target).ancestry(branch="main")]) == 3  # With its empty first one.
    stranger = repository(target).writable_session("main")
    zarr.open_array(stranger.store, path="sst")[0] = 5
    stranger.commit("by hand")
    with pytest.raises(FileExistsError, match="someone else has changed"):
        upwell.mirror_files(run, target, icechunk=True)
    upwell.mirror_files(run, target, icechunk=True, recheck=True)
    np.testing.assert_equal(of_copy(store_of(target, True)), of_source(run))


def test_what_cannot_be_mirrored(store, name, target):
    run = new_run(store, name, 0)
    with pytest.raises(TypeError, match="only a group"):
        upwell.mirror_files(run["sst"], target)
    with run.snapshot() as frozen, pytest.raises(ValueError, match="never changes"):
        upwell.mirror_files(frozen, target)
    with pytest.raises(FileNotFoundError, match="no directory"):
        upwell.mirror_files(run, target / "below")
    assert not target.exists()


def test_the_command_follows_through_kills_and_a_missing_group(store, name, tmp_path, target):
    run, log = new_run(store, name), tmp_path / "log"
    words = [UPWELL, "mirror", name, target, "--follow", "--cluster", store.address]

    def await_title(title):
        store[name].attrs["title"] = title
        top = target / "zarr.json"
        wait_until(lambda: top.exists() and f'"{title}"' in top.read_text())
        np.testing.assert_equal(of_copy(target), of_source(store[name]))

    for hour in range(2):
        with log.open("w") as out, subprocess.Popen(words, stderr=out) as follower:
            try:
                await_title(f"started {hour}")
                with pytest.raises(FileExistsError, match="another mirror"):
                    upwell.mirror_files(run, target)
                run.append({"time": hour, "sst": np.ones((3, 3))})
                await_title(f"appended {hour}")
                if hour:
                    store.delete(name)
                    wait_until(lambda: "trying again" in log.read_text())
                    assert len(of_copy(target)["sst"][1]) == 2
                    run = new_run(store, name, 5)
                    await_title("replaced")
            finally:
                follower.kill()
        run["sst"][0, 0] = -1


def test_a_step_that_fills_a_gap_is_never_half_there(store, name, tmp_path, target):
    run = new_run(store, name)
    run.resize(time={"time": [0, 6, 12]})
    run["sst"][:] = 1
    for step in (0, 2):
        run.publish(step)
    upwell.mirror_files(run, target)
    run.publish(1)
    for kill_at in itertools.count():
        copy = shutil.copytree(target, tmp_path / str(kill_at))
        if survives(kill_at, update := functools.partial(upwell.mirror_files, run, copy)):
            break
        assert {*np.isnan(of_copy(copy)["sst"][1]).mean((1, 2))} <= {0, 1}
        update()
        np.testing.assert_equal(of_copy(copy), of_source(run))


@pytest.mark.filterwarnings("ignore:Zarr can mark no bytes")
def test_words_are_read_as_in_an_export(store, name, tmp_path, target):
    group, words = store.create_group(name), np.array(["Tromsø".encode(), b"Oslo", b" "], "S8")
    array = group.create_array("name", (2, 8), "S1", dims=("at", "c"), attrs={"_FillValue": b" "})
    for own in (words[:2], words[1:], words[:2]):
        array[:] = own.view("S1").reshape(2, 8)
        upwell.mirror_files(group, target)
        upwell.export_files(group, tmp_path / "export.zarr", replace=True)
        exported = xr.load_dataset(tmp_path / "export.zarr")
        xr.testing.assert_identical(xr.load_dataset(target, engine="zarr"), exported)


@both_kinds
@pytest.mark.parametrize("dtype", ["i8", "u8"])
def test_large_integers_beside_a_gap_round_only_on_request(store, name, target, icechunk, dtype):
    def mirrored(**options):
        upwell.mirror_files(run, target, icechunk=icechunk)
        copy = store_of(target, icechunk)
        return xr.load_dataset(copy, engine="zarr", consolidated=not icechunk, **options).id.values

    run = store.create_group(name)
    run.create_array("id", 0, dtype, dims="time", chunks=1)
    run.append({"id": [1, 2]})
    run.drop(time=0)
    np.testing.assert_equal(mirrored(), [np.nan, 2])
    run.append({"id": 2**60 + 1})
    with pytest.raises(ValueError, match=r"would round .* give it a missing_value"):
        mirrored()
    np.testing.assert_equal(of_copy(store_of(target, icechunk))["id"][1][1:], [2])
    run["id"].attrs["missing_value"] = np.dtype(dtype).type(9)
    np.testing.assert_equal(mirrored(), [np.nan, 2, 2.0**60])
    assert mirrored(mask_and_scale=False).tolist() == [9, 2, 2**60 + 1]


@both_kinds
def test_recheck_removes_what_an_older_copy_has_brought_back(
    store, name, tmp_path, target, icechunk
):
    run = new_run(store, name, 0, 6)
    run.create_array("gone/a", 2, "i4")[:] = 1
    upwell.mirror_files(run, target, icechunk=icechunk)
    old = shutil.copytree(target, tmp_path / "old")
    run.delete("gone")
    run.drop(time=0)
    upwell.mirror_files(run, target, icechunk=icechunk)
    if icechunk:
        repository(target).reset_branch("main", repository(old).lookup_branch("main"))
    else:
        shutil.copytree(old / "sst", target / "sst", dirs_exist_ok=True)
    upwell.mirror_files(run, target, icechunk=icechunk, recheck=True)
    np.testing.assert_equal(of_copy(store_of(target, icechunk)), of_source(run))


@pytest.mark.filterwarnings("ignore:Zarr can mark no bytes")
def test_a_follower_looks_at_words_again_once_they_are_written(store, name, target):
    group = store.create_group(name)
    array = group.create_array("name", (1, 1), "S1", dims=("at", "c"), attrs={"_FillValue": b" "})
    with (mirror := mirroring.Mirror(group, mirroring.opened(target), False, False, 2)).claim:
        for word in (b"a", b" ", b"b"):
            array[:] = word
            mirror.update()
            assert ("_Encoding" in of_copy(target)["name"][0]) == (word == b" ")


def test_icechunks_files_are_synced_before_its_branch_names_them(store, name, target, monkeypatch):
    upwell.mirror_files(run := new_run(store, name, 0), target, icechunk=True)
    old, tip, synced, fsync = files(target), repository(target).lookup_branch("main"), {}, os.fsync

    def logged(descriptor):
        fsync(descriptor)
        is_early = repository(target).lookup_branch("main") == tip
        synced.setdefault(os.fstat(descriptor).st_ino, set()).add(is_early)

    run.create_array("noise", 1000, "f8")[:] = np.random.default_rng(0).random(1000)
    monkeypatch.setattr(os, "fsync", logged)
    upwell.mirror_files(run, target, icechunk=True)
    changed = dict(files(target).items() - old.items())
    assert any(key.startswith("chunks/") for key in changed)
    for key in changed:
        assert (key not in old) in synced.get((target / key).stat().st_ino, ()), key


@pytest.mark.parametrize(("dim", "units"), [("ocean_time", "s"), ("n", "days since 2027-01-01")])
def test_steps_along_an_undeclared_time_are_not_shown_unasked(store, name, target, dim, units):
    run = store.create_group(name)
    run.create_array(dim, 2, "f8", dims=dim, attrs={"units": units})[:] = [0, 1]
    run.create_array("zeta", (2, 4), "f4", dims=(dim, "x"))[0, :2] = 1
    with pytest.raises(ValueError, match="set_steps"):
        upwell.mirror_files(run, target)
    upwell.mirror_files(run, target, unpublished=True)
    assert of_copy(target)["zeta"][1].shape == (2, 4)


def test_a_variable_without_time_shows_its_new_cells(store, name, target):
    data = xr.Dataset({"depth": ("at", [5.0]), "level": (("time", "at"), [[1.0]])}, {"time": [0]})
    upwell.to_upwell(data, store.url(name))
    (group := store[name]).resize(at=2)
    group["depth"][1] = 7
    upwell.mirror_files(group, target)
    assert of_copy(target)["depth"][1].tolist() == [5, 7]


def test_a_run_keeps_its_own_steps_in_the_mirror_of_its_parent(store, name, target):
    run = store.create_group(f"{name}/lagged", steps="step")
    run.create_array("weight", 2, "f4", dims="time")[:] = 1
    run.create_array("sst", (2, 0), "f4", dims=("time", "step"))
    run.append({"sst": np.ones((2, 3))})
    upwell.mirror_files(store[name], target)
    assert of_copy(target)["lagged/sst"][1].sum() == 6


def test_all_is_compared_once_the_cluster_has_forgotten_its_starts(
    store, name, target, monkeypatch
):
    upwell.mirror_files(run := new_run(store, name, 6), target)
    (target / "sst/c/0/0/0").unlink()
    monkeypatch.setattr(upwell._native.LogPlace, "remembers", lambda *_: False, raising=False)
    assert chunks_sent(run, target) == ["sst/c/0/0/0"]


@pytest.mark.parametrize("rows", [1, 2])
@pytest.mark.parametrize("beside", ["nothing", "a run"])
def test_a_field_that_is_written_in_part_is_not_taken_for_static(store, name, target, beside, rows):
    top = new_run(store, name, 2) if beside == "a run" else store.create_group(name)
    zeta = top.create_array("inner/zeta", (2, 4), "f4", dims=("n", "x"))
    zeta[:rows, :2] = 1
    with pytest.raises(ValueError, match=r"zeta.*set_steps.*write all of it"):
        upwell.mirror_files(top, target)
    zeta[:] = 1
    upwell.mirror_files(top, target)
    assert of_copy(target)["inner/zeta"][1].tolist() == zeta[:].tolist()


def test_a_run_that_was_made_empty_shows_only_what_it_has_published(store, name, target):
    run = store.create_group(name)
    zeta = run.create_array("zeta", (0, 4), "f4", dims=("n", "x"))
    zeta.resize(n=2)
    zeta[:] = 1
    with pytest.raises(ValueError, match="set_steps"):
        upwell.mirror_files(run, target)
    run.publish(0)
    upwell.mirror_files(run, target)
    assert of_copy(target)["zeta"][1].shape == (1, 4)


def test_a_follower_waits_for_a_field_that_is_written_in_bands(store, name, target, monkeypatch):
    run = store.create_group(name)
    mask = run.create_array("grid/mask", (2, 4), "f4", dims=("y", "x"))
    is_behind, rows = mirroring.Mirror.is_behind, [0, 1]

    def write_and_look(mirror):
        if not rows:
            raise KeyboardInterrupt
        mask[rows.pop(0)] = 1
        return is_behind(mirror)

    monkeypatch.setattr(mirroring.Mirror, "is_behind", write_and_look)
    with pytest.raises(KeyboardInterrupt):
        upwell.mirror_files(run, target, follow=True)
    assert of_copy(target)["grid/mask"][1].sum() == 8


def test_an_open_reader_fails_after_two_widenings(store, name, target):
    def replace(dtype):
        data = xr.Dataset({"v": (("time", "x"), np.full((1, 64), 8, dtype))})
        chunks = {"time": (64 << 10) // data.v.nbytes}
        upwell.to_upwell(data, store.url(name), mode="w", chunks=chunks)
        upwell.mirror_files(store[name], target)
        return xr.open_zarr(target)

    outdated, _, reader = map(replace, ("i2", "f4", "f8"))
    assert (reader.v.values == 8).all()
    with pytest.raises(ValueError, match=r"reshape|larger than"):
        outdated.v[0].load()


@pytest.mark.parametrize("way", ["edited", "deleted first"])
def test_an_open_reader_fails_however_the_packing_changes(store, name, target, way):
    run = store.create_group(name)

    def create(scale):
        attrs = {"scale_factor": scale, "_FillValue": np.int16(-9)}
        run.create_array("v", (2, 3), "i2", dims=("y", "x"), attrs=attrs)[:] = 8 // scale

    create(1.0)
    run.create_array("other", 1, "f4", dims="z")
    upwell.mirror_files(run, target)
    outdated = xr.open_zarr(target)
    run["v"].attrs["long_name"] = "speed"
    upwell.mirror_files(run, target)
    assert (outdated.v.values == 8).all()
    if way == "edited":
        with store.transaction() as change:
            change.set_attrs(run["v"], {"scale_factor": 2.0})
            change.write(run["v"], ..., 4)
    else:
        run.delete("v")
        upwell.mirror_files(run, target)
        create(2.0)
    upwell.mirror_files(run, target)
    assert (xr.open_zarr(target).v.values == 8).all()
    with pytest.raises(ValueError, match=r"reshape|larger than"):
        outdated.v.load()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it keeps its chunks")
@pytest.mark.parametrize("shape", [(), (2,)], ids=["the packing of a scalar", "units alone"])
def test_an_open_reader_applies_no_old_attribute_to_new_cells(store, name, target, shape):
    key, old, new = ("units", "m", "km") if shape else ("scale_factor", 1.0, 2.0)
    array = store.create_array(f"{name}/v", shape, "f4", attrs={key: old})
    upwell.mirror_files(store[name], target)
    outdated = xr.open_zarr(target, mask_and_scale=False)
    array.attrs[key], array[...] = new, 4
    upwell.mirror_files(store[name], target)
    with contextlib.suppress(ValueError):
        assert (outdated.v.values != 4).all()


def test_an_open_reader_never_unpacks_the_cells_of_another_packing(store, name, target):
    def replace(scale):
        attrs = {"scale_factor": np.float32(scale), "_FillValue": np.int16(-9)}
        data = xr.Dataset({"v": (("y", "x"), np.full((2, 3), 8, "i2"), attrs)})
        upwell.to_upwell(data, store.url(name), mode="w")
        upwell.mirror_files(store[name], target)
        assert (xr.open_zarr(target).v.values == 8 * scale).all()
        return xr.open_zarr(target)

    *outdated, reader = map(replace, (1, 2, 4))
    replace(4)
    assert (reader.v.values == 32).all()
    for own in outdated:
        with pytest.raises(ValueError, match=r"reshape|larger than"):
            own.v.load()

"""Expiring, listing and exporting a forecast by command, and its tickets on a real cluster."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from harness import wait_until

import upwell


@pytest.fixture
def run(cluster):
    times = xr.date_range("2027-02-28", periods=8, freq="12h", calendar="noleap", use_cftime=True)
    cells = np.arange(8, dtype="f4")[:, None] * np.ones(100_000, "f4")
    store = cluster.connect()
    data = xr.Dataset({"sst": (("time", "x"), cells)}, {"time": times})
    upwell.to_upwell(data, store.url("run"), chunks={"time": 1})
    return store["run"]


def test_commands_take_the_name_in_a_handles_url(cluster, run):
    store = cluster.connect()
    reference = store.url(run).removeprefix(store.url(""))
    store.rename("run", "moved")
    assert "moved/sst" in cluster.run("ls", reference).stdout
    assert "--recursive" in cluster.run("delete", reference, check=False).stderr
    assert "moved" in cluster.run("delete", reference, "--recursive").stdout
    assert "moved" not in store


def test_drop_warm_and_retain_take_dates_or_indices(cluster, run):
    warmed = cluster.run(
        "warm", "run/sst", "--tier", "disk", "--time", "2027-03-01T12:00:2027-03-02"
    )
    assert "3 chunks" in warmed.stdout
    for wrong in ("2027-02-29", "5:2027-03-01", "2027-03-01:5", "9:", "", "soon"):
        assert cluster.run("drop", "run", "--time", wrong, check=False).returncode == 2, wrong
    assert "No step" in cluster.run("drop", "run", "--time", ":2026-12-31").stdout
    assert run["sst"].dropped == []
    cluster.run("drop", "run", "--time", ":2027-03-01T00:00")
    cluster.run("drop", "run/sst", "--time", "3")
    assert (run["sst"].dropped, run["time"].dropped) == ([range(4)], [])
    cluster.run("retain", "run", "--steps", "2")
    assert xr.open_dataset(run, published=True).sst.values[:, 0].tolist() == [6, 7]


def test_warm_takes_a_group_whose_arrays_have_different_dimensions(cluster, run):
    run.create_array("level", (8,), "f4", dims=["time"], chunks=(1,))[:] = 1
    run.create_array("mask", (100_000,), "f4", dims=["x"])[:] = 1
    warm = ("warm", "run", "--tier", "memory", "--time", "2027-03-01")
    assert "5 chunks" in cluster.run(*warm, "--region", "x=0:10").stdout
    assert "1 chunk " in cluster.run("warm", "run/time", *warm[2:]).stdout
    assert "none of the dimensions" in cluster.run(*warm, "--region", "y=0", check=False).stderr


def test_a_script_renames_a_cycle_and_publishes_the_step_that_another_waits_for(cluster, run):
    run.unpublish(6)
    wait = ("wait", "cycles/a", "--step", "6", "--at-most")
    assert cluster.run(*wait, "50ms", check=False).returncode == 1
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(cluster.run, *wait, "1min")
        cluster.run("rename", "run", "cycles/a")
        cluster.run("wait", "cycles/a", "--step", "5")
        assert cluster.run(*wait, "200ms", check=False).returncode == 1
        assert not waiting.done()
        cluster.run("publish", "cycles/a", "--step", "6")
        waiting.result()
    store = cluster.connect()
    assert (store["cycles/a"].latest(), "run" in store) == (6, False)
    assert cluster.run("publish", "cycles/a", "--step", "8", check=False).returncode != 0
    assert cluster.run("rename", "cycles/a/sst", "cycles/a/time", check=False).returncode != 0
    assert store["cycles/a/sst"][3, 0] == 3


def test_ls_and_info_show_stored_sizes_and_plain_fills(cluster, run):
    def stored():
        arrays = json.loads(cluster.run("ls", "--json").stdout)["arrays"]
        return {array["name"]: array["stored_bytes"] for array in arrays}

    attrs = {"_FillValue": np.float32("nan"), "valid_range": np.array([-2, 40.1], "f4")}
    noise = run.create_array("noise", (4, 1 << 16), "f4", attrs=attrs, codec="none")
    noise[:2] = np.random.default_rng(1).random((2, 1 << 16))
    assert stored()["run/noise"] >= 1 << 19
    cluster.connect().flush()
    assert 0 < stored()["run/sst"] < run["sst"].nbytes / 10
    assert 1 << 19 <= stored()["run/noise"] < 1.1 * noise.nbytes
    assert "STORED" in cluster.run("ls").stdout
    info = " ".join(cluster.run("info", "run/noise").stdout.split())
    for line in ("Fill value nan", ":_FillValue nan (float32)", "[-2, 40.1] (float32)"):
        assert line in info


def test_an_export_selects_dates_and_is_compressed(cluster, run, tmp_path):
    command = [Path(sys.executable).with_name("upwell"), "export", "--cluster", cluster.address]
    for name, flags in (("small", []), ("plain", ["--no-compress"])):
        target = tmp_path / f"{name}.nc"
        select = "time=2027-03-01:2027-03-02T06:30"
        subprocess.run([*command, "run", target, "--select", select, *flags], check=True)
        with netCDF4.Dataset(target) as file:
            assert file["sst"][:, 0].tolist() == [2, 3, 4]
            assert file["sst"].filters()["zlib"] == (name == "small")


def test_only_its_own_user_commits_a_ticket(make_cluster, tmp_path):
    cluster = make_cluster(tls="on")
    cluster.connect().create_array("shared/a", 2, "i4")
    for name in ("ana", "bo"):
        cluster.run("user", "add", name, "--out", tmp_path / name, "--write", "shared")
    ana, bo = (cluster.connect(credentials=tmp_path / name) for name in ("ana", "bo"))
    with ana.prepare() as part:
        part.write(ana["shared/a"], 0, 7)
    for other in (bo, cluster.connect()):
        with pytest.raises(upwell.PermissionDenied, match="another user"):
            other.commit([part.ticket])
    cluster.connect(credentials=tmp_path / "ana").commit([part.ticket])
    opened = xr.open_dataset(ana.url("shared"), credentials=tmp_path / "bo")
    assert opened.a.values.tolist() == [7, 0]
    with pytest.raises(upwell.Error):
        xr.open_dataset(ana.url("shared"), credentials=tmp_path)


def test_parts_outlive_a_node_that_held_them(make_cluster):
    cluster = make_cluster(nodes=4)
    store = cluster.connect()
    array, tickets = store.create_array("a", (64, 64), "i4", chunks=(8, 8)), []
    for row in range(64):
        with store.prepare() as part:
            part.write(array, row, row)
        tickets.append(part.ticket)
    cluster.kill("node-2")

    def others_stand_in():  # They lack the parts.
        nodes = json.loads(cluster.run("status", "--json", check=False).stdout)["nodes"]
        return any(node["state"] == "down" and not node["shards_held"] for node in nodes)

    wait_until(others_stand_in)
    store.commit(tickets)
    cluster.kill("node-3")
    assert (np.arange(64) == array[...].T).all()


def test_parts_whose_commit_never_comes_are_freed(make_cluster):
    cluster = make_cluster(write_window="2s", disk="256MiB")
    store = cluster.connect()
    array = store.create_array("a", 32 << 20, "u1")

    def journal_bytes():
        return cluster.status()["totals"]["disk_used_bytes_now"]

    with store.hold_parts():
        for _ in range(4):
            with store.prepare() as part:
                part.write(array, ..., 1)
        assert journal_bytes() >= 8 * array.nbytes
    wait_until(lambda: journal_bytes() < 2 * array.nbytes)
    assert not array[...].any()


def daily(start, days):
    times = {"time": xr.date_range(start, periods=days)}
    return xr.Dataset({"v": (("time", "x"), np.ones((days, 2), "f4"))}, times)


def test_bounds_that_may_mean_something_else_free_nothing(cluster):
    store = cluster.connect()
    upwell.to_upwell(daily("2015-01-01", 3653), store.url("days"))
    for slip in (":2016", "2016", "2010:2011", ":", "2016-01:", "5:", ":201601"):
        assert cluster.run("drop", "days", "--time", slip, check=False).returncode == 2, slip
    assert store["days/v"].dropped == []
    assert "2015-01-01 to 2020-07-08" in cluster.run("drop", "days", "--steps", ":2016").stdout
    assert "2024-12-01 to 2024-12-31" in cluster.run("drop", "days", "--time", "2024-12:end").stdout
    assert store["days/v"].dropped == [range(2016), range(3622, 3653)]


@pytest.mark.parametrize(
    ("words", "dates"),
    [
        (("drop", "all", "--time", ":2027-01-06"), "2027-01-05 to 2027-01-06"),
        (("retain", "all/2027-01-05", "--steps", "1"), "2027-01-05 to 2027-01-07"),
        (("retain", "all", "--steps", "3"), "2027-01-06 to 2027-01-06"),
        (("retain", "all", "--cycles", "1"), "2027-01-05 to 2027-01-08"),
        (("delete", "all", "--recursive"), "2027-01-06 to 2027-01-09"),
    ],
)
def test_a_dry_run_says_what_the_command_then_frees(cluster, words, dates):
    store = cluster.connect()
    for day in ("2027-01-05", "2027-01-06"):
        upwell.to_upwell(daily(day, 4), store.url(f"all/{day}"))
    cluster.run("set-members", "all", "--members", "2027-*")
    cluster.run("set-cycles", "all", "%Y-%m-%d", "--steps", "4")

    def state():
        return {name: store[name].dropped for name in store.list()}

    before, dry = state(), cluster.run(*words, "--dry-run").stdout
    assert dates in dry and state() == before
    assert cluster.run(*words).stdout == dry.replace("Would free", "Freed")
    assert state() != before


def test_a_user_who_sees_only_one_child_gets_the_rules_of_its_group(make_cluster, tmp_path):
    cluster = make_cluster(tls="on")
    store = cluster.connect()
    for path in ("ensemble/m0", "cycles/run1"):
        upwell.to_upwell(daily("2027-01-05", 4), store.url(path))
    store["ensemble"].set_members("m*")
    store["ensemble"].retain(2)
    store["cycles"].set_cycles("run%n", steps=4)
    store["cycles"].retain_cycles(1)
    for number, path in enumerate(("ensemble/normals", "ensemble/m1", "cycles/run2")):
        own = tmp_path / str(number)
        cluster.run("user", "add", f"u{number}", "--out", own, "--read", path, "--write", path)
        upwell.to_upwell(daily("2000-01-01", 4), store.url(path), credentials=own)
    upwell.to_upwell(daily("2027-01-09", 1), store.url("ensemble/m0"), append_dim="time")
    dropped = [store[f"ensemble/{group}/v"].dropped for group in ("normals", "m0", "m1")]
    assert (dropped, store["cycles"].cycles) == ([[], [range(2)], [range(2)]], ["run2"])

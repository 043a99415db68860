"""Declaring steps, members and cycles by command."""

import json

import numpy as np
import pytest


def new_run(store, name, published, dim="time"):
    run = store.create_group(name)
    run.create_array(dim, 4, "i8", dims=dim)[:] = np.arange(4)
    sst = run.create_array("sst", (4, 2), "f4", dims=(dim, "x"))
    for step in range(published):
        sst[step] = step
        sst.publish(step)


def info(cluster, name):
    return json.loads(cluster.run("info", name, "--json").stdout)


def refusal(cluster, *words):
    done = cluster.run(*words, check=False)
    assert done.returncode == 2, done
    return done.stderr


def test_an_ensemble_covers_only_its_declared_members(cluster):
    store = cluster.connect()
    for name, published in {"m0": 4, "m1": 3, "control": 4, "1": 4, "normals": 4}.items():
        new_run(store, f"ens/{name}", published)
    for call in ("retain --steps 1", "wait --step 0", "publish --step 0", "drop --steps 0"):
        verb, *flags = call.split()
        assert "set_members" in refusal(cluster, verb, "ens", *flags)

    flags = [word for pattern in ("m*", "control", "[0-9]") for word in ("--members", pattern)]
    listed = cluster.run("set-members", "ens", *flags).stdout
    assert listed.split() == ["1", "control", "m0", "m1"]
    cluster.run("retain", "ens/control/sst", "--steps", "all")
    dry = cluster.run("retain", "ens", "--steps", "1", "--dry-run").stdout
    assert cluster.run("retain", "ens", "--steps", "1").stdout == dry.replace("Would free", "Freed")
    assert "ens/m0" in dry and "control" not in dry
    dropped = {name: store[f"ens/{name}/sst"].dropped for name in ("m0", "control", "normals")}
    assert dropped == {"m0": [range(2)], "control": [], "normals": []}
    shown = info(cluster, "ens")
    assert (shown["members"], shown["retained_steps"], shown["latest"]) == (listed.split(), 1, 2)
    assert "control/sst" in cluster.run("info", "ens").stdout

    cluster.run("set-members", "ens", "--none")
    store["ens/m1"].publish(3)
    assert store["ens/m0/sst"].dropped == [range(2)]


def test_only_finished_cycles_count(cluster):
    store = cluster.connect()
    for name, published in {"run8": 4, "run9": 4, "run10": 1, "run_mean": 4}.items():
        new_run(store, f"fc/{name}", published)
    assert "set_cycles" in refusal(cluster, "retain", "fc", "--cycles", "1", "--dry-run")
    cluster.run("set-cycles", "fc", "run%n", "--steps", "4")
    assert '"fc/run8"' in cluster.run("retain", "fc", "--cycles", "1").stdout
    cycles = info(cluster, "fc")["cycles"]
    assert (cycles["finished"], cycles["unfinished"]) == (["run9"], ["run10"])
    assert "no cycle" in refusal(cluster, "finish", "fc/run_mean")
    assert cluster.run("finish", "fc/run10").stdout.startswith('Freed all of "fc/run9"\n')
    assert sorted(store["fc"]) == ["run10", "run_mean"]


def test_a_user_who_may_read_only_its_cycle_can_finish_it(cluster, tmp_path):
    store, user = cluster.connect(), tmp_path / "model"
    for name, published in {"run1": 4, "run2": 1}.items():
        new_run(store, f"fc/{name}", published)
    store["fc"].set_cycles("run%n", steps=4)
    store["fc"].retain_cycles(1)
    cluster.run("user", "add", "model", "--read", "fc/run2", "--write", "fc/run2", "--out", user)
    assert "no cycle" in refusal(cluster, "finish", "fc/run2/sst", "--credentials", user)
    said = cluster.run("finish", "fc/run2", "--credentials", user).stdout
    assert "may not read" in said and "run1" not in said
    assert sorted(store["fc"]) == ["run2"]


def test_steps_run_along_time_unless_the_group_says_otherwise(cluster):
    new_run(cluster.connect(), "run", 2, dim="lead")
    assert "set_steps" in refusal(cluster, "publish", "run", "--step", "2")
    cluster.run("set-steps", "run", "lead")
    cluster.run("publish", "run", "--step", "2")
    shown = info(cluster, "run")
    assert (shown["steps"], shown["latest"]) == ("lead", 2)


@pytest.mark.parametrize(
    "words",
    [
        ("set-members", "g"),
        ("set-members", "g", "--members", "m[0"),
        ("set-members", "g", "--members", "../m"),
        ("set-members", "g", "--members", b"\xff".decode(errors="surrogateescape")),
        ("set-cycles", "g"),
        ("set-cycles", "g", "%m-%d"),
        ("set-cycles", "g", "%Y", "--steps", "0"),
        ("set-cycles", "g", "%Y", "--steps", "3", "--members", "m*"),
        ("set-cycles", "g", "%Y", "--count", "3"),
        ("set-cycles", "", "%Y"),
    ],
)
def test_a_wrong_declaration_changes_nothing(cluster, words):
    cluster.connect().create_group("g")
    before = info(cluster, "g")
    assert refusal(cluster, *words)
    assert info(cluster, "g") == before


def test_a_window_may_be_set_before_its_members_come(cluster):
    store = cluster.connect()
    store.create_group("ens")
    assert refusal(cluster, "retain", "ens", "--steps", "1")
    cluster.run("set-members", "ens", "--members", "m*")
    cluster.run("retain", "ens", "--steps", "1")
    new_run(store, "ens/m0", 3)
    assert store["ens/m0/sst"].dropped == [range(2)]


@pytest.mark.parametrize(
    ("words", "frees"),
    [
        (("retain", "late", "--steps", "2"), True),
        (("retain", "fc/run1", "--steps", "1"), False),
        (("set-members", "ens", "--members", "fast"), True),
        (("set-cycles", "days", "%n", "--steps", "1"), True),
        (("finish", "days/2"), True),
    ],
)
def test_a_dry_run_goes_by_the_rules_of_the_log(cluster, words, frees):
    store = cluster.connect()
    runs = {"late": 1, "fc/run1/m0": 4, "ens/fast": 4, "ens/slow": 1, "days/1": 4, "days/2": 1}
    for name, published in runs.items():
        new_run(store, name, published)
    store.create_array("late/ice", (4, 2), "f4", dims=("time", "x")).publish(3)
    store.delete("late/sst")
    store["fc"].set_cycles("run%n", members="m*", count=2)
    store["ens"].set_members("*")
    store["ens"].retain(1)
    store["ens/fast/sst"].add_layout((4, 1))
    store["days"].set_cycles("%n", steps=4)
    store["days"].retain_cycles(1)

    def state():
        return {name: store[name].dropped for name in store.list()}

    before, dry = state(), cluster.run(*words, "--dry-run").stdout
    assert ("Would free" in dry, state()) == (frees, before)
    assert ("Freed" in cluster.run(*words).stdout, state() != before) == (frees, frees)

"""Parts are made apart, so their commit must see what each has relied on."""

import contextlib
import time

import numpy as np
import pytest
import xarray as xr
from test_steps import add, new_run

import upwell
from upwell._commit import Draft
from upwell._growing import grow
from upwell.errors import ShapeChanged


def commit_parts(store, key, how, *parts):
    def fill(part, writes):
        for write in writes:
            part.write(*write)

    if how == "ranks":
        ranks = [store.collective(key=key, rank=rank, ranks=2) for rank in range(2)]
        for rank, writes in zip(ranks, parts, strict=True):
            with rank.part() as part:
                fill(part, writes)
        with ranks[0]:
            ranks[1].close()
        return
    tickets = []
    for writes in parts if how == "tickets" else parts[:1]:
        with store.prepare() as part:
            fill(part, writes)
        tickets.append(part.ticket)
    with store.transaction() as change:
        change.add_tickets(tickets)
        fill(change, [] if how == "tickets" else parts[1])


def grid(store, name, size):
    run, labels = store.create_group(name), 10 * np.arange(1, size + 1)
    run.create_array("x", size, "int64", dims="x")[:] = labels
    run.create_array("sst", (2, size), "int64", dims=("time", "x"))
    return run, labels


def values(run, step, labels, at=np.s_[:]):
    return run["sst"], (step, at), xr.DataArray(labels[at], {"x": labels[at]})


HOW = pytest.mark.parametrize("how", ["tickets", "ranks", "ticket and transaction"])


@HOW
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("own", ["stored", "same", "new"])
@pytest.mark.parametrize("size", [2, 5000])
def test_no_part_rewrites_the_labels_of_anothers_values(store, name, how, order, own, size):
    run, old = grid(store, name, size)
    mine, other = (old[::-1], old) if own == "new" else (old, old[::-1])
    labelled = [values(run, 0, mine)] + [(run["x"], np.s_[:], mine)] * (own != "stored")
    with pytest.raises(ValueError, match="labels"):
        commit_parts(store, name, how, *[labelled, [(run["x"], np.s_[:], other)]][::order])
    assert (run["x"][:] == old).all() and not run["sst"][:].any()


@HOW
@pytest.mark.parametrize("tiles", [(np.s_[:], np.s_[:]), (np.s_[:2], np.s_[2:])])
def test_parts_that_agree_may_rewrite_the_labels(store, name, how, tiles):
    run, old = grid(store, name, 4)
    parts = [[(run["x"], at, old[at] + 1), values(run, 0, old + 1, at)] for at in tiles]
    commit_parts(store, name, how, *parts)
    assert run["x"][:].tolist() == run["sst"][0].tolist() == (old + 1).tolist()


def stage(store, run, step, value, publish=True):
    with store.prepare() as part:
        part.write(run["sst"], step, value)
        if publish:
            part.publish(run, step)
    return part.ticket


@pytest.mark.parametrize("publish", [False, True])
@pytest.mark.parametrize("restarts", [1, 2])
def test_a_ticket_from_before_a_restart_is_refused(store, name, publish, restarts):
    run = new_run(store, name)
    for _ in range(restarts):
        ticket = stage(store, run, 3, -1, publish)
        run.unpublish(2)
    add(run, 12)
    with pytest.raises(ValueError, match="restart"), store.transaction() as change:
        change.add_tickets([ticket])
        change.publish(run, 3)
    assert (run.latest(), run["sst"][3, 0]) == (2, 18)


def test_tickets_from_after_a_restart_commit_one_by_one(store, name):
    run = new_run(store, name)
    run.unpublish(2)
    for ticket in [stage(store, run, step, -step) for step in (2, 3)]:
        store.commit([ticket])
    assert (run.latest(), run["sst"][2:, 0].tolist()) == (3, [-2, -3])


def test_a_planned_restart_empties_nothing_that_is_published_meanwhile(store, name):
    run = new_run(store, name, ())
    ice = run.create_array("zice", (0, 4), "f4", dims=("time", "x"))
    run.append({"time": 6, "sst": np.ones(4), "zice": np.ones(4)})
    run.unpublish(0)
    draft = Draft(0)
    grow(run._session, draft, run._contents(), "time", {"time": [3]})
    ice[0] = 7
    ice.publish(0)
    with pytest.raises(ShapeChanged):
        run._session.writer().commit(draft.edits)
    assert (ice[0, 0], run["time"][0]) == (7, 6)


def test_a_planned_restart_relabels_a_late_variable_that_is_published_meanwhile(store, name):
    run = new_run(store, name, [6])
    run.unpublish(0)
    ice = run.create_array("ice", (1, 4), "f4", dims=("time", "x"))
    ice[0] = 7
    draft = Draft(0)
    grow(run._session, draft, run._contents(), "time", {"time": [3]})
    ice.publish(0)
    run._session.writer().commit(draft.edits)
    assert np.isnan([ice[0], run["sst"][0]]).all()
    assert (run["time"][0], ice.latest()) == (3, None)


@pytest.mark.parametrize("goes_on", ["ticket", "append", "resize"])
def test_a_restart_that_is_only_prepared_empties_nothing(store, name, goes_on):
    run = new_run(store, name, [0, 6])
    run.unpublish(1)
    run["sst"][1] = 7
    with store.prepare() as part:
        part.resize(run, time={"time": [3]})
    assert (run.latest(), run["time"][1], run["sst"][1, 0]) == (0, 6, 7)
    if goes_on == "append":
        add(run, 3)
    else:
        store.commit([part.ticket]) if goes_on == "ticket" else run.resize(time={"time": [3]})
        assert np.isnan(run["sst"][1]).all()
        run["sst"][1] = 3
        run.publish(1)
    assert (run.latest(), run["time"][:].tolist(), run["sst"][1, 0]) == (1, [0, 3], 3)


def test_a_restart_outdates_only_the_tickets_of_its_own_steps(store, name):
    run = new_run(store, name, range(10))
    for step in range(4, 10):
        run.unpublish(step)
    run.unpublish(3)
    early, late = (stage(store, run, step, -1, publish=False) for step in (4, 5))
    for step in range(5, 8):
        run.unpublish(step)
    with pytest.raises(ValueError, match="restart"):
        store.commit([late, early])
    for step in range(8, 10):
        run.unpublish(step)
    with pytest.raises(ValueError, match="restart"):
        store.commit([late])
    early = stage(store, run, 4, -1, publish=False)
    run.unpublish(5)
    store.commit([early])
    assert run["sst"][4:6, 0].tolist() == [-1, 5]


OVERLAPS = {"halos": np.s_[:5, 3:], "interleaved": np.s_[::2, 1::2], "uneven": np.s_[::3, 2:7]}


@HOW
@pytest.mark.parametrize("tiles", OVERLAPS)
@pytest.mark.parametrize("changed", [np.s_[:], np.s_[:1]], ids=["all", "one"])
def test_parts_that_agree_may_rewrite_labels(store, name, how, tiles, changed):
    run, old = grid(store, name, 8)
    new, wanted = old.copy(), old.copy()
    new[changed] += 1
    commit_parts(store, name, how, *([(run["x"], at, new[at])] for at in OVERLAPS[tiles]))
    for at in OVERLAPS[tiles]:
        wanted[at] = new[at]
    assert (run["x"][:] == wanted).all()


@HOW
@pytest.mark.parametrize("tiles", ["halos", "uneven"])
@pytest.mark.parametrize("first_too", [False, True])
def test_tiles_that_differ_in_one_label_are_refused(store, name, how, tiles, first_too):
    run, old = grid(store, name, 8)
    ours, theirs = old + first_too, old + first_too
    theirs[3] += 1
    first, second = OVERLAPS[tiles]
    parts = [(run["x"], first, ours[first])], [(run["x"], second, theirs[second])]
    with pytest.raises(ValueError, match="labels"):
        commit_parts(store, name, how, *parts)
    assert (run["x"][:] == old).all()


@HOW
@pytest.mark.parametrize("size", [3, 5000])
@pytest.mark.parametrize("writes_own", [False, True])
def test_first_labels_are_compared_with_another_parts_values(store, name, how, size, writes_own):
    run, labels = store.create_group(name), np.arange(1, size + 1)
    run.create_array("x", size, "float32", dims="x")
    run.create_array("sst", (1, size), "int64", dims=("time", "x"))

    def commit(key, own):
        labelled = [values(run, 0, own)] + [(run["x"], np.s_[:], own)] * writes_own
        commit_parts(store, key, how, labelled, [(run["x"], np.s_[:], labels)])

    with pytest.raises(ValueError, match="labels"):
        commit(name, labels[::-1])
    assert not run["sst"][:].any()
    commit(f"{name} again", labels)
    commit(f"{name} unchanged", labels)
    assert (run["sst"][0] == run["x"][:]).all()


@HOW
@pytest.mark.parametrize("hour", [6, 12])
def test_a_new_time_is_compared_with_another_parts_date(store, name, how, hour):
    run = store.create_group(name)
    run.create_array("time", 1, "f8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", 1, "f4", dims="time")
    dated = xr.DataArray([1.0], {"time": np.array(["2027-01-06T06"], "M8[ns]")})
    with pytest.raises(ValueError, match="labels") if hour != 6 else contextlib.nullcontext():
        commit_parts(store, name, how, [(run["time"], 0, hour)], [(run["sst"], np.s_[:], dated)])
    assert (run["sst"][0] == 1) == (hour == 6)


@HOW
@pytest.mark.parametrize("tiles", [np.s_[:2001, 1999:], np.s_[:, 10:20]], ids=["halos", "whole"])
def test_long_tiles_that_agree_may_rewrite_labels(store, name, how, tiles):
    run, old = grid(store, name, 4000)
    commit_parts(store, name, how, *([(run["x"], at, old[at] + 1)] for at in tiles))
    assert (run["x"][:] == old + 1).all()


@pytest.mark.parametrize("stored", [[30, 20, 10], [10, 20, 30], [10, 20], [10, 30]])
def test_a_ticket_is_compared_with_first_labels_that_are_stored_meanwhile(store, name, stored):
    run, agree = store.create_group(name), stored == [10, 20, 30][: len(stored)]
    lat, sst = (run.create_array(last, 3, "f8", dims="lat") for last in ("lat", "sst"))
    with store.prepare() as part:
        part.write(sst, np.s_[:], xr.DataArray([1.0, 2, 3], {"lat": [10.0, 20, 30]}))
    lat[: len(stored)] = stored
    outcome = contextlib.nullcontext() if agree else pytest.raises(ValueError, match="label")
    with outcome, store.transaction() as change:
        change.add_tickets([part.ticket])
    assert (sst[0] == 1) == agree


HUGE_TILES = {
    "halos": np.s_[:200_001, 199_999:],
    "inside": np.s_[:, 5:300_000],
    "strided": np.s_[::2, ::3],
}


@HOW
@pytest.mark.parametrize("tiles", HUGE_TILES)
def test_huge_tiles_may_rewrite_labels_only_if_they_agree(store, name, how, tiles):
    run, old = grid(store, name, 400_000)
    (first, second), new, wanted = HUGE_TILES[tiles], old + 1, old.copy()
    wrong = new + (np.arange(len(new)) == (199_998 if tiles == "strided" else 200_000))
    ours = [(run["x"], first, new[first])]
    with pytest.raises(ValueError, match="labels"):
        commit_parts(store, name, how, ours, [(run["x"], second, wrong[second])])
    assert (run["x"][:] == old).all()
    commit_parts(store, f"{name} again", how, ours, [(run["x"], second, new[second])])
    wanted[first], wanted[second] = new[first], new[second]
    assert (run["x"][:] == wanted).all()


@HOW
@pytest.mark.parametrize("label", ["x", "station"])
@pytest.mark.parametrize("at", [np.s_[7:200_000], np.s_[1::7], np.arange(1100) ** 2 // 5 + 9])
def test_one_part_writes_many_labels_that_the_others_values_have(store, name, how, label, at):
    run, labels = store.create_group(name), np.arange(1, 250_001) / 3
    run.create_array(label, len(labels), "f8", dims="x")
    sst = run.create_array("sst", len(labels), "f4", dims="x", attrs={"coordinates": label})
    at = np.unique(at) if isinstance(at, np.ndarray) else at

    def commit(key, own):
        given = xr.DataArray(np.ones(len(own)), {label: ("x", own)}, "x")
        given = given if label == "x" else given.set_xindex(label)
        commit_parts(store, key, how, [(sst, at, given)], [(run[label], np.s_[:], labels)])

    wrong = labels[at].copy()
    wrong[-2] += 0.1
    with pytest.raises(ValueError, match="labels"):
        commit(name, wrong)
    assert not run["sst"][at].any() or np.isnan(run["sst"][at]).all()
    commit(f"{name} again", labels[at].astype("f4"))
    assert (run["sst"][at] == 1).all()


@pytest.mark.parametrize("stored", [[30, 20, 10], [10, 20, 30]])
def test_a_waiting_rank_is_compared_with_first_labels_that_are_stored_meanwhile(
    store, name, stored
):
    run, agree = store.create_group(name), stored[0] == 10
    lat, sst = (run.create_array(last, 3, "f8", dims="lat") for last in ("lat", "sst"))
    ranks = [store.collective(key=name, rank=rank, ranks=2) for rank in range(2)]
    with ranks[0].part() as part:
        part.write(sst, np.s_[:], xr.DataArray([1.0, 2, 3], {"lat": [10.0, 20, 30]}))
    time.sleep(0.5)  # The verdict must be the same if the part is made later.
    lat[:] = stored
    with ranks[1].part():
        pass
    with contextlib.nullcontext() if agree else pytest.raises(ValueError, match="10"), ranks[0]:
        ranks[0].wait()
    with contextlib.nullcontext() if agree else pytest.raises(upwell.Unavailable):
        ranks[1].close()
    assert (sst[0] == 1) == agree


@pytest.mark.parametrize("label", ["lat", "height"])
@pytest.mark.parametrize("change", [0, 1])
def test_a_ticket_relies_on_coordinates_that_are_no_indexes(store, name, url, label, change):
    cells = ("y", "x"), np.ones((2, 2))
    data = xr.Dataset({"sst": cells}, {"lat": cells, "height": 2.0})
    upwell.to_upwell(data, url)
    run = store[name]
    with store.prepare() as part:
        part.write(run["sst"], ..., (data.sst * 2).assign_coords({"not stored": 1}))
    run[label][...] = data[label].values + change
    with pytest.raises(ValueError, match=label) if change else contextlib.nullcontext():
        store.commit([part.ticket])
    assert (run["sst"][:] == 2 - change).all()


@pytest.mark.parametrize("size", [2, 150_000])
def test_a_ticket_outlasts_a_write_of_the_same_labels(store, name, size):
    run, labels = grid(store, name, size)
    with store.prepare() as part:
        part.write(*values(run, 0, labels))
    run["x"][:] = labels
    store.commit([part.ticket])
    assert (run["sst"][0] == labels).all()


@HOW
@pytest.mark.parametrize("agree", [False, True])
def test_first_labels_in_characters_are_compared_too(store, name, how, agree):
    run, words = store.create_group(name), np.array([b"Oslo", b"Bod"])
    run.create_array("x", (2, 4), "S1", dims=("x", "letter"))
    run.create_array("sst", 2, "i8", dims="x")
    given = xr.DataArray([1, 1], {"x": words if agree else words[::-1]})
    parts = [(run["x"], ..., words.view("S1").reshape(2, 4))], [(run["sst"], ..., given)]
    with contextlib.nullcontext() if agree else pytest.raises(ValueError, match="labels"):
        commit_parts(store, name, how, *parts)
    assert run["sst"][0] == agree

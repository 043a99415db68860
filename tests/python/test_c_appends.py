"""The append of C and Fortran keeps the rules of Python's."""

import contextlib
import ctypes

import numpy as np
import pytest
from stateful.c_client import CClient, Refused, _Box
from test_equal_times import ODD_DAY, TEN_PAST, floats_around_a_day, upsert_each
from test_inner_groups import MONTHS, assert_untouched, by_hand
from test_steps import new_run

import upwell


@pytest.fixture
def append(store):
    """Writes the other times, by path, only after it has asked for the append."""

    def append(run, step, time, others=(), tickets=()):
        change = client._make("transaction_begin", client.cluster)
        cleanup.callback(client._library.upwell_transaction_close, change)
        group = client.open_group(run.name, cleanup)
        client.call("transaction_append", change, group, step, float(time))
        for path, label in dict(others).items():
            array, box = client.open_array(f"{run.name}/{path}", cleanup), _Box(1, (step,), (1,))
            cell = np.int64(label).tobytes(), ctypes.c_size_t(8)
            client.call("transaction_write", change, array, ctypes.byref(box), "int64", *cell)
        for ticket in tickets:
            client.call("transaction_add_tickets", change, ticket, ctypes.c_size_t(len(ticket)))
        client.call("transaction_commit", change)

    with contextlib.closing(CClient(store.address)) as client, contextlib.ExitStack() as cleanup:
        yield append


@pytest.mark.parametrize("months", [0, MONTHS])
def test_an_inner_group_with_steps_of_its_own_is_left_alone(store, name, append, months):
    run = new_run(store, name, ())
    normals = by_hand(run, months)
    for step in range(MONTHS + 1):
        append(run, step, step)
    assert normals.sizes["time"] == months
    if months:
        assert_untouched(normals, None)


def test_a_nest_that_is_a_member_needs_a_new_time(store, name, append):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    append(run, 0, 6, {"nest/time": 6})
    with pytest.raises(Refused, match="fill value"):
        append(run, 1, 12)
    with pytest.raises(Refused, match="twice"):
        append(run, 1, 12, {"nest/time": 6})
    append(run, 1, 12, {"nest/time": 12})
    assert (nest["time"][:].tolist(), nest.latest()) == ([6, 12], 1)


def test_a_nest_without_times_does_not_grow_alone(store, name, append):
    run = new_run(store, name, ())
    nest = by_hand(run, 0, dated=False)
    with pytest.raises(Refused, match="time"):
        append(nest, 0, 6)
    assert nest.sizes["time"] == 0
    append(run, 0, 6)
    assert nest.latest() == 0


def test_a_nest_that_another_part_begins_has_its_first_step_published(store, name, append):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    with store.prepare() as part:
        for array in (nest["time"], nest["sst"]):
            part.resize(array, time=1)
            part.write(array, 0, 6)
    append(run, 0, 6, tickets=[part.ticket])
    assert (run.latest(), nest.latest()) == (0, 0)


def test_a_time_under_another_name_relabels_its_step(store, name, append):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    run.create_array("valid", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", (0, 2), "f4", dims=("time", "x"), attrs={"coordinates": "valid"})
    append(run, 0, 0, {"valid": 6})
    run["sst"][0] = 1
    run.unpublish(0)
    append(run, 0, 0, {"valid": 9})
    assert run["valid"][0] == 9 and np.isnan(run["sst"][0]).all()


@pytest.mark.parametrize("nest_has", ["nothing", "its times", "a withdrawn step"])
def test_no_part_publishes_a_nest_that_none_has_written(store, name, append, nest_has):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", [6] * (nest_has == "a withdrawn step"))
    nest.unpublish(0)
    if nest_has == "its times":
        nest.resize(time={"time": [6]})
    run.set_members("nest")
    with store.prepare() as part:
        for array in (run["time"], run["sst"]):
            part.resize(array, time=1)
        part.write(run["sst"], 0, 6)
    with pytest.raises(Refused, match="nest"):
        append(run, 0, 6, tickets=[part.ticket])
    assert (run["sst"].latest(), nest.latest()) == (None, None)


def test_a_transaction_takes_only_handles_of_its_own_cluster(store, name):
    new_run(store, name, ())
    with upwell.local_cluster(nodes=2) as apart, contextlib.ExitStack() as cleanup:
        own, same, other = (
            cleanup.enter_context(contextlib.closing(CClient(address)))
            for address in (store.address, f"{store.address},{store.address}", apart.address)
        )
        calls = [
            ("transaction_publish", own.open_array(f"{name}/sst", cleanup), 0),
            ("transaction_append", own.open_group(name, cleanup), 0, 6.0),
        ]
        changes = [client._make("transaction_begin", client.cluster) for client in (same, other)]
        for change in changes:
            cleanup.callback(own._library.upwell_transaction_close, change)
        for call, *arguments in calls:
            own.call(call, changes[0], *arguments)
            with pytest.raises(Refused, match="another cluster"):
                own.call(call, changes[1], *arguments)


@pytest.mark.parametrize("hour", [12, 9])
def test_a_restarted_ensemble_gives_each_member_the_time(store, name, append, hour):
    members = [new_run(store, f"{name}/m{number}", (6, 12, 18)) for number in range(2)]
    (ensemble := store[name]).set_members("m*")
    ensemble.unpublish(1)
    with store.prepare() as part:
        for member in members:
            part.write(member["sst"], 1, hour)
    append(ensemble, 1, hour, tickets=[part.ticket] * (hour == 12))
    assert [(own.latest(), own["time"][1]) for own in members] == [(1, hour)] * 2


def test_a_reruns_exact_time_between_float32_ones_stays_so(store, name, url, append):
    floats_around_a_day(url)
    (run := store[name]).unpublish(1)
    append(run, 1, ODD_DAY)
    run["level"][1] = 7
    for step in (1, 2):
        run.publish(step)
    assert upsert_each(url, [TEN_PAST]) == [7, 7, 7, 0]

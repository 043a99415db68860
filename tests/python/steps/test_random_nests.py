"""A run publishes, restarts and drops at random. Its nest must show just the same period."""

from random import Random

import pytest
from plain_runs import add, hours_shown, new_run

import upwell

# The run's pace, and the nest's first hour and pace. The run starts at hour 0.
NESTS = {
    "in step": (6, 0, 6),
    "finer": (6, 0, 2),
    "coarser": (6, 0, 18),
    "far coarser": (1, -196, 200),
    "later": (6, 12, 3),
    "earlier means": (6, -5, 2),
    "means between the states": (24, 12, 24),
}


def store_hours(store, group, hours):
    """As a model does that publishes by a call of its own."""
    if not hours:
        return
    start = group["time"].shape[0]
    with store.transaction() as change:
        for array, cells in ((group["time"], hours), (group["sst"], [[hour] for hour in hours])):
            change.resize(array, time=start + len(hours))
            change.write(array, slice(start, None), cells)


@pytest.mark.parametrize("is_ahead", [False, True])
@pytest.mark.parametrize("kind", NESTS)
def test_a_nest_shows_the_period_that_its_run_does(store, name, kind, is_ahead):
    random, (pace, first, own_pace) = Random(f"{kind}{is_ahead}"), NESTS[kind]
    hours, own = [*range(0, 9 * pace, pace)], [*range(first, 8 * pace + 1, own_pace)]
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    published = dropped = 0
    while published < len(hours):
        move = random.choices(["publish", "unpublish", "drop"], [5, 1, 1])[0]
        step = random.randint(dropped, published)
        print(move, step, "of", published)
        if move == "publish":
            until = hours[-1 if is_ahead else published]
            for group, times in ((run, hours), (nest, own)):
                store_hours(store, group, [h for h in times[len(group["time"]) :] if h <= until])
            stored = nest["time"][:].tolist()
            if len(stored) <= published and stored == hours[: len(stored)]:  # It may be just slow.
                with pytest.raises(upwell.OutOfRange):
                    run.publish(published)
                for array in (run["time"], run["sst"]):
                    array.publish(published)
            else:
                run.publish(published)
            published += 1
        elif move == "unpublish":
            run.unpublish(published := step)
        elif step:
            run.drop(time=slice(0, dropped := step))
        steps = [sum(hour < time for hour in hours) for time in own]
        wanted = [time for time, at in zip(own, steps, strict=True) if dropped <= at < published]
        assert hours_shown(nest) == wanted


@pytest.mark.parametrize("batches", [[[8, 10, 12]], [[8], [10], [12]], [[8, 10]]])
def test_a_publish_leaves_out_what_a_restarted_nest_has_left_behind(store, name, batches):
    run = new_run(store, name)
    nest = new_run(run, "nest", ())
    add(nest, *range(19))
    run.set_members("nest")
    run.unpublish(2)
    for hours in batches:
        add(nest, *hours)
    run.publish(2)
    assert hours_shown(nest) == [*range(7), *(hour for hours in batches for hour in hours)]

"""The moments of many drops stay within the nodes' memory, and go again in slices."""

import pytest
from harness import wait_until

import upwell

VARIABLES = 100


def make_run(store, steps):
    for number in range(VARIABLES):
        store.create_array(f"run/v{number}", (steps, 2), "int32", dims=("time", "x"))[:] = number
    return store["run"]


def test_drops_share_moments_that_still_have_every_step(make_cluster):
    store = make_cluster(memory="64MiB", shards=4).connect()
    run = make_run(store, 200)
    for step in range(199):
        run.drop(time=slice(step, step + 1))
    wait_until(lambda: len(store.history("run")) < 150)
    moments = store.history("run")
    store.revert("run", at=moments[-1])
    assert (run["v7"][:] == 7).all()


@pytest.mark.parametrize("keeps_none", [False, True])
def test_a_large_purge_takes_several_commits_and_leaves_nothing(make_cluster, keeps_none):
    cluster = make_cluster(memory="1GiB", shards=4)
    run = make_run(store := cluster.connect(), 220)
    for step in range(219):
        run.drop(time=slice(step, step + 1))
    newest = store.history("run")[0]
    run.keep_history(None) if keeps_none else store.purge("run")
    assert store.history("run") == []
    with pytest.raises(upwell.NotFound):
        store.open("run", at=newest)
    store.flush()
    assert cluster.log("node-1").count(' the history of "run"') == 2

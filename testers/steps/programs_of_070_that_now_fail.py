"""Programs that 0.7.0 ran, and that now fail or differ. The control leaves out each one's trigger."""
from lib import *

def forcing(cluster):
    """The forcing's steps are published again unwritten, which is the manual's undo, before the model writes."""
    run = new_run(cluster, NAME + "f", variables=("sst", "wind"))
    run.unpublish(2)
    if CONTROL:
        run["wind"].unpublish(2, keep_cells=True)
    run["wind"].publish(2)
    run["sst"][2] = 2
    run.publish(2)

def members(cluster):
    """An array whose first dimension was its order now takes the group's declared steps."""
    run = cluster.create_group(NAME + "m", steps="step")
    state = run.create_array("state", (0, 4), "f4", dims=("member", "step"), **{"order": "member"} if CONTROL else {})
    state.append(np.ones(4))
    assert state.shape == (1, 4), state.shape

def tickets(cluster):
    """Two components commit their own tickets for a new step. One's variable has another order."""
    run = new_run(cluster, NAME + "t", ())
    run.create_array("salt", (0, 4), "f4", dims=("time", "x"), order="time" if CONTROL else "x")
    with cluster.prepare() as part:
        part.resize(run["salt"], time=1)
        part.write(run["salt"], 0, 2)
    run.resize(time={"time": [0]})
    run["sst"][0] = 2
    run["sst"].publish(0)
    cluster.commit([part.ticket])

def story(cluster):
    wrong = False
    for case in cases("forcing", "members", "tickets"):
        try:
            globals()[case](cluster)
            verdict(case, False)
        except (ValueError, AssertionError) as error:
            wrong = verdict(case, True, error)
    return wrong

main(story)

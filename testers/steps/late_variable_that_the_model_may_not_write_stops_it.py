"""The model's user may write `run/time` and `run/ocean`. An analyst adds `run/diag/k`. From then on the model's
append, resize, publish and unpublish raise PermissionDenied. Promise: C23, a late variable never holds the model up;
steps.md speaks of a model that "may not write that variable". Cause: the client still names it, in Resize{if_there},
Publish{if_written} and Unpublish, and the rights are checked for those. The control adds no variable."""
from lib import *

def story(cluster):
    run, errors = new_run(cluster, NAME, variables=["ocean/sst"]), {}
    folder = os.environ["SCRATCH"] + "/model"
    command("user", "add", NAME, "--out", folder, "--write", f"{NAME}/time", "--write", f"{NAME}/ocean", "--read", NAME)
    own = upwell.connect(credentials=folder)[NAME]
    if not CONTROL:
        run.create_array("diag/k", (4, 4), "f4", dims=("time", "x"))[:] = 5
    calls = {"append": lambda: own.append({"time": 24, "ocean/sst": np.ones(4)}), "publish": lambda: own.publish(3),
             "resize": lambda: own.resize(time={"time": [30]}), "unpublish": lambda: own.unpublish(3)}
    for name, call in calls.items():
        try:
            call()
        except upwell.PermissionDenied as error:
            errors[name] = str(error)[:60]
    return verdict("the model", errors, errors)

main(story)

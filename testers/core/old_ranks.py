"""The story that the scripts about waiting ranks share."""
import time
import lib
import numpy as np


def story(local, meanwhile=lambda: None, publish_first=True):
    import upwell
    old, new = local.up("--nodes=4"), local.connect()
    run = old.create_group("run")
    run.create_array("time", 0, "int64", dims="time", attrs={"units": "hours since 2027-01-06"})
    sst = run.create_array("sst", (0, 4), "float32", dims=("time", "x"))
    run.resize(time={"time": [0, 6]})
    key = old.new_key()
    ranks = [old.collective(key=key, rank=rank, ranks=2) for rank in (0, 1)]
    def hand_over(rank, step):  # The old run writes 100.
        with ranks[rank].part() as part:
            part.write(sst, np.s_[step, 2 * rank : 2 * rank + 2], 100)
    hand_over(0, 0), hand_over(1, 0), [rank.wait() for rank in ranks]
    run.publish(0)
    hand_over(0, 1), time.sleep(0.5)  # Rank 1 hangs, so the model is started again. The rerun writes 200.

    rerun = new["run"]
    rerun.unpublish(1)
    rerun["sst"][1, :3] = 200
    if publish_first:
        rerun["sst"][1, 3:] = 200
        rerun.publish(1)
    meanwhile()
    hand_over(1, 1)  # The old rank wakes.
    for rank in ranks:
        try:
            rank.wait(), lib.say("an old rank is acknowledged")
        except upwell.InvalidArgument as error:
            lib.say("refused:", error)
    if not publish_first:
        rerun["sst"][1, 3:] = 200
        rerun.publish(1)
    assert rerun.latest() == 1
    lib.say("the rerun's published step holds", found := rerun["sst"][1].tolist())
    return found != [200] * 4

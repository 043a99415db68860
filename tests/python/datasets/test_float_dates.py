"""A date means the step whose float stands for that second."""

import numpy as np


def test_a_drop_up_to_a_date_spares_the_next_hour_of_float32_days(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "f4", dims="time", attrs={"units": "days since 2027-01-05"})
    sst = run.create_array("sst", 0, "f4", dims="time")
    run.append({"time": np.float32(np.arange(48) / 24), "sst": np.ones(48)})
    run.drop(time=slice(None, "2027-01-06T00"))
    assert sst.dropped == [range(25)]

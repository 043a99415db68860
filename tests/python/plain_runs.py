"""The plainest run of a model, whose cells hold the hour of their step."""

import numpy as np
import xarray as xr

NAN = float("nan")


def new_run(parent, name, hours=(0, 6, 12, 18), **sst):
    run = parent.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", (0, 4), "f4", dims=("time", "x"), **sst)
    for hour in hours:
        add(run, hour)
    return run


def add(run, *hours):
    return run.append({"time": list(hours), "sst": np.outer(hours, np.ones(4))})


def opened(run, **options):
    return xr.open_dataset(run, decode_times=False, **{"published": True} | options)


def hours_shown(run):
    data = opened(run)
    assert data.sst.values.tolist() == np.outer(data.time, np.ones(4)).tolist()
    return data.time.values.tolist()


def add_diagnostic(run, name="kelvin"):
    steps = run.sizes["time"]
    array = run.create_array(name, (steps, 4), "f4", dims=("time", "x"))
    array[...] = run["sst"][...] + 273
    for step in range(steps):
        array.publish(step)
    return array

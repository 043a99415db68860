"""Stores forecasts, and joins their parts by hand, as xarray's users would."""

import numpy as np
import xarray as xr

STEP_HOURS = 12


def cells(cycle, member, step):
    return (1000 * cycle + 100 * member + 10 * step + np.arange(6).reshape(2, 3)).astype("f4")


def day(cycle):
    return f"2027-01-{cycle + 1:02}"


def new_run(parent, name, cycle=0, units="K", lat=(10, 20)):
    run = parent.create_group(name)
    run.create_array("time", 0, "int64", dims="time", attrs={"units": f"hours since {day(cycle)}"})
    run.create_array("y", 2, "f8", dims="y")[...] = lat
    run.create_array("sst", (0, 2, 3), "f4", dims=("time", "y", "x"), attrs={"units": units})
    return run


def add_steps(run, cycle, member, steps):
    fields = [cells(cycle, member, step) for step in steps]
    run.append({"time": [STEP_HOURS * step for step in steps], "sst": np.array(fields)})


def new_forecast(store, name, cycles=2, members=2, steps=4):
    forecast = store.create_group(name)
    forecast.set_cycles("%Y-%m-%d", steps=steps, members="m*", count=members)
    for cycle in range(cycles):
        add_cycle(forecast, cycle, members, steps)
    return forecast


def add_cycle(forecast, cycle, members=2, steps=4):
    for member in range(members):
        add_steps(new_run(forecast, f"{day(cycle)}/m{member}", cycle), cycle, member, range(steps))


def _concat(parts, dim):
    options = {"join": "outer", "data_vars": "all", "coords": "minimal", "compat": "equals"}
    return xr.concat(parts.values(), dim, **options).assign_coords({dim: [*parts]})


def by_hand(forecast, dates):
    """The cube and the best of a forecast whose cycles have those dates. The second is None if no
    cycle has published a step in all of its members."""
    leads, newest = {}, {}
    for name, date in dates.items():
        cycle = forecast[name]
        groups = {member: cycle[member] for member in cycle.members} or {"": cycle}
        parts = {key: xr.load_dataset(group, published=True) for key, group in groups.items()}
        joined = parts.get("") or _concat(parts, "member")
        for time in set.intersection(*({*part.indexes["time"]} for part in parts.values())):
            newest[time] = joined.sel(time=time, drop=True)
        spans = np.array([time - date for time in joined.indexes["time"]], "m8[ns]")
        leads[date] = joined.assign_coords(time=spans).rename(time="lead")
    cube = _concat(leads, "init")
    if not newest:
        return cube, None
    return cube, _concat(dict(sorted(newest.items())), "time").reindex_like(cube)

"""A model restarts again and again, with other output times, under windows that change."""

from random import Random

import numpy as np
import pytest
from plain_runs import new_run

import upwell

LAYOUTS = ("plain", "member", "own window", "counter", "backwards")


class Model:
    """The acknowledged hours by index, and the steps that each variable's window has freed."""

    def __init__(self, store, name, layout):
        self.run, self.sign = new_run(store, name, ()), -1 if layout == "backwards" else 1
        self.owners, self.times = {"sst": self.run}, ["time"]
        if layout == "member":
            self.owners["nest/sst"] = new_run(self.run, "nest", ())
            self.times.append("nest/time")
            self.run.set_members("nest")
        elif layout == "own window":
            self.owners["ice"] = self.run.create_array("ice", (0, 4), "f4", dims=("time", "x"))
        elif layout == "counter":
            units = {"units": self.run["time"].attrs.pop("units")}
            self.run.create_array("valid", 0, "i8", dims="time", attrs=units)
            self.run["sst"].attrs["coordinates"] = "valid"
            self.times = ["valid"]
        self.hours, self.windows, self.freed = {}, {}, {path: set() for path in self.owners}

    def retain(self, path, steps):
        print("retain", path, steps)
        self.owners[path].retain(steps)
        self.windows[path] = steps
        self.expire()

    def expire(self):
        for path, steps in self.windows.items():
            self.freed[path] |= {*range(max(self.hours, default=0) + 1 - steps)}

    def restart(self, step):
        print("unpublish", step)
        self.run.unpublish(step)
        self.hours = {at: hour for at, hour in self.hours.items() if at < step}

    def stored_hours(self, path=None):
        return (self.sign * self.run[path or self.times[0]][:]).tolist()

    def give(self, hours):
        values = {"time": len(self.hours) + np.arange(len(hours))}
        values |= dict.fromkeys(self.times, np.multiply(hours, self.sign))
        return self.run.append(values | dict.fromkeys(self.owners, np.outer(hours, [1] * 4)))

    def append(self, hours):
        print("append", hours, "to", self.stored_hours())
        added = self.give(hours)
        assert added[0] > max(self.hours, default=-1) and self.run.latest() == added[-1]
        self.hours |= zip(added, hours, strict=True)
        for freed in self.freed.values():
            freed -= {*added}
        self.expire()
        self.check()

    def check(self):
        for path in self.times:
            stored = self.stored_hours(path)
            assert (np.diff([stored[at] for at in sorted(self.hours)]) > 0).all(), stored
            assert all(stored[at] == hour for at, hour in self.hours.items())
        for path, freed in self.freed.items():
            array = self.run[path]
            assert array.latest() == max(self.hours)
            assert {at for steps in array.dropped for at in steps} == freed
            assert all(array[at, 0] == hour for at, hour in self.hours.items() if at not in freed)


@pytest.mark.parametrize("seed", range(20))
def test_times_stay_in_order_and_no_step_is_lost(store, name, seed):
    random, model = Random(seed), Model(store, name, LAYOUTS[seed % len(LAYOUTS)])
    for path in reversed(model.owners):
        model.retain(path, random.choice([2, 4, 7] if path == "sst" else [1, 6, 100]))
    model.append([*range(1000, 1120, 6)])
    for _ in range(4):
        if random.random() < 0.4:
            model.retain(random.choice([*model.owners]), random.choice([1, 3, 12]))
        model.restart(random.choice([0, *random.choices([*model.hours], k=4)]))
        hour = max(model.hours.values(), default=random.choice([900, 994, 997]))
        pace = random.choice([1, 3, 6, 6, 9, 24])
        for _ in range(random.randint(1, 6)):
            gaps = random.choices([pace, 1, 40], [10, 1, 1], k=random.choice([1, 1, 1, 3, 18]))
            model.append(hours := (hour + np.cumsum(gaps)).tolist())
            hour = hours[-1]
        for refused in [hour, 500][: len(model.hours)]:  # A retry, and a time that is late.
            with pytest.raises(upwell.InvalidArgument, match=r"twice|in order"):
                model.give([refused])

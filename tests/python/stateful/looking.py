"""Reads everything that there is to read, with its labels. A view has each `Variable` by path."""

import numpy as np

import upwell
from stateful.model import EPOCH, VARIABLES, Finding, Variable

_SECONDS = {"days": 86400, "hours": 3600, "minutes": 60, "seconds": 1}


def _steps(runs):
    return {step for run in runs for step in range(run.start, run.stop)}


def _hours(counts, units, is_made_ahead):
    unit, since = units.split(" since ")
    origin = (np.datetime64(since.removesuffix("+00:00"), "s") - EPOCH).astype(int)
    return [  # Unwritten integers read as their least value, or as zero.
        int(origin + count * _SECONDS[unit]) // 3600
        if count > -(2**31) and (count or not step or not is_made_ahead)
        else None
        for step, count in enumerate(counts)
    ]


class Eyes:
    """Reads through handles that it keeps, as a job that follows the datasets would."""

    def __init__(self, cluster):
        self._cluster, self._handles, self._units = cluster, {}, {}

    def _read(self, info, snapshot):
        key, dropped = (info.id, snapshot), _steps(info.dropped)
        if key not in self._handles:
            self._handles[key] = self._cluster.open(info.spec.name, snapshot=snapshot)
        array = self._handles[key]
        if dropped:
            cells = np.full(info.spec.shape, np.nan)
            if kept := [step for step in range(len(cells)) if step not in dropped]:
                cells[kept] = array[kept]
        else:
            cells = np.asarray(
                array[tuple(slice(0, length) for length in info.spec.shape)[: array.ndim]]
            )
        if not info.spec.name.endswith(("/time", "/time_daily")):
            return cells.tolist()
        if info.id not in self._units:
            self._units[info.id] = array.attrs["units"]
        return _hours(cells.tolist(), self._units[info.id], array.dtype == "int32")

    def look(self, root, snapshot=None):
        """Gives the view, and the paths of all groups and arrays."""
        session = self._cluster._session
        listing = (session.at(snapshot) if snapshot else session).list(root)
        infos = {info.spec.name: info for info in listing.arrays}
        try:
            read = {path: self._read(info, snapshot) for path, info in infos.items()}
        except upwell.Error as error:
            raise Finding("unreadable", repr(error)) from error

        def inherited(path, name):
            while path := path.rpartition("/")[0]:
                if f"{path}/{name}" in read:
                    return read[f"{path}/{name}"]
            return None

        view = {}
        for path, info in infos.items():
            if (name := path.rpartition("/")[2]) in VARIABLES:
                hours, lats = (inherited(path, dim) for dim in info.spec.dims)
                if [len(hours or ()), len(lats or ())] != list(info.spec.shape):
                    raise Finding("shapes differ", f"{path} {info.spec.shape}: {hours}, {lats}")
                others = inherited(path, "station"), inherited(path, "height")
                steps = _steps(info.published), _steps(info.dropped)
                view[path] = Variable(name, hours, lats, *others, read[path], *steps)
        return view, {*infos, *listing.groups}


def variable_of(data):
    """What an `xarray.DataArray` shows. Its times must be decoded."""
    times = data[data.dims[0]].values
    hours = [None if np.isnat(t) else int((t - EPOCH) // np.timedelta64(1, "h")) for t in times]
    stations, height = (
        data[name].values.tolist() if name in data.coords else None
        for name in ("station", "height")
    )
    rows = data.values.tolist()
    return Variable(data.name, hours, data["lat"].values.tolist(), stations, height, rows)

"""Opens what an address names in xarray, and opens it again only if the cluster has changed."""

import contextlib
import functools
import hashlib
import itertools
import threading
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import xarray as xr

from upwell import _native
from upwell._catalog import Contents
from upwell._files.gathering import gather
from upwell._group import Group
from upwell._serving.addresses import Address
from upwell._serving.maps import locating
from upwell._serving.versions import check_meaning
from upwell._serving.views import Query, Steps
from upwell._session import Session
from upwell._steps import steps_in
from upwell._views.parts import declares_members
from upwell._xarray.backend import dataset_of
from upwell.errors import NotFound

MAX_OPEN_DATASETS = 16
MAX_KEPT_GRIDS = 4

_ticks = itertools.count()  # Orders requests and openings.


@dataclass(frozen=True)
class _Grid:
    digest: bytes
    lon: xr.Variable = field(compare=False)
    lat: xr.Variable = field(compare=False)


@functools.lru_cache(MAX_KEPT_GRIDS)
def _finder(grid: _Grid) -> locating.Finder:
    return locating.finder(grid.lon, grid.lat)


@dataclass
class Opened:
    dataset: xr.Dataset
    _grids: dict[tuple[str, str], _Grid] = field(default_factory=dict)

    def place_names(self, variable: str) -> tuple[str, str]:
        lon, lat = (
            locating.coordinate(self.dataset, variable, k) for k in ("longitude", "latitude")
        )
        return lon, lat

    def finder(self, variable: str) -> locating.Finder:
        if (names := self.place_names(variable)) not in self._grids:
            lon, lat = (self.dataset.variables[name] for name in names)
            locating.check_size(lon, lat)
            lon, lat = lon.compute(), lat.compute()
            digest = hashlib.sha256(repr([(v.dims, v.shape, v.dtype) for v in (lon, lat)]).encode())
            digest.update(lon.values.tobytes() + lat.values.tobytes())
            self._grids[names] = _Grid(digest.digest(), lon, lat)
        return _finder(self._grids[names])


@dataclass
class _Slot:
    lock: threading.Lock = field(default_factory=threading.Lock)
    opened: Opened | None = None
    began: int = -1
    array: str = ""  # Any that the caller may list, since a listing of one has the version.
    version: object = None  # Of the cluster, before the opening.


@functools.lru_cache(MAX_OPEN_DATASETS)
def _slot(session: Session, address: Address) -> _Slot:
    return _Slot()


def _open(session: Session, address: Address, group: Contents) -> xr.Dataset:
    usual = "best" if _native.declarations_in(group.attributes).cycles else None
    if view := address.view or usual or ("cube" if declares_members(group) else None):
        handle: Any = Group(session, group.ref)
        return xr.open_dataset(handle, engine="upwell", view=view, cache=False)
    root = replace(gather(session, group.name, 1)[0], groups={})
    steps, taken = Steps.of(root, address), {}
    if steps.dim:
        taken[steps.dim] = np.array([step for run in steps.shown for step in run], np.int64)
    for info in (info for info in root.arrays.values() if info.dropped):
        shown = taken.get(dim := info.spec.order, np.arange(info.spec.shape[info.order_dim]))
        taken[dim] = np.setdiff1d(shown, steps_in(info.dropped))
    dataset = dataset_of(session, root, taken)
    return dataset.assign_coords(
        {d: dataset[d].values for d in dataset.dims if d in dataset.coords}
    )


def _any_array(session: Session, name: str) -> str:
    with contextlib.suppress(NotFound):
        while not (group := Contents.fetch(session, name, 1)).arrays and group.groups:
            name = next(iter(group.groups.values())).name
        return next((info.spec.name for info in group.arrays.values()), "")
    return ""


def _version(session: Session, array: str) -> object:
    listing = session.list(array, levels=0) if array else _native.Listing()
    return next(((listing.life, info.writes.as_of) for info in listing.arrays if info.writes), None)


def opened(query: Query, name: str) -> Opened:
    """As fresh as an opening that begins now. A forecast is shown as its best series."""
    session, arrived = query.session, next(_ticks)
    group = Contents.fetch(session, name, levels=0)  # So the nodes judge every request.
    if session.snapshot:
        check_meaning(query, group)
    slot = _slot(session, address := replace(query.address, protocol="", path=name, at=0, life=0))
    with slot.lock:
        if slot.opened and (session.snapshot or slot.began > arrived):
            return slot.opened
        began = next(_ticks)
        if not (slot.opened and slot.version and slot.version == _version(session, slot.array)):
            slot.opened, slot.array = None, _any_array(session, name)
            slot.version = _version(session, slot.array)
            slot.opened = Opened(_open(session, address, Contents.fetch(session, name, levels=0)))
        slot.began = began
        return slot.opened

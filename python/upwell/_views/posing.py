"""Lets a view pose as a stored group of a snapshot, for the code that exports and serves those."""

import math
from dataclasses import dataclass, replace
from typing import Any, cast

from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._catalog import join
from upwell._keys import Indices
from upwell._session import Session
from upwell._spec import make_spec
from upwell._views.joined import Joined
from upwell._views.view import Fixed, View, block_of, open_view
from upwell.errors import NotFound

CHUNK_BYTES = 256 << 10  # A file or a request for less would cost more than its cells.


def _spec(view: View, name: str) -> _native.ArraySpec:
    own = view.variables[name]
    form, chunks = own.form, block_of(own, CHUNK_BYTES)
    notes = {"attributes": [*form.attrs]} | ({"text": True} if name in view.texts else {})
    spec = make_spec(
        join(view.name, name), own.shape, form.dtype, chunks=chunks or None, dims=own.dims,
        order=view.dim if view.dim in own.dims else None, fill_value=form.missing,
        attrs=form.attrs, notes=notes,
    )  # fmt: skip
    return _native.complete_spec(spec)


@dataclass(frozen=True)
class _Array:
    """Has the methods of `_native.Array` that read."""

    variable: Joined | Fixed
    _info: _native.ArrayInfo

    def info(self) -> _native.ArrayInfo:
        return self._info

    refresh = info

    def read_plain(self, *request: Any) -> None:
        """Leaves every index to `read`."""

    def read(self, boxes: Indices, out: NDArray[Any], *conditions: Any, **more: Any) -> None:
        flat, done, rank = out.reshape(-1), 0, len(self.variable.dims)
        for box in boxes.tolist():
            taken = tuple(range(*span) for span in box[:rank])
            shape = [*map(len, taken)]
            flat[done : (done := done + math.prod(shape))].reshape(shape)[...] = self.variable.read(
                taken
            )


class _Cluster:
    """Has the methods of `_native.Cluster` that find arrays, and knows of nothing but the view."""

    def __init__(self, view: View) -> None:
        self._view, self._real = view, view.source.session.list(view.source.ref, levels=0)
        self._arrays = [
            _Array(own, _native.imagined_array(number, _spec(view, name)))
            for number, (name, own) in enumerate(view.variables.items(), 1)
        ]
        notes = {"attributes": [*view.attrs], "arrays": [*view.variables]}
        self._attributes = _attributes.encode(view.attrs, notes)

    def listing(self, name: str, snapshot: object, levels: int | None) -> _native.Listing:
        listing = _native.empty_listing(name := _native.plain_name(name), self._real)
        if name == self._view.name:
            listing.groups = {name: self._attributes}
            listing.arrays = [array.info() for array in self._arrays if levels != 0]
        else:
            listing.arrays = [self.open_array(name, snapshot).info()]
        return listing

    def open_array(self, wanted: str | int | _native.ArrayInfo, snapshot: object) -> _Array:
        key = wanted.id if isinstance(wanted, _native.ArrayInfo) else wanted
        for array in self._arrays:
            if key in (array.info().id, array.info().spec.name):
                return array
        raise NotFound(f"the view of {self._view.name!r} has no variable {wanted!r}")

    def open_snapshot(self, name: str) -> _native.Snapshot:
        return self._view.source.session.client.open_snapshot(name)

    def find_dates(self, name: str, dim: str, first: str, last: str, snapshot: object) -> range:
        import xarray as xr  # It takes over a second to load.

        own = self._view.variables.get(dim)
        if not isinstance(own, Fixed) or "calendar" not in own.form.attrs:
            raise ValueError(f"{dim!r} has no dates in this view; select it by its indices")
        dates = xr.decode_cf(xr.Dataset({dim: (own.dims, own.cells, own.form.attrs)})).indexes[dim]
        return cast(range, range(len(dates))[dates.slice_indexer(first or None, last or None)])


def posed(view: View) -> Session:
    """Takes a snapshot's view, and gives a session in which the group has its variables."""
    client: Any = _Cluster(view)
    return replace(view.source.session, client=client, temporary=False)


def posing(frozen: Session, name: str, kind: str) -> Session:
    return posed(open_view(frozen, name, kind))

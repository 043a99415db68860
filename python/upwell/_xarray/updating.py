"""Appends to a stored dataset, or overwrites a region of it, in one commit."""

from collections.abc import Callable, Mapping
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr
from dask.delayed import delayed
from numpy.typing import NDArray

from upwell import _attributes
from upwell._array import open_arrays
from upwell._blocks import Box, shape_of_box
from upwell._catalog import Contents, join
from upwell._commit import Draft, Promised, check_write_size, commit
from upwell._fills import fill_means_missing
from upwell._growing import append_to_all
from upwell._session import Session
from upwell._spec import dims_of
from upwell._xarray.encoding import encode_like
from upwell._xarray.parts import Write, delayed_tickets, is_lazy, tickets_for
from upwell.errors import NotFound, TimedOut


def _equal(a: NDArray[Any], b: NDArray[Any]) -> NDArray[np.bool_]:
    return np.asarray((a == b) | ((a != a) & (b != b)))


class Update:
    """A dataset, encoded and checked against the stored one."""

    def __init__(self, session: Session, contents: Contents, dataset: xr.Dataset) -> None:
        self._session, self._contents, self._dataset = session, contents, dataset
        self._cells = encode_like(dataset, contents)
        self._arrays = contents.open(session)

    def _check_unchanged(self, name: str, why: str) -> None:
        stored, given = self._arrays[name][...], np.asarray(self._cells[name])
        if stored.shape != given.shape or not _equal(stored, given).all():
            raise ValueError(
                f"{name!r} differs from that of {self._contents.name!r}, and {why}; "
                "reindex the data to match, or leave it out with drop_vars"
            )

    def split(self, dims: set[str], why: str) -> dict[str, Any]:
        """The cells that lie along any of `dims`. The others must be the stored ones."""
        along = {}
        for name, cells in self._cells.items():
            if dims.isdisjoint(self._dataset[name].dims):
                self._check_unchanged(name, why)
            else:
                along[name] = cells
        return along

    def _find(self, dim: str) -> slice:
        """Where the dataset's labels stand among the stored ones."""
        if dim not in self._dataset.indexes or self._contents.arrays.get(dim) is None:
            raise ValueError(f"region='auto' needs a coordinate {dim!r}; give a slice instead")
        stored, given = self._arrays[dim][...], np.asarray(self._cells[dim])
        starts = np.flatnonzero(stored == given[0]) if len(given) else [0]
        found = [at for at in starts if np.array_equal(stored[at : at + len(given)], given)]
        if len(found) != 1:
            raise ValueError(
                f"these labels of {dim!r} do not stand just once, in a row, among those of "
                f"{self._contents.name!r}; give a slice, or use append_dim= for new steps"
            )
        return slice(found[0], found[0] + len(given))

    def spans(self, region: str | Mapping[str, Any]) -> dict[str, slice]:
        """The region's slices along those of its dimensions that the dataset has."""
        if isinstance(region, str):
            region = {str(dim): region for dim in self._dataset.indexes}
        sizes, spans = self._contents.sizes(), {}
        for dim, span in region.items():
            if dim not in self._dataset.dims:
                continue
            if dim not in sizes:
                raise ValueError(f"both datasets need the region's dimension {dim!r}")
            span = self._find(dim) if isinstance(span, str) and span == "auto" else span
            if not isinstance(span, slice) or span.step not in (None, 1):
                raise TypeError(f"a region takes 'auto' or slices without steps, not {span!r}")
            spans[dim] = slice(*span.indices(sizes[dim])[:2])
        return spans

    def _labels_are_new(self, name: str, box: Box) -> bool:
        """Labels may fill in missing ones, but never replace others."""
        array = self._arrays[name]
        stored, given = array[box], np.asarray(self._cells[name])
        differs = ~_equal(stored, given)
        missing = _equal(stored, array.fill_value) & fill_means_missing(
            self._contents.arrays[name].spec
        )
        if (differs & ~missing).any():
            raise ValueError(
                f"the labels {name!r} differ from those of {self._contents.name!r} in this region; "
                "use region='auto', or leave them out with drop_vars"
            )
        return bool(differs.any())

    def overwrites(self) -> list[Write]:
        """What replaces whole variables. Labels stay, since other variables rest on them."""
        for name in self._cells.keys() & self._contents.sizes().keys():
            self._check_unchanged(name, "labels other variables")
        return [
            (self._arrays[name], tuple(slice(0, length) for length in cells.shape), cells)
            for name, cells in self._cells.items()
            if name not in self._contents.sizes()
        ]

    def regions(self, spans: Mapping[str, slice]) -> list[Write]:
        """What to write, and where."""
        writes = []
        for name, cells in self.split(set(spans), "lies along none of the region").items():
            spec = self._contents.arrays[name].spec
            lengths = zip(spec.dims, spec.shape, strict=True)
            box = tuple(spans.get(dim, slice(0, length)) for dim, length in lengths)
            if shape_of_box(box) != cells.shape:
                raise ValueError(
                    f"{name!r} has shape {cells.shape}, but its region has {shape_of_box(box)}"
                )
            if dims_of(spec) != (name,) or self._labels_are_new(name, box):
                writes.append((self._arrays[name], box, cells))
        return writes


def updates(
    session: Session, contents: Contents, tree: Mapping[str, xr.Dataset]
) -> dict[str, Update]:
    groups = dict(contents.walk())
    if unknown := sorted(tree.keys() - groups.keys()):
        raise ValueError(f"{contents.name!r} has no groups {unknown}; add them with mode='a'")
    return {path: Update(session, groups[path], dataset) for path, dataset in tree.items()}


def _adopt_calendars(contents: Contents, tree: Mapping[str, xr.Dataset]) -> dict[int, str]:
    """An axis that was made empty takes the calendar of its first dates. Changes `contents`, and
    returns the attribute that each such array needs."""
    adopted = {}
    for path, group in contents.walk():
        for name, index in tree.get(path, xr.Dataset()).indexes.items():
            info = group.arrays.get(str(name))
            if (
                info
                and index.size
                and not info.spec.shape[0]
                and _attributes.note(info.spec.attributes, "any_calendar")
            ):
                calendar = getattr(index, "calendar", "proleptic_gregorian")
                adopted[info.id] = _attributes.encode({"calendar": calendar})["calendar"]
                info.spec.attributes |= {"calendar": adopted[info.id]}
    return adopted


def append(
    session: Session,
    contents: Contents,
    tree: Mapping[str, xr.Dataset],
    dim: str,
    repeat_labels: bool,
) -> range:
    if not any(dim in dataset.dims for dataset in tree.values()):
        raise ValueError(f"append_dim={dim!r} is none of the dataset's dimensions")
    calendars = _adopt_calendars(contents, tree)
    cells = {
        join(path, name): along
        for path, update in updates(session, contents, tree).items()
        for name, along in update.split({dim}, f"has no dimension {dim!r} to append along").items()
    }
    check_write_size(sum(array.nbytes for array in cells.values()), "append fewer steps")
    # Labels are checked here, against the stored ones.
    lazy = {name: c for name, c in cells.items() if is_lazy(c) and name.rpartition("/")[2] != dim}
    (cells,) = da.compute({name: c for name, c in cells.items() if name not in lazy})
    ids = {i.spec.name: i.id for _, group in contents.walk() for i in group.arrays.values()}

    def build(draft: Draft) -> range:
        now = Contents.fetch(session, contents.name)
        infos = {join(path, n): i for path, group in now.walk() for n, i in group.arrays.items()}
        if any(info.id != ids.get(info.spec.name, info.id) for info in infos.values()):
            raise NotFound(f"{now.name!r} was replaced meanwhile; nothing was appended")
        for info in (info for info in infos.values() if info.id in calendars):
            if _attributes.note(info.spec.attributes, "any_calendar"):
                settled = _attributes.encode({}, {"any_calendar": False})
                draft.edits.set_attributes(
                    info.id, "", settled | {"calendar": calendars[info.id]}, []
                )
            elif info.spec.attributes["calendar"] != calendars[info.id]:
                raise ValueError(
                    f"{info.spec.name!r} has just been given dates of another calendar"
                )
        promised = {name: Promised(array.shape) for name, array in lazy.items()}
        steps = append_to_all(session, draft, now, dim, cells | promised, repeat_labels)
        arrays = open_arrays(session, {name: infos[name].id for name in lazy})
        writes = [(arrays[name], p.box, lazy[name]) for name, p in promised.items() if p.box]
        for ticket in tickets_for(writes):
            draft.edits.add_ticket(ticket)
        return steps

    return commit(session, build)


def region_writes(
    session: Session,
    contents: Contents,
    tree: Mapping[str, xr.Dataset],
    region: str | Mapping[str, Any],
) -> list[Write]:
    if not region:
        return [w for own in updates(session, contents, tree).values() for w in own.overwrites()]
    spans: dict[str, dict[str, slice]] = {}
    writes = []
    for path, update in updates(session, contents, tree).items():
        # A group's labels may stand in a group above it.
        above = spans.get(path.rpartition("/")[0], {}) if path else {}
        above = {dim: span for dim, span in above.items() if dim not in tree[path].indexes}
        own = region if isinstance(region, str) else {**region, **above}
        spans[path] = above | update.spans(own)
        writes += update.regions(spans[path])
    found = {dim for own in spans.values() for dim in own}
    if absent := [] if isinstance(region, str) else sorted(region.keys() - found):
        raise ValueError(f"both datasets need the region's dimension {absent[0]!r}")
    if not found:
        raise ValueError("the region has no dimension; name one, with a slice")
    return writes


def _check_size(writes: list[Write]) -> None:
    size_bytes = sum(cells.nbytes for *_, cells in writes)
    check_write_size(size_bytes, "write it in parts, or use region= with atomic=False")


def staged(writes: list[Write], tickets: list[bytes] | None = None) -> Callable[[Draft], None]:
    """Stages the lazy cells, unless `tickets` stand for them, and returns what puts all the cells
    in one commit."""
    _check_size(writes)
    parts = tickets_for(writes) if tickets is None else tickets

    def build(draft: Draft) -> None:
        for ticket in parts:
            draft.edits.add_ticket(ticket)
        for array, box, cells in writes:
            if not is_lazy(cells):
                draft.write(draft.info(array._native), box, np.asarray(cells))

    return build


def write_atomically(writes: list[Write], tickets: list[bytes] | None = None) -> None:
    if writes:
        commit(writes[0][0]._session, staged(writes, tickets))


class _Commit:
    """The last task of a delayed write. As an object, it keeps dask from gathering the cells."""

    def __init__(self, writes: list[Write]) -> None:
        self._writes = writes

    def __call__(self, tickets: list[bytes], *after: object) -> None:
        try:
            write_atomically(self._writes, tickets)
        except TimedOut:  # Nobody held the parts while dask ran. This task does.
            write_atomically(self._writes)


def write_later(writes: list[Write], *after: object) -> Any:
    """A `Delayed` for `write_atomically`. `after` are results that dask must have first."""
    _check_size(writes)
    return delayed(_Commit(writes), pure=False)(delayed_tickets(writes), *after)

"""Reductions whose weights are stored too, and so must be of the same version as the cells."""

import contextlib
import posixpath
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from upwell import _native, _reducing
from upwell._labels import coordinate_of, labels_of
from upwell._session import Session
from upwell._steps import kept_runs
from upwell._values import indexes_of
from upwell.errors import NotFound, OutcomeUnknown, PermissionDenied, Unavailable

_LOST = object()  # Labels that may have changed since a snapshot that does not hold them.


@dataclass(frozen=True)
class StoredWeights:
    """`array[index]`, which has `dims`. The other fields are those of `_reducing`."""

    session: Session
    array: _native.Array
    dims: Sequence[str]
    index: Any = ...
    coding: Mapping[str, Any] = field(default_factory=dict)
    places: Mapping[str, Any] = field(default_factory=dict)


def _snapshot_of(session: Session, names: Sequence[str]) -> Session:
    group = posixpath.commonpath([posixpath.dirname(name) for name in names])
    try:
        return session.frozen(0, group, None)
    except PermissionDenied as error:
        raise PermissionDenied(
            f"to see {names[0]!r} and {names[1]!r} at one version, you must be allowed to read a "
            "group that holds both; otherwise read the weights first, and pass their values"
        ) from error
    except OutcomeUnknown as error:  # Only the snapshot is in doubt, and it ends by itself.
        raise Unavailable(f"could not take a snapshot of {names[0]!r} and its weights") from error


def _frozen_together(
    session: Session, arrays: Sequence[_native.Array]
) -> tuple[Session, list[_native.Array]]:
    """A snapshot is taken by name, so it misses arrays that have just been renamed."""
    deadline = time.monotonic() + session.endpoint.timeout_s
    while True:
        infos = [array.refresh() for array in arrays]
        with contextlib.suppress(NotFound):
            frozen = _snapshot_of(session, [info.spec.name for info in infos])
            return frozen, [frozen.open_array(info.id) for info in infos]
        if time.monotonic() > deadline:
            raise Unavailable(f"{infos[0].spec.name!r} keeps being renamed; try again")


def _share_versions(one: Session, other: Session) -> bool:
    """A handle to a snapshot has chosen its version, and two clusters have none in common."""
    if one.snapshot or other.snapshot:
        return False
    if one.endpoint.address == other.endpoint.address:
        return True
    if one.endpoint.viewer or other.endpoint.viewer:
        return False
    here, there = _native.log_place(one.client), _native.log_place(other.client)
    return (here.cluster, here.life) == (there.cluster, there.life)


def _share_labels(one: Any, other: Any) -> bool:
    """Whether two handles are in one group. One of that name in another snapshot is another."""
    if posixpath.dirname(one.name) != posixpath.dirname(other.name):
        return False
    return one._session is other._session or _share_versions(one._session, other._session)


@contextlib.contextmanager
def _at_one_version(
    session: Session, arrays: Sequence[_native.Array]
) -> Iterator[tuple[Session, list[_native.Array]]]:
    frozen, opened = _frozen_together(session, arrays)
    is_silent = False
    try:
        yield frozen, opened
    except Unavailable:
        is_silent = True  # To release it would take another timeout.
        raise
    finally:
        with contextlib.suppress(OutcomeUnknown, Unavailable):  # It then ends for want of renewal.
            if not is_silent:
                frozen.leave()


def _kept_weights(stored: _native.Array, weights: StoredWeights) -> _reducing.NamedWeights:
    """Their dropped steps do no harm unless the reduction selects them."""

    def read(index: Any) -> Any:
        # A sum over no dimension gives each cell's value, and zero for a missing one.
        return _reducing.reduce(stored, "sum", (), index, None, weights.coding)

    info = stored.refresh()
    items = [slice(None)] * len(info.spec.shape) if weights.index is ... else list(weights.index)
    if not info.dropped or not isinstance(items[info.order_dim], slice):
        return _reducing.NamedWeights(read(weights.index), weights.dims, weights.places)
    before, after = items[: info.order_dim], items[info.order_dim + 1 :]
    steps = np.arange(info.spec.shape[info.order_dim])[items[info.order_dim]]
    axis = sum(isinstance(item, slice) for item in before)
    shape = list(read((*before, slice(0, 0), *after)).shape)
    shape[axis] = len(steps)
    values, dropped = np.zeros(shape), np.ones(len(steps), bool)
    for run in kept_runs(info):
        if (kept := np.flatnonzero((run.start <= steps) & (steps < run.stop))).size:
            kept = kept[np.argsort(steps[kept])]
            span = slice(steps[kept[0]], steps[kept[-1]] + 1, abs(items[info.order_dim].step or 1))
            np.moveaxis(values, axis, 0)[kept] = np.moveaxis(read((*before, span, *after)), axis, 0)
            dropped[kept] = False
    gaps = np.expand_dims(dropped, [other for other in range(len(shape)) if other != axis])
    return _reducing.NamedWeights(values, weights.dims, weights.places, gaps)


def reduce(
    session: Session,
    array: _native.Array,
    statistic: str,
    over: _reducing.Dims,
    index: Any,
    weights: Any,
    coding: Mapping[str, Any],
) -> Any:
    """As `_reducing.reduce`, but `weights` may be `StoredWeights`."""
    if not isinstance(weights, StoredWeights):
        return _reducing.reduce(array, statistic, over, index, weights, coding)
    with contextlib.ExitStack() as stack:
        cells, stored = array, weights.array
        if _share_versions(session, weights.session):
            _, (cells, stored) = stack.enter_context(_at_one_version(session, [cells, stored]))
        named = _kept_weights(stored, weights)
        return _reducing.reduce(cells, statistic, over, index, named, coding)


@contextlib.contextmanager
def with_their_labels(array: Any, weights: Any) -> Iterator[tuple[Any, Any]]:
    """The handle and its weights, of one version with the labels that match them."""
    session, kind = array._session, type(array)
    is_handle = isinstance(weights, kind)
    by_label = list(indexes_of(weights))
    if is_handle and not _share_labels(array, weights):
        by_label = [(dim, dim) for dim in weights.dims]
    named = _named(array, weights)
    is_stored = isinstance(named, StoredWeights) and _share_versions(session, named.session)
    owners = [array, weights] if is_handle and is_stored else [array]
    found = (coordinate_of(owner, *index) for owner in owners for index in by_label)
    coordinates = [] if session.snapshot else [one for one in found if one is not None]
    if not coordinates and not (is_handle and is_stored):
        yield array, _matched(array, weights, named)
        return
    arrays = [array._native, *([named.array] if is_stored else []), *coordinates]
    with _at_one_version(session, arrays) as (frozen, opened):
        array = kind(frozen, opened[0])
        if is_stored:
            named = replace(named, session=frozen, array=opened[1])
            weights = kind(frozen, opened[1]) if is_handle else weights
        yield array, _matched(array, weights, named)


def _named(array: Any, weights: Any) -> Any:
    if isinstance(weights, type(array)):
        return StoredWeights(weights._session, weights._native, weights.dims)
    if hasattr(weights, "upwell"):
        return weights.upwell._as_weights(weights.dims)
    return _reducing.NamedWeights(weights.values, weights.dims)


def _matched(array: Any, weights: Any, named: Any) -> Any:
    """Weights that name their dimensions, with each tied to the cell of `array` that it is for: by
    its label if both have labels, and by its index if it is a handle of the array's length."""
    labels, places = indexes_of(weights), dict[str, Any]()
    if isinstance(weights, type(array)):
        sizes = dict(zip(array.dims, array.shape, strict=True))
        for dim, length in zip(weights.dims, weights.shape, strict=True):
            places |= {dim: np.arange(length)} if sizes.get(dim) == length else {}
        if not _share_labels(array, weights):
            for dim in weights.dims:
                places |= _places_by_labels(array, weights, dim) if dim in sizes else {}
    for dim, name in sorted(labels, key=lambda index: index[0] == index[1]):  # Its own index wins.
        theirs = labels[dim, name]
        if theirs is not None and (ours := labels_of(array, dim, name)) is not None:
            places[dim] = _places(ours, theirs)
    return replace(named, places=places)


def _places(ours: Any, theirs: Any) -> Any:
    return np.arange(len(ours)) if ours.equals(theirs) else theirs.get_indexer(ours)


def _places_by_labels(array: Any, weights: Any, dim: str) -> dict[str, Any]:
    ours, theirs = _labels_at_its_version(array, dim), _labels_at_its_version(weights, dim)
    if ours is None or theirs is None or ours is theirs:
        return {}
    if ours is _LOST or theirs is _LOST:
        raise ValueError(
            f"the labels of {(array if ours is _LOST else weights).name!r} along {dim!r} may have "
            "changed since its snapshot, which holds none; take the snapshot of its group, or "
            "pass the weights' values to match them by index"
        )
    return {dim: _places(ours, theirs)}


def _labels_at_its_version(handle: Any, dim: str) -> Any:
    """A snapshot of an array alone holds none, so the present ones do unless they have changed."""
    session, then = handle._session, handle._native.info()
    labels, group = labels_of(handle, dim, dim), posixpath.dirname(then.spec.name)
    if labels is not None or session.snapshot is None or not group:
        return labels
    with contextlib.suppress(PermissionDenied):
        if session.list(group, 0).groups:
            return None
    live = replace(session, snapshot=None, temporary=False)
    try:
        now = type(handle)(live, live.open_array(then.id))
        labels, coordinate = labels_of(now, dim, dim), coordinate_of(now, dim, dim)
        named = then if coordinate is None else coordinate.info()
        listed = live.list(_native.reference(named.spec.name, named.id), 0, missing_ok=False)
        restarts = now._native.refresh().restarts
    except NotFound:
        return _LOST
    # Each of these also rises for other reasons.
    if restarts != then.restarts and listed.reused_at > session.snapshot.info.version:
        return _LOST
    return labels if labels is None else labels[: handle.shape[handle.dims.index(dim)]]

"""Adds steps to all arrays of a group at once, so that the dataset still opens afterwards."""

import contextlib
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._catalog import Contents, join
from upwell._commit import Draft, plain_cells
from upwell._fills import MARKER_KEYS, fill_means_missing, fill_of, is_hand_made
from upwell._session import Session
from upwell.errors import PermissionDenied


def _check_not_inherited(session: Session, contents: Contents, dim: str) -> None:
    """A group that shares `dim` with one above it cannot grow alone."""
    above = "" if contents.lone else contents.name
    while above := above.rpartition("/")[0]:
        with contextlib.suppress(PermissionDenied):  # Who may not read the tree does not open it.
            if Contents.fetch(session, above, levels=1).sizes().get(dim) == contents.sizes()[dim]:
                raise ValueError(
                    f"{contents.name!r} shares {dim!r} with {above!r}, which would no longer "
                    f"open as a tree; add the steps to {above!r} and its groups at once"
                )


def _labels(cells: NDArray[Any], spec: _native.ArraySpec) -> NDArray[Any]:
    """Those that are not missing. netCDF's rows of characters count as one label each."""
    if len(spec.dims) == 2:
        return np.ascontiguousarray(cells).view(f"S{spec.shape[1]}").ravel()
    cells = np.ravel(cells)
    return cells[(cells != fill_of(spec)) & (cells == cells)] if fill_means_missing(spec) else cells


def kept_runs(info: _native.ArrayInfo) -> list[slice]:
    """The runs of steps that have not been dropped."""
    edges = [0, *(edge for run in info.dropped for edge in (run.start, run.stop))]
    return list(map(slice, edges[::2], [*edges[1::2], info.spec.shape[info.order_dim]]))


def _is_coordinate(spec: _native.ArraySpec, dim: str) -> bool:
    is_text = spec.dtype == "S1" and len(spec.dims) == 2 and spec.dims[0] == dim and spec.shape[1]
    return spec.name.rpartition("/")[2] == dim and bool(spec.dims == [dim] or is_text)


def _restart_step(
    session: Session, along: Mapping[str, _native.ArrayInfo], dim: str, values: Mapping[str, Any]
) -> int | None:
    """The withdrawn step that an append replaces: the one with its label, or else the first."""
    starts = {info.withdrawn_from for info in along.values() if info.spec.order == dim}
    if len(starts) != 1 or (start := starts.pop()) is None:
        return None
    for name, info in along.items():
        if name in values and _is_coordinate(info.spec, dim) and len(info.spec.dims) == 1:
            withdrawn = Array(session, session.open_array(info.id))[start:]
            first = np.ravel(plain_cells(values[name], info.spec, exact=True))[:1]
            if first.size and (same := np.flatnonzero(withdrawn == first[0])).size:
                return start + int(same[0])
            if first.size and (labels := _labels(withdrawn, info.spec)).size:
                return None if (labels < first[0]).all() else start
    return start


def _check_new_labels(
    session: Session, info: _native.ArrayInfo, dim: str, value: Any, start: int
) -> None:
    """The append is bound to the shape in `info`, so no label can slip in before its commit."""
    spec = info.spec
    if not _is_coordinate(spec, dim):
        return
    array = Array(session, session.open_array(info.id))
    before = [array[min(run.start, start) : min(run.stop, start)] for run in kept_runs(info)]
    stored = _labels(np.concatenate(before), spec)
    given = _labels(plain_cells(value, spec, exact=True), spec)
    labels, counts = np.unique(np.concatenate([stored, given]), return_counts=True)
    if stored.size and (counts > 1).any() and np.unique(stored).size == stored.size:
        raise ValueError(
            f"{spec.name!r} would have the label {labels[counts > 1][0]} twice (as it is stored); "
            "if this append is a retry, the first one succeeded. To write steps again, unpublish "
            "them first or use region=. If the label is meant to repeat, pass repeat_labels=True"
        )


def _holders(contents: Contents, dim: str, path: str = "") -> Iterator[tuple[str, Contents]]:
    """The outermost groups that have `dim`."""
    if dim in contents.sizes():
        yield path, contents
    else:
        for name, group in contents.groups.items():
            yield from _holders(group, dim, join(path, name))


def append_to_all(
    session: Session,
    draft: Draft,
    contents: Contents,
    dim: str,
    values: Mapping[str, Any],
    repeat_labels: bool = False,
) -> range:
    """`values` are stored cells, by relative path, for every array that shares `dim`."""
    holders = [
        (path, group)
        for path, group in _holders(contents, dim)
        if not path or any(name.startswith(f"{path}/") for name in values)
    ] or [("", contents)]
    along = {join(p, name): info for p, g in holders for name, info in g.sharing(dim).items()}
    if along.keys() != values.keys():
        raise ValueError(
            f"an append to {contents.name!r} along {dim!r} needs exactly {sorted(along)}, "
            f"but got {sorted(values)}"
        )
    _check_not_inherited(session, holders[0][1], dim)
    start = _restart_step(session, along, dim, values)
    steps = {name: draft.append(info, dim, values[name], start) for name, info in along.items()}
    if len(set(map(len, steps.values()))) > 1:
        counts = {name: len(taken) for name, taken in steps.items()}
        raise ValueError(f"every array must get as many steps along {dim!r}, but got {counts}")
    for name, info in {} if repeat_labels else along.items():
        _check_new_labels(session, info, dim, values[name], steps[name].start)
    return next(iter(steps.values()))


def _may_lack_labels(spec: _native.ArraySpec) -> bool:
    """A program that reads its own integers as stored would take an undeclared fill for a label."""
    is_declared = _attributes.decode(spec.attributes).keys() & MARKER_KEYS
    is_count = is_hand_made(spec) and spec.dtype.startswith("int") and not is_declared
    return fill_means_missing(spec) and not is_count


def grow(
    session: Session, draft: Draft, contents: Contents, dim: str, length: int | Mapping[str, Any]
) -> None:
    """`length` may be the new steps' labels, by relative path."""
    along = contents.sharing(dim)
    labels = length if isinstance(length, Mapping) else {}
    if unknown := labels.keys() - along.keys():
        raise ValueError(f"{contents.name!r} has no arrays {sorted(unknown)} along {dim!r}")
    if isinstance(length, Mapping):
        start = _restart_step(session, along, dim, labels)
        steps = {draft.append(along[name], dim, cells, start) for name, cells in labels.items()}
        if len(steps) != 1:
            raise ValueError(f"give the same number of labels along {dim!r} for each array")
        labelled = steps.pop()
        length = max(labelled.stop, contents.sizes()[dim])
        for name, cells in labels.items():
            _check_new_labels(session, along[name], dim, cells, labelled.start)
    if length > contents.sizes()[dim]:
        _check_not_inherited(session, contents, dim)
        groups = [(path, group) for path, group in contents.walk() if dim in group.sizes()]
        needed = {join(path, name) for path, group in groups for name in group.labels(dim)}
        for name in sorted((needed & along.keys()) - labels.keys()):
            if not _may_lack_labels(along[name].spec):
                raise ValueError(
                    f"the new steps would be labelled with the fill value of {name!r}; "
                    f"give their labels, as in resize({dim}={{{name!r}: [...]}})"
                )
    for name in along.keys() - labels.keys():
        draft.resize(along[name], {dim: length})

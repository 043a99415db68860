"""Adds steps to all arrays of a group at once, so that the dataset still opens afterwards."""

from collections.abc import Iterator, Mapping
from typing import Any

from upwell import _attributes, _native
from upwell._catalog import Contents, join
from upwell._commit import Draft
from upwell._fills import MARKER_KEYS, fill_means_missing, is_hand_made
from upwell._session import Session


def _holders(
    contents: Contents, dim: str, values: Mapping[str, Any]
) -> Iterator[tuple[Contents, dict[str, int]]]:
    """The outermost group of each series that gets steps, with the ids of its arrays by path. That
    of `contents` always does. An inner group whose steps are its own must have values."""
    taken: set[str] = set()
    for path, group in contents.walk():
        prefix = f"{path}/" if path else ""
        given = {name.removeprefix(prefix) for name in values if name.startswith(prefix)}
        if dim not in group.sizes() or path in taken or (path and not given):
            continue
        ids = {prefix + name: info.id for name, info in group.sharing(dim, given).items()}
        taken |= {name.rpartition("/")[0] for name in ids}
        yield group, ids


def _check_coords(
    session: Session, contents: Contents, dim: str, values: Mapping[str, Any]
) -> None:
    for path, value in values.items():
        if getattr(value, "coords", None):
            from upwell._xarray.comparing import check_step_labels  # It brings in dask.

            check_step_labels(session, contents, path.rpartition("/")[0], value, dim)


def append_to_all(
    session: Session,
    draft: Draft,
    contents: Contents,
    dim: str,
    values: Mapping[str, Any],
    repeat_labels: bool = False,
) -> range:
    """`values` are stored cells, by relative path, for the arrays that share `dim`."""
    holders = list(_holders(contents, dim, values))
    if not holders:
        contents.along(dim)  # Says which dimensions there are.
    along = sorted(name for _, own in holders for name in own)
    if not values or values.keys() - along:
        raise ValueError(
            f"an append to {contents.name!r} along {dim!r} needs exactly {along}, "
            f"but got {sorted(values)}"
        )
    _check_coords(session, contents, dim, values)
    steps = []
    for group, own in holders:
        cells = {own[name]: value for name, value in values.items() if name in own}
        steps += [draft.append(session, group.listing(), dim, cells, repeat_labels=repeat_labels)]
    if len(set(map(len, steps))) > 1:
        raise ValueError(f"every group must get as many steps along {dim!r}")
    return steps[0]


def _may_lack_labels(spec: _native.ArraySpec) -> bool:
    """A program that reads its own integers as stored would take an undeclared fill for a label."""
    is_declared = _attributes.decode(spec.attributes).keys() & MARKER_KEYS
    is_count = is_hand_made(spec) and spec.dtype.startswith("int") and not is_declared
    return fill_means_missing(spec) and not is_count


def grow(
    session: Session, draft: Draft, contents: Contents, dim: str, length: int | Mapping[str, Any]
) -> None:
    """`length` may be the new steps' labels, by relative path."""
    labels = length if isinstance(length, Mapping) else {}
    along = contents.sharing(dim, labels)
    if unknown := labels.keys() - along.keys():
        raise ValueError(f"{contents.name!r} has no arrays {sorted(unknown)} along {dim!r}")
    if isinstance(length, Mapping):
        _check_coords(session, contents, dim, labels)
        cells = {along[name].id: value for name, value in labels.items()}
        length = draft.append(session, contents.listing(), dim, cells, publish=False).stop
        is_new = True  # Or withdrawn, and then the labels that are not given may become fill.
    elif is_new := length > contents.sizes()[dim]:
        _native.GroupSteps.along(contents.listing(), dim).check_not_inherited(session.writer())
    if is_new:
        groups = [(path, group) for path, group in contents.walk() if dim in group.sizes()]
        needed = {join(path, name) for path, group in groups for name in group.labels(dim)}
        for name in sorted((needed & along.keys()) - labels.keys()):
            if not _may_lack_labels(along[name].spec):
                raise ValueError(
                    f"the new steps would be labelled with the fill value of {name!r}; "
                    f"give their labels, as in resize({dim}={{{name!r}: [...]}})"
                )
    for info in () if labels else along.values():
        draft.resize(info, {dim: length})

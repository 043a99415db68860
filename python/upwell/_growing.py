"""Adds steps to all arrays of a run at once, so that the dataset still opens afterwards."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from upwell import _attributes, _native
from upwell._catalog import Contents, join, parent_of
from upwell._commit import Draft
from upwell._fills import MARKER_KEYS, fill_means_missing, is_hand_made
from upwell._runs import runs_along
from upwell._session import Session
from upwell._spec import dims_of
from upwell.errors import InvalidArgument

Runs = Sequence[_native.GroupSteps]


def _by_path(
    contents: Contents, runs: Iterable[_native.GroupSteps]
) -> dict[str, _native.ArrayInfo]:
    return {contents.path_of(info): info for run in runs for info in run.arrays}


def covered_runs(contents: Contents, dim: str, given: Collection[str]) -> Runs:
    """The group's run and its members'. Refuses `given` paths that lie in another run."""
    runs = _native.GroupSteps.along(contents.listing(), dim).runs
    covered = _by_path(contents, runs)
    for path, info in contents.by_path().items():
        if dim in dims_of(info.spec) and path not in covered and (path in given or not covered):
            raise InvalidArgument(
                f"{parent_of(info.spec.name)!r} has a {dim!r} of its own, and is no member of "
                f"{contents.name!r}; add its steps by themselves, or declare it with set_members"
            )
    if not covered:
        contents.along(dim)  # Says which dimensions there are.
    return runs


def runs_holding(contents: Contents, dim: str, given: Collection[str]) -> Runs:
    """The runs of the `given` paths, for a tree or a file, which says itself what it holds."""
    groups, runs = set(map(parent_of, given)), runs_along(contents, dim)
    if not runs:
        contents.along(dim)
    return list({run.name: run for path, run in runs.items() if path in groups}.values())


def dim_to_append(contents: Contents, given: Collection[str]) -> str:
    """That of the group's steps, unless the `given` arrays are plainly ordered by another."""
    specs = [info.spec for path, info in contents.by_path().items() if path in given]
    declared = _native.declarations_in(contents.attributes).steps
    if declared and all(declared in dims_of(spec) for spec in specs):
        return declared
    if len(orders := {spec.order for spec in specs}) == 1:
        return orders.pop()
    if dim := contents.steps_dim():
        return dim
    raise InvalidArgument(
        f"give values for arrays of {contents.name!r} that share an ordering dimension, or name "
        f"one with dim= or set_steps; its arrays are {tuple(contents.arrays)}"
    )


def _append(
    session: Session,
    draft: Draft,
    contents: Contents,
    runs: Runs,
    values: Mapping[str, Any],
    **options: bool,
) -> range:
    """Gives the indices in the first run that has values. The others only grow."""
    for path, value in values.items():
        if getattr(value, "coords", None):
            from upwell._xarray.comparing import check_step_labels  # It brings in dask.

            check_step_labels(session, contents, parent_of(path), value, runs[0].dim)
    infos = _by_path(contents, runs)
    cells = {info.id: values[path] for path, info in infos.items() if path in values}
    return draft.append(session, runs, cells, **options)


def append_to_all(
    session: Session,
    draft: Draft,
    contents: Contents,
    runs: Runs,
    values: Mapping[str, Any],
    repeat_labels: bool = False,
) -> range:
    """`values` are stored cells, by relative path, for the arrays of the `runs`."""
    along = _by_path(contents, runs)
    if not values or values.keys() - along:
        raise ValueError(
            f"an append to {contents.name!r} needs exactly {sorted(along)}, "
            f"but got {sorted(values)}"
        )
    return _append(session, draft, contents, runs, values, repeat_labels=repeat_labels)


def declare_steps(draft: Draft, contents: Contents, dim: str, given: Collection[str]) -> None:
    """For a caller who has named `dim`, in the groups of the `given` paths that have no steps."""
    paths = set(map(parent_of, given))
    for path, group in contents.walk():
        if path in paths and dim != "time" and group.is_undeclared():
            # As an attribute, which a cluster takes during its upgrade too.
            draft.edits.set_attributes(0, group.ref, {_native.STEPS_KEY: dim}, [])


def _may_lack_labels(spec: _native.ArraySpec) -> bool:
    """A program that reads its own integers as stored would take an undeclared fill for a label."""
    is_declared = _attributes.decode(spec.attributes).keys() & MARKER_KEYS
    is_count = is_hand_made(spec) and spec.dtype.startswith("int") and not is_declared
    return fill_means_missing(spec) and not is_count


def _check_labelled(contents: Contents, dim: str, bare: Mapping[str, _native.ArrayInfo]) -> None:
    """`bare` are the arrays that get steps, but no values for them."""
    groups = [(path, group) for path, group in contents.walk() if dim in group.sizes()]
    labels = {join(path, name) for path, group in groups for name in group.labels(dim)}
    for name in sorted(labels & bare.keys()):
        if not _may_lack_labels(bare[name].spec):
            raise ValueError(
                f"the new steps would be labelled with the fill value of {name!r}; "
                f"give their labels, as in resize({dim}={{{name!r}: [...]}})"
            )


def _check_may_be_unwritten(bare: Mapping[str, _native.ArrayInfo]) -> None:
    for info in bare.values():
        _native.check_may_be_unwritten(info.spec)


def grow(
    session: Session, draft: Draft, contents: Contents, dim: str, length: int | Mapping[str, Any]
) -> None:
    """`length` may be the new steps' labels, by relative path."""
    runs = covered_runs(contents, dim, length if isinstance(length, Mapping) else ())
    along = _by_path(contents, runs)
    if isinstance(length, Mapping):
        if unknown := length.keys() - along.keys():
            raise ValueError(f"{contents.name!r} has no arrays {sorted(unknown)} along {dim!r}")
        _append(session, draft, contents, runs, length, publish=False)
        grown = {path: info for path, info in along.items() if info.id in draft.appended}
        # Withdrawn steps count too, since the labels that are not given may become fill.
        _check_labelled(contents, dim, bare := {p: i for p, i in grown.items() if p not in length})
        _check_may_be_unwritten(bare)
        return
    lengths = {path: info.spec.shape[info.spec.dims.index(dim)] for path, info in along.items()}
    _check_labelled(contents, dim, bare := {p: i for p, i in along.items() if lengths[p] < length})
    _check_may_be_unwritten(bare)
    # Members that are ahead stay as they are. If all are, the cluster refuses to shrink them.
    is_led = not all(info.late for info in along.values())
    for path in [path for path in along if lengths[path] <= length] or along:
        draft.resize(along[path], {dim: length}, follows=is_led and along[path].late)

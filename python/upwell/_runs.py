"""The runs of a tree, whoever has declared them, and which of their steps show."""

from upwell import _native
from upwell._catalog import Contents, parent_of
from upwell._spec import dims_of
from upwell.errors import InvalidArgument

Withdrawn = dict[str, list[_native.Range]]  # By dimension.


def runs_along(root: Contents, dim: str) -> dict[str, _native.GroupSteps]:
    """The run of each group that has the dimension, by relative path, outermost first."""
    found: dict[str, _native.GroupSteps] = {}
    for path, group in root.walk():
        if path in found or dim not in group.sizes():
            continue
        for run in _native.GroupSteps.along(group.listing(), dim).runs:
            if group.lone or run.name == group.name:
                found[path] = run
                found |= {parent_of(root.path_of(info)): run for info in run.arrays}
    return found


def _restarted_dims(group: Contents) -> set[str]:
    return {info.spec.order for info in group.arrays.values() if info.withdrawn}


def withdrawn_steps(root: Contents) -> dict[str, Withdrawn]:
    """Those of each group's runs, by relative path."""
    found: dict[str, Withdrawn] = {path: {} for path, _ in root.walk()}
    for dim in {dim for _, group in root.walk() for dim in _restarted_dims(group)}:
        for path, run in runs_along(root, dim).items():
            found[path][dim] = run.withdrawn
    return found


def _variables(group: Contents) -> list[_native.ArrayInfo]:
    return [info for n, info in group.arrays.items() if dims_of(info.spec) not in ((), (n,))]


def _unknown_steps(group: Contents, why: str) -> InvalidArgument:
    return InvalidArgument(
        f"{group.name!r} has no 'time', and {why}, so it is not known which steps to show; name "
        "their dimension with set_steps, or with steps= when the group is made"
    )


def _ordering_dims(group: Contents, above: str | None) -> set[str]:
    """For a group that has no steps of its own to go by. `above` has those of a group above it."""
    if above in group.sizes():
        return {str(above)}
    variables = _variables(group)
    begun = {info.spec.order for info in variables if info.published or info.withdrawn}
    idle = [info.spec for info in variables if info.spec.order not in begun]
    if idle and above is None:
        raise _unknown_steps(group, f"{idle[0].name!r} has published nothing")
    return begun


def _is_published_whole(info: _native.ArrayInfo) -> bool:
    return sum(run.stop - run.start for run in info.published) == info.spec.shape[info.order_dim]


def only_dim(group: Contents, *, published: bool) -> str | None:
    """For a reader that can leave out steps along one dimension, which is refused if that will not
    do. It goes by the arrays directly in the group. None if all their steps show."""
    dims = _restarted_dims(group)
    if published and (own := group.steps_dim()):
        dims.add(own)
    elif published:
        orders = {info.spec.order for info in _variables(group)}
        if len(orders) <= 1:
            dims |= orders
        elif not all(map(_is_published_whole, _variables(group))):
            raise _unknown_steps(group, f"its arrays are ordered by {sorted(orders)}")
    if len(dims) > 1:
        raise InvalidArgument(
            f"{group.name!r} has steps to leave out along each of {sorted(dims)}, which an "
            "address cannot do; export it, or give each dimension a group of its own"
        )
    return min(dims, default=None)


def published_runs(root: Contents) -> dict[str, dict[str, _native.GroupSteps]]:
    """The runs whose published steps each group shows, by relative path and dimension. Groups that
    share a run, or are its members, get the same, or they would not open as a tree."""
    known: dict[str, str | None] = {}
    dims: dict[str, set[str]] = {}
    for path, group in root.walk():
        own, above = group.steps_dim(), known.get(parent_of(path))
        known[path] = own or above
        dims[path] = ({own} if own else _ordering_dims(group, above)) | _restarted_dims(group)
    found: dict[str, dict[str, _native.GroupSteps]] = {path: {} for path in dims}
    for dim in {dim for own in dims.values() for dim in own}:
        runs = runs_along(root, dim)
        judged = {run.name for path, run in runs.items() if dim in dims[path] and run.has_steps}
        for path, group in root.walk():
            if dim in found[path] or path not in runs or runs[path].name not in judged:
                continue
            found[path][dim] = runs[path]
            if runs[path].name == group.name:  # Its members' times must line up with its own.
                whole = _native.GroupSteps.along(group.listing(), dim)
                for info in whole.arrays:
                    found[parent_of(root.path_of(info))][dim] = whole
    return found

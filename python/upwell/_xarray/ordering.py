"""Chooses the ordering dimension of variables that are added to a stored dataset."""

import re

from upwell import _native
from upwell._catalog import Contents
from upwell._fills import cf_attrs, counts_time, has_time_units
from upwell._schema import Schema
from upwell.errors import InvalidArgument, NotFound

_STEPS = re.compile(r"(?i)step|lead|^(t|date)$")
_HORIZONTAL = re.compile(r"(?i)(^|_)([nrx]?([xy]|lat|lon)|latitude|longitude|north|east)($|_)")


def _last(path: str) -> str:
    return path.rpartition("/")[2]


def _has_steps(info: _native.ArrayInfo) -> bool:
    """Whether an array shows that it is part of a run. A mask has an ordering dimension too."""
    spec, length = info.spec, info.spec.shape[info.order_dim]
    return bool(
        _STEPS.search(spec.order)
        or (len(spec.dims) == 1 and counts_time(cf_attrs(spec)))
        or info.order_dim > 0
        or length <= 1
        or 0 < sum(run.stop - run.start for run in info.published) < length
        or info.restarts
        or info.dropped
        or info.retained_steps
    )


def steps_dim(contents: Contents, added: Schema) -> str | None:
    """That of the stored arrays, or None if they are only a grid to which the new ones bring steps.
    Raises ValueError if nothing tells which."""
    try:
        dim = _native.GroupSteps.of(listing := contents.listing(), "").dim
    except (NotFound, InvalidArgument):  # It has no steps, or several kinds.
        return None
    ordered = [info for info in listing.arrays if info.spec.order == dim]
    if "time" in dim.lower() or any(
        _last(info.spec.name) == dim and has_time_units(cf_attrs(info.spec)) for info in ordered
    ):
        return dim
    known = {own for info in ordered for own in info.spec.dims}
    times = {*added.time_dims()} - known
    # Another time that comes later, as in (step, lead_time), lies within a step.
    leads = (v.dims[: v.dims.index(dim)] for v in added.variables.values() if dim in v.dims)
    ahead = {str(own) for dims in leads for own in dims} - known
    if "time" in times or times & ahead:
        return None
    if any(map(_has_steps, ordered)):
        return dim
    if _HORIZONTAL.search(dim):
        return None if times or ahead else dim
    if ahead:
        raise ValueError(
            f"the stored arrays are ordered by {dim!r}, but the new ones have {min(ahead)!r} "
            f"before it; say which holds the steps, with order={dim!r} or order={min(ahead)!r}"
        )
    return dim

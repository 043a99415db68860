"""Makes the arrays of a new dataset, or adds some to a stored one. They appear in one commit."""

import contextlib
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr

from upwell import _attributes, _native
from upwell._array import Array
from upwell._catalog import Contents, exists, join, parent_of
from upwell._cells import limits
from upwell._cells.coding import CODING_KEYS, Coding
from upwell._commit import Draft, commit
from upwell._files.packing import LIMITS
from upwell._fills import cf_attrs
from upwell._meanings import FLAG_KEYS, parameters
from upwell._runs import runs_along
from upwell._schema import GroupSchema, Schema, array_specs, group_attributes
from upwell._session import Session
from upwell._staging import STAGING_GROUP, Staging
from upwell._xarray.comparing import Update
from upwell._xarray.copying import write_through_copy
from upwell._xarray.encoding import Encoded, encode_new
from upwell._xarray.parts import Write
from upwell._xarray.storing import Guard, Label, may_read, write_hidden
from upwell._xarray.updating import agreed_labels, check_size, staged, write_later
from upwell.errors import Error, NotFound


@dataclass(frozen=True)
class Layout:
    chunks: Mapping[str, int] | None
    order: str | None
    append_dim: str | None
    encodings: Mapping[str, Mapping[str, Any]]  # By group, then by variable.


def _encode(
    tree: Mapping[str, xr.Dataset],
    layout: Layout,
    compute: bool,
    added: Collection[str] | None = None,
) -> tuple[Schema, dict[str, Encoded]]:
    """Only the variables with the paths `added`, if those are given."""
    if unknown := sorted(layout.encodings.keys() - tree.keys()):
        raise ValueError(f"a tree's encoding= is by group, but the tree has no groups {unknown}")
    schema, encoded = Schema({}, {}), dict[str, Encoded]()
    for path, dataset in tree.items():
        names = map(str, dataset.variables)
        known = [] if added is None else [n for n in names if join(path, n) not in added]
        encoding = layout.encodings.get(path, {})
        attrs, own = encode_new(
            dataset, encoding, compute=compute, stored=known, append_dim=layout.append_dim
        )
        schema.groups[path] = GroupSchema(attrs)
        unlimited = dataset.encoding.get("unlimited_dims") or ()
        schema.unlimited += [unlimited] if isinstance(unlimited, str) else sorted(unlimited)
        encoded |= {join(path, name): one for name, one in own.items()}
    schema.variables = {path: one.variable for path, one in encoded.items()}
    return schema, encoded


def _write(
    session: Session,
    staging: Staging,
    tree: Mapping[str, xr.Dataset],
    encoded: Mapping[str, Encoded],
    compute: bool,
) -> tuple[list[Write], list[Guard], Callable[[], None]]:
    """Returns the writes that are left for later, which without `compute` are the caller's dask
    arrays, the coordinates that have been written for them, and what publishes the steps then."""
    now: dict[str, Write] = {}
    later: list[Write] = []
    arrays = staging.arrays(encoded)
    for path, array in arrays.items():
        cells = encoded[path].cells
        box = tuple(slice(0, length) for length in cells.shape)
        if encoded[path].is_lazy and not compute:
            later.append((array, box, cells))
        else:
            now[path] = array, box, cells
    write_hidden(staging, list(now.values()))
    labels = {join(path, str(name)) for path, dataset in tree.items() for name in dataset.coords}
    infos = [array._native.info() for array in arrays.values()]
    lengths = {info.id: info.spec.shape[info.order_dim] for info in infos}
    guards: list[Guard] = [Label(*now[path][:2]) for path in labels & now.keys() if later]
    return later, guards, partial(_publish, session, lengths)


def _publish(session: Session, lengths: Mapping[int, int]) -> None:
    """That many steps of each array, by its id, except those that have been withdrawn."""

    def build(draft: Draft) -> None:
        for array, length in lengths.items():
            with contextlib.suppress(NotFound):
                standing = _native.standing_steps(session.open_array(array).info())
                for run in (standing & _native.RangeSet(0, length)).spans:
                    draft.edits.publish(array, run.start, len(run))

    commit(session, build)


def _show(array: Array, finish: Callable[[], None]) -> None:
    """Gives a replacement its name, unless an earlier computation has. `array` is part of it."""
    if array._native.refresh().spec.name.startswith(f"{STAGING_GROUP}/"):
        finish()


def _deferred(
    staging: Staging, writes: list[Write], labels: list[Guard], last: Callable[[], object]
) -> Any:
    """It follows a commit, and so must not fail."""
    with contextlib.suppress(Error):
        labelling = [label.array for label in labels if isinstance(label, Label)]
        for array in [*(array for array, *_ in writes), *labelling]:
            array._native.refresh()  # A node of 0.3.0 finds a pickled handle by its name.
    lazy = [write for write in writes if isinstance(write[2], da.Array)]
    return write_through_copy(staging.session, staging.target, lazy, labels, last)


def create(
    session: Session,
    name: str,
    tree: Mapping[str, xr.Dataset],
    layout: Layout,
    *,
    replace: bool,
    compute: bool,
) -> Any:
    """Returns None, or without `compute` a `Delayed`."""
    staging = Staging(session, name, replace=replace, remedy="pass mode='w' to replace it")
    schema, encoded = _encode(tree, layout, compute)
    specs = array_specs(schema, layout.chunks, layout.order or layout.append_dim)
    with staging.attempt(resumable=False):
        staging.create(group_attributes(schema, layout.append_dim, layout.order), specs)
        later, labels, publish = _write(session, staging, tree, encoded, compute)
        lazy = [cells for *_, cells in later]
        if replace and may_read(lazy, session.name_of(name)) and exists(session, name):
            # The old cells must last until the new ones have been computed from them.
            last = partial(_show, later[0][0], staging.put_off())
            return _deferred(staging, later, labels, last)
        staging.finish(publish=compute)
    return None if compute else _deferred(staging, later, labels, publish)


def _merged_attributes(
    stored: Mapping[str, str], given: GroupSchema, dataset: xr.Dataset
) -> dict[str, str]:
    """What a group's attributes gain. Its lists of names grow, and lose nothing."""
    old, attrs = _attributes.decode(stored), dict(given.attrs)
    arrays = _attributes.note(stored, "arrays", [])
    added = [str(name) for name in dataset.coords if name not in (*dataset.dims, *arrays)]
    if listed := [*str(old.get("coordinates", "")).split(), *added]:
        attrs["coordinates"] = " ".join(dict.fromkeys(listed))
    names = list(dict.fromkeys([*arrays, *dataset.variables]))
    return _attributes.encode(attrs, {"attributes": list(old | attrs), "arrays": names})


def _new_attributes(
    variable: xr.Variable, spec: _native.ArraySpec, is_redefined: bool
) -> tuple[dict[str, str], list[str]]:
    """What a stored array's attributes gain from a variable, and which they lose. It keeps its
    coding."""
    ours, theirs = cf_attrs(spec), variable.encoding | variable.attrs
    attrs = {k: v for k, v in variable.attrs.items() if k not in (*CODING_KEYS, *LIMITS)}
    attrs |= limits.converted(Coding.of_variable(variable), Coding(np.dtype(spec.dtype), ours))
    stale = set(LIMITS) if variable.attrs.keys() & LIMITS else set()
    if is_redefined and "flag_meanings" in attrs:
        stale |= set(FLAG_KEYS)
    if is_redefined and ours.keys() & {"grid_mapping_name", "crs_wkt"}:
        stale |= parameters(ours)
    if is_redefined and "grid_mapping" in theirs:
        attrs["grid_mapping"] = theirs["grid_mapping"]
    return _attributes.encode(attrs), sorted(stale - attrs.keys())


def _steps_dims(stored: Mapping[str, Contents], added: Schema) -> dict[str, str | None]:
    """For each group that gets variables, that of its stored steps or of those above it."""
    dims, sizes = dict[str, str | None](), added.sizes()
    for path in added.groups:
        own = stored[path].steps_dim() if path in stored else None
        if own and "time" in sizes[path] and _native.STEPS_KEY not in stored[path].attributes:
            own = "time"  # An order counts only while there is none.
        dims[path] = own or dims.get(parent_of(path))
    return dims


def _gained_declarations(group: Contents, given: Mapping[str, str]) -> dict[str, str]:
    """New variables name the steps only of a group that has none. Two orders cancel out."""
    if order := given.get(_native.ORDER_KEY):
        agrees = group.attributes.get(_native.ORDER_KEY, order) == order
        return {_native.ORDER_KEY: order if agrees else ""}
    steps = given.get(_native.STEPS_KEY)
    return {_native.STEPS_KEY: steps} if steps and group.is_undeclared() else {}


def _run_to_join(
    now: Contents,
    runs: Mapping[str, _native.GroupSteps],
    added: Collection[str],
    path: str,
    dim: str,
) -> _native.GroupSteps | None:
    """The stored run of a new array, among the `runs` along `dim`."""
    groups, group = dict(now.walk()), parent_of(path)
    if group in runs:
        return runs[group]
    while group and join(group, dim) not in added:
        group = parent_of(group)
        if group in runs and (dim in groups[group].arrays or dim in groups[group].own_dims()):
            return runs[group]
    return None


def _join_steps(
    draft: Draft, now: Contents, infos: Mapping[str, _native.ArrayInfo], publish: bool
) -> None:
    """New variables catch up with a model that has gone on meanwhile. They publish only the steps
    that they were given, and withdraw those that their run has."""
    runs = {dim: runs_along(now, dim) for dim in {info.spec.order for info in infos.values()}}
    for path, info in infos.items():
        dim, given = info.spec.order, info.spec.shape[info.order_dim]
        joined = None if info.spec.scalar else _run_to_join(now, runs[dim], infos, path, dim)
        if joined and joined.has_steps and joined.length > given:
            draft.resize(info, {dim: joined.length})
        start = 0
        for run in [*(joined.withdrawn if joined else []), None]:
            if publish and start < given:
                draft.edits.publish(info.id, start, given - start)
            if run:
                draft.edits.unpublish(info.id, run.start, False)
                start = run.stop


def add(
    session: Session,
    contents: Contents,
    tree: Mapping[str, xr.Dataset],
    layout: Layout,
    *,
    compute: bool,
) -> Any:
    """Adds variables and groups, overwrites the variables that exist, and updates attributes."""
    if contents.lone:
        raise ValueError(f"{contents.name!r} is an array; only a group can be given variables")
    plan = Update(session, contents, tree, "write", adds=True).plan()
    check_size(plan)
    if not compute and (redefined := plan.redefined - plan.added):
        raise ValueError(
            f"{min(redefined)!r} would get its new meaning before its new cells; leave out compute="
        )
    stored = dict(contents.walk())
    schema, encoded = _encode(tree, layout, compute, plan.added)
    described = {}
    for path in tree.keys() & stored.keys():
        old = tree[path].drop_vars(tree[path].variables.keys() - stored[path].arrays.keys())
        for name, variable in old.variables.items():
            info = stored[path].arrays[str(name)]
            is_redefined = join(path, str(name)) in plan.redefined
            described[info.id] = _new_attributes(variable, info.spec, is_redefined)
    # The layout may name dimensions that only stored variables have.
    dims = {dim for variable in schema.variables.values() for dim in variable.dims}
    idle = {dim for group in stored.values() for dim in group.sizes()} - dims
    chunks = {dim: length for dim, length in (layout.chunks or {}).items() if dim not in idle}
    order = None if layout.order in idle else layout.order
    specs = array_specs(schema, chunks, order, _steps_dims(stored, schema))
    groups = group_attributes(schema, order=order)
    staging = Staging(session, contents.ref, replace=True, remedy="")
    with staging.attempt(resumable=False):
        staging.create({path: {} for path in groups}, specs)
        later, labels, publish = _write(session, staging, tree, encoded, compute)
        labels += agreed_labels(plan) if later else []
        new = {path: array._native.info() for path, array in staging.arrays(encoded).items()}
        overwrite = staged(plan if compute else replace(plan, writes=[]))

        def update(draft: Draft) -> None:
            present = Contents.fetch(session, contents.ref)
            now = dict(present.walk())
            overwrite(draft)
            _join_steps(draft, present, new, compute)
            for array, (attrs, stale) in described.items():
                draft.edits.set_attributes(array, "", attrs, stale)
            for path, dataset in tree.items():
                if path in now:
                    attrs = _merged_attributes(now[path].attributes, schema.groups[path], dataset)
                    attrs |= _gained_declarations(now[path], groups[path])
                    read = {
                        k: now[path].attributes.get(k, "")
                        for k in ("coordinates", _native.ORDER_KEY)
                    }
                    draft.edits.expect_attributes(0, now[path].ref, read)
                    draft.edits.set_attributes(0, now[path].ref, attrs, [])
                else:
                    draft.edits.create_group(join(contents.ref, path), groups[path])

        staging.merge(encoded, update, publish=False)
    for array, (attrs, _) in described.items():
        plan.meanings[array].allow(attrs)
    # New variables may be computed from the cells that are to be overwritten.
    return None if compute else write_later(plan, _deferred(staging, later, labels, publish))

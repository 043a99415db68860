"""Makes the arrays of a new dataset, or adds some to a stored one. They appear in one commit."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import dask.array as da
import xarray as xr
from dask.delayed import delayed

from upwell import _attributes
from upwell._catalog import Contents, exists, join
from upwell._commit import Draft
from upwell._schema import GroupSchema, Schema, array_specs, group_attributes
from upwell._session import Session
from upwell._staging import Staging
from upwell._xarray.coding import CODING_KEYS
from upwell._xarray.encoding import Encoded, encode_new
from upwell._xarray.parts import Write
from upwell._xarray.storing import reads_from, write_in_blocks
from upwell._xarray.updating import Update, staged, write_later


@dataclass(frozen=True)
class Layout:
    chunks: Mapping[str, int] | None
    order: str | None
    append_dim: str | None
    encodings: Mapping[str, Mapping[str, Any]]  # By group, then by variable.


def _encode(
    tree: Mapping[str, xr.Dataset], layout: Layout, compute: bool, stored: Mapping[str, Contents]
) -> tuple[Schema, dict[str, Encoded]]:
    if unknown := sorted(layout.encodings.keys() - tree.keys()):
        raise ValueError(f"a tree's encoding= is by group, but the tree has no groups {unknown}")
    schema, encoded = Schema({}, {}), dict[str, Encoded]()
    for path, dataset in tree.items():
        known = stored[path].arrays.keys() if path in stored else ()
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


def _write(staging: Staging, encoded: Mapping[str, Encoded], compute: bool) -> list[Write]:
    """Returns the writes that are left for later: without `compute`, the caller's dask arrays."""
    now: list[Write] = []
    later: list[Write] = []
    for path, array in staging.arrays(encoded).items():
        cells = encoded[path].cells
        box = tuple(slice(0, length) for length in cells.shape)
        (later if encoded[path].is_lazy and not compute else now).append((array, box, cells))
    write_in_blocks(now).compute()
    return later


def _deferred(writes: list[Write]) -> Any:
    for array, *_ in writes:
        array._native.refresh()  # A handle is pickled by its name, which may just have changed.
    return write_in_blocks([write for write in writes if isinstance(write[2], da.Array)])


def _finish(staging: Staging, *after: object) -> None:
    staging.finish()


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
    schema, encoded = _encode(tree, layout, compute, {})
    specs = array_specs(schema, layout.chunks, layout.order)
    with staging.attempt(resumable=False):
        staging.create(group_attributes(schema), specs)
        later = _write(staging, encoded, compute)
        if replace and reads_from([cells for *_, cells in later], name) and exists(session, name):
            # The old cells must last until the new ones have been computed from them.
            return delayed(_finish)(staging, _deferred(later))
        staging.finish(publish=compute)
    return None if compute else _deferred(later)


def _check_sizes(contents: Contents, tree: Mapping[str, xr.Dataset]) -> None:
    """Each group must agree with itself, and with the groups above and below it."""
    for path, dataset in tree.items():
        for other, group in contents.walk():
            ours, theirs = f"{path}/".lstrip("/"), f"{other}/".lstrip("/")
            sizes = group.sizes() if ours.startswith(theirs) or theirs.startswith(ours) else {}
            for dim, length in dataset.sizes.items():
                if sizes.get(str(dim), length) != length:
                    raise ValueError(
                        f"{dim!r} has the length {sizes[str(dim)]} in {group.name!r}, not "
                        f"{length}; use append_dim= for new steps, or region= for a part"
                    )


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
    _check_sizes(contents, tree)
    stored = dict(contents.walk())
    schema, encoded = _encode(tree, layout, compute, stored)
    overwrites: list[Write] = []
    described = {}
    for path in tree.keys() & stored.keys():
        old = tree[path].drop_vars(tree[path].variables.keys() - stored[path].arrays.keys())
        overwrites += Update(session, stored[path], old).overwrites()
        for name, variable in old.variables.items():
            attrs = {key: v for key, v in variable.attrs.items() if key not in CODING_KEYS}
            described[stored[path].arrays[str(name)].id] = _attributes.encode(attrs)
    # The layout may name dimensions that only stored variables have.
    dims = {dim for variable in schema.variables.values() for dim in variable.dims}
    idle = {dim for group in stored.values() for dim in group.sizes()} - dims
    chunks = {dim: length for dim, length in (layout.chunks or {}).items() if dim not in idle}
    orders = [
        i.spec.order for g in stored.values() for i in g.arrays.values() if len(i.spec.dims) > 1
    ]
    order = layout.order or next(iter(orders), None)
    specs = array_specs(schema, chunks, None if order in idle else order)
    groups = group_attributes(schema)
    staging = Staging(session, contents.name, replace=True, remedy="")
    with staging.attempt(resumable=False):
        staging.create({path: {} for path in groups}, specs)
        later = _write(staging, encoded, compute)
        overwrite = staged(overwrites if compute else [])

        def update(draft: Draft) -> None:
            now = dict(Contents.fetch(session, contents.name).walk())
            overwrite(draft)
            for array, attrs in described.items():
                draft.edits.set_attributes(array, "", attrs, [])
            for path, dataset in tree.items():
                if path in now:
                    attrs = _merged_attributes(now[path].attributes, schema.groups[path], dataset)
                    draft.edits.set_attributes(0, now[path].name, attrs, [])
                else:
                    draft.edits.create_group(join(contents.name, path), groups[path])

        staging.merge(encoded, update, publish=compute)
    # New variables may be computed from the cells that are to be overwritten.
    return None if compute else write_later(overwrites, _deferred(later))

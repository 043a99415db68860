"""Chooses what an export holds: an array or a group, and its coordinates from the groups above."""

import contextlib
from collections.abc import Iterator
from dataclasses import replace

from upwell import _attributes, _native
from upwell._array import Array
from upwell._catalog import Contents
from upwell._group import Group
from upwell._session import Session
from upwell._spec import dims_of, shape_of
from upwell.errors import NotFound, PermissionDenied

_REFERENCES = ("coordinates", "bounds", "climatology", "grid_mapping")


def _sizes(info: _native.ArrayInfo) -> dict[str, int]:
    return dict(zip(dims_of(info.spec), shape_of(info.spec), strict=True))


def _named_by(stored: dict[str, str]) -> list[str]:
    attrs = _attributes.decode(stored)
    return [name.rstrip(":") for key in _REFERENCES for name in str(attrs.get(key, "")).split()]


def _coordinates(root: Contents, above: Contents) -> dict[str, _native.ArrayInfo]:
    """The arrays of `above` that label those of `root`, and that it lacks."""
    found: dict[str, _native.ArrayInfo] = {}
    sizes = root.sizes()
    waiting = [(info, group.arrays) for _, group in root.walk() for info in group.arrays.values()]
    while waiting:
        info, beside = waiting.pop()
        own, named = _sizes(info), _named_by(info.spec.attributes)
        for name in [*own, *named, *_named_by(above.attributes)]:
            other = above.arrays.get(name)
            if other is None or name in (*found, *beside, *root.arrays, *root.groups):
                continue
            theirs = _sizes(other)
            fits = all((sizes | own).get(dim, n) == n for dim, n in theirs.items())
            if fits and (
                name in named or name in own.keys() & theirs or theirs.keys() <= own.keys()
            ):
                found[name] = other
                waiting.append((other, {}))
    return {name: found[name] for name in above.ordered_arrays() if name in found}


def gather(session: Session, name: str, levels: int | None = None) -> tuple[Contents, str]:
    """What to export, and the name of the highest group that it draws on."""
    root, top, parent = Contents.fetch(session, name, levels), name, name
    while parent := parent.rpartition("/")[0]:
        try:
            above = Contents.fetch(session, parent, levels=1)
        except (NotFound, PermissionDenied):  # It is outside the snapshot, or the user's groups.
            break
        if found := _coordinates(root, above):
            attributes = root.attributes
            if loose := [name for name in _named_by(above.attributes) if name in found]:
                names = " ".join([*_named_by(attributes), *loose])
                attributes = attributes | _attributes.encode({"coordinates": names})
            root = replace(root, attributes=attributes, arrays=root.arrays | found, lone=False)
            top = parent
    return root, top


@contextlib.contextmanager
def gathered(source: Array | Group) -> Iterator[tuple[Session, Contents]]:
    """One version of it all, which lasts as long as the block. Coordinates stand in its root."""
    _, top = gather(source._session, source.name)
    with (source if top == source.name else Group(source._session, top)).snapshot() as frozen:
        yield frozen._session, gather(frozen._session, source.name)[0]

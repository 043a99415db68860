"""Chooses what an export holds: an array or a group, and its coordinates from the groups above."""

import contextlib
import logging
from collections.abc import Iterable, Iterator
from dataclasses import replace

from upwell import _attributes, _native
from upwell._agreement import outline
from upwell._array import Array
from upwell._catalog import Contents, parent_of
from upwell._group import Group
from upwell._session import Session
from upwell._spec import dims_of, shape_of
from upwell.errors import NotFound, PermissionDenied, Unavailable

MAX_ATTEMPTS = 20  # Each is lost to a rename.


def _sizes(info: _native.ArrayInfo) -> dict[str, int]:
    return dict(zip(dims_of(info.spec), shape_of(info.spec), strict=True))


def _listed(attributes: dict[str, str]) -> list[str]:
    return str(_attributes.decode(attributes).get("coordinates", "")).split()


def _coordinates(
    root: Contents, above: Contents, own_dims: set[str]
) -> dict[str, _native.ArrayInfo]:
    """The arrays of `above` that label those of `root`, and that it lacks. What an array names
    counts only if it goes along, or one variable would get the height of another."""
    taken = {i.spec.name: i for _, group in root.walk() for i in group.arrays.values()}
    own = {*root.arrays, *root.groups}
    others = {
        name: info
        for name, info in above.ordered_arrays().items()
        if name not in own and own_dims.isdisjoint(dims_of(info.spec))
    }
    groups, sizes = root.listing().groups | {above.name: above.attributes}, root.sizes()
    bare = [outline(i.spec.name, dims_of(i.spec), i.spec.dtype, {}) for i in others.values()]

    def fits(label: _native.ArrayInfo, name: str) -> bool:
        lengths = sizes | _sizes(taken[name])
        return all(lengths.get(dim, n) == n for dim, n in _sizes(label).items())

    while True:
        specs = [*(i.spec for i in taken.values()), *(s for s in bare if s.name not in taken)]
        labelled = _native.labelled_arrays(specs, groups)
        new = {
            info.spec.name: info
            for info in others.values()
            if info.spec.name not in taken
            and any(name in taken and fits(info, name) for name in labelled.get(info.spec.name, []))
        }
        if not new:
            return {name: info for name, info in others.items() if info.spec.name in taken}
        taken |= new


def _kept_moving(name: str) -> Unavailable:
    return Unavailable(f"{name!r} was being renamed while it was looked up; try again")


def _lineage(session: Session, name: str, levels: int | None) -> tuple[Contents, list[Contents]]:
    for _ in range(MAX_ATTEMPTS):
        root = Contents.fetch(session, name, levels)
        if (parents := _parents(session, root)) is not None:
            return root, parents
    raise _kept_moving(root.name)


def gather(session: Session, name: str, levels: int | None = None) -> tuple[Contents, str]:
    """What to export, and the reference of the highest group that it draws on."""
    return _with_coordinates_of(session, *_lineage(session, name, levels))


def dated(session: Session, name: str, levels: int | None) -> Contents:
    """Without its coordinates from above, but with a `reused_at` that covers them."""
    root, parents = _lineage(session, name, levels)
    return replace(root, reused_at=_with_coordinates_of(session, root, parents)[0].reused_at)


def _parents(session: Session, root: Contents) -> list[Contents] | None:
    """Those that may be read, the nearest first. None if it has moved since it was listed."""
    found = [root]
    while parent := parent_of(found[-1].name):
        try:
            above = Contents.fetch(session, parent, levels=1)
        except PermissionDenied:
            break
        except NotFound:
            if session.snapshot is None:
                return None
            break  # It lies outside the snapshot.
        name = found[-1].name.rpartition("/")[2]
        child = above.groups.get(name) or above.arrays.get(name)
        if session.snapshot is None and (child is None or child.id != found[-1].id):
            return None
        found.append(above)
    return found[1:]


def _reused_at(session: Session, root: Contents, above: Contents, labels: Iterable[str]) -> int:
    """That of `above` also covers arrays that are nothing to `root`."""
    if above.reused_at <= root.reused_at:
        return root.reused_at
    own = (session.list(above.arrays[name].spec.name, levels=0).reused_at for name in labels)
    return max(root.reused_at, *own)


def with_coordinates(session: Session, root: Contents) -> tuple[Contents, str]:
    """As `gather`, for what has been listed already."""
    if (parents := _parents(session, root)) is None:
        raise _kept_moving(root.name)
    return _with_coordinates_of(session, root, parents)


def _with_coordinates_of(
    session: Session, root: Contents, parents: list[Contents]
) -> tuple[Contents, str]:
    top, own_dims = root.ref, root.own_dims()
    for above in parents:
        if found := _coordinates(root, above, own_dims):
            attributes = root.attributes
            if loose := [name for name in _listed(above.attributes) if name in found]:
                names = " ".join([*_listed(attributes), *loose])
                attributes = attributes | _attributes.encode({"coordinates": names})
            root = replace(root, attributes=attributes, arrays=root.arrays | found, lone=False)
            root = replace(root, reused_at=_reused_at(session, root, above, found))
            top = above.ref
        own_dims |= above.own_dims()
    return root, top


@contextlib.contextmanager
def gathered(source: Array | Group) -> Iterator[tuple[Session, Contents]]:
    """One version of it all, which lasts as long as the block. Coordinates stand in its root."""
    session = source._session
    root, top = gather(session, source._ref)
    for _ in range(MAX_ATTEMPTS):
        with (source if top == root.ref else Group(session, top)).snapshot() as frozen:
            seen, seen_top = gather(frozen._session, source._ref)
            if seen.name == root.name and seen_top == top:  # Or it may have other parents by now.
                yield frozen._session, seen
                return
        root, top = gather(session, source._ref)
    raise _kept_moving(root.name)


def has_hidden_parent(session: Session, name: str) -> bool:
    """Whether the user may not read some group above it. Such a group is listed as if it held
    nothing else, so this asks for another name in it."""
    try:
        session.list(f"{name.partition('/')[0]}/.other", levels=0)
    except PermissionDenied:
        return True
    return False


def note_hidden_coordinates(session: Session, root: Contents) -> None:
    """Nothing tells a user whether a group that is hidden from it has any."""
    bare = root.sizes().keys() - root.arrays.keys() - root.own_dims()
    if bare and has_hidden_parent(session, root.name):
        logging.getLogger("upwell").warning(
            "you may not read all groups above %r, so the copy lacks any coordinates that those "
            "have for %s",
            root.name,
            sorted(bare),
        )

"""One group's arrays and attributes, as they all were at one version."""

from collections.abc import Iterator
from dataclasses import dataclass

from upwell import _attributes, _native
from upwell._array import Array, open_arrays
from upwell._session import Session
from upwell._spec import dims_of
from upwell.errors import InvalidArgument, NotFound

# With a dimension, the attribute of a group that holds it without a coordinate.
HOLDS_KEY = _native.HOLDS_KEY


def join(group: str, name: str) -> str:
    if not isinstance(name, str):
        raise TypeError(f"arrays and groups are named by strings, but got {name!r}")
    if not name:
        raise ValueError("a name cannot be empty")
    return f"{group}/{name}" if group else name


def parent_of(path: str) -> str:
    return path.rpartition("/")[0]


def exists(session: Session, name: str) -> bool:
    listing = session.list(name, levels=0)
    return bool(listing.arrays) or listing.name in listing.groups


@dataclass(frozen=True)
class Contents:
    name: str
    attributes: dict[str, str]
    arrays: dict[str, _native.ArrayInfo]  # By the last part of their names.
    groups: dict[str, "Contents"]
    lone: bool = False  # Whether `name` is an array, shown as a group that holds only it.
    id: int = 0  # Of the group or the lone array.
    reused_at: int = 0  # As in a listing, and for all that was fetched with it.
    life: int = 0  # As in a listing.

    @property
    def ref(self) -> str:
        """Stands for this very group or array wherever a name is taken, after a rename too."""
        return _native.reference(self.name, self.id)

    @classmethod
    def fetch(cls, session: Session, name: str, levels: int | None = None) -> "Contents":
        """`name` may be a reference. With `levels`, whatever lies further below is left out."""
        return cls.of(session.list(name, levels, missing_ok=False))

    @classmethod
    def of(cls, listing: _native.Listing) -> "Contents":
        name, stored, infos, ids = listing.name, listing.groups, listing.arrays, listing.group_ids
        reused_at, life = listing.reused_at, listing.life
        if len(infos) == 1 and infos[0].spec.name == name:
            arrays = {name.rpartition("/")[2]: infos[0]}
            return cls(name, {}, arrays, {}, True, infos[0].id, reused_at, life)
        tree = {
            path: cls(path, stored.get(path, {}), {}, {}, False, ids.get(path, 0), reused_at, life)
            for path in (name, *stored)
        }
        for path, group in tree.items():
            parent, _, last = path.rpartition("/")
            if path != name and parent in tree:
                tree[parent].groups[last] = group
        for info in infos:
            parent, _, last = info.spec.name.rpartition("/")
            tree[parent].arrays[last] = info
        return tree[name]

    def walk(self, path: str = "") -> Iterator[tuple[str, "Contents"]]:
        """This group and all below it, parents first, with their relative paths."""
        yield path, self
        for name, group in self.groups.items():
            yield from group.walk(join(path, name))

    def path_of(self, info: _native.ArrayInfo) -> str:
        """That of an array in or below it. A lone array's is the last part of its name."""
        top = parent_of(self.name) if self.lone else self.name
        return info.spec.name.removeprefix(f"{top}/") if top else info.spec.name

    def by_path(self) -> dict[str, _native.ArrayInfo]:
        """The arrays in and below it."""
        return {join(at, n): info for at, group in self.walk() for n, info in group.arrays.items()}

    def listing(self) -> _native.Listing:
        """An array that it has borrowed from a group above is named by its place here."""
        listing = _native.Listing()
        if self.lone:
            listing.arrays = list(self.arrays.values())
            return listing
        named = ((join(self.name, path), info) for path, info in self.by_path().items())
        listing.arrays = [i if i.spec.name == n else _native.renamed(i, n) for n, i in named]
        listing.groups = {group.name: group.attributes for _, group in self.walk()}
        return listing

    def ordered_arrays(self) -> dict[str, _native.ArrayInfo]:
        """In the order of the file or dataset that they came from."""
        names = [*_attributes.note(self.attributes, "arrays", []), *self.arrays]
        return {name: self.arrays[name] for name in names if name in self.arrays}

    def open(self, session: Session) -> dict[str, Array]:
        return open_arrays(session, self.arrays)

    def sizes(self) -> dict[str, int]:
        return {
            dim: length
            for info in self.ordered_arrays().values()
            for dim, length in zip(dims_of(info.spec), info.spec.shape, strict=False)
        }

    def along(self, dim: str) -> dict[str, _native.ArrayInfo]:
        """The arrays that have a dimension. Raises ValueError if none has."""
        found = {name: info for name, info in self.arrays.items() if dim in dims_of(info.spec)}
        if not found:
            raise ValueError(f"{self.name!r} has no dimension {dim!r}, only {tuple(self.sizes())}")
        return found

    def steps_dim(self) -> str | None:
        """What it has declared, or else `time`. None if neither it nor its members have steps."""
        try:
            return _native.GroupSteps.of(self.listing(), "").dim
        except (NotFound, InvalidArgument):
            return _native.declarations_in(self.attributes).steps or None

    def has_interval(self, dim: str) -> bool:
        return dim in _native.declarations_in(self.attributes).intervals

    def is_undeclared(self) -> bool:
        """Whether it has neither named the dimension of its steps, nor has a `time`."""
        if self.lone or any(map(self.attributes.get, (_native.STEPS_KEY, _native.ORDER_KEY))):
            return False
        return not _native.GroupSteps.along(self.listing(), "time").arrays

    def own_dims(self) -> set[str]:
        """Those that it holds without a coordinate, and so shares with no group above it."""
        return {key.removeprefix(HOLDS_KEY) for key in self.attributes if key.startswith(HOLDS_KEY)}

    def labels(self, dim: str) -> set[str]:
        """The arrays that label a dimension: its coordinate, times along it, and their bounds."""
        along = self.along(dim)
        ids = _native.labels_of(self.listing(), dim)
        return {name for name, info in along.items() if info.id in ids}

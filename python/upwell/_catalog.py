"""One group's arrays and attributes, as they all were at one version."""

from collections.abc import Container, Iterator
from dataclasses import dataclass

from upwell import _attributes, _native
from upwell._array import Array, open_arrays
from upwell._session import Session
from upwell._spec import dims_of

_OWN_STEPS = "upwell:own_steps:"  # As in log/own_steps.h.


def join(group: str, name: str) -> str:
    if not isinstance(name, str):
        raise TypeError(f"arrays and groups are named by strings, but got {name!r}")
    if not name:
        raise ValueError("a name cannot be empty")
    return f"{group}/{name}" if group else name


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
    id: int = 0  # Of the group or the lone array. Zero for a group until all nodes run 0.4.0.
    reused_at: int = 0  # As in a listing, and for all that was fetched with it.

    @property
    def ref(self) -> str:
        """Stands for this very group or array wherever a name is taken, after a rename too."""
        return _native.reference(self.name, self.id)

    @classmethod
    def fetch(cls, session: Session, name: str, levels: int | None = None) -> "Contents":
        """`name` may be a reference. With `levels`, whatever lies further below is left out."""
        listing = session.list(name, levels, missing_ok=False)
        name, stored, infos, ids = listing.name, listing.groups, listing.arrays, listing.group_ids
        if len(infos) == 1 and infos[0].spec.name == name:
            arrays = {name.rpartition("/")[2]: infos[0]}
            return cls(name, {}, arrays, {}, lone=True, id=infos[0].id, reused_at=listing.reused_at)
        tree = {
            path: cls(
                path, stored.get(path, {}), {}, {}, id=ids.get(path, 0), reused_at=listing.reused_at
            )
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

    def listing(self) -> _native.Listing:
        listing = _native.Listing()
        listing.arrays = [info for _, group in self.walk() for info in group.arrays.values()]
        listing.groups = {group.name: group.attributes for _, group in self.walk()}
        return listing

    def ordered_arrays(self) -> dict[str, _native.ArrayInfo]:
        """In the order of the file or dataset that they came from."""
        names = [*_attributes.note(self.attributes, "arrays", []), *self.arrays]
        return {name: self.arrays[name] for name in names if name in self.arrays}

    def open(self, session: Session) -> dict[str, Array]:
        return open_arrays(session, {name: info.id for name, info in self.arrays.items()})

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

    def sharing(
        self, dim: str, given: Container[str] | None = None
    ) -> dict[str, _native.ArrayInfo]:
        """`along`, with the arrays of the inner groups that share those steps, by path. With
        `given`, only those that grow when these paths get steps."""
        self.along(dim)
        infos = {join(path, n): i for path, group in self.walk() for n, i in group.arrays.items()}
        series = _native.GroupSteps.along(self.listing(), dim)
        if given is not None:
            series = series.growing({info.id for path, info in infos.items() if path in given})
        ids = {info.id for info in series.arrays}
        return {path: info for path, info in infos.items() if info.id in ids}

    def groups_sharing(self, dim: str, path: str = "") -> set[str]:
        """The paths of this group, which is at `path`, and of those that share its steps."""
        groups = {name.rpartition("/")[0] for name in self.sharing(dim)}
        return {join(path, group) if group else path for group in groups}

    def own_dims(self) -> set[str]:
        """Those along which it is marked as sharing no steps with the groups above it."""
        return {
            key.removeprefix(_OWN_STEPS) for key in self.attributes if key.startswith(_OWN_STEPS)
        }

    def labels(self, dim: str) -> set[str]:
        """The arrays that label a dimension: its coordinate, times along it, and their bounds."""
        along = self.along(dim)
        ids = _native.labels_of(self.listing(), dim)
        return {name for name, info in along.items() if info.id in ids}

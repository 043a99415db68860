"""Compares an update with all that it shares with a stored dataset, and says what it may write.

Every way of updating a dataset comes through `compare`. Callers know only how to read their cells.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal

from upwell import _attributes, _native
from upwell._blocks import Box
from upwell._catalog import Contents, join
from upwell._session import Session
from upwell._spec import dims_of
from upwell.errors import PermissionDenied

# What becomes of a variable that is no label, and lies along none of an update's spans. To "join"
# is the caller's to do, and needs a stored array, which to "skip" does not.
Beside = Literal["write", "compare", "join", "skip"]

_REFERENCES = ("coordinates", "bounds", "climatology", "grid_mapping")


def _references(attrs: Mapping[str, Any]) -> dict[str, str]:
    return _attributes.encode({key: str(attrs[key]) for key in _REFERENCES if key in attrs})


def outline(
    path: str, dims: Sequence[Any], dtype: Any, attrs: Mapping[str, Any]
) -> _native.ArraySpec:
    """As much of a variable as tells whether it is a label, and of what."""
    spec = _native.ArraySpec()
    spec.name, spec.dims, spec.attributes = path, list(map(str, dims)), _references(attrs)
    spec.dtype = "S1" if dtype == "S1" else ""
    return spec


def labels_among(
    outlines: list[_native.ArraySpec], groups: Mapping[str, Mapping[str, Any]]
) -> set[str]:
    """`groups` has the attributes of each group."""
    return set(_native.labelled_arrays(outlines, {g: _references(a) for g, a in groups.items()}))


def _sizes(info: _native.ArrayInfo) -> dict[str, int]:
    return dict(zip(dims_of(info.spec), info.spec.shape, strict=False))


def _upwards(group: str) -> Iterator[str]:
    """The arrays at the top level are unrelated, so nothing is inherited from there."""
    while group:
        yield group
        group = group.rpartition("/")[0]


class Surroundings:
    """A stored dataset, and the groups above it. Paths are relative to it, and names are whole."""

    def __init__(self, session: Session, contents: Contents) -> None:
        self.contents, self._own = contents, dict(contents.walk())
        self._root = contents.name.rpartition("/")[0] if contents.lone else contents.name
        groups = {self.name(path): group for path, group in self._own.items()}
        for above in _upwards(contents.name.rpartition("/")[0]):
            with contextlib.suppress(PermissionDenied):  # Who may not read it inherits nothing.
                groups[above] = Contents.fetch(session, above, levels=1)
        self.arrays = {i.spec.name: i for group in groups.values() for i in group.arrays.values()}
        self._attributes = {name: group.attributes for name, group in groups.items()}
        self._sizes = {name: group.sizes() for name, group in groups.items()}
        self.labelled = self.labelled_with([], [])

    def name(self, path: str) -> str:
        return join(self._root, path) if path else self._root

    def labelled_with(
        self, added: list[_native.ArraySpec], coordinates: Sequence[str]
    ) -> dict[str, list[str]]:
        """Each label with the arrays that it labels, if there were more arrays and coordinates."""
        specs = [*(info.spec for info in self.arrays.values()), *added]
        groups = dict(self._attributes)
        for name in coordinates:
            group, _, last = name.rpartition("/")
            attrs = groups.get(group, {})
            listed = _attributes.decode(attrs).get("coordinates", "")
            groups[group] = attrs | _references({"coordinates": f"{listed} {last}"})
        return _native.labelled_arrays(specs, groups)

    def sizes(self, path: str) -> dict[str, int]:
        """The dimensions that a group has or inherits."""
        nearest_last = reversed([self.name(path), *_upwards(self.name(path))])
        return {d: n for group in nearest_last for d, n in self._sizes.get(group, {}).items()}

    def lengths_below(self, path: str, dim: str) -> set[int]:
        below = (sizes for g, sizes in self._sizes.items() if g.startswith(f"{self.name(path)}/"))
        return {sizes[dim] for sizes in below if dim in sizes}

    def own(self, path: str) -> Mapping[str, _native.ArrayInfo]:
        return self._own[path].arrays if path in self._own else {}

    def find(self, path: str, name: str) -> _native.ArrayInfo | None:
        """The group's array of that name, or the label that it inherits."""
        if own := self.own(path).get(name):
            return own
        for group in _upwards(self.name(path)):
            if info := self.arrays.get(join(group, name)):
                fits = _sizes(info).items() <= self.sizes(path).items()
                return info if fits and info.spec.name in self.labelled else None
        return None


@dataclass(frozen=True)
class Difference:
    origin: str  # Where the other values come from.
    only_fills_in: bool = False  # Whether they differ only where nothing has been written.


@dataclass(frozen=True, eq=False)
class Offer:
    """One variable of an update."""

    group: str
    name: str
    sizes: Mapping[str, int]
    is_label: bool
    # Where the update goes, along the dimensions that it does not cover. None is for new steps.
    spans: Mapping[str, slice | None]
    # Compares its cells with a box of the array that `Surroundings.find` gives, if any.
    differs: Callable[[Box], Difference | None] = lambda _: None

    @property
    def path(self) -> str:
        return join(self.group, self.name)


@dataclass
class Verdict:
    written: dict[Offer, Box] = field(default_factory=dict)
    appended: list[Offer] = field(default_factory=list)
    added: list[Offer] = field(default_factory=list)
    agreed: dict[Offer, Box] = field(default_factory=dict)  # They equal the stored cells.


@dataclass
class _Comparison:
    stored: Surroundings
    offers: Sequence[Offer]
    beside: Beside
    adds: bool
    remedy: str

    def __post_init__(self) -> None:
        stored, self.verdict = self.stored, Verdict()
        self._offered = {stored.name(offer.path): offer for offer in self.offers}
        self._found = {offer: stored.find(offer.group, offer.name) for offer in self.offers}
        labels = {name: offer for name, offer in self._offered.items() if offer.is_label}
        added = [
            outline(name, list(offer.sizes), None, {})
            for name, offer in labels.items()
            if name not in stored.arrays
        ]
        self._labelled = stored.labelled_with(added, list(labels)) | stored.labelled

    def _refusal(self, offer: Offer, problem: str) -> ValueError:
        return ValueError(f"{offer.path!r} {problem}; {self.remedy.format(offer.path)}")

    def _box(self, offer: Offer, info: _native.ArrayInfo | None) -> Box:
        """Where it goes. Refuses it unless it has just that shape."""
        own = _sizes(info) if info else {}
        sizes = self.stored.sizes(offer.group) | own
        for dim, length in offer.sizes.items():
            if dim in offer.spans:
                span = offer.spans[dim]
                rooms = {len(range(span.start, span.stop))} if span else set()
            else:
                rooms = (
                    {sizes[dim]} if dim in sizes else self.stored.lengths_below(offer.group, dim)
                )
            if rooms := rooms - {length}:
                place = "its region" if dim in offer.spans else repr(self.stored.contents.name)
                raise ValueError(
                    f"{dim!r} has the length {length} in {offer.path!r}, but {min(rooms)} in "
                    f"{place}; new steps need an append, and a part needs a region of its shape"
                )
        if not info and not offer.sizes and offer.name in sizes:
            raise self._refusal(offer, "is a scalar here, but a dimension of the stored dataset")
        return tuple(offer.spans.get(dim) or slice(0, length) for dim, length in own.items())

    def _bystander(self, label: Offer) -> str | None:
        """A stored array with cells that this label describes, and the update does not write."""
        for name in self._labelled.get(self.stored.name(label.path), []):
            if info := self.stored.arrays.get(name):
                offer, sizes = self._offered.get(name), _sizes(info)
                if not offer or any(
                    offer.sizes.get(dim) != sizes[dim]
                    for dim in offer.spans.keys() & sizes.keys() - label.sizes.keys()
                ):
                    return name
        return None

    def _is_anchored(self, label: Offer) -> bool:
        """Whether the update brings a stored label for each of its dimensions, as a month does
        that comes with the stored times. It then holds for the other variables too."""
        known = {
            dim
            for offer, info in self._found.items()
            if info and info.spec.name in self.stored.labelled and offer is not label
            for dim in offer.sizes
        }
        return bool(label.sizes) and label.sizes.keys() <= known

    def _check_new_label(self, label: Offer) -> None:
        """An update of nothing but labels is plainly meant for the cells that are there."""
        if all(offer.is_label for offer in self.offers) or self._is_anchored(label):
            return
        if other := self._bystander(label):
            raise self._refusal(
                label,
                f"would also label {other!r}, which was written without it (if that is right, "
                "first add the coordinate by itself)",
            )

    def _judge_inherited(self, offer: Offer, info: _native.ArrayInfo, box: Box) -> None:
        """Only an update of the group that holds a label may change it."""
        is_index = offer.name in offer.sizes
        if is_index and info.spec.name in self._offered:
            return  # A tree's groups agree on their indexes.
        if None in (offer.spans.get(dim, ...) for dim in offer.sizes):
            raise ValueError(
                f"{self.stored.name(offer.group)!r} shares {offer.name!r} with "
                f"{info.spec.name.rpartition('/')[0]!r}; append to that, with its groups"
            )
        if not (difference := offer.differs(box)):
            self.verdict.agreed[offer] = box
            group = self.stored.name(offer.group)
            is_in_use = any(n.startswith(f"{group}/") for n in self.stored.labelled[info.spec.name])
            if self.adds and not (is_index and is_in_use):
                self.verdict.added.append(offer)  # So that its group opens with it.
        elif self.adds and not is_index and not self._bystander(offer):
            self.verdict.added.append(offer)
        else:
            raise self._refusal(
                offer, f"differs between {difference.origin} and {info.spec.name!r}"
            )

    def _judge_own(self, offer: Offer, info: _native.ArrayInfo, box: Box) -> None:
        along = [offer.spans[dim] for dim in offer.sizes if dim in offer.spans]
        is_label = offer.is_label or info.spec.name in self.stored.labelled
        is_target = bool(along) or self.beside == "write"
        if None in along:
            self.verdict.appended.append(offer)
        elif is_target and not is_label:
            self.verdict.written[offer] = box
        elif is_target and not (
            offer.name in offer.sizes or self.stored.contents.lone or self._bystander(offer)
        ):
            self.verdict.written[offer] = box  # All that it labels is replaced with it.
        elif is_label or self.beside == "compare":
            if not (difference := offer.differs(box)):
                self.verdict.agreed[offer] = box
            elif difference.only_fills_in and (along or (is_target and not info.published)):
                self.verdict.written[offer] = box
            else:
                why = "and labels other cells" if is_label else "but lies outside the update"
                raise self._refusal(
                    offer, f"differs between {difference.origin} and {info.spec.name!r}, {why}"
                )

    def judge(self) -> Verdict:
        boxes = {offer: self._box(offer, info) for offer, info in self._found.items()}
        for offer, info in self._found.items():
            if (
                self.adds
                and offer.is_label
                and not (info and info.spec.name in self.stored.labelled)
            ):
                self._check_new_label(offer)
            if info and offer.name in self.stored.own(offer.group):
                self._judge_own(offer, info, boxes[offer])
            elif info:
                self._judge_inherited(offer, info, boxes[offer])
            elif self.adds:
                self.verdict.added.append(offer)
            elif self.beside != "skip" or offer.spans.keys() & offer.sizes.keys():
                raise self._refusal(
                    offer, f"is new: {self.stored.contents.name!r} has no arrays of that name"
                )
        return self.verdict


def compare(
    stored: Surroundings,
    offers: Sequence[Offer],
    *,
    beside: Beside,
    adds: bool = False,
    remedy: str,
) -> Verdict:
    """Raises ValueError unless the update fits, and leaves all other cells under their labels.

    Shapes must be the stored ones, apart from the spans. Labels must equal the stored ones, own or
    inherited, though they may fill in unwritten ones. A label that is no dimension's own may also
    be replaced, together with all that it labels. `adds` allows new variables. `remedy` has {}
    for a variable's path.
    """
    return _Comparison(stored, offers, beside, adds, remedy).judge()

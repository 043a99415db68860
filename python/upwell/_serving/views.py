"""What both protocols share: a request, its reply, and the steps that an address shows."""

from collections.abc import Generator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from upwell import _native
from upwell._catalog import Contents, join
from upwell._serving.told import Told
from upwell._session import Session
from upwell._spec import dims_of, shape_of
from upwell.errors import Dropped, NotFound, OutOfRange


@dataclass(frozen=True)
class Query:
    session: Session  # The caller's own.
    path: str  # What follows /zarr/ or /dap/, decoded.
    constraint: str  # What follows the "?", as it was sent.
    published: bool
    agent: str  # What the client calls itself.
    told: Told
    window: range | None  # Under /window, the steps that the client was shown, or else empty.
    opened: str  # What `Reply.opened` was when the client opened the dataset, if it keeps cookies.


@dataclass(frozen=True)
class Reply:
    """Its receiver must close `rest`. Either is made of objects with the buffer protocol."""

    content_type: str
    start: Sequence[Any]
    rest: Generator[Any, None, None] | None = None
    window: range | None = None  # For the client to keep, and to name in its later requests.
    opened: str = ""  # Likewise. It stands for the variables that the client has been told of.


@dataclass(frozen=True)
class Steps:
    """The published steps of a group. They keep their indices, or a client that had read the times
    would get other steps' cells once some were dropped. The default shows everything."""

    dim: str | None = None
    published: tuple[range, ...] = ()
    labels: frozenset[int] = frozenset()  # Arrays that show all steps, since clients load them.
    kept: range = range(0)  # The newest run of steps that are published and not dropped.
    window: range | None = None  # Shows only these steps after all, counted from the first.

    @classmethod
    def of(cls, group: Contents) -> "Steps":
        """Goes by the arrays directly in `group`."""
        listing = _native.Listing()
        listing.arrays = list(group.arrays.values())
        listing.groups = {group.name: group.attributes}
        try:
            steps = _native.GroupSteps.of(listing, "")
        except NotFound:
            return cls()
        runs = tuple(range(run.start, run.stop) for run in steps.published)
        kept = [range(0), *(range(run.start, run.stop) for run in steps.readable)][-1]
        return cls(steps.dim, runs, frozenset(_native.labels_of(listing, steps.dim)), kept)

    def shape(self, info: _native.ArrayInfo) -> tuple[int, ...]:
        end = self.published[-1].stop if self.published else 0
        end = end if self.window is None else len(self.window)
        lengths = zip(dims_of(info.spec), shape_of(info.spec), strict=True)
        return tuple(min(n, end) if dim == self.dim else n for dim, n in lengths)

    def stored(self, info: _native.ArrayInfo, taken: list[range]) -> list[range]:
        pairs, first = zip(dims_of(info.spec), taken, strict=True), (self.window or [0])[0]
        return [
            range(r.start + first, r.stop + first, r.step) if dim == self.dim else r
            for dim, r in pairs
        ]

    def axis(self, info: _native.ArrayInfo) -> int | None:
        """Along which only published steps may be read."""
        dims = dims_of(info.spec)
        return dims.index(self.dim) if self.dim in dims and info.id not in self.labels else None

    def check(self, info: _native.ArrayInfo, taken: Sequence[range]) -> None:
        """Raises if a step is dropped or not shown, so that a reply fails before it has begun."""
        for run in info.dropped:
            if _count_in(taken[info.order_dim], range(run.start, run.stop)):
                raise Dropped(f"steps {run.start}:{run.stop} of {info.spec.name!r} were dropped")
        axis = self.axis(info)
        if axis is not None and len(taken[axis]) > sum(
            _count_in(taken[axis], run) for run in self.published
        ):
            raise OutOfRange(f"some of those steps of {info.spec.name!r} are not published")


def _count_in(steps: range, run: range) -> int:
    def before(end: int) -> int:
        return len(range(steps.start, min(end, steps.stop), steps.step))

    return before(run.stop) - before(run.start)


def index_of(taken: Sequence[range]) -> tuple[Any, ...]:
    return (*(slice(span.start, span.stop, span.step) for span in taken), ...)


def index(session: Session, group: str) -> Reply:
    """A line for each array and group directly in `group`, with its addresses."""
    contents, lines = Contents.fetch(session, group, levels=1), []
    for name in sorted([*contents.groups, *contents.arrays]):
        path = quote(contents.name if contents.lone else join(group, name))
        kinds = ["zarr", "dap", "window/dap", *["index"] * (name in contents.groups)]
        lines.append("  ".join(f"/{kind}/{path}" for kind in kinds) + "\n")
    return Reply("text/plain; charset=utf-8", ["".join(lines).encode()])

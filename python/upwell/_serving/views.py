"""What both protocols share: a request, its reply, and the steps that an address shows."""

from collections.abc import Callable, Generator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._catalog import Contents
from upwell._files.gathering import dated
from upwell._native import RangeSet, ShownRun, stale_steps
from upwell._runs import runs_along, shown_runs
from upwell._serving.addresses import Address
from upwell._session import Session
from upwell._spec import dims_of, shape_of
from upwell._steps import blank
from upwell.errors import Dropped, InvalidArgument, OutOfRange, PermissionDenied

PLAIN_TEXT = "text/plain; charset=utf-8"
MAX_RECALLED = 1024  # Listings of one caller. Further ones are not kept.

T = TypeVar("T")


class MustList(Exception):
    """The request would change something, which recalled listings are no ground for."""


@dataclass(frozen=True)
class Query:
    session: Session  # The caller's own.
    address: Address
    constraint: str  # What follows the "?", as it was sent.
    agent: str  # What the client calls itself.
    cookies: Mapping[str, str] = field(default_factory=dict)
    recalled: dict[Any, Any] | None = field(default=None, kw_only=True)  # See recalling.py.
    seal: int | None = field(default=None, kw_only=True)  # See seals.py.

    def listed(self, fetch: Callable[..., T], *args: Any) -> T:
        """`fetch(session, *args)`, which may do nothing but list."""
        if self.recalled is None:
            return fetch(self.session, *args)
        found: T = self.recalled.get((fetch, args)) or fetch(self.session, *args)
        if len(self.recalled) < MAX_RECALLED:
            self.recalled[fetch, args] = found
        return found

    def check_may_commit(self) -> None:
        if self.recalled is not None:
            raise MustList


@dataclass(frozen=True)
class Reply:
    """Its receiver must close `rest`. Either is made of objects with the buffer protocol."""

    content_type: str
    start: Sequence[Any]
    rest: Generator[Any, None, None] | None = None
    cookies: Mapping[str, str] = field(default_factory=dict)


def _dim_to_cut(group: Contents, address: Address) -> str | None:
    """An address can leave out steps along one dimension. To the public, a group without steps, as
    of masks or stations, shows whole."""
    hides = address.hides_unpublished
    runs = shown_runs(group, published=hides, has_statics=not address.published)[""]
    dims = sorted(dim for dim, run in runs.items() if len(run.steps) < run.length)
    if len(dims) > 1:
        raise (PermissionDenied if hides and not address.published else InvalidArgument)(
            f"{group.name!r} has steps to leave out along each of {dims}, which an address cannot "
            "do; export it, or give each dimension a group of its own"
        )
    if dims or not hides:
        return min(dims, default=None)
    return group.steps_dim() or (min(runs) if address.published and len(runs) == 1 else None)


@dataclass(frozen=True)
class Steps:
    """The steps of a group that an address shows. They keep their indices, or a client that had
    read the times would get other steps' cells once some had gone. The default shows everything."""

    dim: str | None = None
    shown: RangeSet = field(default_factory=RangeSet)  # Published, or else not withdrawn.
    labels: frozenset[int] = frozenset()  # Arrays that have no gaps, since clients load them.
    first: int = 0  # The step that is shown as step zero.
    first_kept: int = 0  # Of the newest run of steps that are published and not dropped.
    runs: dict[str, ShownRun] = field(default_factory=dict)  # Its own, as `shown_steps` takes it.

    @classmethod
    def of(cls, group: Contents, address: Address) -> "Steps":
        """Goes by the arrays directly in `group`."""
        own = replace(group, groups={})
        dim = _dim_to_cut(own, address)
        run = runs_along(own, dim).get("") if dim else None
        return cls._of_run(run, address) if run and run.has_steps else cls()

    @classmethod
    def in_tree(cls, top: Contents, address: Address) -> dict[str, "Steps"]:
        """For each group, by its relative path. Groups that share a run show the same steps, or
        they would not open as a tree."""
        found = {path: cls.of(group, address) for path, group in top.walk()}
        for dim in sorted({steps.dim for steps in found.values() if steps.dim}):
            runs = runs_along(top, dim)
            judged = {run.name: run for path, run in runs.items() if found[path].dim == dim}
            shared = {name: cls._of_run(run, address) for name, run in judged.items()}
            for path, run in runs.items():
                # Its own dimension and labels decide the chunks, which every client must agree on.
                if (whole := shared.get(run.name)) and (own := found[path]).dim in (dim, None):
                    found[path] = replace(own, shown=whole.shown) if own.dim else whole
        return found

    @classmethod
    def _of_run(cls, steps: _native.GroupSteps, address: Address) -> "Steps":
        run = ShownRun.of(steps, published=address.hides_unpublished)
        first_kept = max((span.start for span in steps.readable), default=0)
        return cls(
            run.dim,
            run.steps,
            frozenset(run.labels),
            address.first or 0,
            first_kept,
            {run.dim: run},
        )

    @property
    def end(self) -> int:
        return self.shown.stop

    def shape(self, info: _native.ArrayInfo) -> tuple[int, ...]:
        end, lengths = self.end, zip(dims_of(info.spec), shape_of(info.spec), strict=True)
        return tuple(max(0, min(n, end) - self.first) if d == self.dim else n for d, n in lengths)

    def stored(self, info: _native.ArrayInfo, taken: list[range]) -> list[range]:
        return [
            range(r.start + self.first, r.stop + self.first, r.step) if dim == self.dim else r
            for dim, r in zip(dims_of(info.spec), taken, strict=True)
        ]

    def axis(self, info: _native.ArrayInfo) -> int | None:
        """Along which only the steps that are shown may be read."""
        dims = dims_of(info.spec)
        return dims.index(self.dim) if self.dim in dims and info.id not in self.labels else None

    def check(self, info: _native.ArrayInfo, taken: Sequence[range]) -> None:
        """Raises if a step is dropped or not shown, so that a reply fails before it has begun."""
        for run in info.dropped:
            if count_in(taken[info.order_dim], range(run.start, run.stop)):
                raise Dropped(f"steps {run.start}:{run.stop} of {info.spec.name!r} were dropped")
        axis = self.axis(info)
        if axis is not None and len(taken[axis]) > sum(
            count_in(taken[axis], run) for run in self.shown.spans
        ):
            raise OutOfRange(
                f"some of those steps of {info.spec.name!r} are withdrawn or not published"
            )


def count_in(steps: range, run: range) -> int:
    def before(end: int) -> int:
        return len(range(steps.start, min(end, steps.stop), steps.step))

    return before(run.stop) - before(run.start)


def read_cells(
    query: Query, array: _native.Array, info: _native.ArrayInfo, taken: list[range]
) -> NDArray[Any]:
    """Raises ShapeChanged if the array has grown or been restarted since `info` was listed. Growth
    takes a barrier to see, so after recalled listings that is left to their own check."""
    cells = np.empty([*map(len, taken)], info.spec.dtype)
    box = [(r.start, r[-1] + 1 if r else r.stop, r.step) for r in taken or [range(1)]]
    any_steps = query.recalled is not None
    array.read(np.array([box], np.int64), cells, info.shape_version, any_steps=any_steps)
    return blank(cells, info.spec, taken, stale_steps(info))


def fetch_dated(session: Session, name: str, levels: int | None = None) -> Contents:
    """A listing's `reused_at` covers only the coordinates of dimensions. This adds the other labels
    that the groups above have for it, such as a mesh's latitudes."""
    return (dated if session.snapshot is None else Contents.fetch)(session, name, levels)

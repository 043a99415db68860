"""The variables of a dataset as series and tiles read them, always by their stored indices."""

import functools
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from upwell._cells.coding import with_bounds
from upwell._files.gathering import gather
from upwell._fills import cf_attrs, has_time_units
from upwell._native import RangeSet, names_time, shown_steps, withheld_steps
from upwell._serving import unpacking
from upwell._serving.addresses import Address
from upwell._serving.load import check_load, loaded_bytes
from upwell._serving.maps import dating
from upwell._serving.maps.numbers import Numbers
from upwell._serving.views import Steps
from upwell._session import Session
from upwell._spec import dims_of
from upwell._views.clocks import Clock
from upwell._views.codings import Coding
from upwell._views.joined import Joined
from upwell._views.parts import Field
from upwell._views.view import View
from upwell._xarray.backend import dataset_of
from upwell._xarray.viewing import variables_of
from upwell.errors import InvalidArgument, LimitExceeded

MAX_LISTED_STEPS = 20_000_000
VIEW_DIMS = frozenset({"init", "member", "lead"})

At = Mapping[str, Any]  # Indices by dimension. One that is left out is taken whole.


def _as_meant(label: xr.Variable, counts: xr.Variable, stored: Field) -> xr.Variable:
    """Times that are stored as floats become those that a view takes them for."""
    coding = Coding.of(stored)
    if counts.dtype.kind != "f" or label.dtype.kind not in "MmO" or not (clock := coding.clock):
        return label
    cells, known = label.values.copy(), label.notnull().values
    ticks = coding.ticks(counts.values[known], clock.tick_ns)
    if cells.dtype.kind == "O":
        cells[known] = cftime.num2date(ticks, "microseconds since 1970-01-01", str(clock.calendar))
    else:
        cells[known] = ticks.view(f"{cells.dtype.kind}8[{'ns' if clock.tick_ns == 1 else 'us'}]")
    return label.copy(data=cells)


def _undated(attrs: Mapping[str, Mapping[str, Any]]) -> Any:
    """For `decode_times`. Units such as "hours since analysis" leave a variable its numbers."""
    dated = {name: own for name, own in with_bounds(attrs).items() if has_time_units(own)}
    return {name: False for name, own in dated.items() if not Clock.of(own, np.dtype(float))}


@dataclass(frozen=True)
class Fields:
    dataset: xr.Dataset
    run_dims: frozenset[str]  # Those of its steps, cycles and members.
    is_view: bool
    stored: Callable[[str], Numbers]  # For the name of a variable of numbers.
    shown: dict[str, dict[str, RangeSet]] = field(default_factory=dict)  # If not all.
    read_times: Callable[[str, Any], Any] | None = None  # By name and indices. A view needs none.
    _dates: dict[str, tuple[NDArray[Any], Any]] = field(default_factory=dict)

    @classmethod
    def of_view(cls, view: View) -> "Fields":
        own = variables_of(view, {})
        undated = _undated({name: variable.attrs for name, variable in own.items()})
        dataset = xr.decode_cf(xr.Dataset(own, attrs=view.attrs), decode_times=undated or True)

        @functools.cache
        def stored(name: str) -> Numbers:
            if isinstance(own := view.variables[name], Joined):
                return Numbers.of_view(view, name, own)
            return Numbers(dataset.variables[name])

        return cls(dataset, VIEW_DIMS | {view.dim}, True, stored)

    @classmethod
    def of_group(cls, session: Session, address: Address) -> "Fields":
        root = replace(gather(session, address.path, 1)[0], groups={})
        runs, sizes = Steps.of(root, address).runs, root.sizes()
        # xarray refuses a scalar that has the name of a dimension.
        kept = {n: info for n, info in root.arrays.items() if not (info.spec.scalar and n in sizes)}
        root = replace(root, arrays=kept)
        undated = _undated({name: cf_attrs(info.spec) for name, info in kept.items()})
        dataset = dataset_of(session, root, {}, decode_times=undated or True)
        raw = dataset_of(session, root, {}, mask_and_scale=False, decode_times=False)
        labels = {
            dim: _as_meant(dataset.variables[dim].load(), raw.variables[dim], Field(info))
            for dim, info in root.arrays.items()
            if dim in dataset.dims and dim in dataset.coords
        }

        @functools.cache
        def stored(name: str) -> Numbers:
            return Numbers(raw.variables[name], unpacking.Unpacked(root.arrays[name].spec).masked)

        def read_times(name: str, indices: Any) -> Any:
            times, counts = (own.variables[name][indices] for own in (dataset, raw))
            return _as_meant(times.load(), counts, Field(root.arrays[name])).values

        spans = {
            name: dict(zip(dims_of(info.spec), shown_steps(info, runs), strict=False))
            for name, info in root.arrays.items()
        }
        for name, info in root.arrays.items() if session.is_public else ():
            if (
                (run := runs.get(dim := info.spec.order))
                and info.late
                and info.id not in run.labels
            ):
                spans[name][dim] -= withheld_steps(info)
        shown = {  # A step whose label was dropped has no date to be shown under.
            name: {d: own & spans.get(d, {}).get(d, own) for d, own in axes.items()}
            for name, axes in spans.items()
        }
        run_dims = frozenset(filter(None, [root.steps_dim()]))
        return cls(dataset.assign_coords(labels), run_dims, False, stored, shown, read_times)

    def numbers(self, name: str) -> xr.Variable:
        if name not in self.dataset.data_vars or self.dataset[name].dtype.kind not in "biuf":
            raise InvalidArgument(
                f"{name!r} is no variable of numbers; there are {[*self.dataset]}"
            )
        return self.dataset.variables[name]

    def dims_of(self, *names: str) -> list[str]:
        return [*{str(dim): 0 for name in names for dim in self.dataset.variables[name].dims}]

    @functools.cached_property
    def dated_dims(self) -> frozenset[str]:
        indexes = self.dataset.indexes
        return frozenset(str(dim) for dim in indexes if dating.holds_dates(indexes[dim]))

    def dates(self, clock: str) -> tuple[NDArray[Any], Any]:
        """The indices at which that variable shows a date, and an index of those dates."""
        if clock not in self._dates:
            if (dates := self.dataset.indexes.get(clock)) is not None:
                at = np.arange(len(dates))
            else:
                (dim,) = self.dims_of(clock)
                check_load([self.loaded_bytes(clock, {dim: (own := self.indices([clock], dim))})])
                at, read = np.asarray(own, np.int64), self.read_times
                dates = dating.as_dates(read(clock, at) if read else self.dataset[clock].values)
            self._dates[clock] = at[known := dates.notna()], dates[known]
        return self._dates[clock]

    def clocks(self, names: Sequence[str], dim: str) -> list[str]:
        """What says when those variables' cells are valid along `dim`, as a cube's `init` does not.
        NEMO has one for its means and one for its instants."""
        counts_steps = dim in self.run_dims - VIEW_DIMS or names_time(dim)
        lists = (self.dataset.variables[name].encoding.get("coordinates") for name in names)
        named = " ".join(filter(None, lists)).split()
        for rank in dating.candidates(self.dataset, dim, counts_steps):
            if found := [own for own in rank if own == dim or len(self.dates(own)[0])]:
                return [own for own in found if own in named] or found
        return []

    def time_axis(self, names: Sequence[str], dims: Iterable[str]) -> tuple[str, str] | None:
        """The last of the dimensions that has just one clock, and that clock."""
        found = ((dim, self.clocks(names, dim)) for dim in reversed([*dims]))
        return next(((dim, own[0]) for dim, own in found if len(own) == 1), None)

    def _spans(self, name: str, dim: str) -> RangeSet:
        return self.shown.get(name, {}).get(dim, RangeSet(0, self.dataset.sizes[dim]))

    def indices(self, names: Iterable[str], dim: str) -> Any:
        """Those at which any of the variables shows its cells. They are a range if all do."""
        spans = {
            s for name in names if dim in self.dims_of(name) for s in self._spans(name, dim).spans
        }
        if (whole := range(self.dataset.sizes[dim])) in spans:
            return whole
        if sum(map(len, spans)) > MAX_LISTED_STEPS:
            raise LimitExceeded(f"{dim!r} has over {MAX_LISTED_STEPS} steps; read it as Zarr")
        parts = [np.arange(span.start, span.stop) for span in spans or [range(0)]]
        return np.unique(np.concatenate(parts))

    def shows(self, name: str, dim: str, indices: Any) -> NDArray[np.bool_]:
        edges = [edge for span in self._spans(name, dim).spans for edge in (span.start, span.stop)]
        return np.asarray(np.searchsorted(edges, indices, side="right") % 2 == 1)

    def loaded_bytes(self, name: str, at: At) -> int:
        own = self.dataset.variables[name]
        chunks = own.encoding.get("preferred_chunks", own.sizes)
        return loaded_bytes(
            own.shape,
            [chunks[dim] for dim in own.dims],
            np.dtype(own.encoding.get("dtype", own.dtype)).itemsize,
            [at.get(str(dim), range(length)) for dim, length in own.sizes.items()],
        )

    def read(self, name: str, at: At) -> unpacking.Masked:
        """With the values that the other protocols give."""
        own = self.stored(name)
        cuts = {
            dim: slice(taken.start, taken.stop, taken.step) if isinstance(taken, range) else taken
            for dim, taken in at.items()
        }
        return own.decode(own.cells.isel(cuts, missing_dims="ignore").values)

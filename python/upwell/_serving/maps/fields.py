"""The variables of a dataset as series and tiles read them, always by their stored indices."""

import functools
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from upwell._files.gathering import gather
from upwell._runs import Spans, common_steps, shown_steps
from upwell._serving import unpacking
from upwell._serving.addresses import Address
from upwell._serving.load import loaded_bytes
from upwell._serving.views import Steps
from upwell._session import Session
from upwell._spec import dims_of
from upwell._views.view import View
from upwell._xarray.backend import dataset_of
from upwell._xarray.viewing import variables_of
from upwell.errors import InvalidArgument, LimitExceeded

MAX_LISTED_STEPS = 20_000_000
VIEW_DIMS = frozenset({"init", "member", "lead"})

At = Mapping[str, Any]  # Indices by dimension. One that is left out is taken whole.
_Packed = tuple[xr.Variable, Callable[[NDArray[Any]], NDArray[Any]]]


def holds_dates(index: Any) -> bool:
    return index.dtype.kind == "M" or isinstance(index, xr.CFTimeIndex)


@dataclass(frozen=True)
class Fields:
    dataset: xr.Dataset
    run_dims: frozenset[str]  # Those of its steps, cycles and members.
    is_view: bool
    packed: dict[str, _Packed]  # Their stored cells, and what unpacks those.
    shown: dict[str, dict[str, Spans]] = field(default_factory=dict)  # Where not all indices are.

    @classmethod
    def of_view(cls, view: View) -> "Fields":
        raw = xr.Dataset(variables_of(view, {}), attrs=view.attrs)
        return cls(xr.decode_cf(raw), VIEW_DIMS | {view.dim}, True, {})

    @classmethod
    def of_group(cls, session: Session, address: Address) -> "Fields":
        root = replace(gather(session, address.path, 1)[0], groups={})
        dataset, runs = dataset_of(session, root, {}), Steps.of(root, address).runs
        labels = {
            dim: dataset[dim].variable.load() for dim in dataset.dims if dim in dataset.coords
        }
        forms = {name: unpacking.Unpacked(info.spec) for name, info in root.arrays.items()}
        scaled = replace(root, arrays={n: i for n, i in root.arrays.items() if forms[n].is_packed})
        raw = dataset_of(session, scaled, {}, mask_and_scale=False, decode_times=False)
        packed: dict[str, _Packed] = {n: (raw.variables[n], forms[n].values) for n in scaled.arrays}
        spans = {
            name: dict(zip(dims_of(info.spec), shown_steps(info, runs), strict=False))
            for name, info in root.arrays.items()
        }
        shown = {  # A step whose label was dropped has no date to be shown under.
            name: {d: common_steps(own, spans.get(d, {}).get(d, own)) for d, own in axes.items()}
            for name, axes in spans.items()
        }
        run_dims = frozenset(filter(None, [root.steps_dim()]))
        return cls(dataset.assign_coords(labels), run_dims, False, packed, shown)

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
        return frozenset(str(d) for d, index in self.dataset.indexes.items() if holds_dates(index))

    def time_dim(self, dims: Iterable[str]) -> str | None:
        """The last of them whose labels say when cells are valid, as a cube's `init` does not."""
        valid = (v for v in self.dataset.coords.values() if v.attrs.get("standard_name") == "time")
        partial = {dim for times in valid if times.ndim > 1 for dim in times.dims}
        return next((dim for dim in reversed([*dims]) if dim in self.dated_dims - partial), None)

    def _spans(self, name: str, dim: str) -> Spans:
        return self.shown.get(name, {}).get(dim, (range(self.dataset.sizes[dim]),))

    def indices(self, names: Iterable[str], dim: str) -> Any:
        """Those at which any of the variables shows its cells. They are a range if all do."""
        spans = {s for name in names if dim in self.dims_of(name) for s in self._spans(name, dim)}
        if (whole := range(self.dataset.sizes[dim])) in spans:
            return whole
        if sum(map(len, spans)) > MAX_LISTED_STEPS:
            raise LimitExceeded(f"{dim!r} has over {MAX_LISTED_STEPS} steps; read it as Zarr")
        parts = [np.arange(span.start, span.stop) for span in spans or [range(0)]]
        return np.unique(np.concatenate(parts))

    def shows(self, name: str, dim: str, indices: Any) -> NDArray[np.bool_]:
        edges = [edge for span in self._spans(name, dim) for edge in (span.start, span.stop)]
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

    def read(self, name: str, at: At) -> NDArray[Any]:
        """With the values that the other protocols give."""
        own, unpack = self.packed.get(name) or (self.dataset.variables[name], np.asarray)
        cuts = {
            dim: slice(taken.start, taken.stop, taken.step) if isinstance(taken, range) else taken
            for dim, taken in at.items()
        }
        return unpack(own.isel(cuts, missing_dims="ignore").values)

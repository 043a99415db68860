"""Sees through the layers that xarray puts around cells which it has not loaded."""

import functools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import numpy as np
from xarray import Variable
from xarray.core import indexing

from upwell._xarray.cells import BlankedCells, KeptLabels, Key, LazyCells
from upwell._xarray.guards import only_for_speed
from upwell._xarray.view_cells import ViewCells

C = TypeVar("C", LazyCells, ViewCells)


@functools.cache
def _kinds() -> tuple[Any, Any]:
    """The layers that select cells, and those that only pass them on."""
    return (
        indexing.LazilyIndexedArray | indexing.LazilyVectorizedIndexedArray,
        indexing.CopyOnWriteArray
        | indexing.MemoryCachedArray
        | indexing.ImplicitToExplicitIndexingAdapter,
    )


@only_for_speed
def lazy_data(variable: Variable) -> Any:
    """Its data, without loading it."""
    return variable._data


@dataclass(frozen=True)
class Layers(Generic[C]):
    cells: C
    key: Key  # What loading would ask of the cells.
    decoders: Sequence[Any]  # What is done to each cell, in order. None is a layer unknown to us.

    @staticmethod
    def of(data: Any) -> "Layers[LazyCells] | None":
        """None unless `data` is still in a cluster, as one array."""
        return Layers._around(data, LazyCells)

    @staticmethod
    def of_view(data: Any) -> "Layers[ViewCells] | None":
        return Layers._around(data, ViewCells)

    @staticmethod
    @only_for_speed
    def _around(data: Any, kind: Any) -> "Layers[Any] | None":
        cells, decoders, (selecting, wrapping) = data, list[Any](), _kinds()
        while isinstance(cells, indexing.ExplicitlyIndexedNDArrayMixin | wrapping):
            cells = getattr(cells, "array", None)
        if not isinstance(cells, kind) or isinstance(cells, KeptLabels | BlankedCells):
            return None
        while data.array is not cells:
            if isinstance(data, selecting):  # As loading would, pass it on to the layers below.
                data = indexing.apply_indexer(data.array, data.key)
                continue
            if not isinstance(data, wrapping):
                decoders.insert(0, getattr(data, "func", None))
            data = data.array
        return Layers(cells, data.key, decoders)

    @only_for_speed
    def coding(self) -> dict[str, Any] | None:
        """The options that make a reduction decode as these very layers do, or None if none can.
        A variable's `encoding` cannot say, since anyone may change it."""
        from xarray.coding.variables import _apply_mask, _scale_offset_decoding

        counted, coding = self.cells.dtype, dict[str, Any](decode=False)
        for decoder in self.decoders:
            step, given = decoder.func, decoder.keywords
            dtype = np.dtype(given["dtype"])
            is_exact = dtype.kind == "f" and dtype.itemsize >= counted.itemsize * (
                1 if counted.kind == "f" else 2
            )
            if step is np.asarray and len(coding) == 1:
                counted = dtype
            elif step is _apply_mask and is_exact and len(coding) == 1:
                with np.errstate(all="ignore"):
                    cells = [np.array(m).astype(counted) for m in given["encoded_fill_values"]]
                coding["missing"] = [c.tobytes() for c in cells if np.isnan(decoder(c[None]))]
            elif step is _scale_offset_decoding and dtype.kind == "f" and "scale" not in coding:
                scale, offset = given["scale_factor"], given["add_offset"]
                coding |= {"scale": 1 if scale is None else scale, "offset": offset or 0}
            else:
                return None
        return coding | {"dtype": counted.name} if counted.kind in "biuf" else None


@only_for_speed
def source_of(data: Any) -> Any:
    """What a dask array reads its blocks from, if that is a cluster and it does nothing else."""
    layers = getattr(getattr(data, "dask", None), "layers", None)
    layer = layers.get(f"original-{data.name}") if layers else None
    source = None if layer is None else next(iter(layer.values()))
    return source if Layers.of(source) or Layers.of_view(source) else None

"""Serves packed arrays as plain floats.

Every client then gets the values that xarray would, whatever it makes of packing itself.
"""

import functools
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._cells import ranges
from upwell._cells.coding import Coding
from upwell._files import netcdf_source, packing
from upwell._files.outgoing import Described
from upwell._fills import fill_of

Masked = np.ma.MaskedArray[Any, Any]


@dataclass(frozen=True)
class Unpacked(Described):
    """An array as it is served. Once unpacked, its missing cells are `marker`."""

    marker: float = np.nan

    @functools.cached_property
    def _packed(self) -> dict[str, Any]:
        return Described(self.spec).attrs

    @property
    def was_netcdf(self) -> bool:
        return self.note("deflate") is not None

    @functools.cached_property
    def default_fill(self) -> Any:
        """What netCDF masked in the file that it came from, though no attribute says so."""
        return netcdf_source.default_fill(super().dtype, self._packed) if self.was_netcdf else None

    @functools.cached_property
    def is_packed(self) -> bool:
        stored = super().dtype
        is_scaled = stored.kind in "iuf" and bool(self._packed.keys() & packing.FACTORS)
        return is_scaled and packing.unpacked(self._packed, np.empty(0, stored)).dtype.kind == "f"

    @property
    def _gains_marker(self) -> bool:
        return self.has_bare_gaps and not np.isnan(self.marker)

    @functools.cached_property
    def dtype(self) -> np.dtype[Any]:
        return self.values(np.empty(0, super().dtype)).dtype

    @property
    def attrs(self) -> dict[str, Any]:
        attrs, stored = dict(self._packed), super().dtype
        if not self.is_packed:
            return attrs | ({"_FillValue": stored.type(self.marker)} if self._gains_marker else {})
        kept = {k: v for k, v in attrs.items() if k not in (*packing.PACKING, *packing.LIMITS)}
        kept |= ranges.carried(attrs, stored, kept, self.dtype)
        return kept | {"_FillValue": self.dtype.type(self.marker)}

    @property
    def fill(self) -> Any:
        return self.values(np.asarray(fill_of(self.spec)))[()]

    @functools.cached_property
    def coding(self) -> Coding:
        own = Coding(super().dtype, self._packed, self.default_fill)
        return own.as_read(is_label=self.spec.dims == [self.spec.name.rpartition("/")[2]])

    def masked(self, cells: NDArray[Any]) -> Masked:
        """Their values, for a reply that has no attributes to tell the missing ones by."""
        return np.ma.MaskedArray(self.coding.numbers(cells), self.coding.missing(cells))

    def values(self, cells: NDArray[Any]) -> NDArray[Any]:
        if self._gains_marker and not self.is_packed:
            return np.where(np.isnan(cells), cells.dtype.type(self.marker), cells)
        if not self.is_packed:
            return cells
        missing, values = self.coding.missing(cells), self.coding.numbers(cells)
        return np.where(missing | np.isnan(values), values.dtype.type(self.marker), values)

"""Gives xarray the variables of a view."""

import sys
from typing import Any

import numpy as np
import xarray as xr
from xarray.core.indexing import LazilyIndexedArray

from upwell._fills import has_time_units
from upwell._session import Session
from upwell._views.view import View, block_of, open_view
from upwell._xarray import hooks
from upwell._xarray.dates import as_dates
from upwell._xarray.view_cells import ViewCells

CHOICES = ("cycles", "members", "inner")
DASK_BLOCK_BYTES = 16 << 20


class _Cells(ViewCells):
    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled, (self.handle, self.variable, self.dtype)

    def __deepcopy__(self, memo: Any) -> "_Cells":
        return self


def _unpickled(*state: Any) -> _Cells:
    if "dask.array" in sys.modules or "distributed" in sys.modules:
        hooks.join_dask()
    hooks.watch_chunking()
    return _Cells(*state)


def open_asked(session: Session, name: str, options: dict[str, Any]) -> View:
    """Takes the options that it uses out of those of `open_dataset`."""
    if not options.pop("published", True):
        raise ValueError("a view shows only published steps; open a cycle or a member for the rest")
    skipped = options["drop_variables"] = _as_set(options.get("drop_variables"))
    chosen = {choice: options.pop(choice, None) for choice in CHOICES}
    return open_view(session, name, options.pop("view"), skipped=skipped, **chosen)


def _as_set(names: Any) -> set[str]:
    return set() if names is None else {names} if isinstance(names, str) else set(names)


def variables_of(view: View, options: dict[str, Any]) -> dict[str, xr.Variable]:
    hooks.watch_chunking()
    variables = {}
    for name, own in view.variables.items():
        dtype, attrs = np.dtype(object) if name in view.texts else own.form.dtype, own.form.attrs
        cells: Any = _Cells(view.source, own, dtype)
        encoding = {
            "preferred_chunks": dict(zip(own.dims, block_of(own, DASK_BLOCK_BYTES), strict=True))
        }
        variables[name] = xr.Variable(own.dims, LazilyIndexedArray(cells), attrs, encoding)
        if has_time_units(attrs) and dtype.kind in "iuf":
            variables[name] = as_dates(name, variables[name], cells, attrs, options)
    return variables

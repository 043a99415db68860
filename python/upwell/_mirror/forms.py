"""How an array is stored in the copy. Steps that it lacks must not pass for values there."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._cells import ranges
from upwell._files import zarr_target
from upwell._files.outgoing import Described
from upwell._files.packing import unpacked
from upwell._fills import counts_time, fill_of, markers
from upwell._mirror.ledger import digest_of

MARKED = "+"  # Ends the coding of an array that has been given a marker for its gaps.
_BLANKS = {"S": b"", "U": "", "M": "NaT", "m": "NaT"}


def _with_marker(source: Described) -> Described:
    """With a fill that reads as missing. Integers become floats, if those hold them all."""
    attrs, dtype, spec = source.attrs, source.dtype, _native.ArraySpec()
    fill: Any = _BLANKS.get(dtype.kind, np.nan)
    if (declared := markers(attrs, dtype)).size:
        fill = declared[0]
    elif dtype.kind in "iu" and dtype.itemsize == 8:
        fill = dtype.type(np.iinfo(dtype).min or np.iinfo(dtype).max)
        attrs["_FillValue"] = fill
    elif dtype.kind in "iub":
        dtype = np.promote_types(dtype, np.float32)
        signless = {key: value for key, value in attrs.items() if key != "_Unsigned"}
        attrs = ranges.for_floats(attrs, source.dtype, signless, dtype)
        if attrs.get("dtype") == "bool":  # xarray would make True of NaN.
            del attrs["dtype"]
    spec.dtype = source.spec.dtype if dtype == source.dtype else dtype.name
    spec.fill_value, spec.scalar = np.array(fill, dtype).tobytes(), source.spec.scalar
    notes = {key: note for key in ("dims", "text") if (note := source.note(key)) is not None}
    spec.dims, spec.attributes = (
        source.spec.dims,
        _attributes.encode(attrs, notes | {"attributes": [*attrs]}),
    )
    return Described(spec)


def _with_sign(source: Described, cells: NDArray[Any]) -> NDArray[Any]:
    is_recast = "_Unsigned" in source.stored
    return unpacked({"_Unsigned": source.attrs["_Unsigned"]}, cells) if is_recast else cells


def _converted(source: Described, marked: Described, cells: NDArray[Any]) -> NDArray[Any]:
    if marked.dtype != source.dtype:
        cells = _with_sign(source, cells).astype(marked.dtype)
    elif source.dtype.kind in "iu" and not markers(source.attrs, source.dtype).size:
        if (marker := fill_of(marked.spec)) in cells:
            raise ValueError(
                f"{source.spec.name!r} holds {marker}, which would mark its missing steps; "
                "give it a missing_value"
            )
        if not counts_time(source.attrs):
            with np.errstate(invalid="ignore"):
                floats = cells.astype(float)
                if float(marker) in floats or (floats.astype(cells.dtype) != cells).any():
                    raise ValueError(
                        f"{source.spec.name!r} has missing steps, and integers that xarray would "
                        "round to mask those; give it a missing_value to accept that, or export it"
                    )
    return zarr_target.encoder(marked)(cells)


class Form:
    """The same for arrays of one type, fill, dimensions and attributes."""

    def __init__(self, spec: _native.ArraySpec, needs_marker: bool, is_decoded: bool) -> None:
        self._marked = _with_marker(Described(spec)) if needs_marker else None
        self.document, coding = zarr_target.form_and_coding(
            self._marked or Described(spec), is_decoded
        )
        sign = spec.attributes.get("_Unsigned", "")
        self.coding = digest_of([coding, sign]) + MARKED if needs_marker else coding
        self.digest = digest_of(self.document)

    def encoder(self, spec: _native.ArraySpec) -> Callable[[NDArray[Any]], NDArray[Any]]:
        """Gives the array's cells the type that they have in the copy."""
        if self._marked:
            return functools.partial(_converted, Described(spec), self._marked)
        return zarr_target.encoder(Described(spec))

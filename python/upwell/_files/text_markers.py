"""Makes xarray mask the same text in a Zarr store as elsewhere.

It takes no _FillValue of text there, and JSON has no bytes for a missing_value. So bytes must be
decoded before they are compared, and any bytes are valid Latin-1.
"""

import warnings
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from upwell._files.outgoing import Described, Outgoing
from upwell._fills import MARKER_KEYS, markers
from upwell._spec import dims_of


def _masks_bytes(attrs: Mapping[str, Any], dtype: np.dtype[Any]) -> bool:
    return dtype.kind == "S" and "_Encoding" not in attrs and markers(attrs, dtype).size > 0


def for_zarr(attrs: Mapping[str, Any], dtype: np.dtype[Any], may_decode: bool) -> dict[str, Any]:
    """The attributes to add."""
    coding = {"_Encoding": "latin-1"} if may_decode and _masks_bytes(attrs, dtype) else {}
    declared = [np.ravel(attrs[key]) for key in MARKER_KEYS if key in attrs]
    if coding:
        texts = [np.char.decode(own, "latin-1") for own in declared if own.dtype.kind == "S"]
    else:
        texts = [own for own in declared if own.dtype.kind == "U" and dtype.kind in "SUMm"]
    marks = list(dict.fromkeys(text for own in texts for text in own.tolist()))
    return coding | {"missing_value": marks[0] if len(marks) == 1 else marks} if marks else {}


def _spells_words(path: str, arrays: Mapping[str, Described]) -> bool:
    """xarray joins characters along a last dimension that its group uses for nothing else."""
    group, slash, _ = path.rpartition("/")
    last = dims_of(arrays[path].spec)[-1:]
    return (
        bool(last)
        and f"{group}{slash}{last[0]}" not in arrays
        and all(
            other.dtype == "S1" and dims_of(other.spec)[-1:] == last
            for at, other in arrays.items()
            if at.rpartition("/")[0] == group and last[0] in dims_of(other.spec)
        )
    )


def needs_decoding(path: str, source: Outgoing, arrays: Mapping[str, Described]) -> bool:
    """Whether xarray may find bytes of the array missing. Words are looked at, since their
    _FillValue mostly pads them, and a whole word seldom equals it."""
    if not _masks_bytes(source.attrs, source.dtype) or not source.nbytes:
        return False
    if not _spells_words(path, arrays):
        return True
    width, marks = source.shape[-1], markers(source.attrs, source.dtype)
    rows = (source.read((*box[:-1], slice(0, width))) for box in source.blocks())
    return any(np.isin(np.ascontiguousarray(row).view(f"S{width}"), marks).any() for row in rows)


def warn_of_decoding(paths: Collection[str]) -> None:
    if paths:
        warnings.warn(
            f"Zarr can mark no bytes as missing, so xarray will read {[*paths]} as Latin-1 text",
            stacklevel=1,
        )

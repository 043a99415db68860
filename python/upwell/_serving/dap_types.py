"""Fits what a netCDF export would hold into the types of DAP2, without changing a value.

netCDF's client reads DAP2's unsigned types as signed ones, so they are never used.
"""

import functools
import json
import re
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._files import netcdf_target
from upwell._fills import MARKER_KEYS, markers
from upwell._serving.unpacking import Unpacked
from upwell._spec import dims_of
from upwell.errors import InvalidArgument

MAX_CELLS = 2**31 - 1  # Of one dimension, and of one variable in a reply.
TYPE_NAMES = {"i2": "Int16", "i4": "Int32", "f4": "Float32", "f8": "Float64"}
_WIDENED = {"i1": "i2", "u1": "i2", "u2": "i4", "u4": "f8", "i8": "f8", "u8": "f8"}
# By the CF conventions, these have the type of their variable.
_CELL_KEYS = (*MARKER_KEYS, "valid_min", "valid_max", "valid_range", "flag_values", "flag_masks")


def is_netcdf(agent: str) -> bool:
    return agent.startswith("oc")


def escaped(name: str) -> str:
    """A name as DAP2 spells it. netCDF's client opens nothing if one starts with a sign."""
    spelled = re.sub(r"[^A-Za-z0-9_+-]", lambda odd: f"%{odd[0].encode().hex('%').upper()}", name)
    return spelled if re.match(r"\w", spelled) else f"_{spelled}"


def variable_names(names: Collection[str]) -> dict[str, str]:
    """Stored names by their spellings. netCDF's client would take the attributes of tas_global or
    DODS1 for the dataset's, and so lose their packing. Such names get an underscore."""
    found = {*map(escaped, names)}
    spellings: dict[str, str] = {}
    for name in names:
        plain = escaped(name)
        spelled = re.sub(r"^DODS", r"_\g<0>", re.sub(r"(?i)global$", r"\g<0>_", plain))
        while spelled in spellings or (spelled != plain and spelled in found):
            spelled += "_"
        spellings[spelled] = name
    return spellings


def quoted(text: str | bytes) -> bytes:
    data = text.encode(errors="backslashreplace") if isinstance(text, str) else text
    return b'"%b"' % data.replace(b"\\", b"\\\\").replace(b'"', b'\\"').replace(b"\0", b"")


def _widened(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return np.dtype(_WIDENED.get(dtype.str[1:], dtype.str[1:]))


def _inexact(cells: NDArray[Any]) -> NDArray[np.bool_]:
    """Which 64-bit integers no float64 equals."""
    floats = cells.astype(np.float64)
    with np.errstate(invalid="ignore"):
        return np.asarray(
            (floats.astype(cells.dtype) != cells) | (floats >= np.iinfo(cells.dtype).max)
        )


class _Recorder(dict[str, Any]):
    """Takes attributes as a netCDF variable does."""

    setncattr = setncattr_string = dict.__setitem__


def exported(attrs: Mapping[str, Any], stored: Mapping[str, str]) -> dict[str, Any]:
    recorder = _Recorder()
    netcdf_target.set_attrs(recorder, attrs, stored)
    return recorder


def attribute_lines(attrs: Mapping[str, Any]) -> Iterator[bytes]:
    """Takes what `exported` gives. Integers that no type of DAP2 can hold become text."""
    for key, value in attrs.items():
        if isinstance(value, np.ndarray) and value.dtype.kind in "iu" and value.itemsize == 8:
            if (value == value.astype(np.int32)).all():
                value = value.astype(np.int32)
            elif _inexact(value).any():
                value = json.dumps(value.tolist())
        if isinstance(value, np.ndarray) and value.size:
            kind = TYPE_NAMES[_widened(value.dtype).str[1:]]
            # As a double, which a float32 is exactly, so that no client rounds twice.
            text = json.dumps(value.ravel().tolist())[1:-1].replace("Infinity", "Inf").encode()
        else:
            items = [value] if isinstance(value, str | bytes) else list(value) or [""]
            kind, text = "String", b", ".join(map(quoted, items))
        yield b"        %b %b %b;\n" % (
            kind.encode(),
            escaped(key).replace("%2E", ".").encode(),
            text,
        )


@dataclass(frozen=True)
class Variable:
    """An array as DAP2 shows it. Characters are joined into strings along their last dimension."""

    info: _native.ArrayInfo
    stored_shape: tuple[int, ...]
    agent: str

    @functools.cached_property
    def source(self) -> Unpacked:
        return Unpacked(self.info.spec, netcdf_target.GAP)

    @property
    def _is_escaped(self) -> bool:
        """pydap takes only ASCII. xarray undoes the escapes, which `_Encoding` announces."""
        is_unicode = self.source.dtype.kind == "U" or "_Encoding" in self._attrs
        return is_unicode and self._takes_only_ascii

    @property
    def _takes_only_ascii(self) -> bool:
        return self.agent.startswith(("pydap", "python-requests"))

    @functools.cached_property
    def _attrs(self) -> dict[str, Any]:
        return self.source.attrs | netcdf_target.type_attrs(self.source.dtype)

    @property
    def is_text(self) -> bool:
        return self.source.dtype.kind in "SU"

    @property
    def _is_joined(self) -> bool:
        return self.source.dtype == "S1" and bool(self.stored_shape)

    @property
    def shape(self) -> tuple[int, ...]:
        return self.stored_shape[:-1] if self._is_joined else self.stored_shape

    @property
    def stored_dims(self) -> list[str]:
        dims = dims_of(self.info.spec)
        return [own or dim for own, dim in zip(self.source.note("dims", dims), dims, strict=True)]

    @property
    def cell_bytes(self) -> int:
        """At least what one of its values takes, in memory or in a reply."""
        width = self.stored_shape[-1] if self._is_joined else self.source.dtype.itemsize
        return width + 64 if self.is_text else max(self.wire.itemsize, 4)

    @property
    def refusal(self) -> str | None:
        if self.source.dtype.kind == "c":
            return "DAP2 has no complex numbers"
        if max(self.stored_shape, default=0) > MAX_CELLS:
            return f"a dimension of DAP2 has at most {MAX_CELLS} cells"
        return None

    @functools.cached_property
    def _exported_as(self) -> np.dtype[Any]:
        return netcdf_target.storable(np.zeros(1, self.source.dtype)).dtype

    @functools.cached_property
    def _counted_as(self) -> np.dtype[Any]:
        """A wider type would undo what `_Unsigned` says, so it is applied here."""
        dtype, sign = self._exported_as, self._attrs.get("_Unsigned")
        if dtype.kind not in "iu" or sign is None:
            return dtype
        return np.dtype(f"{'u' if str(sign).lower() == 'true' else 'i'}{dtype.itemsize}")

    @functools.cached_property
    def wire(self) -> np.dtype[Any]:
        """The type of its numbers."""
        return _widened(self._counted_as)

    @property
    def _default_fill(self) -> Any:
        is_plain = self._counted_as == self.info.spec.dtype and not self.source.is_packed
        is_axis = self.stored_dims == [self.info.spec.name.rpartition("/")[2]]  # CF allows no gaps.
        return self.source.default_fill if is_plain and not is_axis else None

    def attributes(self) -> Iterator[bytes]:
        attrs = exported(self._attrs, self.source.stored)
        if self.is_text:
            yield from self._text_attributes(attrs)
            return
        if self._exported_as.kind in "iu":
            attrs.pop("_Unsigned", None)
        if self.wire != self.source.dtype and self._default_fill is not None:
            attrs["_FillValue"] = self._default_fill  # The wider type has another default.
        for key in attrs.keys() & _CELL_KEYS:
            value = np.asarray(attrs[key])
            if value.dtype == self._exported_as:
                attrs[key] = value.view(self._counted_as).astype(self.wire)
        yield from attribute_lines(attrs)

    def _text_attributes(self, attrs: dict[str, Any]) -> Iterator[bytes]:
        """Without a length, netCDF's client would cut strings at 64 bytes."""
        dtype = self.source.dtype
        width = self.stored_shape[-1] if self._is_joined else dtype.itemsize
        dim = self.stored_dims[-1] if self._is_joined else f"string{width}"
        if dtype.kind == "U":
            attrs["_Encoding"] = "utf-8"
            if "_FillValue" in attrs:  # That of characters can only be one character.
                attrs.setdefault("missing_value", attrs.pop("_FillValue"))
        if self._is_escaped:
            attrs["_Encoding"] = "unicode_escape"
        yield from attribute_lines(
            attrs | {"DODS.strlen": np.array(width), "DODS.dimName": escaped(dim)}
        )

    def whole(self, taken: list[range]) -> list[range]:
        """The stored cells behind those of the variable."""
        return [*taken, range(self.stored_shape[-1])] if self._is_joined else taken

    def encode(self, cells: NDArray[Any]) -> Any:
        """Stored cells in XDR. Raises InvalidArgument rather than change one."""
        if self.is_text:
            return self._encode_text(cells)
        stored = netcdf_target.storable(self.source.values(cells))
        counts = stored.view(self._counted_as)
        if counts.dtype.kind in "iu" and counts.itemsize == 8:
            # A marker may be rounded, as its attribute is, if no value is then mistaken for it.
            implied = {} if self._default_fill is None else {"_FillValue": self._default_fill}
            marks = markers(self._attrs | implied, stored.dtype).view(counts.dtype)
            looks_marked = np.isin(counts.astype(self.wire), marks.astype(self.wire))
            if (bad := (_inexact(counts) | looks_marked) & ~np.isin(counts, marks)).any():
                raise self._cannot_hold(f"{counts[bad][0]}, which no type of DAP2 can hold")
        padded = ">i4" if self.wire == np.int16 else self.wire.newbyteorder(">")
        return counts.astype(padded).reshape(-1).view(np.uint8).data

    def _encode_text(self, cells: NDArray[Any]) -> bytes:
        if self._is_joined:
            width = cells.shape[-1]
            cells = cells.view(f"S{width}") if width else np.zeros(cells.shape[:-1], "S1")
        texts = [t.encode() if isinstance(t, str) else t for t in cells.ravel().tolist()]
        if any(b"\0" in text for text in texts):
            raise self._cannot_hold("text with a NUL inside, where DAP2's clients would cut it")
        if is_netcdf(self.agent) or self._is_escaped:  # Both take a backslash for an escape.
            texts = [text.replace(b"\\", b"\\\\") for text in texts]
        if self._takes_only_ascii:
            own = "utf-8" if self.source.dtype.kind == "U" else self._attrs.get("_Encoding")
            texts = [
                text.decode(own or "ascii", "backslashreplace").encode("ascii", "backslashreplace")
                for text in texts
            ]
        return b"".join(len(t).to_bytes(4) + t + bytes(-len(t) % 4) for t in texts)

    def _cannot_hold(self, what: str) -> InvalidArgument:
        return InvalidArgument(f"{self.info.spec.name!r} holds {what}; read it as Zarr")

"""The one way in for the values of assignments, transactions, parts and appends."""

import copy
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._casting import cast_exactly
from upwell._fills import MARKER_KEYS, TIME_UNITS, cf_attrs, fill_of, has_time_units, masked_cell
from upwell._meanings import Attrs

if TYPE_CHECKING:
    from upwell._cells.labelled import Meant

Copier = Callable[[NDArray[Any]], NDArray[Any]]

_SCALARS = (int, float, complex, str, bytes, np.generic, type(None))


@dataclass(frozen=True)
class Labelled:
    """What an xarray value says of its cells."""

    sizes: Mapping[Any, int]
    indexes: Mapping[tuple[Any, Any], tuple[Any, Attrs]]  # Each with its attributes.
    others: Mapping[Any, tuple[Any, ...]]  # The dimensions of its other coordinates.


def indexes_of(value: Any) -> dict[tuple[Any, Any], Any]:
    """Those of an xarray value, by their dimension and their own name."""
    return {
        (name if name in value.dims else value.coords[name].dims[0], name): index
        for name, index in getattr(value, "indexes", {}).items()
        if name in value.dims or index.nlevels == 1
    }


def _other_coordinates(value: Any) -> dict[Any, tuple[Any, ...]]:
    names = getattr(value, "coords", {}).keys() - getattr(value, "indexes", {}).keys()
    return {name: value.coords[name].dims for name in names}


def _are_unnamed(dims: Collection[Any]) -> bool:
    """Whether they have the default names, which say nothing but their order."""
    return all(dim == f"dim_{axis}" for axis, dim in enumerate(dims))


def _counts_otherwise(times: np.dtype[Any], spec: _native.ArraySpec) -> bool:
    """Whether the array counts time in another way than NumPy's cast of those would."""
    attrs = cf_attrs(spec)
    if times.kind == "M":
        return has_time_units(attrs)
    units = str(attrs.get("units")).partition(" since ")[0].lower().removesuffix("s") + "s"
    return units in TIME_UNITS.values() and units != TIME_UNITS.get(np.datetime_data(times)[0])


def were_singles(times: Any) -> bool:
    """Whether they are float32, or were read from it, and so may stand for rounder times."""
    if hasattr(times, "encoding"):
        from upwell._xarray.times import roughness

        return bool(roughness(getattr(times, "variable", times)))
    return bool(np.asarray(times).dtype == np.float32)


class Values:
    """A caller's values, with what NumPy would lose on the way: masks, names and large integers.

    With `exact`, `cells` is an array of the stored type. Otherwise NumPy's assignment is left to
    cast them. With a `copier`, they share no memory with the caller.
    """

    def __init__(
        self,
        value: Any,
        spec: _native.ArraySpec,
        *,
        exact: bool = False,
        copier: Copier | None = None,
    ) -> None:
        self._spec, self._exact, self._copier = spec, exact, copier
        self.labelled: list[Labelled] = []  # The value itself, or those in its lists.
        self._meanings: list[Meant] = []
        self._masked: list[tuple[NDArray[Any], NDArray[np.bool_]]] = []
        self.cells: Any = self._convert(value)
        # Only for a coordinate that has taken such times before.
        is_rough = len(spec.shape) == 1 and _attributes.note(spec.attributes, "rough")
        self.were_singles = bool(is_rough) and were_singles(value)

    @property
    def needed_attributes(self) -> set[str]:
        """The array's attributes that decide whether and how these are stored."""
        keys: set[str] = set()
        if self._masked and (fill := fill_of(self._spec)) == fill:
            keys |= {*MARKER_KEYS}
        return keys.union(*(own.needed_attributes for own in self._meanings))

    def suit(self, spec: _native.ArraySpec) -> None:
        """Checks them against those attributes, and marks their masked cells as those ask."""
        for own in self._meanings:
            own.check(spec)
        if self._masked and spec.attributes != self._spec.attributes:
            for cells, mask in self._masked:
                cells[mask] = masked_cell(spec)
        self._spec = spec

    def _convert(self, value: Any) -> Any:
        if isinstance(value, _SCALARS):
            return self._cast(value)
        if isinstance(value, Sequence) and not isinstance(value, memoryview | bytearray):
            return self._convert_list(list(value))
        if not hasattr(value, "__array__") and not isinstance(value, memoryview):
            return self._cast(copy.deepcopy(value) if self._copier else value)
        if isinstance(getattr(value, "dims", None), tuple):
            sizes = dict(zip(value.dims, value.shape, strict=True))
            indexes = {key: (own, value[key[1]].attrs) for key, own in indexes_of(value).items()}
            others = _other_coordinates(value)
            self.labelled.append(Labelled(sizes, indexes, others))
        if hasattr(value, "dims") and hasattr(value, "encoding"):
            from upwell._cells.labelled import Meant  # Only xarray's users wait for its imports.

            self._meanings.append(own := Meant(value))
            return own.converted(value, self._spec, self._convert_array)
        return self._convert_array(value)

    def _convert_list(self, items: list[Any]) -> Any:
        kinds = set(map(type, items))
        if all(issubclass(kind, _SCALARS) for kind in kinds):
            if not self._exact:
                return (
                    [*map(self._cast, items)] if kinds & {np.datetime64, np.timedelta64} else items
                )
            cells = np.asarray(items)
            has_integers = any(issubclass(kind, int | np.integer) for kind in kinds)
            may_wrap = cells.dtype.kind in "Mm" and len({np.asarray(i).dtype for i in items}) > 1
            may_round = has_integers and cells.dtype.kind in "fc"
            if not (may_round or may_wrap):
                return self._cast(cells)
        converted = [self._convert(item) for item in items]
        return np.array(converted, self._spec.dtype) if self._exact else converted

    def _convert_array(self, value: Any) -> Any:
        is_lazy = hasattr(value, "__dask_graph__") and value.__dask_graph__() is not None
        cells = np.asanyarray(getattr(value, "data", value).compute() if is_lazy else value)
        if hasattr(cells, "_mask") and np.ma.is_masked(cells):  # Importing np.ma holds a rank up.
            filled = np.full(cells.shape, masked_cell(self._spec), self._spec.dtype)
            self._masked.append((filled, mask := np.ma.getmaskarray(cells).copy()))
            filled[~mask] = self._cast(np.ma.compressed(cells))
            return filled
        cells = np.asarray(cells)
        if not cells.ndim and not isinstance(value, np.ndarray):
            # NumPy takes it for a number, whose range it checks.
            return self._cast(cells.item() if cells.dtype.kind in "iuf" else cells[()])
        return self._cast(self._copier(cells) if self._copier else cells)

    def _cast(self, value: Any) -> Any:
        spec = self._spec
        if self._exact:
            return cast_exactly(np.asarray(value), spec.dtype, spec.name)
        are_times = isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "Mm"
        if (
            are_times
            and np.dtype(spec.dtype).kind in "iuf"
            and _counts_otherwise(value.dtype, spec)
        ):
            raise ValueError(
                f"{spec.name!r} counts time in numbers; give those, or write times with to_upwell"
            )
        return value

    def check_dims(self, axes: Sequence[Collection[str]]) -> None:
        """Refuses cells that would lie along another dimension than the one that they name. `axes`
        are the array's dimensions that vary along each axis of the selection."""
        for labelled in self.labelled:
            sizes = labelled.sizes
            if _are_unnamed(sizes) and _are_unnamed(self._spec.dims) and not labelled.indexes:
                continue
            for dim, along in zip([*sizes][::-1], axes[::-1], strict=False):
                if dim in self._spec.dims and dim not in along and sizes[dim] > 1:
                    selected = tuple("+".join(names) or None for names in axes)
                    raise ValueError(
                        f"these cells of {self._spec.name!r} have the dimensions {selected}, but "
                        f"the values have {tuple(sizes)}; transpose or broadcast them first"
                    )

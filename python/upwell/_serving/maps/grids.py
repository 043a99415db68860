"""Finds a variable's latitudes and longitudes, and keeps what has been built from them."""

import functools
import hashlib
import math
import re
import threading
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import xarray as xr

from upwell._meanings import mappings_named
from upwell._native import names_time
from upwell._serving.load import check_load
from upwell._serving.maps import dating, locating
from upwell._serving.maps.fields import At, Fields
from upwell.errors import InvalidArgument, LimitExceeded, OutOfRange

MAX_GRID_CELLS = 20_000_000  # The tree of one that is not regular takes about 60 bytes for each.
MAX_KEPT_GRIDS = 4
MAX_KNOWN_DIGESTS = 1024  # Of one dataset, whose grid may differ at each step.
MARKER_DEGREES = 999  # A longitude that is as large marks a cell without a place.
_STEPS_NAME = re.compile(r"(?i)step|rec|iter|frame|cycle|member|lead|init")
_REMARK = re.compile(r"\s*[(,;].*(?i:negative).*")  # As in "degrees (west is negative)".
_BACKWARDS = re.compile(r"(?i:west|south|w$|[_ °]s$)|[a-z]S$")  # As "degreeS", but not "degrees".


@dataclass
class _Kept:
    lock: threading.Lock = field(default_factory=threading.Lock)
    finder: locating.Finder | None = None


@functools.lru_cache(MAX_KEPT_GRIDS)
def _kept(digest: bytes) -> _Kept:
    return _Kept()


@dataclass(frozen=True)
class Grid:
    lon: str
    lat: str
    dims: tuple[str, ...]  # Along which places are searched.
    outer: tuple[str, ...]  # Each step, cycle or member along these has a copy of its own.


class Grids:
    """Those of one dataset. It is thread-safe."""

    def __init__(self, fields: Fields) -> None:
        self._fields, self._variables = fields, fields.dataset.variables
        self._lock, self._digests = threading.Lock(), dict[Any, bytes]()

    def _place_dims(self, name: str) -> list[str]:
        """Only a track, such as a ship's, is searched along its steps."""
        dims = self._fields.dims_of(name)
        inner = [dim for dim in dims if not self._counts_steps(dim)]
        if self._fields.is_view:
            return inner
        return (
            dims if not inner or (len(dims) == 2 and not any(map(self._is_time, dims))) else inner
        )

    def _is_time(self, dim: str) -> bool:
        """A file's unlimited dimension becomes that of the steps, even if it is a map's rows."""
        is_named = names_time(dim) or bool(_STEPS_NAME.search(dim))
        is_dated = dating.has_times_along(self._fields.dataset, [dim])
        return self._counts_steps(dim) and (is_named or is_dated)

    def _counts_steps(self, dim: str) -> bool:
        return dim in self._fields.run_dims | self._fields.dated_dims or names_time(dim)

    def holds_steps(self, grid: Grid, variables: Sequence[str]) -> bool:
        """Whether its cells are the variables' steps, as those of a track are."""
        is_step = self._is_time if len(grid.dims) > 1 else self._counts_steps
        if steps := {*filter(is_step, self._fields.dims_of(*variables))}:
            return not steps.isdisjoint(grid.dims)
        return dating.has_times_along(self._fields.dataset, grid.dims)

    def _rotated_axes(self, own: xr.Variable) -> set[Hashable]:
        """Whatever their names, they are no places on the Earth, unless they say that they are."""
        mappings = (self._variables.get(name) for name in mappings_named([own.attrs]))
        kinds = {str(one.attrs.get("grid_mapping_name")) for one in mappings if one is not None}
        axes = self._variables.keys() & own.dims if "rotated_latitude_longitude" in kinds else ()
        return {dim for dim in axes if "standard_name" not in self._variables[dim].attrs}

    def _coordinate(self, variable: str, kind: str) -> str:
        """The name of the variable's "latitude" or "longitude". Staggered grids have several."""
        own, way = self._variables[variable], "north" if kind == "latitude" else "east"
        units = {f"degree{s}{end}" for s in ("", "s") for end in (f"_{way}", f"_{way[0]}", way[0])}
        named = str(own.encoding.get("coordinates", "")).split()
        fitting = [
            str(name)
            for name, other in self._variables.items()
            if other.attrs.get("standard_name", kind) == kind
            if "standard_name" in other.attrs
            or str(other.attrs.get("units")).lower() in units
            or str(name).lower() in (kind, kind[:3], f"nav_{kind[:3]}")
            if {*other.dims} <= {*own.dims} and other.dtype.kind in "iuf"
            if name not in self._rotated_axes(own)
        ]
        found = [name for name in fitting if 1 <= len(self._place_dims(name)) <= 2]
        if not found and (single := [name for name in fitting if not self._place_dims(name)]):
            raise InvalidArgument(
                f"{variable!r} lies at one place, the {kind} {single[0]!r}, so it has no grid to "
                "search; read it as Zarr"
            )
        if len(found := [name for name in found if name in named] or found) != 1:
            raise InvalidArgument(
                f"{variable!r} needs one {kind}, but has {found or 'none'}; give that the units "
                f"'degrees_{way}', and name it in the attribute 'coordinates'"
            )
        return found[0]

    def of(self, variable: str) -> Grid:
        lon, lat = (self._coordinate(variable, kind) for kind in ("longitude", "latitude"))
        dims = tuple(dict.fromkeys(self._place_dims(lon) + self._place_dims(lat)))
        outer = tuple(dim for dim in self._fields.dims_of(lon, lat) if dim not in dims)
        return Grid(lon, lat, dims, outer)

    def _degrees(self, grid: Grid, name: str, at: At) -> xr.Variable:
        """NaN for those that are no place on the Earth."""
        units = (given := str(self._variables[name].attrs.get("units", "")).strip()).lower()
        is_radians = units.startswith("rad")
        if units and not (is_radians or "deg" in units or "°" in units):
            raise InvalidArgument(f"{name!r} has the units {units!r}; give it degrees or radians")
        cells = (read := self._fields.read(name, at)).data
        cells = 0.0 - cells if _BACKWARDS.search(_REMARK.sub("", given)) else cells
        cells = np.degrees(cells) if is_radians else cells
        if name == grid.lat:
            is_blank = np.abs(cells) > 90 + locating.ROUNDING_DEGREES
        else:  # Many files declare -180 to 180 as valid, and count to 360.
            is_blank = np.ma.getmaskarray(read) & ((cells < -180) | (cells > 360))
            is_blank = is_blank | (np.abs(cells) >= MARKER_DEGREES)
        dims = [d for d in self._fields.dims_of(name) if not isinstance(at.get(d), int)]
        return xr.Variable(dims, np.where(is_blank, np.nan, cells) if is_blank.any() else cells)

    def _newest_copy(self, grid: Grid, at: At) -> dict[str, int]:
        """Of those that `at` takes. A part may lack its copy, so some cells of each are tried."""
        shape = [len(at[dim]) for dim in grid.outer]
        last = math.prod(shape) - 1
        if last:
            sizes = self._fields.dataset.sizes
            sample = dict(at) | {dim: np.unique([0, sizes[dim] // 2]) for dim in grid.dims}
            check_load([self._fields.loaded_bytes(grid.lon, sample)])
            lon = self._degrees(grid, grid.lon, sample)
            is_there = lon.notnull().any([dim for dim in lon.dims if dim in grid.dims])
            everywhere = is_there.set_dims(dict(zip(grid.outer, shape, strict=True)))
            last = max(np.flatnonzero(everywhere.values).tolist(), default=last)
        place = np.unravel_index(last, shape) if shape else ()
        return {dim: int(at[dim][own]) for dim, own in zip(grid.outer, place, strict=True)}

    def _shown_places(self, grid: Grid, variables: Sequence[str]) -> dict[str, Any]:
        """By dimension, where not all show, as along a track that has withdrawn steps."""
        fields, found = self._fields, {}
        for dim in grid.dims:
            coordinates = ([name] for name in (grid.lon, grid.lat) if dim in fields.dims_of(name))
            each = (fields.indices(names, dim) for names in (variables, *coordinates))
            if partial := [own for own in each if not isinstance(own, range)]:
                found[dim] = functools.reduce(np.intersect1d, partial)
                if not len(found[dim]):
                    raise OutOfRange(f"{dim!r} has no step to show: all are unpublished or dropped")
        return found

    def _places(self, grid: Grid, name: str, copy: At, shown: At) -> xr.Variable:
        """NaN for those that do not show."""
        own = self._degrees(grid, name, {**copy, **shown})
        if not shown:
            return own
        sizes = {str(dim): self._fields.dataset.sizes[dim] for dim in own.dims}
        whole = np.full([*sizes.values()], np.nan)
        whole[np.ix_(*(shown.get(dim, np.arange(n)) for dim, n in sizes.items()))] = own.values
        return xr.Variable(own.dims, whole)

    def finder(self, grid: Grid, variables: Sequence[str], at: At) -> locating.Finder:
        """Of the cells that any of the variables shows. `at` has indices along each of the grid's
        outer dimensions."""
        sizes, names = self._fields.dataset.sizes, (grid.lon, grid.lat)
        counts = [math.prod(sizes[dim] for dim in self._place_dims(name)) for name in names]
        if max(counts) > MAX_GRID_CELLS:
            raise LimitExceeded(f"places are found only among up to {MAX_GRID_CELLS} cells")
        if not all(counts):
            raise InvalidArgument("the grid has no cells")
        copy, shown = self._newest_copy(grid, at), self._shown_places(grid, variables)
        key = grid, frozenset(variables if shown else ()), *copy.values()
        with self._lock:
            digest = self._digests.get(key)
            if digest and (known := _kept(digest).finder):
                return known
            check_load(self._fields.loaded_bytes(name, copy | shown) for name in names)
            lon, lat = (self._places(grid, name, copy, shown) for name in names)
            sha = hashlib.sha256(repr([(v.dims, v.shape, v.dtype) for v in (lon, lat)]).encode())
            sha.update(lon.values.tobytes() + lat.values.tobytes())
            if len(self._digests) < MAX_KNOWN_DIGESTS:
                self._digests[key] = sha.digest()
            with (kept := _kept(sha.digest())).lock:
                kept.finder = kept.finder or locating.finder(lon, lat)
                return kept.finder

    def place_of(self, grid: Grid, at: At) -> list[Any]:
        """The longitude and latitude of one cell, on which all copies of the grid must agree."""
        cells = (self._degrees(grid, name, at).values for name in (grid.lon, grid.lat))
        found = [np.unique(own[np.isfinite(own)]) for own in cells]
        if any(len(own) != 1 for own in found):
            raise InvalidArgument(f"the grid differs along {[*grid.outer]}; name one of each")
        return [own[0] for own in found]

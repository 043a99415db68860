"""Finds the cells of a grid that hold given places on the Earth."""

from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from upwell.errors import InvalidArgument, LimitExceeded

MAX_IRREGULAR_CELLS = 20_000_000  # Their tree takes about 60 bytes for each.
MESH_NEIGHBOURS = 6

Degrees = NDArray[np.float64]
# Takes longitudes and latitudes that broadcast. Gives indices by dimension, and which are inside.
Finder = Callable[[Degrees, Degrees], tuple[dict[str, Any], Any]]


def coordinate(dataset: xr.Dataset, variable: str, kind: str) -> str:
    """The name of the variable's "latitude" or "longitude". Staggered grids have several."""
    own, way = dataset.variables[variable], "north" if kind == "latitude" else "east"
    units = {f"degree{s}{end}" for s in ("", "s") for end in (f"_{way}", f"_{way[0]}", way[0])}
    named = str(own.encoding.get("coordinates", "")).split()
    found = [
        str(name)
        for name, other in dataset.variables.items()
        if 1 <= other.ndim <= 2 and {*other.dims} <= {*own.dims} and other.dtype.kind in "iuf"
        if other.attrs.get("standard_name", kind) == kind
        if "standard_name" in other.attrs
        or str(other.attrs.get("units")).lower() in units
        or str(name).lower() in (kind, kind[:3], f"nav_{kind[:3]}")
    ]
    if len(found := [name for name in found if name in named] or found) != 1:
        raise InvalidArgument(
            f"{variable!r} needs one {kind}, but has {found or 'none'}; give that the units "
            f"'degrees_{way}', and name it in the attribute 'coordinates'"
        )
    return found[0]


def _nearest(axis: Degrees, wanted: Degrees, wraps: bool) -> tuple[Any, Any]:
    axis = np.unwrap(axis, period=360) if wraps else axis
    rising = axis[order := np.argsort(axis)]
    middles = (rising[1:] + rising[:-1]) / 2
    inner = middles if len(middles) else rising
    low, high = 2 * rising[0] - inner[0], 2 * rising[-1] - inner[-1]
    wanted = (wanted - low) % 360 + low if wraps else wanted
    return order[np.searchsorted(middles, wanted)], (low <= wanted) & (wanted <= high)


def _on_sphere(lon: Degrees, lat: Degrees) -> NDArray[Any]:
    lon, lat = np.broadcast_arrays(np.radians(lon), np.radians(lat))
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], axis=-1)


def _spacing(points: NDArray[Any], axis: int) -> Any:
    """To the nearer neighbour, since the other may lie across a seam."""
    gaps = np.linalg.norm(np.diff(points, axis=axis, prepend=np.nan, append=np.nan), axis=-1)
    return np.nan_to_num(np.fmin(np.delete(gaps, 0, axis), np.delete(gaps, -1, axis)))


def _irregular(lon: xr.Variable, lat: xr.Variable) -> Finder:
    from scipy.spatial import KDTree  # type: ignore[import-untyped]

    if {*lon.dims} != {*lat.dims}:
        raise InvalidArgument(f"the longitudes lie along {lon.dims}, but the latitudes {lat.dims}")
    points = _on_sphere(lon.values.astype(float), lat.transpose(*lon.dims).values.astype(float))
    if not (known := np.flatnonzero(np.isfinite(points).all(axis=-1))).size:
        raise InvalidArgument("the grid's latitudes and longitudes have yet to be written")
    tree, dims, shape = KDTree(points.reshape(-1, 3)[known]), [*map(str, lon.dims)], lon.shape
    diagonals = np.hypot(_spacing(points, 0), _spacing(points, 1)) if lon.ndim == 2 else None

    def find(x: Degrees, y: Degrees) -> tuple[dict[str, Any], Any]:
        distances, nearest = tree.query(_on_sphere(x, y))
        indices = np.unravel_index(known[nearest], shape)
        if diagonals is not None:  # A little over half, since cells are skewed.
            reach = 0.6 * diagonals[indices]
        else:
            reach = tree.query(tree.data[nearest], [min(1 + MESH_NEIGHBOURS, tree.n)])[0][..., 0]
        return dict(zip(dims, indices, strict=True)), distances <= reach

    return find


def check_size(lon: xr.Variable, lat: xr.Variable) -> None:
    if max(lon.size, lat.size) > MAX_IRREGULAR_CELLS:
        raise LimitExceeded(f"places are found only among up to {MAX_IRREGULAR_CELLS} cells")
    if not (lon.size and lat.size):
        raise InvalidArgument("the grid has no cells")


def finder(lon: xr.Variable, lat: xr.Variable) -> Finder:
    if lon.ndim > 1 or lat.ndim > 1 or lon.dims == lat.dims:
        return _irregular(lon, lat)
    lons, lats = lon.values.astype(float), lat.values.astype(float)
    dims = str(lon.dims[0]), str(lat.dims[0])

    def find(x: Degrees, y: Degrees) -> tuple[dict[str, Any], Any]:
        (columns, across), (rows, up) = _nearest(lons, x, True), _nearest(lats, y, False)
        return dict(zip(dims, (columns, rows), strict=True)), across & up

    return find

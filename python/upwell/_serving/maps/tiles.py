"""Draws the tiles of a web map. Each pixel has the colour of the cell that holds its centre."""

import io
import math
import re
from typing import Any

import numpy as np
import xarray as xr
from matplotlib import colormaps, image
from numpy.typing import NDArray

from upwell._serving.maps import choosing, datasets, locating
from upwell._serving.views import Query, Reply
from upwell.errors import InvalidArgument, NotFound, OutOfRange

PIXELS = 256
MAX_ZOOM = 24
MAX_ROW_CELLS = 16_384  # A tile reads whole spans of rows up to this long, and otherwise points.
_TILE = re.compile(r"(.+)/WebMercatorQuad/([0-9]{1,2})/([0-9]{1,8})/([0-9]{1,8})(?:\.png)?")


def _centres(zoom: int, row: int, column: int) -> tuple[locating.Degrees, locating.Degrees]:
    if zoom > MAX_ZOOM or max(row, column) >= 2**zoom:
        raise OutOfRange(f"there is no tile {row}/{column} at the zoom {zoom}")
    x, y = ((first + (np.arange(PIXELS) + 0.5) / PIXELS) / 2**zoom for first in (column, row))
    return (360 * x - 180)[None, :], np.degrees(np.arctan(np.sinh(np.pi * (1 - 2 * y))))[:, None]


def _sample(field: xr.DataArray, cells: dict[str, Any], inside: Any) -> NDArray[Any]:
    values = np.full(inside.shape, np.nan)
    if not inside.any():
        return values
    wanted = {
        str(dim): np.broadcast_to(cells[str(dim)], inside.shape)[inside] for dim in field.dims
    }
    choosing.check_load([field], wanted)
    *rows, columns = wanted.values()
    span = slice(columns.min(), columns.max() + 1)
    if rows and np.ptp(columns) < MAX_ROW_CELLS:
        distinct, places = np.unique(rows[0], return_inverse=True)
        values[inside] = field.variable[distinct, span].values[places, columns - span.start]
    else:
        points = {dim: xr.Variable("pixel", at) for dim, at in wanted.items()}
        values[inside] = field.variable.isel(points).values
    return values


def _usual_range(field: xr.DataArray) -> tuple[float, float]:
    """That of cells from all over the map, so that its tiles agree."""
    strides = {str(dim): -(-length // PIXELS) for dim, length in field.sizes.items()}
    choosing.check_load([field], {d: np.arange(0, field.sizes[d], n) for d, n in strides.items()})
    sample = field.isel({dim: slice(None, None, n) for dim, n in strides.items()}).values
    known = sample[np.isfinite(sample)]
    return (float(known.min()), float(known.max())) if known.size else (0, 1)


def _given_range(text: str) -> tuple[float, float]:
    try:
        low, high = map(float, text.split(","))
    except ValueError:
        low = high = 0
    if not -math.inf < low < high < math.inf:
        raise InvalidArgument(f"expected a range like colorscalerange=270,305, but got {text!r}")
    return low, high


def answer(query: Query) -> Reply:
    if not (tile := _TILE.fullmatch(query.address.path)):
        raise NotFound("a tile is at /tiles/NAME/WebMercatorQuad/{z}/{y}/{x}?variables=VARIABLE")
    asked, centres = choosing.parameters(query.constraint), _centres(*map(int, tile.groups()[1:]))
    if (style := asked.pop("style", "viridis").removeprefix("raster/")) not in colormaps:
        raise InvalidArgument(f"{style!r} is none of Matplotlib's colour maps, such as viridis")
    for key, only in {"f": "png", "width": PIXELS, "height": PIXELS}.items():
        if asked.pop(key, str(only)).removeprefix("image/") != str(only):
            raise InvalidArgument(f"tiles come only with {key}={only}")
    limits, name = asked.pop("colorscalerange", None), asked.pop("variables", "")
    opened = datasets.opened(query, tile[1])
    field = choosing.numbers(opened.dataset, name)
    cells, inside = opened.finder(name)(*centres)
    dated = {dim for dim, index in field.indexes.items() if choosing.holds_dates(index)}
    at = {dim: -1 if dim in dated else 0 for dim in field.dims if dim not in cells}
    for dim, found in choosing.chosen(field, asked, cells).items():
        if len(found) > 1:
            raise InvalidArgument(
                f"a tile shows one {dim!r}, but {len(found)} fit; name it in full"
            )
        at[dim] = found[0]
    field = field.isel(at)
    low, high = _usual_range(field) if limits is None else _given_range(limits)
    shares = (_sample(field, cells, inside) - low) / (high - low or 1)
    colours, file = colormaps[style](shares, bytes=True), io.BytesIO()
    image.imsave(file, colours, format="png", origin="upper", pil_kwargs={"compress_level": 1})
    return Reply("image/png", [file.getvalue()])

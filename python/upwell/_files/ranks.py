"""Puts together the files that NEMO writes for single ranks, by their `DOMAIN_*` attributes."""

import functools
import re
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._blocks import Box, shape_of_box
from upwell._cells.coding import Coding
from upwell._files import series
from upwell._files.packing import LIMITS
from upwell._files.source import Cells, Part, Source
from upwell._fills import MARKER_KEYS, fill_of
from upwell._schema import GroupSchema, Variable
from upwell._spec import equal_cells, make_spec

_FIRST = "DOMAIN_position_first"
_PLACING = ("dimensions_ids", "size_global", "size_local", "position_first")
_OF_ONE_RANK = ("ibegin", "jbegin", "ni", "nj")  # XIOS adds these.
_AXES = [re.compile(rf"({own})(_.*)?", re.I) for own in ("x|lon|longitude", "y|lat|latitude")]
_CODING = (*sorted(MARKER_KEYS), "scale_factor", "add_offset", "_Unsigned", "units", "calendar")


def _place(attrs: Mapping[str, Any]) -> tuple[Any, ...]:
    """Where a rank's cells begin. Empty for a whole grid."""
    is_whole = np.array_equal(*(attrs.get(f"DOMAIN_size_{of}", 0) for of in ("local", "global")))
    return () if is_whole else tuple(np.ravel(attrs.get(_FIRST, [])).tolist())


def _attrs(file: Source) -> Mapping[str, Any]:
    return root.attrs if (root := file.schema.groups.get("")) else {}


def is_tile(file: Source) -> bool:
    """Whether it holds only one rank's share of a grid, as NEMO or ROMS marks that."""
    return bool(_place(_attrs(file))) or np.size(_attrs(file).get("partition", ())) == 4


def _check_one_partition(files: Sequence[Source], stored: Mapping[str, Any]) -> None:
    """ROMS marks the tiles of its ranks so. They must not pass for steps."""
    owners = {"the dataset": stored} | {file.file: _attrs(file) for file in files}
    tiles = {(*np.ravel(own["partition"]),): n for n, own in owners.items() if "partition" in own}
    if len(names := [name for tile, name in tiles.items() if len(tile) == 4]) > 1:
        raise ValueError(
            f"{names[0]} and {names[1]} are tiles of different ranks of ROMS; put them together "
            "with its ncjoin first"
        )


def check_one_rank(files: Sequence[Source], stored: Mapping[str, Any]) -> None:
    """For files that are joined as they are, to a dataset that has the attributes `stored`."""
    _check_one_partition(files, stored)
    places = {_place(stored): "the dataset"} | {_place(_attrs(f)): f.file for f in files}
    if len(names := [name for place, name in places.items() if place]) > 1:
        raise ValueError(
            f"{names[0]} and {names[1]} are tiles of different ranks; import the files of all "
            "ranks together"
        )


def _placed_dims(file: Source, lengths: Mapping[str, int]) -> Sequence[str]:
    """Those that the attributes list, which are x and y. Tools such as NCO put the dimensions in
    another order and keep their old numbers, so those are the last thing to go by."""
    numbers, sizes = (
        np.ravel(_attrs(file)[f"DOMAIN_{key}"]) for key in ("dimensions_ids", "size_local")
    )
    order = dict(enumerate(lengths, 1))
    numbered = tuple(order[int(number)] for number in numbers)
    named = [[dim for dim in lengths if axis.fullmatch(dim)] for axis in _AXES]
    if len(numbered) != 2:
        return numbered
    if all(len(own) == 1 for own in named):
        return [own[0] for own in named]
    variables = file.schema.variables
    bounds = {str(variable.attrs.get("bounds")) for variable in variables.values()}
    last = {
        (str(own.dims[-1]), str(own.dims[-2]))
        for path, own in variables.items()
        if path not in bounds and own.shape[:-3:-1] == (*sizes,)
    }
    if len(last) > 1 and numbered not in last:
        raise ValueError(f"its x and y may be any of {sorted(last)}")
    return last.pop() if len(last) == 1 else numbered


@dataclass(frozen=True)
class _Tile:
    """Each mapping is by dimension, in the indices of the whole grid."""

    source: Source
    sizes: dict[str, int]
    held: dict[str, range]
    inside: dict[str, range]  # Without the halo.

    @classmethod
    def of(cls, file: Source) -> "_Tile":
        attrs, tile = _attrs(file), cls(file, {}, {}, {})
        lengths = {dim: n for dim, n, _ in file.schema.groups[""].notes.get("dimensions", [])}
        try:
            placing = [np.ravel(attrs[f"DOMAIN_{key}"]) for key in _PLACING]
            halos = [attrs.get(f"DOMAIN_halo_size_{end}", 0) for end in ("start", "end")]
            rows = np.stack(np.broadcast_arrays(*placing, *halos), 1).astype(int).tolist()
            dims = _placed_dims(file, lengths)
            for dim, (_, size, own, first, before, after) in zip(dims, rows, strict=True):
                length, start, stop = lengths[dim], first - 1, first - 1 + own
                inside = range(start + before, stop - after)
                if length != own or not 0 <= start <= inside.start < inside.stop <= stop <= size:
                    raise ValueError(f"they do not fit its dimension {dim!r}")
                tile.sizes[dim], tile.held[dim], tile.inside[dim] = size, range(start, stop), inside
        except (KeyError, TypeError, ValueError) as error:
            raise ValueError(
                f"the DOMAIN attributes of {file.file} do not say where it lies: {error}"
            ) from None
        return tile


@dataclass(frozen=True)
class _Mosaic:
    """Reads one variable of the whole grid. Each part has its origin, and the box that it gives."""

    parts: list[tuple[Part, tuple[int, ...], tuple[range, ...]]]
    fill: NDArray[Any]

    def __call__(self, box: Box) -> NDArray[Any]:
        cells = np.full(shape_of_box(box), self.fill)
        is_laid = np.zeros(cells.shape, bool)
        for part, origin, inside in self.parts:
            pairs = zip(box, inside, strict=True)
            if not all(
                shared := [range(max(a.start, b.start), min(a.stop, b.stop)) for a, b in pairs]
            ):
                continue
            own = part.read(_from(origin, shared))
            here = _from([span.start for span in box], shared)
            # A variable with just one of the grid's dimensions is in a whole row of tiles.
            if (twice := is_laid[here]).any() and not equal_cells(cells[here], own)[twice].all():
                raise ValueError(f"{part.file} and another rank have different values in one place")
            cells[here], is_laid[here] = own, True
        return cells


def _from(origin: Sequence[int], spans: Sequence[range]) -> Box:
    return tuple(slice(s.start - at, s.stop - at) for at, s in zip(origin, spans, strict=True))


def _misfit(first: Source, other: Source, why: str) -> ValueError:
    return ValueError(f"{first.file} and {other.file} are no tiles of one grid: {why}")


def _check_layout(tiles: Sequence[_Tile]) -> None:
    first = tiles[0].source
    count = _attrs(first).get("DOMAIN_number_total", len(tiles))
    owners = np.full([*tiles[0].sizes.values()], -1, np.int32)
    for number, tile in enumerate(tiles):
        if tile.sizes != tiles[0].sizes:
            raise _misfit(first, tile.source, f"one has {tiles[0].sizes}, and one {tile.sizes}")
        if _attrs(tile.source).get("DOMAIN_number_total", len(tiles)) != count:
            raise _misfit(first, tile.source, "their runs have different numbers of ranks")
        own = owners[_from([0] * owners.ndim, [tile.inside[dim] for dim in tiles[0].sizes])]
        if (other := own.max()) >= 0:
            raise _misfit(tiles[other].source, tile.source, "they overlap")
        own[...] = number
    if count != len(tiles):  # NEMO gives no rank to a tile that is all land.
        raise ValueError(
            f"{first.file} is of one of {count} ranks, but {len(tiles)} files have its variables "
            "and times; name the files of all ranks"
        )


def _take_rim(tiles: Sequence[_Tile]) -> None:
    """A halo that runs round the whole grid is part of it, and no other rank has its cells."""
    for dim, size in tiles[0].sizes.items():
        low, high = min(t.inside[dim].start for t in tiles), max(t.inside[dim].stop for t in tiles)
        for tile in tiles:
            inside, held = tile.inside[dim], tile.held[dim]
            start = 0 if (inside.start, held.start) == (low, 0) else inside.start
            stop = size if (inside.stop, held.stop) == (high, size) else inside.stop
            tile.inside[dim] = range(start, stop)


def _outline(variable: Variable, tile: _Tile) -> str:
    """All that the tiles of one variable have in common."""
    shape = [tile.sizes.get(str(d), n) for d, n in zip(variable.dims, variable.shape, strict=True)]
    return repr((variable.dims, shape, variable.dtype, [*map(variable.attrs.get, _CODING)]))


def _widest_ranges(variables: Sequence[Variable]) -> dict[str, Any]:
    """The first one's attributes, with ranges that hold all. NEMO gives each tile its own."""
    attrs = dict(variables[0].attrs)
    for key in attrs.keys() & {*LIMITS, "actual_range"}:
        given = [np.ravel(variable.attrs.get(key, "")) for variable in variables]
        if all(np.array_equal(own, given[0]) for own in given):
            continue
        if any(own.dtype.kind not in "iuf" for own in given):
            del attrs[key]
            continue
        ends = np.concatenate(given)
        counts = Coding(ends.dtype, attrs).mask.counts
        ends = ends[np.argsort(ends.view(counts))[[0, -1]]]
        attrs[key] = {"valid_min": ends[0], "valid_max": ends[1]}.get(key, ends)
    return attrs


def _read_masked(part: Part, own: Coding, whole: Coding, box: Box) -> NDArray[Any]:
    """Cells that only the tile's own range marked as missing stay so."""
    cells = part.read(box)
    mark = next(iter(whole.mask.missing), None) if cells.dtype.kind != "f" else np.nan
    if not (is_lost := own.missing(cells) & ~whole.missing(cells)).any():
        return cells
    if mark is None:
        raise ValueError("it has cells outside its valid range, and no _FillValue for them")
    return np.where(is_lost, np.array(mark, whole.mask.counts).view(cells.dtype), cells)


def _whole_variable(tiles: Sequence[_Tile], path: str) -> tuple[Variable, Cells]:
    first = tiles[0].source
    variable, parts = first.schema.variables[path], []
    lengths = [(str(dim), n) for dim, n in zip(variable.dims, variable.shape, strict=True)]
    attrs = _widest_ranges([tile.source.schema.variables[path] for tile in tiles])
    for tile in tiles:
        if _outline(tile.source.schema.variables[path], tile) != _outline(variable, tiles[0]):
            raise _misfit(first, tile.source, f"{path!r} has another shape, type or coding")
        origin = tuple(tile.held.get(dim, range(n)).start for dim, n in lengths)
        inside = tuple(tile.inside.get(dim, range(n)) for dim, n in lengths)
        part, given = tile.source.cells[path].parts[0], tile.source.schema.variables[path].attrs
        own, whole = (Coding(variable.dtype, said, part.default_fill) for said in (given, attrs))
        if not own.has_same_range(whole):
            part = part.but(reader=functools.partial(_read_masked, part, own, whole))
        parts.append((part, origin, inside))
    spec = make_spec("array", 1, variable.dtype, attrs=variable.attrs, notes=variable.notes)
    fill = np.array(fill_of(_native.complete_spec(spec)), spec.dtype)
    shape = tuple(tiles[0].sizes.get(dim, n) for dim, n in lengths)
    part = parts[0][0].but(reader=_Mosaic(parts, fill))
    return replace(variable, shape=shape, attrs=attrs, source_chunks=None), Cells([part])


def _whole(pool: Executor, files: Sequence[Source]) -> Source:
    _check_layout(tiles := [*map(_Tile.of, files)])
    _take_rim(tiles)
    first, sizes = files[0], tiles[0].sizes
    root = first.schema.groups[""]
    attrs = {k: v for k, v in root.attrs.items() if k[:7] != "DOMAIN_" and k not in _OF_ONE_RANK}
    dims = [(dim, sizes.get(dim, n), grows) for dim, n, grows in root.notes["dimensions"]]
    groups = first.schema.groups | {"": GroupSchema(attrs, root.notes | {"dimensions": dims})}
    whole = Source(first.file, replace(first.schema, groups=groups, variables={}))
    for path, variable in first.schema.variables.items():
        if sizes.keys() & set(variable.dims):
            whole.schema.variables[path], whole.cells[path] = _whole_variable(tiles, path)
        elif other := series.first_to_differ(pool, files, path):
            raise _misfit(first, other, f"{path!r} differs; if it may, use --skip {path}")
        else:
            whole.schema.variables[path], whole.cells[path] = variable, first.cells[path]
    return whole


def _moment(file: Source) -> str:
    """Stands for all its values that do not lie on the grid, such as its times."""
    grid = _Tile.of(file).sizes.keys()
    others = sorted(p for p, v in file.schema.variables.items() if grid.isdisjoint(v.dims))
    return "".join(file.cells[path].digest(file.schema.variables[path].shape) for path in others)


def assembled(pool: Executor, files: Sequence[Source]) -> list[Source]:
    """The files, with each set of tiles as one. Those of only one rank stay as they are."""
    _check_one_partition(files, {})
    if len({_place(_attrs(file)) for file in files} - {()}) < 2:
        return list(files)
    result = [file for file in files if not _place(_attrs(file))]
    for family in series.families([file for file in files if _place(_attrs(file))]):
        is_one_set = len({_place(_attrs(file)) for file in family}) == len(family)
        sets: dict[str, list[Source]] = {}
        moments = [""] * len(family) if is_one_set else pool.map(_moment, family)
        for file, moment in zip(family, moments, strict=True):
            sets.setdefault(moment, []).append(file)
        result += (_whole(pool, tiles) for tiles in sets.values())
    return result

"""Joins files into one dataset: along time if they hold the same variables, else side by side."""

import itertools
import re
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _ragged
from upwell._catalog import parent_of
from upwell._files.instants import float_instants, have_same_dates, note_floats_of
from upwell._files.labels import grid_variables
from upwell._files.packing import unpacked
from upwell._files.recoding import Share, coding, counted_with, unify
from upwell._files.source import Cells, Source, read_each
from upwell._fills import has_time_units
from upwell._native import names_time
from upwell._schema import Variable

_TEXT_DATE = re.compile(r"\d{4}[-/]?(0[1-9]|1[0-2])[-/]?[0-3]\d[-_ T:.\d]*Z?")
_SHORT_FIELD = re.compile(r"(?<![\d.])(\d\d){0,2}\d(?!\d)")  # It lacks its leading zero.
_TIME_NAME = re.compile(r"(valid_?)?(date|time|date_?time|timestamp)s?", re.IGNORECASE)
_CLOCK_NAME = re.compile(r"((ocean|scrum|model|sim|simulation|elapsed|valid)_?)?times?", re.I)
_DATE_DIGITS = 23  # Down to nanoseconds.


def first_to_differ(pool: Executor, files: Sequence[Source], path: str) -> Source | None:
    """The first file in which the variable has other values than in the first, however coded."""
    shares = unify(pool, files, path, None)
    distinct: dict[object, tuple[Source, Share]] = {}
    for file, share in zip(files, shares, strict=True):
        signatures = tuple(part.signature for part in share.cells.parts)
        distinct.setdefault(object() if None in signatures else signatures, (file, share))
    if len(distinct) == 1:
        return None
    files, own = zip(*distinct.values(), strict=True)
    digests = pool.map(Cells.digest, [s.cells for s in own], [s.variable.shape for s in own])
    first = next(digests)
    return next((f for f, digest in zip(files[1:], digests, strict=True) if digest != first), None)


def _is_time(source: Source, path: str) -> bool:
    return source.schema.variables[path].dtype.kind == "M" or has_time_units(coding(source, path))


def _clocks(source: Source, dims: tuple[str, ...]) -> list[str]:
    """The times that have just these dimensions."""
    variables = source.schema.variables
    return [p for p, v in variables.items() if v.dims == dims and _is_time(source, p)]


def _counters(source: Source, dim: str) -> list[str]:
    """The times along `dim` that name no date to count from, such as ROMS's `ocean_time`."""
    return [
        path
        for path, v in source.schema.variables.items()
        if v.dims == (dim,) and v.dtype.kind in "iufm"
        for name, title in [(path.rpartition("/")[2], str(v.attrs.get("long_name")).lower())]
        if _CLOCK_NAME.fullmatch(name)
        or str(v.attrs.get("axis")) == "T"
        or str(v.attrs.get("standard_name")) == "time"
        or ("time" in name.lower() and re.search(r"time since (\d|init|start)", title))
    ]


def series_dim(pool: Executor, files: Sequence[Source]) -> str:
    """The time dimension, or else a scalar time that differs from file to file."""
    first = files[0]
    scalars = sorted(_clocks(first, ()), key=lambda path: path != "time")
    for path in [*first.schema.time_dims(), *scalars]:
        if path not in scalars or first_to_differ(pool, files, path):
            return path.rpartition("/")[2]
    raise ValueError(f"{first.file} has no time to join the files along; name one with --dim")


def _text_dates(cells: NDArray[Any]) -> list[int] | None:
    """Numbers that sort as the dates do, or None unless all that is not blank is a date."""
    rows = (
        row.tobytes() if cells.dtype.kind == "S" else row for row in cells.reshape(len(cells), -1)
    )
    texts = [row.decode("latin-1") if isinstance(row, bytes) else "".join(row) for row in rows]
    known = [_SHORT_FIELD.sub(r"0\g<0>", bare) for text in texts if (bare := text.strip("\0 "))]
    if not all(map(_TEXT_DATE.fullmatch, known)):
        return None
    return [int(re.sub(r"\D", "", text).ljust(_DATE_DIGITS, "0")) for text in known]


def _labels(pool: Executor, files: Sequence[Source], path: str, dim: str) -> list[list[Any]]:
    """Each file's known values of one variable, comparable with the others'."""
    shares = unify(pool, [with_dim(file, path, dim) for file in files], path, dim)
    if instants := float_instants(pool, files, path):
        return instants
    wholes = [tuple(slice(0, length) for length in share.variable.shape) for share in shares]
    cells = read_each(pool, [share.cells for share in shares], wholes)
    if shares[0].variable.dtype.kind in "SU":
        dates = [_text_dates(raw) if raw.size else [] for raw in cells]
        return [[] for _ in dates] if None in dates else [own or [] for own in dates]
    cells = [raw.ravel() for raw in cells]
    joined = unpacked(shares[0].variable.attrs, np.concatenate(cells))
    labels = np.split(joined, np.cumsum([raw.size for raw in cells[:-1]], dtype=int))
    known = (values[values == values] for values in labels)
    # Python's integers can be negated, whatever their type was.
    return [(at.view("i8") if at.dtype.kind in "Mm" else at).tolist() for at in known]


def _in_turn(path: str, labels: Sequence[list[Any]], files: Sequence[Source]) -> list[Source]:
    """Files without labels come last. Raises ValueError if labels overlap."""
    labelled = list(zip(labels, files, strict=True))
    pairs = [(at, file) for at, file in labelled if at]
    changing = [at for at, _ in pairs if min(at) < max(at)]
    falling = sum(at == sorted(at, reverse=True) for at in changing)
    sign = -1 if 2 * falling > len(changing) else 1
    pairs.sort(key=lambda pair: sign * pair[0][0])
    for (earlier, a), (later, b) in itertools.pairwise(pairs):
        if not max(sign * at for at in earlier) < min(sign * at for at in later):
            raise _misfit(f"{a.file} and {b.file} overlap in {path!r}")
    return [file for _, file in pairs] + [file for at, file in labelled if not at]


def _misfit(problem: str) -> ValueError:
    return ValueError(f"{problem}; leave one out, or pass --keep-order to join them as given")


def _by_times(pool: Executor, files: Sequence[Source], paths: list[str], dim: str) -> list[Source]:
    """Each group may have a time of its own. All must put the files in the same order."""
    given = {path: _labels(pool, files, path, dim) for path in paths}
    fullest = max(given, key=lambda path: sum(map(bool, given[path])))
    ordered = _in_turn(fullest, given.pop(fullest), files)
    for path, labels in given.items():
        empty = {id(file) for at, file in zip(labels, files, strict=True) if not at}
        labelled = (file for file in ordered if id(file) not in empty)
        for ours, theirs in zip(labelled, _in_turn(path, labels, files), strict=False):
            if ours is not theirs:
                raise _misfit(
                    f"{ours.file} comes before {theirs.file} in {fullest!r}, but not in {path!r}"
                )
    return ordered


def _by_labels(pool: Executor, files: Sequence[Source], dim: str) -> list[Source] | None:
    """Sorts by the labels along `dim`, since names such as 10.nc and 2.nc sort wrongly.

    Returns None if there are no labels, and raises ValueError if they overlap.
    """
    variables = files[0].schema.variables
    own = [
        path
        for path, v in variables.items()
        if path.rpartition("/")[2] == dim and v.dims in ((), (dim,)) and v.dtype.kind in "iufMm"
    ]
    if timed := [path for path in own if _is_time(files[0], path)]:
        return _by_times(pool, files, timed, dim)
    texts = [  # Such as WRF's `Times`.
        path
        for path, v in variables.items()
        if v.dtype.kind in "SU" and v.dims[:1] == (dim,) and len(v.dims) == 1 + (v.dtype == "S1")
        if names_time(dim) or any(map(_TIME_NAME.fullmatch, (dim, path.rpartition("/")[2])))
    ]
    overlap = None
    # Other times come before labels that are no times, since NEMO's are all zero.
    for path in [*_clocks(files[0], (dim,)), *own] or [*texts, *_counters(files[0], dim)]:
        labels = _labels(pool, files, path, dim)
        try:
            if path not in texts or any(labels):
                return _in_turn(path, labels, files)
        except ValueError as error:
            overlap = overlap or error
        if overlap and path in texts[-1:]:
            break
    if overlap:
        raise overlap
    return None


def _natural(name: str) -> list[int | str]:
    return [int(part) if part.isdecimal() else part for part in re.split(r"(\d+)", name)]


def _defined_dims(file: Source, group: str) -> dict[str, int]:
    """Those that a netCDF file defines in that group, even if no variable has them."""
    own = file.schema.groups.get(group)
    return {dim: n for dim, n, _ in own.notes.get("dimensions", [])} if own else {}


def _steps(file: Source, path: str, dim: str) -> int:
    """How many a variable that lacks `dim` holds for: those of its group, or of the nearest one
    above that has any. A group that only defines them has those of the groups below it."""
    lengths = {
        at: v.shape[v.dims.index(dim)] for at, v in file.schema.variables.items() if dim in v.dims
    }
    group = parent_of(path)
    while True:
        found = {n: at for at, n in lengths.items() if parent_of(at) == group}
        if not found and (not group or dim in _defined_dims(file, group)):
            found = {n: at for at, n in lengths.items() if not group or at.startswith(f"{group}/")}
        if found or not group:
            break
        group = parent_of(group)
    if len(found) > 1:
        raise ValueError(
            f"{path!r} differs between the files, but it is unclear for which steps it holds: "
            f"{' and '.join(map(repr, found.values()))} of {file.file} have different lengths "
            f"along {dim!r}; import them apart, or leave it out with --skip {path}"
        )
    return next(iter(found), 1)


def with_dim(file: Source, path: str, dim: str) -> Source:
    """The file, where the variable holds for each step along `dim` if it lacked that dimension."""
    variable = file.schema.variables[path]
    if dim in variable.dims:
        return file
    stacked = replace(
        variable,
        shape=(_steps(file, path, dim), *variable.shape),
        dims=(dim, *variable.dims),
        source_chunks=variable.source_chunks and (1, *variable.source_chunks),
    )
    (part,) = file.cells[path].parts
    stored = part.stored and part.stored.stacked(stacked.shape[0])
    part = part.but(stacked=True, stored=stored, signature=None)
    schema = replace(file.schema, variables=file.schema.variables | {path: stacked})
    return Source(file.file, schema, file.cells | {path: Cells([part])})


def end_to_end(shares: Sequence[Share], path: str, dim: str) -> tuple[Variable, Cells]:
    """Joins shares of one encoding."""
    first = shares[0].variable
    axis, stop, parts = first.dims.index(dim), 0, []
    before, after = first.shape[:axis], first.shape[axis + 1 :]
    for share in shares:
        shape = share.variable.shape
        if (shape[:axis], shape[axis + 1 :]) != (before, after):
            raise ValueError(f"{path!r} has another shape in {share.file} than in {shares[0].file}")
        start, stop = stop, stop + shape[axis]
        (part,) = share.cells.parts
        parts.append(part.but(start=start, stop=stop))
    return replace(first, shape=(*before, stop, *after)), Cells(parts, axis)


def _join(pool: Executor, files: Sequence[Source], path: str, dim: str, result: Source) -> None:
    stepped = [with_dim(file, path, dim) for file in files]
    for file, own in zip(files, stepped, strict=True):
        given, variable = file.schema.variables[path], own.schema.variables[path]
        if given.dims.count(dim) > 1:
            raise ValueError(
                f"{path!r} of {file.file} has the dimension {dim!r} twice, so it cannot be joined "
                f"along that; leave it out with --skip {path}"
            )
        if all(given.shape) and not all(variable.shape):
            raise ValueError(
                f"{file.file} has no steps along {dim!r}, so a series would lose its {path!r}, "
                "which differs between the files; name another dimension with --dim, or leave out "
                f"that file, or that variable with --skip {path}"
            )
    shares = unify(pool, stepped, path, dim)
    result.schema.variables[path], result.cells[path] = end_to_end(shares, path, dim)


def _keep(pool: Executor, files: Sequence[Source], path: str, result: Source) -> None:
    """Takes the first file's, though text must be as wide as other text on its dimension."""
    first = files[0].schema.variables[path], files[0].cells[path]
    if first[0].dtype == "S1":
        share = unify(pool, files, path, None)[0]
        first = share.variable, share.cells
    result.schema.variables[path], result.cells[path] = first


def may_gain_dim(source: Source, path: str, dim: str) -> bool:
    """Whether a label that differs from file to file becomes one of each file's steps."""
    variables = source.schema.variables
    is_new = all(dim not in variable.dims for variable in variables.values())
    return not variables[path].dims or (is_new and _is_time(source, path))


def _feature_ids(file: Source) -> set[str]:
    """They label stations, profiles or trajectories, even if no variable names them."""
    return {
        path
        for path, v in file.schema.variables.items()
        if str(v.attrs.get("cf_role")).endswith("_id") and len(v.dims) > (v.dtype == "S1")
    }


def _outlines(file: Source) -> _ragged.Outlines:
    return {path: (v.dims, v.attrs) for path, v in file.schema.variables.items()}


def _pinned(files: Sequence[Source], dim: str) -> dict[str, _ragged.Pointer]:
    """The variables that must be the same in all files, unless they lie along `dim`, and the
    pointers that need them so. Raises ValueError if a pointer cannot be kept true."""
    pinned, kinds = {}, {id(file.schema.variables): file for file in files}
    for file in kinds.values():
        variables = _outlines(file)
        _ragged.check_may_resize(variables, dim, f"join {file.file}", "import the files apart")
        for pointer in _ragged.pointers(variables):
            if pointer.key in _ragged.POINTER_KEYS:
                pinned[pointer.path] = pointer
                if dim in pointer.dims:
                    targets = (p for p, (dims, _) in variables.items() if pointer.targets & {*dims})
                    pinned = dict.fromkeys(targets, pointer) | pinned
    for pointer in {*pinned.values()}:
        meanings = {}
        for file in files:
            sizes, used = dict[str, int](), file.schema.sizes()
            for group in ("", parent_of(pointer.path)):
                sizes |= _defined_dims(file, group) | used[group]
            names = str(file.schema.variables[pointer.path].attrs.get(pointer.key)).split()
            meanings[tuple((name, sizes.get(name)) for name in names)] = file.file
        if len(meanings) > 1:
            raise ValueError(
                f"{pointer}, but those differ between {' and '.join([*meanings.values()][:2])}; "
                "import them apart"
            )
    return pinned


def _concatenate(
    pool: Executor,
    files: Sequence[Source],
    dim: str,
    pinned: Mapping[str, _ragged.Pointer],
    agreed: Collection[str] = (),
) -> Source:
    first = files[0]
    variables = first.schema.variables
    is_new = all(dim not in variable.dims for variable in variables.values())
    grid = grid_variables(first.schema) | (set() if is_new else _feature_ids(first))
    result = Source(first.file, replace(first.schema, variables={}))
    for path in variables:
        is_along = any(dim in file.schema.variables[path].dims for file in files)
        if is_along or (is_new and (path == dim or not (path in grid or path in pinned))):
            _join(pool, files, path, dim, result)
        elif path in agreed or (other := first_to_differ(pool, files, path)) is None:
            _keep(pool, files, path, result)
        elif path in pinned:
            raise ValueError(
                f"{pinned[path]}, so {path!r} must be the same in all files, but it differs "
                f"between {first.file} and {other.file}; import them apart"
            )
        elif path not in grid or may_gain_dim(first, path, dim):
            _join(pool, files, path, dim, result)
        else:
            raise ValueError(
                f"{path!r} does not lie along {dim!r}, yet differs between {first.file} and "
                f"{other.file}; import them apart, or leave it out with --skip {path}"
            )
    for path, cells in result.cells.items():  # Bounds that stay must follow a time that does not.
        kin = counted_with(first, path)
        if cells.axis is None and any(result.cells[at].axis is not None for at in kin):
            share = unify(pool, files, path, None)[0]
            result.schema.variables[path], result.cells[path] = share.variable, share.cells
    return result


def _series(pool: Executor, files: Sequence[Source], dim: str | None, sort: bool) -> Source:
    if len(files) == 1:
        return files[0]
    dim = dim or series_dim(pool, files)
    pinned = _pinned(files, dim)
    if sort:
        files = _by_labels(pool, files, dim) or sorted(files, key=lambda f: _natural(f.file))
    note_floats_of(files, joined := _concatenate(pool, files, dim, pinned))
    return joined


def extend(
    pool: Executor,
    stored: Source,
    standing: Source,
    files: list[Source],
    dim: str,
    sort: bool,
    agreed: Collection[str],
) -> tuple[list[Source], Source]:
    """The files in order, and a series of `stored` and then them. `agreed` are the variables
    that are known to be the same in all. The files must come after `standing`, which is how
    `stored` begins."""
    pinned = _pinned([stored, *files], dim)
    if sort:
        ordered = _by_labels(pool, [standing, *files], dim)
        variables = standing.schema.variables.values()
        steps = max((v.shape[v.dims.index(dim)] for v in variables if dim in v.dims), default=1)
        if ordered and ordered[0] is not standing and steps:
            raise ValueError(
                f"{ordered[0].file} comes before {stored.file} along {dim!r}; import the old and "
                "new files together, or pass --keep-order to add it at the end"
            )
        ordered = ordered or sorted(files, key=lambda file: _natural(file.file))
        files = [file for file in ordered if file is not standing]
    return files, _concatenate(pool, [stored, *files], dim, pinned, agreed)


def families(files: Sequence[Source]) -> list[list[Source]]:
    """The files, grouped by the variables that they hold."""
    found: dict[frozenset[str], list[Source]] = {}
    for file in files:
        found.setdefault(frozenset(file.cells), []).append(file)
    return list(found.values())


def _merge(pool: Executor, result: Source, other: Source) -> None:
    def refuse(what: str) -> ValueError:
        return ValueError(
            f"{result.file} and {other.file} hold different variables, so their series must agree "
            f"on what they share, but {what} differs; import them apart, or use --skip"
        )

    sizes = {
        d: n for v in result.schema.variables.values() for d, n in zip(v.dims, v.shape, strict=True)
    }
    for along in filter(None, sizes):
        ours, theirs = _clocks(result, (along,)), _clocks(other, (along,))
        pairs = [*itertools.product(ours, theirs)] if set(ours).isdisjoint(theirs) else []
        pairs = [(a, b) for a, b in pairs if parent_of(a) == parent_of(b)]
        if pairs and not any(have_same_dates(pool, [result, other], pair) for pair in pairs):
            raise refuse("the time, in {!r} and {!r},".format(*pairs[0]))
    added = other.cells.keys() - result.cells.keys()
    for path, variable in other.schema.variables.items():
        for dim, length in zip(variable.dims, variable.shape, strict=True):
            if dim and sizes.get(dim, length) != length:
                raise refuse(f"the length of {dim!r}")
        if path not in result.cells:
            result.schema.variables[path], result.cells[path] = variable, other.cells[path]
        elif first_to_differ(pool, [result, other], path):
            raise refuse(repr(path))
    for path in added:  # Bounds now stand beside a time that may count in another way.
        if coding(result, path).get("units") != (attrs := coding(other, path)).get("units"):
            result.schema.variables[path] = replace(result.schema.variables[path], attrs=attrs)
    result.schema.groups = other.schema.groups | result.schema.groups


def combine(pool: Executor, files: Sequence[Source], dim: str | None, sort: bool) -> Source:
    """Attributes are those of the first file. Raises ValueError if the files do not fit."""
    result, *others = (_series(pool, family, dim, sort) for family in families(files))
    for other in others:
        _merge(pool, result, other)
    return result

"""Tells which instants the times of files stand for, by the rule that views and writes use."""

import contextlib
import functools
from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._exact_times import first_notes
from upwell._files import times
from upwell._files.packing import SCALING, unpacked
from upwell._files.recoding import coding
from upwell._files.source import Part, Source, read_each
from upwell._fills import NOT_A_TIME, has_time_units
from upwell._views.clocks import EXACT_NOTE, ROUGH_NOTE, Clock, Singles

# Files that were appended to a series may have counted from any hour. See `Clock.roughened`.
_EARLIER_US = [hours * 3600 * 10**6 for hours in (600, 601, 602)]


def _shared_clock(codings: Sequence[times.Attrs]) -> Clock | None:
    """Files that count alike need no origin, and so no xarray, which is slow to load."""
    first, *others = {str(attrs.get("units")) for attrs in codings}
    units = times.duration_units({"units": first.partition(" since ")[0]})
    return Clock(0, times.ratio(units, "nanoseconds"), None) if units and not others else None


def _instants(
    pool: Executor, files: Sequence[Source], paths: Sequence[str]
) -> list[list[int]] | None:
    """The known times of each file's variable, or None if some cannot be counted."""
    pairs = list(zip(files, paths, strict=True))
    variables = [file.schema.variables[path] for file, path in pairs]
    shared = _shared_clock(codings := [coding(*pair) for pair in pairs])
    found = (shared or Clock.of(own, v.dtype) for own, v in zip(codings, variables, strict=True))
    if len(clocks := [clock for clock in found if clock]) < len(files):
        return None
    clocks = [
        c.noted(v.notes.get(ROUGH_NOTE), v.notes.get(EXACT_NOTE))
        for c, v in zip(clocks, variables, strict=True)
    ]
    # The first may be an older release's series, which did not note that its files were floats.
    for clock, variable in zip(clocks[1:], variables[1:], strict=True):
        if variables[0].dtype.itemsize == 8 and EXACT_NOTE not in variables[0].notes:
            clocks[0] = clocks[0].roughened(clock.as_source(variable.dtype))
    if singles := clocks[0].rough:
        earlier = ((origin - us, unit) for origin, unit in singles for us in _EARLIER_US)
        clocks[0] = clocks[0].roughened(tuple(earlier))
    tick_ns, instants = min(clock.tick_ns for clock in clocks), []
    wholes = [tuple(slice(0, length) for length in variable.shape) for variable in variables]
    cells = read_each(pool, [file.cells[path] for file, path in pairs], wholes)
    with contextlib.suppress(ValueError):  # A time is too distant.
        for clock, variable, raw in zip(clocks, variables, map(np.ravel, cells), strict=True):
            values = unpacked(variable.attrs, raw)
            counts = values if variable.attrs.keys() & set(SCALING) else raw
            ticks = clock.ticks(counts, values != values, tick_ns)
            instants.append(ticks[ticks != NOT_A_TIME].tolist())
        return instants
    return None


def float_instants(pool: Executor, files: Sequence[Source], path: str) -> list[list[int]] | None:
    """None unless some file counts dates in floats, which give one time in many ways."""
    are_floats = any(file.schema.variables[path].dtype.kind == "f" for file in files)
    are_dates = has_time_units(coding(files[0], path))
    return _instants(pool, files, [path] * len(files)) if are_floats and are_dates else None


def have_same_dates(pool: Executor, files: Sequence[Source], paths: Sequence[str]) -> bool:
    """Times that cannot be counted contradict nothing."""
    instants = _instants(pool, files, paths) or []
    return all(own == instants[0] for own in instants)


def singles_of(file: Source, path: str) -> Singles | None:
    """As `Clock.rough`, for that time once it is counted in another way."""
    own = file.schema.variables[path]
    if own.dtype != np.float32 or not (clock := Clock.of(coding(file, path), own.dtype)):
        return None
    return clock.as_source(own.dtype)


def rough_steps(files: Sequence[Source], parts: Sequence[Part], path: str) -> NDArray[np.bool_]:
    """Which steps of a time were float32. Each file has one of the `parts`."""
    are_rough = [bool(singles_of(file, path)) for file in files]
    return np.repeat(are_rough, [part.stop - part.start for part in parts])


def note_floats_of(files: Sequence[Source], joined: Source) -> None:
    """Keeps the exact times of a new dataset from ever passing for float32 ones."""

    def read(path: str) -> tuple[NDArray[Any], NDArray[np.bool_]]:
        cells, (length,) = joined.cells[path], joined.schema.variables[path].shape
        is_joined = cells.axis is not None
        are_rough = rough_steps(files, cells.parts, path) if is_joined else np.ones(length, bool)
        return cells.read((slice(0, length),)), are_rough

    for path, own in joined.schema.variables.items():
        if (notes := first_notes(path, own, functools.partial(read, path))) is not own.notes:
            joined.schema.variables[path] = replace(own, notes=notes)

"""Notes which times of a coordinate were float32, and so may stand for rounder ones.

Only Python can know that, and it notes it in the commit that stores them. Any other time is exact,
whenever and however it is written, which api/exact_times.h sees to. See
journal/bugs/exact-time-was-rounded.md.
"""

import contextlib
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native, _reading
from upwell._files.packing import FACTORS
from upwell._fills import cf_attrs, is_hand_made, markers
from upwell._indexing import plan_numpy
from upwell._session import Session
from upwell._steps import kept_runs
from upwell._values import were_singles
from upwell._views.clocks import EXACT_NOTE, MICROSECOND_NS, ROUGH_NOTE, SECOND_NS, Clock, Singles

MARGIN_S = 1e-5  # Of a span of exact times, whose ends are floats themselves.
ENDLESS_S = 1e15
ROUND_NS = 300 * SECOND_NS  # Finer round times never lie halfway between two floats.


class Variable(Protocol):
    """What is needed here of a schema's variable."""

    dims: tuple[str | None, ...]
    dtype: np.dtype[Any]
    attrs: dict[str, Any]
    notes: dict[str, Any]


def set_note(edits: _native.Transaction, info: _native.ArrayInfo, key: str, note: Any) -> None:
    """`info` gets it too, for an append that is planned from there."""
    texts = _attributes.encode({}, {key: note})
    edits.expect_attributes(info.id, "", {k: info.spec.attributes.get(k, "") for k in texts})
    edits.set_attributes(info.id, "", texts, [])
    if key == EXACT_NOTE:
        info.spec.attributes |= texts


def stored_times(labels: _native.Array, info: _native.ArrayInfo) -> NDArray[Any]:
    runs = (_reading.read(labels, span, plan_numpy) for span in kept_runs(info))
    cells = np.concatenate([np.empty(0, info.spec.dtype), *runs])
    return np.asarray(cells[np.isin([*_native.kept_steps(info)], [*_native.written_steps(info)])])


def misread(clock: Clock, cells: NDArray[Any], missing: NDArray[Any]) -> NDArray[Any]:
    """The cells that would be taken for rounder times, unless they are known to be exact."""
    plain, rough = replace(clock, rough=None, exact=()), replace(clock, exact=())
    wide, gaps = cells.astype(float) if cells.dtype.kind == "f" else cells, np.isin(cells, missing)
    with contextlib.suppress(ValueError):  # So distant a float cannot tell seconds apart.
        differ = plain.ticks(wide, gaps, clock.tick_ns) != rough.ticks(cells, gaps, clock.tick_ns)
        return np.asarray(cells[differ])
    return cells[:0]


def _may_be_rounded(clock: Clock, cells: NDArray[Any], missing: NDArray[Any]) -> NDArray[np.bool_]:
    """Those, and any that is not round, as it may lie halfway between two round times."""
    since_ns = cells.astype(np.longdouble) * clock.unit_ns + clock.origin_ns
    is_odd = np.isfinite(since_ns) & ~np.isin(cells, missing) & (since_ns % ROUND_NS != 0)
    return np.asarray(is_odd | np.isin(cells, misread(clock, cells, missing)))


def were_floats(clock: Clock, cells: NDArray[Any], missing: NDArray[Any]) -> NDArray[np.bool_]:
    """Which stored cells may stand for rounder times, by the notes that their array has."""
    if clock.as_source(cells.dtype):
        return _may_be_rounded(clock, cells, missing) & ~clock.are_exact(cells)
    return np.isin(cells, misread(clock, cells, missing))


def has_drifted(clock: Clock, cells: NDArray[Any]) -> NDArray[np.bool_]:
    """A float64 that has drifted from a whole second stands for that, and so is not exact."""
    wide = cells.astype(float) if cells.dtype.kind == "f" else cells
    return np.isin(wide, misread(replace(clock, rough=()), wide, wide[:0]))


def exact_spans(
    clock: Clock, cells: NDArray[Any], are_rough: NDArray[np.bool_], missing: NDArray[Any]
) -> list[list[float]]:
    """The note for those cells. It covers all time but the runs of rough ones, and one gap will do
    for as long as no exact cell between them would be misread."""
    rough = cells[are_rough & _may_be_rounded(clock, cells, missing)]
    telling = np.union1d(rough, misread(clock, cells[~are_rough], missing))
    edges, seconds = np.diff(np.isin(telling, rough), prepend=0, append=0), clock.seconds(telling)
    ends, starts = seconds[edges[:-1] > 0] - MARGIN_S, seconds[edges[1:] < 0] + MARGIN_S
    return [*np.column_stack([[-ENDLESS_S, *starts], [*ends, ENDLESS_S]]).tolist()]


def first_notes(
    path: str, variable: Variable, read: Callable[[], tuple[NDArray[Any], NDArray[np.bool_]]]
) -> dict[str, Any]:
    """Those of a new array. `read` gives its cells, and which of them may have been floats."""
    attrs, dtype, note = variable.attrs, variable.dtype, variable.notes.get(ROUGH_NOTE)
    is_label = variable.dims == (path.rpartition("/")[2],) and not attrs.keys() & FACTORS
    is_noted = note or (note is not None and variable.notes.get(EXACT_NOTE))
    if not (is_label and is_noted and dtype != np.float32 and (clock := Clock.of(attrs, dtype))):
        return variable.notes
    clock, (cells, are_rough) = clock.noted(note), read()
    spans = exact_spans(clock, cells, are_rough | has_drifted(clock, cells), markers(attrs, dtype))
    return variable.notes | {EXACT_NOTE: spans}


def noted_clock(spec: _native.ArraySpec, attrs: Mapping[str, Any], given: Singles) -> Clock | None:
    """For the stored times. `attrs` are the array's, with any that it inherits, and `given` are the
    floats of the times that they meet."""
    dtype, note = np.dtype(spec.dtype), _attributes.note(spec.attributes, ROUGH_NOTE)
    if dtype.kind not in "iuf" or attrs.keys() & FACTORS or not (clock := Clock.of(attrs, dtype)):
        return None
    exact = _attributes.note(spec.attributes, EXACT_NOTE)
    if given and note is None and exact is None and dtype.kind == "f" and not is_hand_made(spec):
        own = clock.origin_ns // MICROSECOND_NS  # 0.5.0 noted nothing of its first file.
        return clock.roughened((*given, *((own, unit) for _, unit in given)))
    return clock.noted(note, exact)


def note_floats(
    session: Session,
    edits: _native.Transaction,
    info: _native.ArrayInfo,
    cells: NDArray[Any],
    singles: Singles | None,
    are_rough: Any,
    *,
    may_drift: bool = True,
) -> None:
    """For a coordinate's new cells, of which those that `are_rough` were the floats `singles`.
    No stored cell changes its meaning."""
    attrs = cf_attrs(info.spec)
    if len(info.spec.shape) != 1 or not (old := noted_clock(info.spec, attrs, singles or ())):
        return
    clock, missing = old.roughened(singles), markers(attrs, cells.dtype)
    if is_rougher := clock.note != _attributes.note(info.spec.attributes, ROUGH_NOTE):
        set_note(edits, info, ROUGH_NOTE, clock.note)
    if (own := clock.as_source(cells.dtype)) is None or not (own or clock.exact):
        return
    are_rough = are_rough | (has_drifted(clock, cells) & may_drift)
    rough = cells[are_rough & _may_be_rounded(clock, cells, missing)]
    exact = misread(clock, cells[~are_rough], missing)
    if cells.dtype == np.float32 and not (exact.size or old.exact):  # Its type says so.
        return
    is_open = bool(old.exact) and old.exact[-1][1] == ENDLESS_S and not is_rougher
    if is_open and clock.are_exact(exact).all() and not clock.are_exact(rough).any():
        return
    stored = stored_times(session.open_array(info), info)
    is_new = ~np.isin(cells, stored)
    flags = np.r_[were_floats(old, stored, missing), are_rough[is_new]]
    spans = exact_spans(clock, np.r_[stored, cells[is_new]], flags, missing)
    if spans != _attributes.note(info.spec.attributes, EXACT_NOTE):
        set_note(edits, info, EXACT_NOTE, spans)


def note_appended(
    session: Session,
    edits: _native.Transaction,
    info: _native.ArrayInfo,
    given: Any,
    cells: NDArray[Any],
) -> None:
    """For what a program gives to a handle. That is meant as it is, unless it was float32."""
    note_floats(session, edits, info, cells, None, were_singles(given))

"""Notes the exact times of a coordinate that would pass for its float32 ones, and so for others."""

import contextlib
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native, _reading
from upwell._files.packing import FACTORS
from upwell._fills import cf_attrs, markers
from upwell._indexing import plan_numpy
from upwell._session import Session
from upwell._steps import kept_runs
from upwell._views.clocks import EXACT_NOTE, ROUGH_NOTE, Clock

MARGIN_S = 1e-5  # Of a span of exact times, whose ends are floats themselves.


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


def without_drift(clock: Clock, cells: NDArray[Any]) -> NDArray[Any]:
    """A float64 that has drifted from a whole second stands for that, and so is not exact."""
    wide = cells.astype(float) if cells.dtype.kind == "f" else cells
    return np.asarray(cells[~np.isin(wide, misread(replace(clock, rough=()), wide, wide[:0]))])


def exact_spans(clock: Clock, old: NDArray[Any], new: NDArray[Any]) -> list[list[float]] | None:
    """The note once the `new` cells are exact, or None if it stays. Both are `misread`."""
    if len(cells := np.union1d(old, new)) == len(np.unique(old)):
        return None
    # One span will do for as long as no time that was a float lies between them.
    edges = np.diff(clock.are_exact(cells) | ~np.isin(cells, old), prepend=0, append=0)
    seconds = clock.seconds(cells)
    firsts, lasts = seconds[edges[:-1] > 0] - MARGIN_S, seconds[edges[1:] < 0] + MARGIN_S
    return [*np.column_stack([firsts, lasts]).tolist()]


def noted_clock(spec: _native.ArraySpec) -> Clock | None:
    """None unless the array's note says that some of its times were floats."""
    note, attrs = _attributes.note(spec.attributes, ROUGH_NOTE), cf_attrs(spec)
    if not note or attrs.keys() & FACTORS or not (clock := Clock.of(attrs, np.dtype(spec.dtype))):
        return None
    return clock.noted(note, _attributes.note(spec.attributes, EXACT_NOTE))


def note_exact(
    session: Session,
    edits: _native.Transaction,
    info: _native.ArrayInfo,
    clock: Clock | None,
    exact: Any,
    *,
    may_drift: bool = True,
) -> None:
    """`exact` are those of the coordinate's new cells that never were float32."""
    if not (clock and clock.rough and len(info.spec.shape) == 1):
        return
    missing = markers(cf_attrs(info.spec), np.dtype(info.spec.dtype))
    new = misread(clock, np.asarray(exact), missing)
    if clock.are_exact(new := without_drift(clock, new) if may_drift else new).all():
        return
    old = misread(clock, stored_times(session.open_array(info), info), missing)
    if spans := exact_spans(clock, old, new):
        set_note(edits, info, EXACT_NOTE, spans)


def note_appended(
    session: Session,
    edits: _native.Transaction,
    info: _native.ArrayInfo,
    given: Any,
    cells: NDArray[Any],
) -> None:
    """For what a program gives to a handle. That is meant as it is, unless it was float32."""
    if hasattr(given, "encoding"):
        from upwell._xarray.times import roughness

        is_rough = bool(roughness(getattr(given, "variable", given)))
    else:
        is_rough = np.asarray(given).dtype == np.float32
    note_exact(session, edits, info, None if is_rough else noted_clock(info.spec), cells)

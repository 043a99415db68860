"""Tells the client which times were float32, so that exact ones do not pass for those.

src/api/exact_times.h notes the exact ones.
"""

import contextlib
import json
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native, _reading
from upwell._files.packing import FACTORS
from upwell._fills import cf_attrs, is_hand_made, markers
from upwell._indexing import plan_numpy
from upwell._session import Session
from upwell._steps import kept_runs
from upwell._views.clocks import EXACT_NOTE, ROUGH_NOTE, Clock, Singles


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


def exact_spans(spec: _native.ArraySpec, old: Any, exact: Any) -> Any:
    """The note once the `exact` cells are so, or None if it stays. `old` keep their meaning."""
    stored, given = (np.asarray(own, spec.dtype).tobytes() for own in (old, exact))
    return json.loads(_native.exact_note_with(spec, stored, given, True) or "null")


def has_all_notes(spec: _native.ArraySpec) -> bool:
    """Whether the notes tell of every float32 that it has taken. Releases up to 0.6.0 did not."""
    notes = (_attributes.note(spec.attributes, key) for key in (ROUGH_NOTE, EXACT_NOTE))
    return is_hand_made(spec) or any(isinstance(note, list) for note in notes)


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
    if clock and clock.rough:
        cells = np.asarray(exact, info.spec.dtype).tobytes()
        if note := _native.note_exact_times(session.client, info, cells, may_drift, edits):
            info.spec.attributes |= {f"upwell:{EXACT_NOTE}": note}


def note_rough(
    session: Session,
    edits: _native.Transaction,
    info: _native.ArrayInfo,
    clock: Clock,
    more: Singles | None,
) -> bool:
    """Notes the floats that the array's new times were. Returns whether that is news. The stored
    times mean by the `clock` what they did."""
    old, rougher = _attributes.note(info.spec.attributes, ROUGH_NOTE), clock.roughened(more)
    if rougher.note == old:
        return False
    set_note(edits, info, ROUGH_NOTE, rougher.note)
    if rougher.rough and rougher.rough != clock.rough and len(info.spec.shape) == 1:
        stored, spec = stored_times(session.open_array(info), info), copy_of(info.spec)
        rough = misread(clock, stored, markers(cf_attrs(spec), stored.dtype))
        spec.attributes |= _attributes.encode({}, {ROUGH_NOTE: rougher.note})
        if spans := exact_spans(spec, rough, stored):
            set_note(edits, info, EXACT_NOTE, spans)
    return True


def note_rough_files(
    session: Session, edits: _native.Transaction, info: _native.ArrayInfo, more: Singles, cells: Any
) -> None:
    """For new `cells`, of which some were such floats. Most leave the note as it is."""
    spec, attrs = info.spec, cf_attrs(info.spec)
    if not (more and has_all_notes(spec) and spec.dtype != "float32") or attrs.keys() & FACTORS:
        return
    if clock := noted_clock(spec) or Clock.of(attrs, cells.dtype):
        known, needed = (misread(c, cells, cells[:0]).size for c in (clock, clock.roughened(more)))
        if needed > known and note_rough(session, edits, info, clock, more):
            spec.attributes |= _attributes.encode({}, {ROUGH_NOTE: clock.roughened(more).note})


def copy_of(spec: _native.ArraySpec) -> _native.ArraySpec:
    copy = _native.ArraySpec()
    for key in ("name", "shape", "dims", "dtype", "fill_value", "attributes"):
        setattr(copy, key, getattr(spec, key))
    return copy


def was_float32(given: Any) -> bool:
    """For what a program gives to a handle."""
    if hasattr(given, "encoding"):
        from upwell._xarray.times import roughness

        return bool(roughness(getattr(given, "variable", given)))
    return bool(np.asarray(given).dtype == np.float32)

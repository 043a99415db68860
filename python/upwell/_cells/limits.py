"""Keeps each cell valid, or outside its valid range, when it is converted or joins other cells."""

import contextlib
from collections.abc import Iterable
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._cells import ranges
from upwell._cells.coding import Coding
from upwell._files.packing import SCALING
from upwell._views.clocks import Clock

_OPPOSITE = {"valid_min": "valid_max", "valid_max": "valid_min", "valid_range": "valid_range"}
_ENDS = {"valid_min": [0], "valid_max": [1], "valid_range": [0, 1]}
_FLOAT = np.dtype(np.float64)


def _clocks(source: Coding, target: Coding) -> tuple[Clock, Clock] | None:
    """None unless both count time, each in its own way."""
    if len({str(own.attrs.get("units")) for own in (source, target)}) == 1:
        return None
    theirs, ours = (Clock.of(own.attrs, _FLOAT) for own in (source, target))
    return (theirs, ours) if theirs and ours else None


def _recounted(count: float, side: int, theirs: Clock, ours: Clock) -> float:
    """A fraction of a unit gains the 10 µs on its `side` by which such a time may be rounded."""
    if not abs(count) < 1e100:
        return count
    slack_ns = 0 if count.is_integer() else side * 10_000
    nanoseconds = Fraction(count) * theirs.unit_ns + theirs.origin_ns + slack_ns
    return float((nanoseconds - ours.origin_ns) / ours.unit_ns)


def _stated(coding: Coding) -> dict[str, Any]:
    """The limits that say something about its cells, whether or not they mask any."""
    low, high = ranges.ends({key: np.ravel(limit) for key, limit in coding.limits.items()})
    own = {
        key: limit
        for key, limit in coding.limits.items()
        if np.asarray(limit).dtype.kind in "iuf"
        and not ranges.is_leftover(coding.attrs, key, coding.dtype)
    }
    is_placeholder = len(own) == len(coding.limits) and low and high and low > high
    return coding.masking_limits if is_placeholder else own


def converted(source: Coding, target: Coding) -> dict[str, Any]:
    """The limits of `source`, so that they mask the same cells once those are coded as `target`."""
    idle = ranges.carried(source.attrs, source.dtype, target.attrs, target.dtype)
    return idle | _translated(source.with_limits(source.masking_limits), target)


def _translated(source: Coding, target: Coding) -> dict[str, Any]:
    """Its limits as `target` counts them, except that those in physical units stay so."""
    clocks, counting = _clocks(source, target), target.mask.counts
    is_same = (source.factors, source.mask.counts) == (target.factors, counting) and not clocks
    if is_same or not {source.dtype.kind, target.dtype.kind} <= set("iuf"):
        return source.limits
    (scale, offset), result = target.factors, source.limits
    scaling = Coding(source.dtype, {k: source.attrs[k] for k in SCALING if k in source.attrs})
    counted = [key for key in result if not ranges.is_physical(source.attrs, key, source.dtype)]
    for key, limit in [(key, result.pop(key)) for key in counted]:
        with np.errstate(all="ignore"):
            cast = (given := np.ravel(limit)).astype(source.dtype)
            is_cell = source.dtype.kind == "f" or (cast == given).all()  # It unpacks as they did.
            values = scaling.numbers(cast if is_cell else given).astype(float)
            if clocks:
                sides = [2 * end - 1 for end in _ENDS[key]]
                pairs = zip(values.tolist(), sides, strict=False)
                values = np.array([_recounted(*pair, *clocks) for pair in pairs])
            cells = np.sort((values - offset) / scale)
            if counting.kind != "f":
                ends = np.iinfo(counting)
                most = ends.max if counting.itemsize < 8 else np.nextafter(ends.max, 0)
                cells = cells.round().clip(ends.min, most)
            cells = cells.astype(counting).view(target.dtype)
        is_reversed = scale * source.factors[0] < 0
        result[_OPPOSITE[key] if is_reversed else key] = cells if np.ndim(limit) else cells[0]
    return result


def _unpacked(coding: Coding) -> Coding:
    return Coding(_FLOAT, {k: coding.attrs[k] for k in ("units", "calendar") if k in coding.attrs})


def widened(stored: Coding, source: Coding, cells: NDArray[Any] | None) -> dict[str, Any]:
    """The limits of `stored` that must change, so that it calls valid all that `source` does.
    `cells` are the new ones as they will be stored, if they can be seen."""
    changed = {}
    for key, limit in _stated(stored).items():
        old, is_counted = np.ravel(limit), not ranges.is_physical(stored.attrs, key, stored.dtype)
        space = stored if is_counted else _unpacked(stored)
        own = space.with_limits(_translated(source.with_limits(_stated(source)), space))
        ends, counting = [own.mask.low, own.mask.high], own.mask.counts
        valid = None
        if cells is not None:
            counts = cells if is_counted else stored.numbers(cells).astype(_FLOAT)
            valid = counts[~(stored.marked(cells) | own.mask.apply(counts))].view(counting)
        old = old.view(counting) if old.dtype == space.dtype else old
        new = old.astype(counting if space is stored and counting.kind == "f" else old.dtype)
        for at, end in enumerate(_ENDS[key][: len(new)]):
            outer, wanted = (min, max)[end], ends[end]
            if valid is not None:
                seen = [(np.min, np.max)[end](valid)] if valid.size else []
                wanted = (wanted or seen) if outer([new[at], *seen]) != new[at] else []
            with contextlib.suppress(OverflowError):
                new[at] = outer([new[at], *wanted]).item()
        if not np.array_equal(new, old.astype(new.dtype), equal_nan=old.dtype.kind == "f"):
            new = new.view(space.dtype) if new.dtype == counting else new
            changed[key] = new.reshape(np.shape(limit))[()]
    return changed


def in_force(source: Coding, target: Coding) -> Coding | None:
    """`target` with the limits of `source`, or None if readers disagree about those."""
    if len(source.masking_limits) < len(source.limits):
        return None
    return target.with_limits(_translated(source, target))


def nearest_outside(own: Coding, cells: NDArray[Any]) -> NDArray[Any]:
    """Of the cells that only the limits mask, those that a wider range would take in first."""
    counts = cells[own.missing(cells) & ~own.marked(cells)].view(own.mask.counts)
    ends = [np.sort(counts[counts < low])[-1:] for low in own.mask.low]
    ends += [np.sort(counts[counts > high])[:1] for high in own.mask.high]
    return np.concatenate([counts[:0], *ends]).view(own.dtype)


def valid_ends(own: Coding, cells: NDArray[Any]) -> NDArray[Any]:
    """The least and the greatest of the valid cells, if there are any."""
    counts = cells[~own.missing(cells)].view(own.mask.counts)
    return np.array([counts.min(), counts.max()] if counts.size else [], counts.dtype).view(
        own.dtype
    )


def check_validity(name: str, cells: NDArray[Any], own: Coding, shared: Coding) -> None:
    """Refuses cells that only one of two codings, which differ in their limits, calls valid."""
    if own.has_same_range(shared):
        return
    if (differs := own.missing(cells) != shared.missing(cells)).any():
        raise ValueError(
            f"{name!r} would have the valid range {_said(shared)}, under which the cell "
            f"{cells[differs][0]} is not as valid as under its own, {_said(own)}; correct the "
            "attributes, or mask such cells first"
        )


def _said(coding: Coding) -> Any:
    return {key: np.asarray(limit).tolist() for key, limit in coding.limits.items()} or None


def widest(codings: Iterable[Coding]) -> dict[str, Any]:
    """Limits that mask no valid cell of any of these, which count their cells alike."""
    masks = [coding.mask for coding in codings]
    lows, highs = [mask.low for mask in masks], [mask.high for mask in masks]
    limits = {"valid_min": min(lows)[0]} if all(lows) else {}
    return limits | ({"valid_max": max(highs)[0]} if all(highs) else {})

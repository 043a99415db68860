"""Checks xarray's values for a handle, which stores numbers as they are and so can only refuse."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._cells import limits
from upwell._cells.coding import Coding
from upwell._files.packing import FACTORS, LIMITS, SCALING
from upwell._files.times import duration_units
from upwell._fills import MARKER_KEYS, cf_attrs, has_time_units, masked_cell
from upwell._meanings import FLAG_KEYS, Attrs, counts_other_dates, other_flags
from upwell._views.clocks import USUAL_CALENDAR, Clock

_REMEDY = "write them with to_upwell, or give their .values to store them as they are"


def _counts_otherwise(ours: Attrs, theirs: Attrs) -> bool:
    if not (has_time_units(ours) and has_time_units(theirs)):
        # Plain "hours" suit an array of "hours since", since bounds may have either.
        units = (str(own["units"]).partition(" since ")[0] for own in (ours, theirs))
        spelled = {duration_units({"units": own}) or " ".join(own.split()) for own in units}
        return len(spelled) > 1 or has_time_units(theirs)
    clocks = [Clock.of({**ours, **own}, np.dtype(float)) for own in (ours, theirs)]
    if None in clocks:  # Months are no dates in most calendars.
        return counts_other_dates(ours, theirs)
    calendars = {str(own.calendar).replace(USUAL_CALENDAR, "standard") for own in clocks if own}
    return len(calendars) > 1 or len({(own.origin_ns, own.unit_ns) for own in clocks if own}) > 1


class Meant:
    """What one value says of its cells. Who says nothing contradicts nothing."""

    def __init__(self, value: Any) -> None:
        self._attrs, self._encoding = dict(value.attrs), dict(value.encoding)
        self._source, self._dtype = Coding.of_variable(value), value.dtype
        self._cells: tuple[Any, NDArray[np.bool_]] | None = None

    def _says(self, keys: tuple[str, ...]) -> bool:
        return bool({*self._attrs, *self._encoding}.intersection(keys))

    @property
    def needed_attributes(self) -> set[str]:
        """Those of the array that `check` looks at."""
        keys = {"units", "calendar"} if "units" in self._attrs else set()
        keys |= {*MARKER_KEYS} if self._cells and self._cells[1].any() else set()
        groups = (FLAG_KEYS, SCALING, MARKER_KEYS, LIMITS)
        return keys.union(*filter(self._says, groups))

    def converted(self, value: Any, spec: _native.ArraySpec, convert: Any) -> Any:
        """What `convert` makes of it, once the cells that it marks as missing are masked."""
        theirs, ours = getattr(value.dtype, "kind", "O"), np.dtype(spec.dtype).kind
        may_lose_gaps = self._says((*MARKER_KEYS, *LIMITS)) or theirs == "f" != ours
        if not ({theirs, ours} <= set("iuf") and may_lose_gaps):
            return convert(value)
        given = np.asarray(value := value.compute())
        missing = Coding(given.dtype, self._attrs).marked(given)
        if ours == "f":  # NaN is missing there too.
            missing = missing & (given == given)
        cells = convert(np.ma.MaskedArray(given, missing) if missing.any() else value)
        self._cells = cells, missing
        return cells

    def check(self, spec: _native.ArraySpec) -> None:
        """Raises ValueError if the array would read the cells otherwise."""
        if not self.needed_attributes:
            return
        ours, attrs, name = cf_attrs(spec), self._attrs, spec.name
        if "units" in ours.keys() & attrs and _counts_otherwise(ours, attrs):
            said = [{k: a[k] for k in ("units", "calendar") if k in a} for a in (attrs, ours)]
            raise ValueError(f"these values have {said[0]}, but {name!r} has {said[1]}; {_REMEDY}")
        if "flag_meanings" in ours and (others := other_flags(ours, attrs)):
            raise ValueError(f"the flags of {name!r} give no such cells the meaning {others[0]!r}")
        stored = Coding(np.dtype(spec.dtype), ours)
        if not self._is_packed_as(stored):
            raise ValueError(f"these values are not packed as those of {name!r}; {_REMEDY}")
        if self._cells:
            self._check_marks(spec, stored, *self._cells)

    def _is_packed_as(self, stored: Coding) -> bool:
        own = Coding(self._dtype, self._attrs)
        is_unsigned = "_Unsigned" in self._attrs and own.mask.counts != own.dtype
        if is_unsigned and own.mask.counts != stored.mask.counts:
            return False
        factors = np.array([stored.factors, own.factors], np.float32)
        is_said = own.is_packed or (stored.is_packed and self._says(FACTORS))
        return not is_said or bool((factors[0] == factors[1]).all())

    def _check_marks(
        self, spec: _native.ArraySpec, stored: Coding, cells: Any, missing: NDArray[np.bool_]
    ) -> None:
        is_marked = stored.marker is not None and stored.marked(np.asarray(masked_cell(spec)))
        if missing.any() and not is_marked:
            raise ValueError(f"{spec.name!r} has no _FillValue for the missing values")
        if not (stored.markers.size or self._source.limits):
            return
        with np.errstate(all="ignore"):
            known = np.asarray(cells)[~missing].astype(stored.dtype)
        if self._says(MARKER_KEYS) and (taken := stored.marked(known) & (known == known)).any():
            raise ValueError(f"{spec.name!r} would read the value {known[taken][0]} as missing")
        source = self._source if self._says(FACTORS) else stored.with_limits(self._source.limits)
        if source.limits and (own := limits.in_force(source, stored)):
            limits.check_validity(spec.name, known, own, stored)

"""Reductions whose weights are stored too, and so must be of the same version as the cells."""

import contextlib
import posixpath
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from upwell import _native, _reading, _reducing
from upwell._fills import cf_attrs
from upwell._indexing import plan_numpy
from upwell._session import Session
from upwell.errors import OutcomeUnknown, PermissionDenied, Unavailable


@dataclass(frozen=True)
class StoredWeights:
    """`array[index]`, which has `dims`. `attrs` say how it is coded, if not the array's own."""

    session: Session
    array: _native.Array
    dims: Sequence[str]
    index: Any = ...
    attrs: Mapping[str, Any] | None = None


@contextlib.contextmanager
def _at_one_version(
    session: Session, cells: _native.Array, weights: StoredWeights
) -> Iterator[Sequence[_native.Array]]:
    """A handle to a snapshot has chosen its version, and two clusters have none in common."""
    arrays, other = (cells, weights.array), weights.session
    if session.snapshot or other.snapshot or session.endpoint.address != other.endpoint.address:
        yield arrays
        return
    infos = [array.refresh() for array in arrays]
    names = [info.spec.name for info in infos]
    group = posixpath.commonpath([posixpath.dirname(name) for name in names])
    try:
        frozen = session.frozen(0, group, None)
    except PermissionDenied as error:
        raise PermissionDenied(
            f"to see {names[0]!r} and {names[1]!r} at one version, you must be allowed to read a "
            "group that holds both; otherwise read the weights first, and pass their values"
        ) from error
    except OutcomeUnknown as error:  # Only the snapshot is in doubt, and it ends by itself.
        raise Unavailable(f"could not take a snapshot of {names[0]!r} and its weights") from error
    try:
        yield [frozen.open_array(info.id) for info in infos]
    finally:
        with contextlib.suppress(OutcomeUnknown, Unavailable):  # It then ends for want of renewal.
            frozen.leave()


def reduce(
    session: Session,
    array: _native.Array,
    statistic: str,
    over: _reducing.Dims,
    index: Any,
    weights: Any,
    attrs: Mapping[str, Any] | None = None,
) -> Any:
    """As `_reducing.reduce`, but `weights` may be `StoredWeights`."""
    if not isinstance(weights, StoredWeights):
        return _reducing.reduce(array, statistic, over, index, weights, attrs)
    with _at_one_version(session, array, weights) as (cells, stored):
        coding = cf_attrs(stored.refresh().spec) if weights.attrs is None else weights.attrs
        values = np.asarray(_reading.read(stored, weights.index, plan_numpy))
        named = _reducing.NamedWeights(_reducing.decoded(values, coding), weights.dims)
        return _reducing.reduce(cells, statistic, over, index, named, attrs)

"""The connection through which all of a view's variables are read."""

import functools
import math
import uuid
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._array import Array
from upwell._session import MAX_SHARED_SESSIONS, Session
from upwell._stats import ReaderStats
from upwell._steps import kept_runs
from upwell._views.parts import Field

# Those of this process by their tokens, which their copies in other processes share.
sources = weakref.WeakValueDictionary[str, "Source"]()


def _kept_cells(session: Session, info: _native.ArrayInfo) -> NDArray[Any]:
    """All those of a label, with zeros in its dropped steps. Raises if it has dropped more."""
    label = Array(session, session.open_array(info.id))
    if not label.ndim:
        return np.array(label[...], label.dtype)
    cells = np.zeros(info.spec.shape, label.dtype)
    for run in kept_runs(info):
        key = tuple(run if a == info.order_dim else slice(n) for a, n in enumerate(cells.shape))
        found = label[key]  # A revert may have left fewer.
        cells[key][tuple(map(slice, found.shape))] = found
    return cells


class Source:
    def __init__(self, session: Session, ref: str, token: str | None = None) -> None:
        """`ref` is that of the forecast's group."""
        self.session, self.ref, self._token = session, ref, token or uuid.uuid4().hex
        self._readers: list[_native.JointReader] = []
        sources.setdefault(self._token, self)

    @property
    def reader(self) -> _native.JointReader:
        """Made on first use, since unpickling must not raise. Threads that race get the same."""
        if not self._readers:
            self._readers.append(_native.JointReader(self.session.client, self.session.snapshot))
        return self._readers[0]

    def read_corners(
        self, fields: Sequence[Field], shape: Sequence[int] | None = None
    ) -> list[NDArray[Any]]:
        """The first cells of each array, or all of them, in one read. They have one rank. A field
        that is read whole keeps its cells."""
        shapes = [field.shape if shape is None else shape for field in fields]
        dtypes = [np.dtype(field.dtype) for field in fields]
        sizes = [math.prod(own) * dtype.itemsize for own, dtype in zip(shapes, dtypes, strict=True)]
        data = np.empty(0, np.uint8)
        if wanted := [at for at, size in enumerate(sizes) if size]:
            for at in wanted:
                self.reader.know(fields[at].info)
            boxes = np.array([[(0, n, 1) for n in shapes[at] or [1]] for at in wanted], np.int64)
            arrays, ones = [fields[at].info.id for at in wanted], [1] * len(wanted)
            data, _ = self.reader.finish(
                self.reader.plan(arrays, boxes, ones, [*filter(None, sizes)])
            )
        stops = np.cumsum(sizes).tolist()
        found: list[NDArray[Any]] = [
            np.ndarray(own, dtype, data, stop - size)
            for own, dtype, size, stop in zip(shapes, dtypes, sizes, stops, strict=True)
        ]
        kept: dict[Any, NDArray[Any]] = {}  # Equal ones are held, and pickled, once.
        for field, cells in zip(fields, found, strict=True) if shape is None else ():
            key = field.dtype, field.shape, (stored := cells.tobytes())
            field.cells = kept.setdefault(key, np.ndarray(cells.shape, cells.dtype, stored))
        return found

    def read_labels(self, fields: Sequence[Field]) -> None:
        """Gives them their cells, with zeros in dropped steps. They have one rank."""
        unread = [field for field in dict.fromkeys(fields) if field.cells is None]
        self.read_corners([field for field in unread if not field.info.dropped])
        for field in unread:
            if field.cells is None:
                field.cells = _kept_cells(self.session, field.info)

    def stats(self) -> ReaderStats:
        return ReaderStats.of(self.reader.stats())

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self.session, self.ref, self._token)


def _reopen_while_held(session: Session, ref: str, token: str) -> Source:
    """A cached one would keep its snapshot from ending."""
    return sources.get(token) or Source(session, ref, token)


@functools.lru_cache(MAX_SHARED_SESSIONS)
def _reopen(session: Session, ref: str, token: str) -> Source:
    return _reopen_while_held(session, ref, token)


def _unpickle(session: Session, ref: str, token: str) -> Source:
    return (_reopen if session.may_be_cached else _reopen_while_held)(session, ref, token)
